-- What may refuse or spoil the values of the columns $2 of the tables $1, pair by pair. Each test is an aggregate over three values in a row,
-- under the column's name. If it only asks whether they fit an integer type, the last column has that type's greatest value.
WITH RECURSIVE filled AS MATERIALIZED (
    SELECT attrelid, attnum, attname, atttypid, atttypmod
    FROM ROWS FROM (pg_catalog.unnest($1::oid[]), pg_catalog.unnest($2::int2[])) AS f (relation, number)
    JOIN pg_catalog.pg_attribute ON (attrelid, attnum) = (relation, number)
), holders (attrelid, attnum, value, type, modifier, plain) AS (
    SELECT attrelid, attnum, quote_ident(attname), atttypid, atttypmod, true FROM filled
    UNION -- a column that refers to it
    SELECT f.attrelid, f.attnum, quote_ident(f.attname), r.atttypid, r.atttypmod, true
    FROM filled f JOIN pg_catalog.pg_constraint ON confrelid = f.attrelid
    JOIN pg_catalog.pg_attribute r ON (r.attrelid, r.attnum) = (conrelid, conkey[array_position(confkey, f.attnum)])
    WHERE r.atttypid < 16384 -- another table's domain may call functions that nothing confines
    UNION -- a column that is computed from it alone
    SELECT f.attrelid, f.attnum, pg_get_expr(adbin, adrelid), g.atttypid, g.atttypmod, false
    FROM filled f JOIN pg_catalog.pg_attribute g ON g.attrelid = f.attrelid AND g.attgenerated <> ''
    JOIN pg_catalog.pg_attrdef d ON (adrelid, adnum) = (g.attrelid, g.attnum)
    WHERE ARRAY[f.attnum::int] = ARRAY(
        SELECT refobjsubid FROM pg_catalog.pg_depend WHERE (classid, objid, refobjid) = (d.tableoid, d.oid, adrelid) AND refobjsubid NOT IN (0, adnum))
), tree (attrelid, attnum, attname, parent, splits) AS ( -- each table and its partitions, down to those that are split by the column alone
    SELECT attrelid, attnum, attname, 0::oid, false FROM filled
    UNION ALL
    SELECT attrelid, attnum, attname, partrelid, partnatts = 1 AND partstrat <> 'h' AND ARRAY[attname] = ARRAY(
        SELECT a.attname FROM pg_catalog.pg_depend JOIN pg_catalog.pg_attribute a ON (a.attrelid, a.attnum) = (objid, objsubid)
        WHERE (classid, objid, refobjid, deptype) = ('pg_class'::regclass, partrelid, partrelid, 'i'))
    FROM tree, LATERAL (SELECT attrelid WHERE parent = 0 UNION ALL SELECT inhrelid FROM pg_catalog.pg_inherits WHERE inhparent = parent) AS below (child)
    JOIN pg_catalog.pg_partitioned_table ON partrelid = child WHERE NOT splits
)
SELECT attrelid, attnum, format('pg_catalog.count(DISTINCT pg_catalog.concat(%s)) OPERATOR(pg_catalog.=) 3', stored) || CASE WHEN typcategory <> 'S' THEN '' ELSE
           -- A cast cuts off what an insert refuses.
           format(' AND pg_catalog.bool_and(pg_catalog.starts_with(pg_catalog.concat(%s), pg_catalog.rtrim(pg_catalog.concat(%s))))', stored, value) END,
       CASE WHEN plain THEN CASE type WHEN 'int2'::regtype THEN 32767 WHEN 'int4'::regtype THEN 2147483647 WHEN 'int8'::regtype THEN 9223372036854775807 END END
FROM holders JOIN pg_catalog.pg_type t ON t.oid = type, format('(%s)::%s', value, format_type(type, modifier)) AS stored
UNION ALL
SELECT attrelid, attnum, format('pg_catalog.bool_and((%s) IS NOT FALSE)', pg_get_expr(conbin, conrelid)), NULL
FROM filled JOIN pg_catalog.pg_constraint ON (conrelid, contype) = (attrelid, 'c') AND conkey = ARRAY[attnum]
UNION ALL
SELECT attrelid, attnum, format('pg_catalog.bool_and(%s)', string_agg(CASE
           WHEN ends IS NOT NULL THEN concat_ws(' AND ', 'true',
               key || ' OPERATOR(pg_catalog.>=) ' || nullif(ends[1], 'MINVALUE'), key || ' OPERATOR(pg_catalog.<) ' || nullif(ends[2], 'MAXVALUE'))
           WHEN bound = 'DEFAULT' THEN 'true'
           ELSE format('(%s %s) IS TRUE', key, substr(bound, length('FOR VALUES _'))) END, ' OR ')), NULL
FROM (SELECT attrelid, attnum, parent, substring(pg_get_partkeydef(parent) FROM '\(.*') AS key FROM tree WHERE splits OFFSET 0) AS split
JOIN pg_catalog.pg_inherits ON inhparent = parent JOIN pg_catalog.pg_class c ON c.oid = inhrelid,
pg_get_expr(relpartbound, 0) AS bound, regexp_match(bound, $$^FOR VALUES FROM \(('(?:[^']|'')*'|[^')]*)\) TO \((.*)\)$$ || '$') AS ends
GROUP BY attrelid, attnum, parent
