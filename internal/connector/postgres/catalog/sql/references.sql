-- The foreign keys of the tables $1, less those that stand for one partition of their parent.
SELECT k.conrelid, k.conname::text, n.nspname::text, p.relname::text, k.conkey,
       ARRAY(SELECT attname::text FROM unnest(k.confkey) WITH ORDINALITY AS c (number, place)
             JOIN pg_attribute ON (attrelid, attnum) = (k.confrelid, c.number) ORDER BY place),
       k.convalidated, k.condeferred, k.confdeltype::text,
       EXISTS (SELECT FROM pg_index i JOIN pg_class c ON c.oid = indexrelid JOIN pg_am am ON am.oid = c.relam
               WHERE indrelid = k.conrelid AND indisvalid AND indpred IS NULL AND amname = 'btree' AND k.conkey <@ ARRAY(
                   SELECT attnum FROM unnest(indkey::int2[], indcollation::oid[]) WITH ORDINALITY AS part (number, coll, place)
                   JOIN pg_attribute ON (attrelid, attnum, attcollation) = (indrelid, number, coll) WHERE place <= cardinality(k.conkey))),
       EXISTS (SELECT FROM unnest(k.conkey, k.confkey) AS pair (own, theirs)
               JOIN pg_attribute a ON (a.attrelid, a.attnum) = (k.conrelid, own) JOIN pg_attribute b ON (b.attrelid, b.attnum) = (k.confrelid, theirs)
               WHERE a.attcollation <> b.attcollation)
FROM pg_constraint k JOIN pg_class p ON p.oid = k.confrelid JOIN pg_namespace n ON n.oid = p.relnamespace
WHERE k.conrelid = ANY ($1::oid[]) AND k.contype = 'f' AND k.conparentid = 0
ORDER BY 1, 2
