-- What may number the rows of the tables $1 in a way that a rollback cannot follow. The sequences $3 fill columns of the tables $2, pair by pair.
-- Each row has a table, or 0, and then a sequence's schema and name, or a trigger's name.
WITH filled (root, sequence) AS (
    SELECT * FROM ROWS FROM (pg_catalog.unnest($2::oid[]), pg_catalog.unnest($3::oid[]))
), sequences AS (
    SELECT s.oid, nspname, relname FROM pg_class s JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind = 'S' AND relpersistence <> 't' AND NOT nspname ^@ '_tidemark'
), callers AS MATERIALIZED ( -- the functions of defaults and triggers that call nextval
    SELECT coalesce(pg_partition_root(rel), rel)::oid AS root, trigger, lower(body) AS body
    FROM (SELECT adrelid, refobjid, NULL::name FROM pg_attrdef d JOIN pg_depend ON (classid, objid, refclassid) = (d.tableoid, d.oid, 'pg_proc'::regclass)
          UNION SELECT tgrelid, tgfoid, tgname FROM pg_trigger WHERE tgtype & 3 = 3 AND tgenabled IN ('O', 'A') -- before each row
         ) AS used (rel, function, trigger)
    JOIN pg_proc p ON p.oid = function, coalesce(pg_get_function_sqlbody(p.oid), prosrc) AS body
    WHERE body ~* '\mnextval\M'
), named AS (
    SELECT DISTINCT root, trigger, s.oid AS sequence FROM callers, sequences s, unnest(ARRAY[$$'%s'$$, $$.%s'$$, $$"%s"'$$]) AS spelling
    WHERE strpos(body, format(spelling, lower(relname))) > 0
)
SELECT 0::oid, nspname::text, relname::text FROM sequences s
WHERE oid NOT IN (SELECT sequence FROM filled)
  AND oid NOT IN (SELECT sequence FROM named WHERE root <> ALL ($1) OR trigger IS NULL) -- such a default is named by itself
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = ('pg_class'::regclass, s.oid) AND (
      deptype = 'e' OR deptype IN ('a', 'i') AND coalesce(pg_partition_root(refobjid), refobjid)::oid <> ALL ($1)))
  -- A partition's own default does not count, since a rollback goes by its table's.
  AND NOT EXISTS (
      SELECT FROM pg_depend WHERE (refclassid, refobjid) = ('pg_class'::regclass, s.oid) AND (classid = 'pg_type'::regclass OR EXISTS (
          SELECT FROM pg_attrdef d WHERE (d.tableoid, d.oid) = (classid, objid) AND coalesce(pg_partition_root(adrelid), adrelid)::oid <> ALL ($1))))
UNION ALL
-- A trigger is followed if it names its sequences, and each fills a column of its own table.
SELECT DISTINCT root, '', trigger::text FROM callers c LEFT JOIN named USING (root, trigger)
WHERE root = ANY ($1) AND trigger IS NOT NULL AND NOT EXISTS (SELECT FROM filled WHERE (filled.root, filled.sequence) = (c.root, named.sequence))
ORDER BY 1, 2, 3
