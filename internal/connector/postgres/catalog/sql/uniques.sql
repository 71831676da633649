-- The unique indexes and exclusion constraints of the tables $1, and those that their partitions have of their own.
-- Printing a partition's bounds takes a share lock for a moment. An expression is printed with the names of a view, as in constraints.sql.
WITH RECURSIVE tree (root, member) AS (
    SELECT root, root FROM unnest($1::oid[]) AS root
    UNION ALL
    SELECT tree.root, i.inhrelid FROM tree JOIN pg_inherits i ON i.inhparent = tree.member
)
SELECT tree.root, c.oid, c.relname, NOT i.indimmediate, i.indnullsnotdistinct,
       i.indisexclusion AND EXISTS (
           SELECT FROM pg_constraint k JOIN pg_operator o ON o.oid = ANY (k.conexclop) WHERE k.conindid = c.oid AND o.oprname <> '='),
       coalesce(pg_get_expr(i.indexprs, namer), ''),
       concat_ws(', ', pg_get_expr(i.indpred, namer), CASE WHEN member <> root THEN pg_get_partition_constraintdef(member) END),
       (SELECT jsonb_agg(jsonb_build_object(
                   'Column', coalesce(a.attname, ''), 'Collation', k.coll::int8, 'AsText', o.opcintype = 'text'::regtype,
                   'Usual', o.opcdefault OR o.opcnamespace = 'pg_catalog'::regnamespace AND o.opcname ~ '_pattern_ops$|^(varchar|cidr|inet)_ops$') ORDER BY place)
        FROM unnest((i.indkey::int2[])[0:i.indnkeyatts - 1], i.indcollation::oid[], i.indclass::oid[]) WITH ORDINALITY AS k (number, coll, class, place)
        JOIN pg_opclass o ON o.oid = k.class
        LEFT JOIN pg_attribute a ON (a.attrelid, a.attnum) = (i.indrelid, k.number)),
       ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = i.indrelid AND attnum > 0 AND (attnum = ANY (i.indkey::int2[]) OR attnum IN (
           SELECT refobjsubid FROM pg_depend WHERE (classid, objid, refclassid, refobjid) = ('pg_class'::regclass, c.oid, 'pg_class'::regclass, i.indrelid)))),
       (SELECT jsonb_object_agg(printed.attname, a.attname) FROM pg_attribute a JOIN pg_attribute printed ON (printed.attrelid, printed.attnum) = (namer, a.attnum)
        WHERE namer <> member AND a.attrelid = member AND a.attnum > 0)
FROM tree
JOIN pg_index i ON i.indrelid = member AND i.indisvalid AND (i.indisunique OR i.indisexclusion)
JOIN pg_class c ON c.oid = i.indexrelid,
LATERAL (SELECT coalesce((
    SELECT wide.oid FROM pg_class wide, pg_class own
    WHERE member = root AND nullif(concat(i.indexprs, i.indpred), '') !~ ':varattno -' AND own.oid = member AND own.relnatts <= wide.relnatts
      AND wide.relname = 'routines' AND wide.relnamespace = 'information_schema'::regnamespace), member) OFFSET 0) AS names (namer)
WHERE NOT EXISTS (SELECT FROM pg_inherits JOIN pg_index whole ON whole.indexrelid = inhparent WHERE inhrelid = c.oid AND whole.indisvalid)
ORDER BY tree.root, c.relname, c.oid
