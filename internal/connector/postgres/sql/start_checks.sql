-- What must hold before the slot is made, and warnings. The rows are as in standing_checks.sql.
WITH others AS (
    SELECT r.oid, rolname FROM pg_roles r
    WHERE rolcanlogin AND NOT rolsuper AND rolname <> current_user AND rolname NOT IN (TABLE app_users UNION TABLE readers)
      AND EXISTS (SELECT FROM members WHERE has_any_column_privilege(r.oid, member, 'SELECT, INSERT, UPDATE') OR has_table_privilege(r.oid, member, 'DELETE')))

SELECT 'every replication slot is in use', 'raise max_replication_slots and restart the server, or drop a slot', false
WHERE (SELECT count(*) FROM pg_replication_slots) >= current_setting('max_replication_slots')::int
UNION ALL
SELECT 'every WAL sender is in use', 'raise max_wal_senders and restart the server', false
WHERE (SELECT count(*) FROM pg_stat_replication) >= current_setting('max_wal_senders')::int
UNION ALL
SELECT 'a publication named tidemark exists, and no migration made it', 'give it another name, here and in its subscribers', false
FROM pg_publication WHERE pubname = 'tidemark' AND to_regnamespace('_tidemark') IS NULL
UNION ALL
SELECT format('the reader %I is not a user that can log in, or is the migration''s own', name), 'correct readers', false
FROM readers WHERE name = current_user OR name NOT IN (SELECT rolname FROM pg_roles WHERE rolcanlogin)
UNION ALL
SELECT 'these tables belong to extensions, and are left out: ' || string_agg(c.oid::regclass::text, ', ' ORDER BY relname),
       'list those that hold the application''s data under tables', true
FROM pg_class c JOIN pg_depend ON (classid, objid, deptype) = (c.tableoid, c.oid, 'e')
WHERE relkind IN ('r', 'p') AND NOT relispartition AND c.oid NOT IN (SELECT member FROM members)
  AND EXISTS (SELECT FROM pg_roles r WHERE rolname IN (TABLE app_users) AND has_any_column_privilege(r.oid, c.oid, 'INSERT, UPDATE'))
HAVING count(*) > 0
UNION ALL
SELECT 'these users can use the tables now, and will be refused from a cutover on: ' || string_agg(quote_ident(rolname), ', ' ORDER BY rolname),
       'move their work to the target, or list under source.readers those that may go on reading here', true
FROM others HAVING count(*) > 0
UNION ALL
SELECT 'the migration''s user may not end the sessions of other users, so one open transaction of theirs makes a switch give up',
       format('GRANT pg_signal_backend TO %I', current_user), true
WHERE NOT pg_has_role('pg_signal_backend', 'USAGE') AND EXISTS (SELECT FROM others WHERE NOT pg_has_role(oid, 'USAGE'))
UNION ALL
SELECT format('the publication %I is for all tables, so its readers will also get those of the schema _tidemark, which stops a subscription that lacks them', pubname),
       'have its readers ignore that schema, or publish by table or by schema', true
FROM pg_publication WHERE puballtables
UNION ALL
SELECT format('%s.%I may refer to large objects, of which only the numbers are moved', attrelid::regclass, attname),
       'keep the large objects in PostgreSQL, or put their content in a bytea column', true
FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
WHERE attrelid IN (SELECT root FROM members) AND attnum > 0 AND 'oid'::regtype IN (atttypid, typbasetype) AND EXISTS (SELECT FROM pg_largeobject_metadata)
UNION ALL
SELECT 'the server sets no limit on the log that a slot keeps, so its disk can fill if every Tidemark node is down',
       CASE WHEN EXISTS (TABLE service) THEN 'set max_slot_wal_keep_size to what the disk can spare, in the service''s settings'
            ELSE 'ALTER SYSTEM SET max_slot_wal_keep_size = ''100GB''; -- or what the disk can spare, and then reload the configuration' END, false
WHERE current_setting('max_slot_wal_keep_size') = '-1'
UNION ALL
SELECT 'the server has standbys, and promoting one would lose the log''s position, so that everything is copied again',
       'on PostgreSQL 17 or later, list their slots in synchronized_standby_slots, and set sync_replication_slots on them', true
WHERE coalesce(current_setting('synchronized_standby_slots', true), '') = ''
  AND (EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'physical')
       OR EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'walsender' AND datid IS NULL))
UNION ALL
SELECT format('session %s of the user %I has had a transaction open since %s, and the migration cannot start until it ends', pid, usename, date_trunc('second', xact_start)),
       'wait for it, or have its owner end it', true
FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND xact_start < now() - interval '10 s' AND usename IS NOT NULL
UNION ALL
SELECT format('the transaction %L is prepared, and the migration cannot start until it ends', gid),
       'have its coordinator commit it or roll it back', true
FROM pg_prepared_xacts WHERE prepared < now() - interval '10 s'
