-- The sequences that nothing ties to a column: no owner, no default of a table or a domain, and no function that fills a table's new rows.
-- A partition's own defaults and triggers do not count, since a rollback goes by its table's.
WITH fillers AS MATERIALIZED (
    SELECT lower(coalesce(pg_get_function_sqlbody(p.oid), prosrc)) AS body
    FROM pg_proc p
    WHERE p.oid IN (
        SELECT filler FROM pg_class c JOIN (
            SELECT adrelid, refobjid FROM pg_attrdef ad JOIN pg_depend ON (classid, objid, refclassid) = (ad.tableoid, ad.oid, 'pg_proc'::regclass)
            UNION SELECT tgrelid, tgfoid FROM pg_trigger WHERE tgtype & 7 = 7 AND tgenabled <> 'D' -- before each inserted row
        ) AS filled (rel, filler) ON rel = c.oid AND NOT relispartition)
)
SELECT nspname::text, relname::text
FROM pg_class s JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind = 'S' AND relpersistence <> 't' AND NOT nspname ^@ '_tidemark'
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (s.tableoid, s.oid) AND deptype IN ('a', 'i', 'e'))
  AND NOT EXISTS (
      SELECT FROM pg_depend WHERE (refclassid, refobjid) = (s.tableoid, s.oid) AND (classid = 'pg_type'::regclass OR EXISTS (
          SELECT FROM pg_attrdef ad JOIN pg_class c ON c.oid = adrelid WHERE (ad.tableoid, ad.oid) = (classid, objid) AND NOT c.relispartition)))
  AND NOT EXISTS (SELECT FROM fillers, unnest(ARRAY[$$'%s'$$, $$.%s'$$, $$"%s"'$$]) AS spelling WHERE strpos(body, format(spelling, lower(relname))) > 0)
ORDER BY 1, 2
