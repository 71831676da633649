-- The settings that a session of the user $1 starts with: those named in $2, and the application's own.
-- Known is false where this session's user or URL hides the server's value.
WITH given AS (
    SELECT DISTINCT ON (1) lower(name) AS name, substr(entry, length(name) + 2) AS setting
    FROM pg_catalog.pg_db_role_setting, pg_catalog.unnest(setconfig) AS entry, split_part(entry, '=', 1) AS name
    WHERE setrole IN (0, (SELECT oid FROM pg_catalog.pg_roles WHERE rolname = $1::text))
      AND setdatabase IN (0, (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()))
    ORDER BY 1, setrole = 0, setdatabase = 0
), own AS (
    SELECT lower(name) AS name, reset_val, boot_val, context, source FROM pg_catalog.pg_settings
)
SELECT name, coalesce(given.setting, CASE WHEN name = 'search_path' AND NOT known THEN boot_val ELSE reset_val END) AS setting,
       known OR given.setting IS NOT NULL AS known
FROM given FULL JOIN own USING (name), LATERAL (SELECT source NOT IN ('user', 'database user', 'client')) AS server (known)
WHERE name = ANY ($2::text[]) OR given.setting IS NOT NULL AND name LIKE '%.%' AND coalesce(context, 'user') = 'user'
UNION ALL
-- One of the application's own that only this session's user has cannot be unset, so it is emptied.
SELECT DISTINCT name, '', false
FROM pg_catalog.pg_db_role_setting, pg_catalog.unnest(setconfig) AS entry, lower(split_part(entry, '=', 1)) AS name
WHERE setrole = (SELECT oid FROM pg_catalog.pg_roles WHERE rolname = session_user)
  AND setdatabase IN (0, (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()))
  AND name LIKE '%.%' AND name NOT IN (SELECT name FROM given) AND pg_catalog.pg_settings_get_flags(name) = '{NO_SHOW_ALL,NOT_IN_SAMPLE}'::text[]
