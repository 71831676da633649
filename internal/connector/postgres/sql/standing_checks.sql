-- What must hold of the server, the migration's user and the tables.
-- Each row is a problem, its fix, and whether it is only a warning.
WITH me AS (SELECT * FROM pg_roles WHERE rolname = current_user),
tables AS (SELECT c.*, root = member AS is_root FROM members JOIN pg_class c ON c.oid = member),
sequences AS (SELECT * FROM pg_sequence JOIN pg_class ON oid = seqrelid WHERE seqrelid IN (
    SELECT refobjid FROM pg_depend d JOIN pg_attrdef a ON (d.classid, d.objid) = (a.tableoid, a.oid) JOIN tables t ON t.oid = a.adrelid
    UNION SELECT objid FROM pg_depend d JOIN tables t ON (d.refclassid, d.refobjid) = ('pg_class'::regclass, t.oid)))

SELECT 'wal_level is not logical',
       CASE WHEN to_regrole('rds_superuser') IS NOT NULL THEN 'set rds.logical_replication to 1 in the parameter group, and reboot the instance'
            WHEN EXISTS (TABLE service) THEN 'turn on logical decoding in the service''s settings, and restart the server'
            ELSE 'ALTER SYSTEM SET wal_level = logical; -- and then restart the server' END, false
WHERE current_setting('wal_level') <> 'logical'
UNION ALL
SELECT 'the database''s encoding is SQL_ASCII, so its text need not be valid', 'dump it, and restore it into a UTF8 database', false
WHERE current_setting('server_encoding') = 'SQL_ASCII'
UNION ALL
SELECT 'synchronous_standby_names matches Tidemark''s log reader, so commits would wait for replay',
       'list the standbys by their own names in synchronous_standby_names', false
WHERE current_setting('synchronous_standby_names') ~* '\*|\mtidemark\M'

UNION ALL
SELECT 'the migration''s user may not read the log',
       format(CASE WHEN rds IS NULL THEN 'ALTER ROLE %I REPLICATION' ELSE 'GRANT rds_replication TO %I' END, current_user), false
FROM me, to_regrole('rds_replication') AS rds WHERE (rolsuper OR rolreplication OR pg_has_role(rds, 'USAGE')) IS NOT TRUE
UNION ALL
SELECT 'the migration''s user may not make its schema and publication',
       format('GRANT CREATE ON DATABASE %I TO %I', current_database(), current_user), false
WHERE NOT has_database_privilege(current_database(), 'CREATE')
UNION ALL
SELECT 'the migration''s user may not replay without triggers',
       format(CASE WHEN to_regrole('rds_superuser') IS NULL THEN 'GRANT SET ON PARAMETER session_replication_role TO %I'
                   ELSE 'GRANT rds_superuser TO %I' END, current_user), false
WHERE current_setting('session_replication_role') <> 'replica' -- each connection tries to set it
UNION ALL
SELECT format('the migration''s user may not publish or fence the tables of %s, such as %s', relowner::regrole, min(oid::regclass::text)),
       format(CASE WHEN NOT pg_has_role(relowner, 'MEMBER') THEN 'GRANT %s TO %I' -- which changes no option of a membership that exists
                   WHEN current_setting('server_version_num')::int >= 160000 THEN 'GRANT %s TO %I WITH INHERIT TRUE'
                   ELSE 'GRANT %s TO %I; ALTER ROLE %2$I INHERIT' END, relowner::regrole, current_user), false
FROM tables WHERE NOT pg_has_role(relowner, 'USAGE') GROUP BY relowner
UNION ALL
SELECT format('the migration''s user lacks %s on %s', string_agg(privilege, ', '), oid::regclass),
       format('GRANT %s ON %s TO %I', string_agg(privilege, ', '), oid::regclass, current_user), false
FROM tables, pg_catalog.unnest('{SELECT,INSERT,UPDATE,DELETE,TRIGGER}'::text[]) AS privilege
WHERE pg_has_role(relowner, 'USAGE') AND NOT has_table_privilege(oid, privilege) AND (is_root OR privilege = 'TRIGGER')
GROUP BY oid
UNION ALL
SELECT DISTINCT format('the migration''s user may not use the schema %s', relnamespace::regnamespace),
       format('GRANT USAGE ON SCHEMA %s TO %I', relnamespace::regnamespace, current_user), false
FROM (SELECT relnamespace FROM tables UNION SELECT relnamespace FROM sequences) AS used WHERE NOT has_schema_privilege(relnamespace, 'USAGE')
UNION ALL
SELECT DISTINCT format('the migration''s user may not move the sequence %s past replayed rows', seqrelid::regclass),
       CASE WHEN usable THEN format('GRANT %s TO %I', relowner::regrole, current_user)
            ELSE format('GRANT SELECT, UPDATE ON SEQUENCE %s TO %I', seqrelid::regclass, current_user) END, false
FROM sequences,
     LATERAL (SELECT has_sequence_privilege(seqrelid, 'SELECT') AND has_sequence_privilege(seqrelid, 'UPDATE')) AS rights (usable)
WHERE NOT (usable AND (seqcache = 1 OR pg_has_role(relowner, 'USAGE')))
UNION ALL
SELECT DISTINCT format('the migration''s user may not read all of %s, to check the foreign key %I before a rollback', other, conname),
       CASE WHEN row_security_active(other) THEN format('ALTER ROLE %I BYPASSRLS', current_user)
            ELSE format('GRANT USAGE ON SCHEMA %s TO %I; GRANT SELECT ON %s TO %2$I', relnamespace::regnamespace, current_user, other) END, false
FROM pg_constraint, LATERAL (VALUES (conrelid, confrelid), (confrelid, conrelid)) AS ends (ours, theirs),
     LATERAL (SELECT coalesce(pg_partition_root(theirs), theirs)) AS roots (other) JOIN pg_class c ON c.oid = other
WHERE contype = 'f' AND conparentid = 0 AND ours IN (SELECT oid FROM tables) AND theirs NOT IN (SELECT oid FROM tables)
  AND (row_security_active(other) OR NOT (has_table_privilege(other, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE')))
UNION ALL
SELECT format('the trigger %I on %s would fire again during replay', tgname, tgrelid::regclass),
       format('ALTER TABLE %s %s TRIGGER %I', tgrelid::regclass, CASE tgenabled WHEN 'A' THEN 'ENABLE' ELSE 'DISABLE' END, tgname), false
FROM pg_trigger WHERE tgrelid IN (SELECT oid FROM tables) AND tgenabled IN ('A', 'R') AND NOT tgname ^@ 'tidemark_fence'
UNION ALL
SELECT format('the rule %I on %s would rewrite the statements of replay', rulename, ev_class::regclass),
       format('ALTER TABLE %s %s RULE %I', ev_class::regclass, CASE ev_enabled WHEN 'A' THEN 'ENABLE' ELSE 'DISABLE' END, rulename), false
FROM pg_rewrite WHERE ev_class IN (SELECT oid FROM tables) AND ev_enabled IN ('A', 'R')
