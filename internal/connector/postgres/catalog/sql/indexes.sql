-- The valid indexes of the tables $1.
SELECT i.indrelid, c.relname, (i.indkey::int2[])[0:i.indnkeyatts - 1],
       i.indexprs IS NULL AND i.indpred IS NULL AND NOT i.indisexclusion
           AND c.relam IN (SELECT oid FROM pg_am WHERE amname IN ('btree', 'hash')),
       i.indisprimary, i.indisreplident, i.indisunique, i.indisexclusion, NOT i.indimmediate,
       ARRAY(SELECT n.nspname::text
             FROM unnest(i.indclass::oid[]) AS class
             JOIN pg_opclass o ON o.oid = class
             JOIN pg_namespace n ON n.oid = o.opcnamespace),
       CASE WHEN i.indisunique AND NOT i.indisprimary THEN EXISTS (
           SELECT FROM unnest(i.indkey::int2[], i.indcollation::oid[], i.indclass::oid[]) AS k (number, coll, class)
           JOIN pg_attribute a ON (a.attrelid, a.attnum) = (i.indrelid, k.number)
           JOIN pg_opclass used ON used.oid = k.class
           WHERE k.coll <> a.attcollation AND a.attcollation IN (SELECT oid FROM pg_collation WHERE NOT collisdeterministic)
              OR used.opcname !~ '_pattern_ops$' AND used.oid <> (
                  SELECT oid FROM pg_opclass WHERE (opcmethod, opcintype) = (c.relam, a.atttypid) AND opcdefault)) ELSE false END,
       coalesce((SELECT oid FROM pg_constraint WHERE (conrelid, conindid) = (i.indrelid, c.oid) AND contype IN ('p', 'u')), c.oid), c.relfilenode
FROM pg_index i
JOIN pg_class c ON c.oid = i.indexrelid
WHERE i.indrelid = ANY ($1::oid[]) AND i.indisvalid
ORDER BY i.indrelid, c.relname
