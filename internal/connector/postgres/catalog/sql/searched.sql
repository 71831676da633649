-- The valid indexes of the tables $1 but their primary keys, and those that their partitions have of their own.
-- A condition is printed with the names of a view, as in constraints.sql.
WITH RECURSIVE tree (root, member) AS (
    SELECT root, root FROM unnest($1::oid[]) AS root
    UNION ALL
    SELECT tree.root, i.inhrelid FROM tree JOIN pg_inherits i ON i.inhparent = tree.member
)
SELECT tree.root, c.oid, c.relname, am.amname, i.indisunique OR i.indisexclusion, coalesce(pg_get_expr(i.indpred, namer), ''),
       (SELECT jsonb_agg(jsonb_build_object('Column', coalesce(a.attname, ''), 'Usual', o.opcdefault, 'Descends', i.indoption[place::int - 1] & 1 = 1) ORDER BY place)
        FROM unnest((i.indkey::int2[])[0:i.indnkeyatts - 1], i.indclass::oid[]) WITH ORDINALITY AS k (number, class, place)
        JOIN pg_opclass o ON o.oid = k.class
        LEFT JOIN pg_attribute a ON (a.attrelid, a.attnum) = (i.indrelid, k.number)),
       ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = i.indrelid AND attnum > 0 AND attnum = ANY (
           (i.indkey::int2[])[0:i.indnkeyatts - 1] || ARRAY(SELECT found[1]::int2 FROM regexp_matches(i.indexprs::text, ':varattno (\d+)', 'g') AS found))),
       (SELECT jsonb_object_agg(printed.attname, a.attname) FROM pg_attribute a JOIN pg_attribute printed ON (printed.attrelid, printed.attnum) = (namer, a.attnum)
        WHERE namer <> member AND a.attrelid = member AND a.attnum > 0)
FROM tree
JOIN pg_index i ON i.indrelid = member AND i.indisvalid AND NOT i.indisprimary
JOIN pg_class c ON c.oid = i.indexrelid
JOIN pg_am am ON am.oid = c.relam,
LATERAL (SELECT coalesce((
    SELECT wide.oid FROM pg_class wide, pg_class own
    WHERE i.indpred::text !~ ':varattno -' AND own.oid = member AND own.relnatts <= wide.relnatts
      AND wide.relname = 'routines' AND wide.relnamespace = 'information_schema'::regnamespace), member) OFFSET 0) AS names (namer)
WHERE NOT EXISTS (SELECT FROM pg_inherits JOIN pg_index whole ON whole.indexrelid = inhparent WHERE inhrelid = c.oid AND whole.indisvalid)
ORDER BY tree.root, member <> root, c.relname, c.oid
