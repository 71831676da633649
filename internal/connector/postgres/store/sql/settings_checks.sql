-- What keeps a session from having the settings app of the user $1. A hidden one matters only if the tables $3 have code that
-- could depend on it: a trigger, or a check on a function or on more than plain numbers and text. $4 says that they hold money.
-- One of the application's own matters if a policy names it.
SELECT format('the migration''s user or URL sets %s, which hides the value that the application gets', name),
       format('ALTER ROLE %I RESET %s; ALTER ROLE %1$I IN DATABASE %3$I RESET %2$s; -- and take it out of the URL''s options',
              current_user, name, current_database())
FROM app
WHERE NOT known AND name <> 'search_path' AND CASE WHEN name LIKE '%.%' THEN EXISTS (
    SELECT FROM pg_policy WHERE polrelid = ANY ($3::oid[])
    AND strpos(lower(concat(pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))), quote_literal(name)) > 0
) ELSE (
    name = 'lc_monetary' AND $4::boolean
    OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY ($3::oid[]) AND NOT tgisinternal AND tgname !~ '^tidemark_fence')
    OR EXISTS (
        SELECT FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid
        JOIN pg_constraint c ON c.contype = 'c' AND (c.conrelid = a.attrelid AND a.attnum = ANY (c.conkey) OR c.contypid = t.oid)
        WHERE a.attrelid = ANY ($3::oid[]) AND (
            t.typcategory NOT IN ('B', 'E', 'N', 'S')
            OR EXISTS (SELECT FROM pg_depend WHERE (classid, objid, refclassid) = (c.tableoid, c.oid, 'pg_proc'::regclass))))) END
UNION ALL
SELECT format('the migration''s user may not use the schema %I, which is on the application''s search path', nspname),
       format('GRANT USAGE ON SCHEMA %I TO %I', nspname, current_user)
FROM app, regexp_split_to_table(setting, ', *') AS part, pg_namespace n, pg_roles r
WHERE name = 'search_path' AND rolname = $1 AND nspname = CASE trim(part, '"') WHEN '$user' THEN rolname::text ELSE trim(part, '"') END
  AND has_schema_privilege(r.oid, n.oid, 'USAGE') AND NOT has_schema_privilege(n.oid, 'USAGE')
