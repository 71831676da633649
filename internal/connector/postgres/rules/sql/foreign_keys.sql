-- The enforced foreign keys that lead from or to the tables $1, or their partitions.
WITH keys AS (
    SELECT *, coalesce(pg_partition_root(conrelid), conrelid) AS child, coalesce(pg_partition_root(confrelid), confrelid) AS parent
    FROM pg_catalog.pg_constraint WHERE contype = 'f' AND conparentid = 0
), ends AS (
    SELECT k.oid, is_parent, type_numbers, jsonb_build_object(
        'Table', root::oid::int8, 'Name', regexp_replace(root::text, '^public[.]', ''), 'Columns', columns, 'Types', types,
        'Readable', has_table_privilege(root, 'SELECT') AND has_schema_privilege(c.relnamespace, 'USAGE') AND NOT row_security_active(root),
        -- The migration's user has its rights on the partitioned table, and may have none on a partition.
        'From', CASE WHEN rel <> root THEN format('(SELECT * FROM %s WHERE tableoid IN (SELECT relid FROM pg_catalog.pg_partition_tree(%s)))', root, rel)
                     WHEN c.relkind = 'p' THEN root::text ELSE 'ONLY ' || root::text END) AS facts
    FROM keys k,
    LATERAL (VALUES (false, conrelid, child, conkey), (true, confrelid, parent, confkey)) AS e (is_parent, rel, root, numbers)
    JOIN pg_catalog.pg_class c ON c.oid = root,
    -- Each column is compared as the type that the key's own operator takes.
    LATERAL (SELECT array_agg(attname ORDER BY place), array_agg(format_type(compared, -1) ORDER BY place), array_agg(compared ORDER BY place)
             FROM ROWS FROM (pg_catalog.unnest(numbers), pg_catalog.unnest(conpfeqop)) WITH ORDINALITY AS u (number, operator, place)
             JOIN pg_catalog.pg_attribute ON (attrelid, attnum) = (rel, number)
             JOIN pg_catalog.pg_operator o ON o.oid = operator
             JOIN pg_catalog.pg_type own ON own.oid = atttypid
             JOIN pg_catalog.pg_type operand ON operand.oid = CASE WHEN is_parent THEN oprleft ELSE oprright END,
             LATERAL (SELECT CASE WHEN operand.typtype <> 'p' THEN operand.oid WHEN own.typtype = 'd' THEN own.typbasetype ELSE own.oid END) AS t (compared)
    ) AS a (columns, types, type_numbers)
    WHERE (child = ANY ($1::oid[]) OR parent = ANY ($1::oid[])) AND to_jsonb(k) ->> 'conenforced' IS DISTINCT FROM 'false'
)
SELECT k.oid, conname::text, confmatchtype = 'f' AND cardinality(conkey) > 1, (to_jsonb(k) ->> 'conperiod' = 'true') IS TRUE, c.facts, p.facts,
       ARRAY(SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname)
             FROM pg_catalog.unnest(conpfeqop) WITH ORDINALITY AS u (oid, place) JOIN pg_catalog.pg_operator USING (oid) ORDER BY place),
       ARRAY(SELECT attname::text
             FROM pg_catalog.pg_index, pg_catalog.unnest((indkey::int2[])[0:indnkeyatts - 1]) WITH ORDINALITY AS u (number, place), pg_catalog.pg_attribute
             WHERE indrelid = child AND indisprimary AND (attrelid, attnum) = (indrelid, number) ORDER BY place),
       -- OFFSET and the test of the table's kind spare a scan of all constraints for each key.
       ARRAY(WITH RECURSIVE parts AS (
                 SELECT k.oid, conrelid, conkey, confrelid, confkey, 0 AS depth
                 UNION ALL SELECT part.*, depth + 1 FROM parts, LATERAL (
                     SELECT oid, conrelid, conkey, confrelid, confkey FROM pg_catalog.pg_constraint
                     WHERE conparentid = parts.oid AND (SELECT relkind = 'p' FROM pg_catalog.pg_class WHERE oid = parts.conrelid) OFFSET 0) AS part)
             SELECT hashtextextended(concat_ws(' ', conrelid, conkey, c.type_numbers, confrelid, confkey, p.type_numbers, confmatchtype), 0) FROM parts ORDER BY depth)
FROM keys k JOIN ends c ON c.oid = k.oid AND NOT c.is_parent JOIN ends p ON p.oid = k.oid AND p.is_parent
ORDER BY k.oid
