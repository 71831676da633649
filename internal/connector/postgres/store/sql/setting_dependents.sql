-- The first check or trigger of the tables $1 whose result could depend on the setting $2, which is timezone or search_path.
-- A function that sets it for itself does not. A check's own names are bound, so the search path reaches only the text of its functions.
-- A check of times that calls only immutable functions, as a comparison of two does, is the same in every zone.
WITH members AS (
    SELECT relid::oid FROM unnest($1::oid[]) AS root, pg_partition_tree(root) UNION SELECT unnest($1::oid[])
), checks AS (
    SELECT c.oid, conname, conbin::text, attrelid, typcategory
    FROM pg_attribute a JOIN pg_type t ON t.oid = atttypid JOIN pg_constraint c ON conrelid = attrelid AND attnum = ANY (conkey)
    WHERE attrelid IN (TABLE members) AND contype = 'c'
    UNION ALL
    SELECT c.oid, conname, conbin::text, attrelid, typcategory
    FROM pg_attribute a JOIN pg_type t ON t.oid = atttypid JOIN pg_constraint c ON contypid = t.oid
    WHERE attrelid IN (TABLE members) AND contype = 'c'
), callers (kind, name, relation, routine) AS (
    SELECT 'trigger', tgname, tgrelid, tgfoid FROM pg_trigger
    WHERE tgrelid IN (TABLE members) AND NOT tgisinternal AND tgenabled <> 'D' AND tgname !~ '^tidemark_fence'
    UNION ALL
    SELECT 'check', conname, attrelid, refobjid FROM checks JOIN pg_depend ON (classid, objid, refclassid) = ('pg_constraint'::regclass, checks.oid, 'pg_proc'::regclass)
)
SELECT min(format('the %s %I on %s', kind, name, regexp_replace(relation::regclass::text, '^public[.]', ''))) FROM (
    SELECT kind, name, relation FROM callers JOIN pg_proc p ON p.oid = routine JOIN pg_language l ON l.oid = prolang
    WHERE lanname NOT IN ('c', 'internal') AND ($2 = 'timezone' OR prosqlbody IS NULL)
      AND NOT EXISTS (SELECT FROM unnest(proconfig) AS entry WHERE lower(entry) ^@ ($2::text || '='))
    UNION ALL
    SELECT 'check', conname, attrelid FROM checks WHERE $2 = 'timezone' AND typcategory IN ('D', 'R', 'A', 'C')
      AND (conbin ~ '[{](COERCE(VIAIO|TODOMAIN) |SQLVALUE|ROWCOMPARE|XML|JSON)' OR EXISTS (
          SELECT FROM regexp_matches(conbin, ' :(?:op)?funcid ([0-9]+)', 'g') AS called JOIN pg_proc p ON p.oid = called[1]::oid WHERE provolatile <> 'i'))
) AS dependents
