-- What may stand while PostgreSQL is live, and keeps it from being closed. The rows are as in standing_checks.sql.
-- The fence would stop a subscription, whose rows would then never reach the target.
SELECT DISTINCT format('the subscription %I writes to the tables and cannot follow them to the target, so a cutover is refused while it is enabled', subname),
       'once its publisher has stopped writing to them, disable the subscription', true
FROM pg_subscription s JOIN pg_subscription_rel ON srsubid = s.oid WHERE subenabled AND srrelid IN (SELECT member FROM members)
UNION ALL
SELECT 'the server fires no event triggers, so a cutover is refused: a GRANT or a new table could open a closed table',
       'set event_triggers to on', true
WHERE current_setting('event_triggers', true) = 'off'
UNION ALL
-- COPY TO has no plan either, and this role's right cannot be revoked from one table.
SELECT format('the user %I is in pg_read_all_data, so it could dump a closed table with COPY', rolname),
       'list it under source.readers before the start if it makes backups, or else give it grants of its own in place of that role', false
FROM pg_roles r
WHERE rolcanlogin AND NOT rolsuper AND rolname <> current_user AND rolname NOT IN (TABLE app_users UNION TABLE readers)
  AND pg_has_role(r.oid, 'pg_read_all_data', 'MEMBER') AND has_database_privilege(r.oid, current_database(), 'CONNECT')
  -- A managed service's administrator cannot give that role up, and is trusted as a superuser is.
  AND NOT EXISTS (SELECT FROM pg_roles admin WHERE admin.rolname IN ('rds_superuser', 'cloudsqlsuperuser', 'azure_pg_admin') AND pg_has_role(r.oid, admin.oid, 'MEMBER'))
UNION ALL
SELECT format('the user %s has the rights of the reader %s, so it could dump a closed table with COPY', sharer::regrole, reader::regrole),
       'list it under source.readers too before the start, or else give it grants of its own in place of that role', false
FROM shared_readers
UNION ALL
-- The fence would fail every login. A function's text is all that shows what it uses.
SELECT format('the login trigger %I uses the table %s, so nobody could log in once that is closed', evtname, c.oid::regclass),
       'leave that table out of the migration, or disable the trigger', false
FROM pg_event_trigger, LATERAL (
    WITH RECURSIVE words (word) AS (
        SELECT lower(proname) COLLATE "C" FROM pg_proc WHERE oid = evtfoid
        UNION
        SELECT used COLLATE "C" FROM words JOIN pg_proc p ON lower(proname) = word AND pronamespace <> 'pg_catalog'::regnamespace,
        regexp_split_to_table(lower(coalesce(pg_get_function_sqlbody(p.oid), prosrc)), '[^[:alnum:]_]+') AS used)
    TABLE words) AS used
JOIN pg_class c ON lower(relname) = word AND c.oid IN (SELECT member FROM members)
WHERE evtevent = 'login' AND evtenabled <> 'D'
UNION ALL
SELECT format('the unique index %s is marked invalid, so the target would not get it, although it refuses duplicates here', indexrelid::regclass),
       'let its build end; if that has failed, drop the index, or remove the duplicates and REINDEX it', false
FROM pg_index WHERE indisunique AND indisready AND NOT indisvalid AND indrelid IN (SELECT member FROM members JOIN pg_class c ON c.oid = member AND relkind = 'r')
