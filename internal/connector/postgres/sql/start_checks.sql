-- What must hold before the slot is made, and warnings. The rows are as in standing_checks.sql.
SELECT 'every replication slot is in use', 'raise max_replication_slots and restart the server, or drop a slot', false
WHERE (SELECT count(*) FROM pg_replication_slots) >= current_setting('max_replication_slots')::int
UNION ALL
SELECT 'every WAL sender is in use', 'raise max_wal_senders and restart the server', false
WHERE (SELECT count(*) FROM pg_stat_replication) >= current_setting('max_wal_senders')::int
UNION ALL
SELECT 'a publication named tidemark exists, and no migration made it', 'ALTER PUBLICATION tidemark RENAME TO another_name', false
FROM pg_publication WHERE pubname = 'tidemark' AND to_regnamespace('_tidemark') IS NULL
UNION ALL
SELECT format('the user %I may write to the tables and is not in app_users, so the fence will not stop it', rolname),
       'add it to app_users, or see that it writes nothing from the cutover on', true
FROM pg_roles r
WHERE rolcanlogin AND NOT rolsuper AND rolname <> current_user AND rolname <> ALL (coalesce($2::text[], '{}'))
  AND EXISTS (SELECT FROM members WHERE has_table_privilege(r.oid, member, 'INSERT, UPDATE, DELETE, TRUNCATE'))
UNION ALL
SELECT format('the unique constraint %I on %s is deferrable, which no MongoDB index is, so the target will not enforce it', conname, conrelid::regclass),
       'none is needed, unless the application relies on it: then add it again without DEFERRABLE', true
FROM pg_constraint WHERE contype = 'u' AND condeferrable AND conrelid IN (SELECT root FROM members)
UNION ALL
SELECT 'the server sets no limit on the log that a slot keeps, so its disk can fill if every Tidemark node is down',
       'ALTER SYSTEM SET max_slot_wal_keep_size = ''100GB''; SELECT pg_reload_conf(); -- or what the disk can spare', true
WHERE current_setting('max_slot_wal_keep_size') = '-1'
UNION ALL
SELECT 'the server has standbys, and promoting one would lose the log''s position, so that everything is copied again',
       'on PostgreSQL 17 or later, list their slots in synchronized_standby_slots, and set sync_replication_slots on them', true
WHERE coalesce(current_setting('synchronized_standby_slots', true), '') = ''
  AND (EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'physical')
       OR EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'walsender' AND datid IS NULL))
UNION ALL
SELECT format('the transaction %L is prepared, and the migration cannot start until it ends', gid),
       format('COMMIT PREPARED %L, or ROLLBACK PREPARED', gid), true
FROM pg_prepared_xacts WHERE prepared < now() - interval '10 s'
