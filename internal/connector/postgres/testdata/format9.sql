-- The state as e2f0a142 (v0.7.0) installed it, for the migration m1.
SET search_path = pg_catalog;
CREATE SCHEMA _tidemark;
COMMENT ON SCHEMA _tidemark IS 'Tidemark state, format 9';
CREATE OR REPLACE FUNCTION _tidemark.state_format() RETURNS text LANGUAGE sql AS $$SELECT 'Tidemark state, format 9'$$;
CREATE OR REPLACE FUNCTION _tidemark.members_of(oid[]) RETURNS TABLE (root oid, member oid)
LANGUAGE sql STABLE AS $$-- The tables $1 that exist, and their partitions at any depth.
WITH RECURSIVE tree (root, member) AS (
    SELECT oid, oid FROM pg_catalog.unnest($1::oid[]) AS wanted (oid) JOIN pg_catalog.pg_class USING (oid)
    UNION ALL
    SELECT tree.root, i.inhrelid FROM tree JOIN pg_catalog.pg_inherits i ON i.inhparent = tree.member
)
SELECT root, member FROM tree
$$;
CREATE OR REPLACE FUNCTION _tidemark.exposed(oid[], boolean) RETURNS TABLE (root oid, routine oid)
LANGUAGE sql STABLE AS $$-- The functions that a write to the tables $1 can reach, and that would run with more rights than their owner has.
-- Plain defaults count if $2 holds. A table whose owner has all of this user's rights has chosen to trust them.
-- One whose owner may make no temporary object cannot be confined, and is left out unless $2 is null.
WITH RECURSIVE untrusted AS NOT MATERIALIZED (
    SELECT oid FROM pg_proc
    WHERE oid >= '16384'::oid AND NOT prosecdef AND prolang > '13'::oid -- not the server's own, and not in C
      AND NOT pg_has_role(proowner, session_user, 'MEMBER'::text)
), reach (root, classid, objid) AS (
    SELECT oid, tableoid, oid FROM pg_class
    WHERE oid = ANY ($1::oid[]) AND NOT pg_has_role(relowner, session_user, 'MEMBER'::text) AND EXISTS (TABLE untrusted)
      AND ($2::boolean IS NULL OR has_database_privilege(relowner, current_database()::text, 'TEMPORARY'::text) OR current_setting('is_superuser'::text) = 'on')
    UNION
    SELECT root, next.* FROM reach, LATERAL (
        SELECT * FROM (
            SELECT classid, inhrelid FROM pg_inherits WHERE inhparent = objid
            UNION ALL SELECT classid, indexrelid FROM pg_index WHERE indrelid = objid AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
            UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE conrelid = objid AND contype = 'c'
            UNION ALL SELECT tableoid, oid FROM pg_trigger WHERE tgrelid = objid AND tgenabled IN ('A', 'R') AND NOT starts_with(tgname::text, 'tidemark_fence'::text)
            UNION ALL SELECT 'pg_type'::regclass::oid, atttypid FROM pg_attribute WHERE attrelid = objid AND atttypid >= '16384'::oid
            UNION ALL SELECT d.tableoid, d.oid FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
                      WHERE adrelid = objid AND ($2::boolean OR attgenerated <> '')
        ) AS parts WHERE reach.classid = 'pg_class'::regclass::oid
        UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE classid = 'pg_type'::regclass::oid AND contypid = objid
        UNION ALL SELECT 'pg_class'::regclass::oid, typrelid FROM pg_type WHERE classid = 'pg_type'::regclass::oid AND oid = objid AND typtype = 'c'
        UNION ALL SELECT refclassid, refobjid FROM pg_depend d WHERE (d.classid, d.objid) = (reach.classid, reach.objid)
                  AND refclassid = ANY ('{pg_proc, pg_operator, pg_type}'::regclass[]::oid[])
    ) AS next
)
SELECT root, objid FROM reach WHERE classid = 'pg_proc'::regclass::oid AND EXISTS (SELECT FROM untrusted WHERE oid = objid)
$$;
DROP FUNCTION IF EXISTS _tidemark.has_deputy();
CREATE OR REPLACE FUNCTION _tidemark.has_deputy(name) RETURNS boolean LANGUAGE sql STABLE AS $$SELECT EXISTS (
SELECT FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace
WHERE (nspname, proname) = ('_tidemarkadmin', $1::name) AND prosecdef
  AND NOT EXISTS (SELECT FROM pg_catalog.pg_roles r WHERE r.oid IN (proowner, nspowner) AND NOT rolsuper)
  AND has_schema_privilege(n.oid, 'USAGE') AND has_function_privilege(p.oid, 'EXECUTE'))$$;
DROP FUNCTION IF EXISTS _tidemark.app_grants, _tidemark.close_grants, _tidemark.present_timeline, _tidemark.fenced_grants;
CREATE OR REPLACE FUNCTION _tidemark.shared_readers(text[]) RETURNS TABLE (reader oid, sharer oid)
LANGUAGE sql STABLE AS $$-- The readers, of the users $1, whose rights a fenced user can use. Whoever made a role is a member of it, with no such use.
SELECT r.oid AS reader, u.oid AS sharer FROM pg_catalog.pg_roles r, pg_catalog.pg_roles u
WHERE r.rolname = ANY ($1::text[]) AND u.rolcanlogin AND NOT u.rolsuper AND u.rolname <> ALL (current_user::text || $1::text[])
  AND CASE WHEN pg_has_role(u.oid, r.oid, 'MEMBER') THEN EXISTS (
      SELECT FROM pg_catalog.pg_roles taken WHERE pg_has_role(taken.oid, r.oid, 'USAGE')
      AND pg_has_role(u.oid, taken.oid, CASE WHEN current_setting('server_version_num')::int >= 160000 THEN 'SET' ELSE 'MEMBER' END)) END
  -- A managed service's administrator is trusted as a superuser is.
  AND NOT EXISTS (SELECT FROM pg_catalog.pg_roles admin
                  WHERE admin.rolname IN ('rds_superuser', 'cloudsqlsuperuser', 'azure_pg_admin') AND pg_has_role(u.oid, admin.oid, 'MEMBER'))
$$;
CREATE OR REPLACE FUNCTION _tidemark.fenced_grants(oid[], text[])
RETURNS TABLE (object oid, attnum int2, grantee oid, grantable boolean, privileges text[], passed_on_by oid, owner oid)
LANGUAGE sql STABLE AS $$WITH shared_readers AS (-- The readers, of the users $2, whose rights a fenced user can use. Whoever made a role is a member of it, with no such use.
SELECT r.oid AS reader, u.oid AS sharer FROM pg_catalog.pg_roles r, pg_catalog.pg_roles u
WHERE r.rolname = ANY ($2::text[]) AND u.rolcanlogin AND NOT u.rolsuper AND u.rolname <> ALL (current_user::text || $2::text[])
  AND CASE WHEN pg_has_role(u.oid, r.oid, 'MEMBER') THEN EXISTS (
      SELECT FROM pg_catalog.pg_roles taken WHERE pg_has_role(taken.oid, r.oid, 'USAGE')
      AND pg_has_role(u.oid, taken.oid, CASE WHEN current_setting('server_version_num')::int >= 160000 THEN 'SET' ELSE 'MEMBER' END)) END
  -- A managed service's administrator is trusted as a superuser is.
  AND NOT EXISTS (SELECT FROM pg_catalog.pg_roles admin
                  WHERE admin.rolname IN ('rds_superuser', 'cloudsqlsuperuser', 'azure_pg_admin') AND pg_has_role(u.oid, admin.oid, 'MEMBER'))
)-- The grants on the relations $1 that would let someone past the guards: COPY TO has no plan and no trigger, and an owner can
-- disable a trigger. They are those of PUBLIC, and of each role that a fenced user can act as. The users $2 may read.
-- It follows a WITH that has shared_readers. Most tables have the same list of rights, which is taken apart once.
, lists AS (
    SELECT array_agg(c.oid) AS objects, attnum, c.relowner AS owner, c.relkind, acl
    FROM pg_catalog.unnest($1::oid[]) AS wanted (oid) JOIN pg_catalog.pg_class c USING (oid),
    LATERAL (SELECT 0::int2, coalesce(relacl, acldefault('r', relowner))
             UNION ALL
             SELECT attnum, attacl FROM pg_catalog.pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND attacl IS NOT NULL AND NOT attisdropped
    ) AS own (attnum, acl)
    GROUP BY attnum, c.relowner, c.relkind, acl
), grants AS (
    SELECT objects, attnum, owner, g.* FROM lists, aclexplode(acl) AS g
    WHERE (g.privilege_type IN ('SELECT', 'INSERT') OR g.privilege_type = 'TRUNCATE' AND g.grantee = owner)
      -- Up to PostgreSQL 18, COPY TO refuses a partitioned table. So its owner can keep SELECT, which CREATE TABLE (LIKE) needs for a new partition.
      AND NOT (relkind = 'p' AND g.privilege_type = 'SELECT' AND g.grantee = owner AND current_setting('server_version_num')::int < 190000)
), fenced (role) AS MATERIALIZED (
    SELECT role FROM (SELECT grantee FROM grants UNION SELECT grantor FROM grants) AS named (role)
    WHERE role = 0 OR role <> quote_ident(current_user)::regrole AND CASE
        WHEN pg_get_userbyid(role) = ANY ($2::text[]) THEN role IN (SELECT reader FROM shared_readers)
        -- These two spare a question about every user. The second is a shut gate: see gates.sql.
        WHEN role IN (SELECT oid FROM pg_catalog.pg_roles WHERE rolcanlogin AND NOT rolsuper) THEN true
        WHEN pg_get_userbyid(role)::text ^@ 'tidemark_gate_'
             AND role NOT IN (SELECT roleid FROM pg_catalog.pg_auth_members WHERE member <> quote_ident(current_user)::regrole) THEN false
        ELSE EXISTS (
            SELECT FROM pg_catalog.pg_roles u
            WHERE u.rolcanlogin AND NOT u.rolsuper AND u.rolname <> ALL (current_user::text || $2::text[]) AND pg_has_role(u.oid, role, 'MEMBER')) END
)
SELECT pg_catalog.unnest(objects) AS object, attnum, grantee, is_grantable AS grantable, array_agg(privilege_type ORDER BY privilege_type) AS privileges,
       nullif(grantor, owner) AS passed_on_by, owner
FROM grants
WHERE grantee IN (SELECT role FROM fenced) OR grantor <> owner AND grantor IN (SELECT role FROM fenced)
GROUP BY attnum, owner, grantee, grantor, is_grantable, objects
$$;-- One row. Steps are numbered as in package side: 1 frozen, 2 sealed, 3 closed, 4 live, 5 standby, 6 retired.
CREATE TABLE IF NOT EXISTS _tidemark.migration (
    id        text    NOT NULL,
    app_users text[]  NOT NULL,
    attempt   bigint  NOT NULL,
    step      int     NOT NULL,
    ending    boolean NOT NULL DEFAULT false,
    -- The fence's triggers as they were at the freeze, until the attempt is decided.
    guards    text
);
ALTER TABLE _tidemark.migration
    ADD IF NOT EXISTS readers  text[] NOT NULL DEFAULT '{}',
    ADD IF NOT EXISTS own_user text   NOT NULL DEFAULT session_user,
    -- The transaction that last made the side live again.
    ADD IF NOT EXISTS opened   xid8;

-- It is published, and every replayed batch changes it first: that is how the log tells replay from other writes.
CREATE TABLE IF NOT EXISTS _tidemark.cursors (
    stream         int    NOT NULL,
    lane           int    NOT NULL,
    generation     bigint NOT NULL,
    commit_number  bigint NOT NULL,
    index_number   bigint NOT NULL,
    batches        bigint NOT NULL,
    PRIMARY KEY (stream, lane)
) WITH (fillfactor = 20);

-- The migration's tables. Their rows here outlive them.
CREATE TABLE IF NOT EXISTS _tidemark.tables (
    root        oid NOT NULL,
    -- How the table was last known to be published, and how often that had to be mended.
    publication text,
    gaps        int NOT NULL DEFAULT 0,
    -- The table's file and column versions when it was last known not to have been rewritten.
    filenode    oid,
    columns     text
);
ALTER TABLE _tidemark.tables
    -- The name under which the table was last planned, and whether it has since left the migration.
    ADD IF NOT EXISTS name     text,
    ADD IF NOT EXISTS released boolean NOT NULL DEFAULT false,
    -- It joined a side that stood by, and its sequences have no marks for the rows that it came with.
    ADD IF NOT EXISTS uncounted boolean NOT NULL DEFAULT false;

-- Partitions that were there when their table joined, or that the log has shown a write to.
CREATE TABLE IF NOT EXISTS _tidemark.partitions (root oid NOT NULL, member oid NOT NULL);
ALTER TABLE _tidemark.partitions
    -- A position in the log by which it had left its table, and how often the log has shown a write to it after such a one.
    ADD IF NOT EXISTS lost_by pg_lsn,
    ADD IF NOT EXISTS returns int NOT NULL DEFAULT 0;

-- The log leaves out the TRUNCATE of a partition, so its trigger notes that here. The partition's lock keeps its numbers in order.
CREATE TABLE IF NOT EXISTS _tidemark.truncations (member regclass, number bigint GENERATED ALWAYS AS IDENTITY, PRIMARY KEY (member, number));

-- What closing the side has revoked, and what has been lent to the migration's user and to readers.
CREATE TABLE IF NOT EXISTS _tidemark.grants (
    kind       text    NOT NULL,
    object     oid     NOT NULL,
    attnum     int2    NOT NULL,
    grantee    oid     NOT NULL,
    grantable  boolean NOT NULL,
    privileges text[]  NOT NULL,
    lent       boolean NOT NULL
);
ALTER TABLE _tidemark.grants
    -- Whether a placeholder stands for the revoked grant.
    ADD IF NOT EXISTS placeheld boolean NOT NULL DEFAULT false,
    -- What granted_columns last had for the column, if the grant is on one.
    ADD IF NOT EXISTS seen_table oid, ADD IF NOT EXISTS seen_name name, ADD IF NOT EXISTS seen_gaps int,
    -- Whose the table was last known to be, if the grant is a revoked one.
    ADD IF NOT EXISTS owner regrole;

-- The row security that each retired table had of its own.
CREATE TABLE IF NOT EXISTS _tidemark.row_security (member oid NOT NULL, enabled boolean NOT NULL, forced boolean NOT NULL);

-- At most one row: the control nodes' sealed copy of their record.
CREATE TABLE IF NOT EXISTS _tidemark.deposit (id text PRIMARY KEY, rank bigint NOT NULL, sealed bytea NOT NULL);

-- One row: the timeline that the positions in use belong to. A promotion starts a new one.
CREATE TABLE IF NOT EXISTS _tidemark.history AS SELECT NULL::bigint AS timeline;

-- A dump holds these as names, so they still mean the same when a restore has given everything a new number.
-- What is dropped here stands in the way of that, and is made again further on.
DROP VIEW IF EXISTS _tidemark.members, _tidemark.unguarded, _tidemark.lost_partitions, _tidemark.unlogged_changes, _tidemark.granted_columns CASCADE;
DROP FUNCTION IF EXISTS _tidemark.rebase, _tidemark.unenlisted, _tidemark.placeholders;
ALTER TABLE _tidemark.tables ALTER root TYPE regclass;
ALTER TABLE _tidemark.partitions ALTER root TYPE regclass, ALTER member TYPE regclass;
ALTER TABLE _tidemark.grants ALTER object TYPE regclass, ALTER grantee TYPE regrole;
ALTER TABLE _tidemark.row_security ALTER member TYPE regclass;

-- A dump has only the number of a table that was dropped, and a restore may give that to another. So a table can have two rows, of which one is false.
ALTER TABLE _tidemark.tables DROP CONSTRAINT IF EXISTS tables_pkey, REPLICA IDENTITY FULL, ADD IF NOT EXISTS dropped boolean NOT NULL DEFAULT false;
ALTER TABLE _tidemark.partitions DROP CONSTRAINT IF EXISTS partitions_pkey, REPLICA IDENTITY FULL;
ALTER TABLE _tidemark.row_security DROP CONSTRAINT IF EXISTS row_security_pkey, REPLICA IDENTITY FULL;
CREATE INDEX IF NOT EXISTS tables_by_root ON _tidemark.tables (root);
CREATE INDEX IF NOT EXISTS partitions_by_member ON _tidemark.partitions (member);
CREATE INDEX IF NOT EXISTS partitions_by_root ON _tidemark.partitions (root);
CREATE INDEX IF NOT EXISTS grants_by_object ON _tidemark.grants (object);
CREATE INDEX IF NOT EXISTS row_security_by_member ON _tidemark.row_security (member);

-- A loan to the migration's own user has no grantee, so that a dump of a live side restores on a server without that user.
ALTER TABLE _tidemark.grants ALTER grantee DROP NOT NULL;

-- A publication of all tables takes these in, and the server refuses to change a published table that has no identity.
ALTER TABLE _tidemark.migration REPLICA IDENTITY FULL;
ALTER TABLE _tidemark.grants REPLICA IDENTITY FULL;
ALTER TABLE _tidemark.history REPLICA IDENTITY FULL;

-- Earlier formats named the user.
UPDATE _tidemark.grants SET grantee = NULL FROM _tidemark.migration WHERE lent AND grantee = to_regrole(quote_ident(own_user));

CREATE OR REPLACE VIEW _tidemark.members AS
SELECT root, member FROM _tidemark.members_of(ARRAY(SELECT DISTINCT root::oid FROM _tidemark.tables WHERE NOT released AND NOT dropped));

-- The present values of what _tidemark.tables remembers. A catalog row's xmin changes with every ALTER of it.
CREATE OR REPLACE VIEW _tidemark.present AS
SELECT c.oid AS root, c.relfilenode AS filenode,
       (SELECT concat(p.xmin, ' ', r.oid) FROM pg_publication p JOIN pg_publication_rel r ON r.prpubid = p.oid
        WHERE p.pubname = 'tidemark' AND r.prrelid = c.oid) AS publication,
       (SELECT string_agg(concat(xmin, '.', cmin), ' ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0) AS columns,
       format('%s.%I', c.relnamespace::regnamespace, c.relname) AS name
FROM pg_class c;

CREATE OR REPLACE VIEW _tidemark.lost_partitions AS
SELECT * FROM _tidemark.partitions
WHERE (root::oid, member::oid) NOT IN (SELECT root, member FROM _tidemark.members_of(ARRAY(SELECT root::oid FROM _tidemark.tables)));

-- A date that lies ahead came with a dump of another server.
CREATE OR REPLACE FUNCTION _tidemark.date_losses() RETURNS void LANGUAGE sql AS $$
    UPDATE _tidemark.lost_partitions SET lost_by = pg_catalog.pg_current_wal_insert_lsn()
    WHERE lost_by IS NULL OR lost_by > pg_catalog.pg_current_wal_insert_lsn()
$$;
-- Earlier formats kept no dates.
SELECT _tidemark.date_losses();

-- What has changed a table's content, since it joined, without a row in the log.
CREATE OR REPLACE VIEW _tidemark.unlogged_changes (root, change) AS
-- TRUNCATE and VACUUM FULL change the file alone, and ADD COLUMN the columns alone. ALTER TYPE ... USING changes both.
SELECT root::oid, 'rewritten ' || now.filenode::text
FROM _tidemark.tables was JOIN _tidemark.present now USING (root)
WHERE CASE WHEN was.filenode <> now.filenode THEN was.columns <> now.columns END
UNION ALL
-- Mending a gap counts it, so the number stays the same.
SELECT root::oid, 'gaps ' || count::text
FROM _tidemark.tables was JOIN _tidemark.present now USING (root),
     LATERAL (SELECT gaps + (was.publication IS DISTINCT FROM now.publication)::int) AS gap (count)
WHERE count > 0
UNION ALL
SELECT root::oid, concat_ws(' ', 'truncated partition', member::oid, max(number))
FROM _tidemark.truncations JOIN _tidemark.partitions USING (member) GROUP BY root, member
UNION ALL
-- Stored revisions have a first loss with no count.
SELECT DISTINCT root::oid, concat_ws(' ', 'lost partition', member::oid, nullif(returns, 0)) FROM _tidemark.lost_partitions;
-- The time zones and search paths under which the application has written. No session can see another's, but the guard runs in each.
CREATE TABLE IF NOT EXISTS _tidemark.client_settings (
    name      text    NOT NULL,
    setting   text    NOT NULL,
    -- Whether the client had set it. Otherwise the row stands for whatever the default now is.
    by_client boolean NOT NULL
);
ALTER TABLE _tidemark.client_settings REPLICA IDENTITY FULL;

-- It runs under the client's search path, so its names are bound here. The table has no key, for which one transaction would wait for another.
CREATE OR REPLACE FUNCTION _tidemark.note_client(users text[], memo text, entry text) RETURNS void LANGUAGE sql
BEGIN ATOMIC
    INSERT INTO _tidemark.client_settings
    SELECT lower(own.name), own.setting, (SELECT source IN ('client', 'session') FROM pg_settings s WHERE s.name = own.name)
    FROM (VALUES ('TimeZone', current_setting('TimeZone')), ('search_path', current_setting('search_path'))) AS own (name, setting)
    WHERE current_setting('session_authorization') = ANY (users) AND current_setting('tidemark.gateway', true) IS DISTINCT FROM 'on'
      AND (SELECT count(DISTINCT c.setting) < 64 AND bool_and(c.setting <> own.setting) IS NOT FALSE FROM _tidemark.client_settings c WHERE c.name = lower(own.name));
    SELECT set_config(memo, concat(current_setting(memo, true), entry), false);
END;

-- The texts by which a live side's guard tells that a note is due, and makes it. A session keeps a memo of what it has noted, and stops once that is long.
DROP FUNCTION IF EXISTS _tidemark.noting_clients;
CREATE FUNCTION _tidemark.noting_clients(m _tidemark.migration, OUT due text, OUT call text) LANGUAGE sql STABLE
BEGIN ATOMIC
    SELECT format($$(pg_catalog.strpos(pg_catalog.current_setting(%1$L, true), %2$s) OPERATOR(pg_catalog.>) 0
                     OR pg_catalog.length(pg_catalog.current_setting(%1$L, true)) OPERATOR(pg_catalog.>) 500) IS NOT TRUE$$, memo, entry),
           format('_tidemark.note_client(%L, %L, %s)', m.app_users, memo, entry)
    FROM (VALUES ('tidemark.noted_' || m.id,
        $$pg_catalog.concat('(', pg_catalog.current_setting('TimeZone'), ' ', pg_catalog.current_setting('search_path'), ')')$$)) AS texts (memo, entry);
END;
-- Replay and the gateway each hold one of these advisory locks, shared, from before they read the
-- fence until they end. A move takes them exclusively, so nothing acts on a fence that has moved.
CREATE OR REPLACE FUNCTION _tidemark.lock_of(activity text) RETURNS bigint LANGUAGE sql IMMUTABLE
RETURN x'746964656d6b0000'::bigint + CASE activity WHEN 'replay' THEN 1 WHEN 'write' THEN 2 WHEN 'read' THEN 3 WHEN 'vet' THEN 4 WHEN 'keep' THEN 5 WHEN 'turn' THEN 6 END;

-- Whether this user may end the sessions of a login, which is null if it has been dropped.
CREATE OR REPLACE FUNCTION _tidemark.may_end(login oid) RETURNS boolean LANGUAGE sql STABLE
RETURN (SELECT rolsuper FROM pg_roles WHERE rolname = current_user)
    OR NOT EXISTS (SELECT FROM pg_roles WHERE oid = login AND rolsuper) AND (pg_has_role(login, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE')) IS TRUE;

CREATE OR REPLACE FUNCTION _tidemark.refuse(m _tidemark.migration) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    RAISE 'refused by the fence' USING ERRCODE = 'TM002', DETAIL = concat_ws(' ', m.attempt, m.step);
END $$;

-- Returns the migration's row, unless this side is not in that migration.
CREATE OR REPLACE FUNCTION _tidemark.current(migration_id text) RETURNS _tidemark.migration LANGUAGE plpgsql AS $$
DECLARE m _tidemark.migration;
BEGIN
    SELECT * INTO m FROM _tidemark.migration WHERE id = migration_id AND (NOT ending OR step = 6);
    IF NOT FOUND THEN
        RAISE 'not in this migration' USING ERRCODE = 'TM001';
    END IF;
    RETURN m;
END $$;

-- Is current, refuses a retired side, and keeps the fence still until the transaction ends.
CREATE OR REPLACE FUNCTION _tidemark.hold(migration_id text) RETURNS _tidemark.migration LANGUAGE plpgsql AS $$
DECLARE m _tidemark.migration;
BEGIN
    PERFORM FROM _tidemark.migration FOR UPDATE;
    m := _tidemark.current(migration_id);
    IF m.step = 6 THEN
        PERFORM _tidemark.refuse(m);
    END IF;
    RETURN m;
END $$;

-- Starts a transaction of the gateway. Outside a migration, migration_id is empty.
CREATE OR REPLACE FUNCTION _tidemark.admit(migration_id text, roots oid[], writes boolean, known_attempt bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE m _tidemark.migration;
BEGIN
    IF NOT EXISTS (SELECT FROM _tidemark.tables WHERE root = ANY (roots) AND NOT released) AND migration_id = '' THEN
        PERFORM pg_advisory_xact_lock_shared(_tidemark.lock_of('write')) WHERE writes; -- a trigger or a cascade may reach a fenced table
        RETURN;
    END IF;
    PERFORM pg_advisory_xact_lock_shared(_tidemark.lock_of(CASE WHEN writes THEN 'write' ELSE 'read' END));
    IF migration_id = '' THEN
        SELECT * INTO m FROM _tidemark.migration;
    ELSE
        m := _tidemark.current(migration_id);
    END IF;
    IF m.attempt < known_attempt OR NOT (m.step = 4 OR m.step = 1 AND NOT writes) THEN
        PERFORM _tidemark.refuse(m);
    END IF;
END $$;

-- Starts a batch of replay. A cursor is (generation, commit, index, batches).
CREATE OR REPLACE FUNCTION _tidemark.advance(migration_id text, in_stream int, in_lane int, old bigint[], new bigint[]) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '1s' AS $$
DECLARE m _tidemark.migration;
BEGIN
    PERFORM pg_advisory_xact_lock_shared(_tidemark.lock_of('replay'));
    m := _tidemark.current(migration_id);
    IF m.step <> 5 THEN
        PERFORM _tidemark.refuse(m);
    END IF;
    UPDATE _tidemark.cursors SET generation = new[1], commit_number = new[2], index_number = new[3], batches = new[4]
    WHERE (stream, lane) = (in_stream, in_lane) AND ARRAY[generation, commit_number, index_number, batches] = old;
    IF NOT FOUND THEN
        RAISE 'the cursor has moved' USING ERRCODE = 'TM003';
    END IF;
END $$;

CREATE OR REPLACE FUNCTION _tidemark.list_cursors(migration_id text) RETURNS SETOF _tidemark.cursors LANGUAGE plpgsql AS $$
BEGIN
    PERFORM _tidemark.current(migration_id);
    RETURN QUERY SELECT * FROM _tidemark.cursors;
END $$;

CREATE OR REPLACE FUNCTION _tidemark.set_cursors(migration_id text, cursors jsonb) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '1s' AS $$
BEGIN
    PERFORM _tidemark.hold(migration_id);
    INSERT INTO _tidemark.cursors AS stored
    SELECT * FROM jsonb_populate_recordset(NULL::_tidemark.cursors, cursors)
    ON CONFLICT (stream, lane) DO UPDATE
    SET (generation, commit_number, index_number, batches) =
        (excluded.generation, excluded.commit_number, excluded.index_number, excluded.batches)
    WHERE stored.generation < excluded.generation;
END $$;
CREATE OR REPLACE FUNCTION _tidemark.grant_of(object oid, attnum int, grantee oid, grantable boolean, privileges text[], lent boolean, owner oid DEFAULT NULL)
RETURNS _tidemark.grants LANGUAGE sql IMMUTABLE AS $$
    SELECT ('TABLE', object, attnum, grantee, grantable, privileges, lent, NOT lent, null, null, null, owner)::_tidemark.grants
$$;

-- The statement without which this user can change nothing about a table, or null.
CREATE OR REPLACE FUNCTION _tidemark.right_lacked(t oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN NOT pg_has_role(relowner, 'USAGE') THEN format('GRANT %s TO %I', relowner::regrole, current_user)
                WHEN NOT has_schema_privilege(relnamespace, 'USAGE') THEN format('GRANT USAGE ON SCHEMA %s TO %I', relnamespace::regnamespace, current_user) END
    FROM pg_catalog.pg_class WHERE oid = t
$$;

-- Runs a statement as another role within an event trigger, where the server forbids SET ROLE. It returns false unless this user can take that role.
CREATE OR REPLACE FUNCTION _tidemark.run_as(role name, statement text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('GRANT CREATE ON SCHEMA _tidemark TO %I;
                    CREATE FUNCTION _tidemark.errand() RETURNS void LANGUAGE sql SECURITY DEFINER AS %L; ALTER FUNCTION _tidemark.errand OWNER TO %1$I;
                    SELECT _tidemark.errand(); DROP FUNCTION _tidemark.errand; REVOKE CREATE ON SCHEMA _tidemark FROM %1$I', role, statement);
    RETURN true;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN false;
END $$;

-- Grants or revokes, with one statement for all who have the same rights, since each writes every table's row in the catalog again.
-- What has been dropped since is left out: its name reads as its number.
-- It takes the owner's role where it can. The server would otherwise act for any role of this user's that has a grant option.
CREATE OR REPLACE FUNCTION _tidemark.change_grants(give boolean, grants _tidemark.grants[]) RETURNS void
LANGUAGE plpgsql SET jit = off SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    own regrole := (SELECT to_regrole(quote_ident(own_user)) FROM _tidemark.migration);
    own_role text := current_setting('role');
    statement text;
    grantor name;
BEGIN
    FOR statement, grantor IN
        SELECT format(CASE WHEN give THEN 'GRANT %s ON %s %s TO %s %s' ELSE 'REVOKE %s ON %s %s FROM %s CASCADE' END,
                   (SELECT string_agg(concat(privilege, '(' || quote_ident(attname) || ')'), ', ') FROM unnest(privileges) AS privilege),
                   kind, objects, grantees, CASE WHEN grantable THEN 'WITH GRANT OPTION' END),
               CASE WHEN has_schema_privilege(relowner, relnamespace, 'USAGE') THEN pg_get_userbyid(relowner) END
        FROM (SELECT kind, a.attname, grantable, privileges, roles, relowner, relnamespace, string_agg(name, ', ') AS objects
              FROM (SELECT kind, object, attnum, grantable, privileges, array_agg(DISTINCT coalesce(grantee, own)) AS roles,
                           CASE kind WHEN 'TABLE' THEN object::text ELSE object::oid::regprocedure::text END AS name
                    FROM unnest(grants) GROUP BY kind, object, attnum, grantable, privileges) AS g
              LEFT JOIN LATERAL (SELECT * FROM pg_attribute WHERE g.attnum <> 0 AND (attrelid, attnum) = (object, g.attnum) LIMIT 1) AS a ON true
              LEFT JOIN LATERAL (SELECT * FROM pg_class WHERE oid = object LIMIT 1) AS c ON true
              WHERE name <> object::oid::text AND (g.attnum = 0 OR NOT a.attisdropped)
              GROUP BY kind, a.attname, grantable, privileges, roles, relowner, relnamespace) AS alike,
        LATERAL (SELECT string_agg(CASE role::oid WHEN 0 THEN 'PUBLIC' ELSE role::text END, ', ')
                 FROM unnest(roles) AS role WHERE role::text <> role::oid::text) AS named (grantees)
        WHERE grantees IS NOT NULL ORDER BY grantable = give
    LOOP
        BEGIN
            PERFORM set_config('role', grantor, true) WHERE grantor IS NOT NULL;
        EXCEPTION WHEN insufficient_privilege THEN
            IF EXISTS (SELECT FROM pg_roles WHERE rolname = current_user AND rolname <> grantor AND NOT rolsuper) THEN
                CONTINUE WHEN _tidemark.run_as(grantor, statement);
            END IF;
        END;
        EXECUTE statement;
        PERFORM set_config('role', own_role, true) WHERE current_setting('role') <> own_role;
    END LOOP;
END $$;

-- The columns of each table with a column's grant on record. Its gaps are those that dropped columns have left in the numbers.
CREATE OR REPLACE VIEW _tidemark.granted_columns AS
SELECT attrelid, attnum, attname, count(*) FILTER (WHERE attisdropped) OVER (PARTITION BY attrelid) AS gaps
FROM pg_attribute WHERE attrelid = ANY (ARRAY(SELECT DISTINCT object::oid FROM _tidemark.grants WHERE attnum > 0));

-- A column keeps its number when it is renamed, and its name when a dump is restored, which closes the gaps.
-- The planner has no statistics on these rows, and would compare each with every other.
CREATE OR REPLACE FUNCTION _tidemark.follow_columns() RETURNS void LANGUAGE plpgsql SET enable_nestloop = off SET jit = off AS $$
BEGIN
    UPDATE _tidemark.grants g
    SET attnum = coalesce((SELECT a.attnum FROM pg_attribute a WHERE (a.attrelid, a.attname) = (object, seen_name)), 32767), -- which no column has
        seen_table = NULL
    FROM (SELECT DISTINCT attrelid, gaps FROM _tidemark.granted_columns) AS t
    WHERE t.attrelid = object::oid AND (seen_table <> t.attrelid OR seen_table = t.attrelid AND seen_gaps > t.gaps);
    UPDATE _tidemark.grants g SET (seen_table, seen_name, seen_gaps) = (c.attrelid, c.attname, c.gaps)
    FROM _tidemark.granted_columns c
    WHERE (c.attrelid, c.attnum) = (object::oid, g.attnum) AND g.attnum > 0 AND (seen_table, seen_name, seen_gaps) IS DISTINCT FROM (c.attrelid, c.attname, c.gaps);
END $$;

-- A new owner takes over the former one's rights, placeholders included.
CREATE OR REPLACE FUNCTION _tidemark.follow_owners(objects oid[]) RETURNS void LANGUAGE plpgsql SET plan_cache_mode = force_custom_plan AS $$
BEGIN
    UPDATE _tidemark.grants SET owner = relowner, grantee = CASE WHEN grantee = owner THEN relowner ELSE grantee::oid END
    FROM pg_class c WHERE c.oid = object::oid AND c.oid = ANY (objects) AND owner <> relowner;
END $$;

-- This user may be working through grants that the fence revokes, so it is lent some of its own until the end.
CREATE OR REPLACE FUNCTION _tidemark.lend(kind text, objects oid[], privileges text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE lent _tidemark.grants[] := ARRAY(
    SELECT _tidemark.grant_of(object, 0, quote_ident(nullif(current_user::text, own_user))::regrole, false, privileges, true)
    FROM _tidemark.migration, unnest(objects) AS object WHERE cardinality(privileges) > 0);
BEGIN
    PERFORM _tidemark.change_grants(true, lent);
    INSERT INTO _tidemark.grants SELECT * FROM unnest(lent) EXCEPT SELECT * FROM _tidemark.grants WHERE object::oid = ANY (objects);
END $$;

-- A revoked grant leaves a placeholder: the same right on the system column tableoid, which opens nothing.
-- A REVOKE on the table takes that too. So what an administrator revokes from a closed side is not granted again.
CREATE OR REPLACE FUNCTION _tidemark.placeholders(grants _tidemark.grants[]) RETURNS _tidemark.grants[] LANGUAGE sql STABLE
RETURN ARRAY(
    SELECT _tidemark.grant_of(object, -6, grantee, grantable, array_remove(privileges, 'TRUNCATE'), false)
    FROM unnest(grants) WHERE placeheld AND privileges <> '{TRUNCATE}');

-- What is on record as revoked from some tables, as far as its placeholders still stand.
CREATE OR REPLACE FUNCTION _tidemark.withheld(objects oid[]) RETURNS _tidemark.grants[]
LANGUAGE plpgsql SET plan_cache_mode = force_custom_plan SET enable_nestloop = off SET jit = off AS $$
BEGIN
    RETURN ARRAY(
        WITH standing AS MATERIALIZED (
            SELECT attrelid, p.grantee, array_agg(privilege_type) AS rights, array_agg(privilege_type) FILTER (WHERE is_grantable) AS options
            FROM pg_attribute, aclexplode(attacl) AS p WHERE attrelid = ANY (objects) AND attnum = -6 GROUP BY 1, 2)
        SELECT (kind, object, attnum, g.grantee, passable, array_agg(DISTINCT privilege), false, placeheld, seen_table, seen_name, seen_gaps, owner)::_tidemark.grants
        FROM _tidemark.grants g LEFT JOIN standing s ON (s.attrelid, s.grantee) = (object::oid, g.grantee::oid), unnest(privileges) AS privilege,
        LATERAL (SELECT NOT placeheld OR privilege = 'TRUNCATE') AS has (none),
        LATERAL (SELECT grantable AND (has.none OR privilege = ANY (options)) IS TRUE) AS still (passable)
        WHERE NOT lent AND object::oid = ANY (objects) AND (has.none OR privilege = ANY (rights))
        GROUP BY object, g.grantee, attnum, passable, placeheld, seen_table, seen_name, seen_gaps, owner, kind);
END $$;

-- Revokes what would open the tables. It changes nothing that is as it should be, and the record holds a grant once however often it is made.
CREATE OR REPLACE FUNCTION _tidemark.close_grants(readers text[], among oid[] DEFAULT NULL) RETURNS void LANGUAGE plpgsql SET jit = off AS $$
DECLARE
    members oid[] := coalesce(among, ARRAY(SELECT member FROM _tidemark.members));
    revoked _tidemark.grants[];
    earlier _tidemark.grants[];
    stuck bigint;
BEGIN
    PERFORM _tidemark.follow_columns(), _tidemark.follow_owners(members);
    PERFORM _tidemark.settle_loans(readers) WHERE readers <> '{}'; -- or a loan that a fenced user has come to share would be taken for a grant
    SELECT array_agg(_tidemark.grant_of(object, attnum, grantee, grantable, privileges, false, owner)), count(passed_on_by) INTO revoked, stuck
    FROM _tidemark.fenced_grants(members, readers);
    IF stuck > 0 THEN
        RAISE '% grants on the tables were not made by their owner, and this user cannot revoke them: run check', stuck;
    ELSIF revoked IS NULL THEN
        RETURN;
    END IF;
    -- A new placeholder must not stand for an earlier grant that has lost its own.
    earlier := ARRAY(
        SELECT g FROM unnest(_tidemark.withheld(ARRAY(SELECT DISTINCT object::oid FROM unnest(revoked)))) g
        WHERE ((object::oid, grantee::oid) IN (SELECT object::oid, grantee::oid FROM unnest(revoked))) IS TRUE);
    DELETE FROM _tidemark.grants WHERE NOT lent AND ((object::oid, grantee::oid) IN (SELECT object::oid, grantee::oid FROM unnest(revoked))) IS TRUE;
    INSERT INTO _tidemark.grants SELECT * FROM unnest(earlier || revoked);
    PERFORM _tidemark.change_grants(false, revoked);
    PERFORM _tidemark.change_grants(true, _tidemark.placeholders(earlier || revoked));
    PERFORM _tidemark.settle_loans(readers) WHERE readers <> '{}';
    PERFORM _tidemark.follow_columns();
END $$;

-- Gives back what is withheld. What this user may not give stays on record.
CREATE OR REPLACE FUNCTION _tidemark.open_grants_on(objects oid[]) RETURNS void LANGUAGE plpgsql SET plan_cache_mode = force_custom_plan SET jit = off AS $$
DECLARE
    readers oid[] := ARRAY(SELECT r.oid FROM _tidemark.migration m JOIN pg_roles r ON rolname = ANY (m.readers));
    due _tidemark.grants[];
BEGIN
    objects := ARRAY(SELECT t FROM unnest(objects) AS t WHERE _tidemark.right_lacked(t) IS NULL);
    PERFORM _tidemark.follow_columns(), _tidemark.follow_owners(objects);
    PERFORM _tidemark.recall(ARRAY(SELECT g FROM _tidemark.grants g WHERE lent AND grantee::oid = ANY (readers) AND object::oid = ANY (objects))) WHERE readers <> '{}';
    due := _tidemark.withheld(objects);
    PERFORM _tidemark.change_grants(false, _tidemark.placeholders(due));
    PERFORM _tidemark.change_grants(true, due), _tidemark.take_from_gates(objects);
    DELETE FROM _tidemark.grants WHERE NOT lent AND object::oid = ANY (objects);
END $$;

CREATE OR REPLACE FUNCTION _tidemark.closed_tables() RETURNS oid[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT DISTINCT object::oid FROM _tidemark.grants WHERE NOT lent)
$$;

-- The open transactions that have changed these tables' rows in the catalog. A GRANT would wait for them, whatever locks they hold.
CREATE OR REPLACE FUNCTION _tidemark.alterers(objects oid[]) RETURNS TABLE (object oid, virtualtransaction text) LANGUAGE sql STABLE AS $$
    WITH changed AS MATERIALIZED (
        SELECT oid, xmax FROM pg_catalog.pg_class WHERE oid = ANY (objects) AND xmax <> 0
        UNION ALL SELECT attrelid, xmax FROM pg_catalog.pg_attribute WHERE attrelid = ANY (objects) AND xmax <> 0)
    SELECT oid, virtualtransaction FROM changed JOIN pg_catalog.pg_locks ON transactionid = xmax AND granted AND pid IS DISTINCT FROM pg_backend_pid()
$$;

-- A side opens after a switch is decided, so this neither waits long nor fails. It leaves the tables that it cannot open for finish_opening.
DROP FUNCTION IF EXISTS _tidemark.open_grants();
CREATE OR REPLACE FUNCTION _tidemark.open_grants(objects oid[]) RETURNS void LANGUAGE plpgsql SET lock_timeout = '5ms' AS $$
BEGIN
    objects := ARRAY(SELECT unnest(objects) EXCEPT SELECT object FROM _tidemark.alterers(objects));
    PERFORM _tidemark.open_grants_on(objects) WHERE objects <> '{}';
EXCEPTION WHEN OTHERS THEN
    PERFORM _tidemark.open_grants(objects[:half]), _tidemark.open_grants(objects[half + 1:]) FROM div(cardinality(objects), 2) AS half WHERE half > 0;
END $$;

-- The placeholders that stand for no grant on record, as when a closed table is restored from a dump of it alone.
CREATE OR REPLACE VIEW _tidemark.forgotten_grants AS
SELECT member::regclass, CASE role WHEN 0 THEN 'PUBLIC' ELSE role::regrole::text END AS grantee FROM (
    SELECT member, p.grantee FROM _tidemark.members JOIN pg_attribute a ON (a.attrelid, a.attnum) = (member, -6), aclexplode(a.attacl) AS p
    EXCEPT SELECT object::oid, grantee::oid FROM _tidemark.grants WHERE NOT lent) AS forgotten (member, role);

-- Puts every privilege back as it was before the migration.
CREATE OR REPLACE FUNCTION _tidemark.restore_privileges() RETURNS void LANGUAGE plpgsql AS $$
DECLARE lacked record;
BEGIN
    PERFORM _tidemark.set_keepers(false); -- they would take back what is granted here
    PERFORM _tidemark.forget_strangers() FROM _tidemark.migration WHERE step = 6;
    PERFORM _tidemark.restore_row_security();
    PERFORM _tidemark.open_grants_on(_tidemark.closed_tables());
    FOR lacked IN SELECT object, fix FROM _tidemark.grants, _tidemark.right_lacked(object) AS fix WHERE NOT lent AND fix IS NOT NULL LOOP
        RAISE 'the migration''s user may no longer give back the rights that the fence took on the table % (fix: %)', lacked.object, lacked.fix;
    END LOOP;
    PERFORM _tidemark.change_grants(false, ARRAY(SELECT g FROM _tidemark.grants g WHERE _tidemark.right_lacked(object) IS NULL));
    PERFORM _tidemark.drop_gates();
    PERFORM _tidemark.reopen_sequences(id) FROM _tidemark.migration WHERE step = 6;
    DELETE FROM _tidemark.grants;
END $$;
-- What the readers could read through the grants that are withheld. A fenced user would have the use of a loan to a role that it shares.
CREATE OR REPLACE FUNCTION _tidemark.loans_due(readers text[]) RETURNS _tidemark.grants[] LANGUAGE plpgsql SET jit = off AS $$
DECLARE
    reader oid;
    roles oid[];
    due _tidemark.grants[];
BEGIN
    FOR reader IN SELECT oid FROM pg_roles WHERE rolname = ANY (readers) EXCEPT SELECT s.reader FROM _tidemark.shared_readers(readers) s LOOP
        roles := 0::oid || ARRAY(
            WITH taken AS MATERIALIZED (
                SELECT oid FROM pg_roles WHERE pg_has_role(reader, oid, CASE WHEN current_setting('server_version_num')::int >= 160000 THEN 'SET' ELSE 'MEMBER' END))
            SELECT DISTINCT r.oid FROM taken JOIN pg_roles r ON pg_has_role(taken.oid, r.oid, 'USAGE'));
        due := due || ARRAY(
            SELECT DISTINCT _tidemark.grant_of(object, attnum, reader, false, '{SELECT}', true)
            FROM unnest(_tidemark.withheld(ARRAY(SELECT DISTINCT object::oid FROM _tidemark.grants WHERE NOT lent AND grantee::oid = ANY (roles))))
            WHERE 'SELECT' = ANY (privileges) AND grantee::oid = ANY (roles));
    END LOOP;
    RETURN due;
END $$;

-- A REVOKE on a table also takes the rights that the reader has of its own on columns, so those are given again.
CREATE OR REPLACE FUNCTION _tidemark.recall(loans _tidemark.grants[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE own _tidemark.grants[] := ARRAY(
    SELECT _tidemark.grant_of(object, a.attnum, l.grantee, is_grantable, '{SELECT}', true)
    FROM unnest(loans) l JOIN pg_attribute a ON attrelid = object AND attacl IS NOT NULL, aclexplode(attacl) AS p
    WHERE l.attnum = 0 AND (p.grantee, privilege_type) = (l.grantee, 'SELECT')
    EXCEPT SELECT _tidemark.grant_of(object, attnum, grantee, false, '{SELECT}', true) FROM unnest(loans));
BEGIN
    PERFORM _tidemark.change_grants(false, loans), _tidemark.change_grants(true, own);
    DELETE FROM _tidemark.grants WHERE lent AND ((object::oid, attnum, grantee::oid) IN (SELECT object::oid, attnum, grantee::oid FROM unnest(loans))) IS TRUE;
END $$;

-- Lends each reader what it is due and lacks, and recalls what it is no longer due.
-- Nothing is due on a retired side, where nobody would see a reader lose its roles.
CREATE OR REPLACE FUNCTION _tidemark.settle_loans(readers text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE loans _tidemark.grants[] := (SELECT _tidemark.loans_due(settle_loans.readers) FROM _tidemark.migration WHERE step <> 6);
BEGIN
    PERFORM _tidemark.recall(ARRAY(
        SELECT g FROM _tidemark.grants g JOIN pg_roles r ON r.oid = grantee WHERE lent AND rolname = ANY (readers) AND rolname <> current_user
        AND CASE WHEN (object::oid, attnum, r.oid) NOT IN (SELECT object::oid, attnum, grantee::oid FROM unnest(loans)) THEN _tidemark.right_lacked(object) IS NULL END));
    loans := ARRAY(
        SELECT l FROM unnest(loans) l
        WHERE NOT CASE attnum WHEN 0 THEN has_table_privilege(grantee, object, 'SELECT') ELSE has_column_privilege(grantee, object, attnum, 'SELECT') END
          AND _tidemark.right_lacked(object) IS NULL);
    PERFORM _tidemark.change_grants(true, loans);
    INSERT INTO _tidemark.grants SELECT * FROM unnest(loans)
    WHERE (object::oid, attnum, grantee::oid) NOT IN (SELECT object::oid, attnum, grantee::oid FROM _tidemark.grants WHERE lent AND grantee IS NOT NULL);
END $$;
CREATE OR REPLACE FUNCTION _tidemark.gate_holders() RETURNS TABLE (oid oid) LANGUAGE sql STABLE AS $$SELECT oid FROM pg_catalog.pg_roles WHERE oid >= 16384 AND (rolinherit OR current_setting('server_version_num')::int >= 160000)$$;-- A pause has no time to change very many grants. So the rights that closing takes from a role go beforehand to a role of
-- Tidemark's, its gate, and a switch changes only whether the role is a member of that. The tables' own grants are then withheld,
-- as on any closed side. A closed side keeps its gates. A live one has them only around a switch, and its event triggers with them.

CREATE OR REPLACE FUNCTION _tidemark.digest(text) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT left(encode(sha256(convert_to($1, 'UTF8')), 'hex'), 16)
$$;

-- Roles belong to the whole server, which may have a copy of this database.
CREATE OR REPLACE FUNCTION _tidemark.gate_prefix() RETURNS text LANGUAGE sql STABLE AS $$
    SELECT 'tidemark_gate_' || _tidemark.digest(id || ' ' || current_database()) || '_' FROM _tidemark.migration
$$;

-- No later role of the same name or number has the same gate.
CREATE OR REPLACE FUNCTION _tidemark.gate_name(holder oid) RETURNS name LANGUAGE sql STABLE AS $$
    SELECT _tidemark.gate_prefix() || _tidemark.digest(holder::text || ' ' || holder::regrole::text)
$$;

CREATE OR REPLACE FUNCTION _tidemark.gates() RETURNS oid[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT oid FROM pg_catalog.pg_roles WHERE rolname::text ^@ (SELECT _tidemark.gate_prefix()))
$$;

-- Whoever makes a role may be its member, but only to manage it.
CREATE OR REPLACE FUNCTION _tidemark.gate_members() RETURNS TABLE (gate oid, member oid) LANGUAGE sql STABLE AS $$
    SELECT roleid, member FROM pg_catalog.pg_auth_members
    WHERE roleid IN (SELECT unnest(_tidemark.gates())) AND pg_get_userbyid(member) <> (SELECT own_user FROM _tidemark.migration)
$$;

-- The tables on which some of these gates have a right.
CREATE OR REPLACE FUNCTION _tidemark.gated(gates oid[]) RETURNS oid[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT DISTINCT objid FROM pg_catalog.pg_shdepend
                 WHERE gates <> '{}' AND refclassid = 'pg_catalog.pg_authid'::regclass AND refobjid = ANY (gates) AND classid = 'pg_catalog.pg_class'::regclass
                   AND dbid = (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()))
$$;

-- The tables whose rights are withheld, and are not had through gates either. A gate that could not be shut has had its own withheld.
CREATE OR REPLACE FUNCTION _tidemark.unopened() RETURNS oid[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT unnest(_tidemark.closed_tables()) EXCEPT (
        SELECT unnest(_tidemark.gated(_tidemark.gates()))
        EXCEPT SELECT object::oid FROM _tidemark.grants WHERE grantee::oid IN (SELECT unnest(_tidemark.gates()))
        EXCEPT SELECT unnest(_tidemark.gated(ARRAY(SELECT unnest(_tidemark.gates()) EXCEPT SELECT gate FROM _tidemark.gate_members())))))
$$;

CREATE OR REPLACE FUNCTION _tidemark.swing_gates(open boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE statement text;
BEGIN
    IF _tidemark.gates() = '{}' THEN
        RETURN;
    END IF;
    FOR statement IN
        WITH members AS MATERIALIZED (SELECT * FROM _tidemark.gate_members()),
             holders AS MATERIALIZED (SELECT oid, to_regrole(_tidemark.gate_name(oid)) AS gate FROM pg_roles WHERE open)
        SELECT format('REVOKE %s FROM %s', gate::regrole, member::regrole) FROM members WHERE NOT open
        UNION ALL
        SELECT format('GRANT %s TO %s %s', gate, oid::regrole, CASE WHEN current_setting('server_version_num')::int >= 160000 THEN 'WITH INHERIT TRUE, SET FALSE' END)
        FROM holders WHERE gate IS NOT NULL AND (gate::oid, oid) NOT IN (TABLE members)
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- A fence must move all the same. It then finds the tables unopened, or the gates' rights among those that it has to revoke.
CREATE OR REPLACE FUNCTION _tidemark.try_to_swing_gates(open boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM _tidemark.swing_gates(open);
EXCEPTION WHEN insufficient_privilege THEN
    RETURN;
END $$;

-- How many grants a switch would have to change on each table whose rights can go to gates, and have not.
CREATE OR REPLACE FUNCTION _tidemark.gateable(m _tidemark.migration, objects oid[]) RETURNS TABLE (object oid, grants bigint)
LANGUAGE plpgsql SET plan_cache_mode = force_custom_plan SET jit = off AS $$
#variable_conflict use_column
BEGIN
    objects := ARRAY(SELECT unnest(objects) EXCEPT SELECT unnest(_tidemark.gated(_tidemark.gates())));
    RETURN QUERY
    SELECT object, count(*) FROM (
        SELECT object, grantee, grantable OR passed_on_by IS NOT NULL FROM _tidemark.fenced_grants(CASE m.step WHEN 4 THEN objects END, m.readers)
        UNION ALL SELECT object, grantee, grantable OR NOT placeheld FROM _tidemark.grants WHERE NOT lent AND object::oid = ANY (objects)
    ) AS g (object, grantee, odd)
    GROUP BY object HAVING bool_and(NOT odd AND grantee IN (SELECT oid FROM _tidemark.gate_holders())) AND _tidemark.right_lacked(object) IS NULL;
END $$;

-- Moves some tables' rights to gates, at one instant.
CREATE OR REPLACE FUNCTION _tidemark.gate(migration_id text, objects oid[]) RETURNS void LANGUAGE plpgsql SET lock_timeout = '100ms' SET jit = off AS $$
DECLARE
    m _tidemark.migration := _tidemark.hold(migration_id);
    due _tidemark.grants[];
    gate name;
BEGIN
    IF m.step NOT IN (4, 5) THEN
        RETURN;
    END IF;
    PERFORM _tidemark.hold_grants(), _tidemark.set_keepers(true);
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtfoid = '_tidemark.keep_grants'::regproc) THEN
        RETURN; -- a REVOKE would leave the gate its right
    END IF;
    objects := ARRAY(SELECT object FROM _tidemark.gateable(m, objects) EXCEPT SELECT object FROM _tidemark.alterers(objects));
    PERFORM _tidemark.close_grants(m.readers, objects) WHERE m.step = 4;
    due := _tidemark.withheld(objects);
    IF EXISTS (SELECT FROM unnest(due) WHERE grantable OR grantee::oid NOT IN (SELECT oid FROM _tidemark.gate_holders())) THEN
        RAISE lock_not_available; -- a GRANT has come in between
    END IF;
    FOR gate IN SELECT name FROM (SELECT DISTINCT grantee FROM unnest(due)) AS holders, _tidemark.gate_name(grantee) AS name WHERE to_regrole(name) IS NULL LOOP
        EXECUTE format('CREATE ROLE %I', gate);
    END LOOP;
    IF EXISTS (SELECT FROM _tidemark.gate_members() g WHERE pg_get_userbyid(g.gate) <> _tidemark.gate_name(member))
       OR EXISTS (SELECT FROM pg_roles WHERE rolcanlogin AND oid = ANY (_tidemark.gates())) THEN
        RAISE 'a role whose name starts with % can log in, or has been granted to another: undo that', _tidemark.gate_prefix();
    END IF;
    PERFORM _tidemark.change_grants(true, ARRAY(
        WITH gates AS MATERIALIZED (SELECT grantee, to_regrole(_tidemark.gate_name(grantee)) AS role FROM unnest(due) GROUP BY grantee)
        SELECT _tidemark.grant_of(object, attnum, role, false, privileges, true) FROM unnest(due) JOIN gates USING (grantee)));
    PERFORM _tidemark.swing_gates(true) WHERE m.step = 4;
END $$;

CREATE OR REPLACE FUNCTION _tidemark.take_from_gates(objects oid[]) RETURNS void LANGUAGE plpgsql SET plan_cache_mode = force_custom_plan AS $$
DECLARE gates oid[] := _tidemark.gates();
BEGIN
    PERFORM _tidemark.change_grants(false, ARRAY(
        SELECT DISTINCT _tidemark.grant_of(objid, 0, refobjid, false, '{SELECT,INSERT,TRUNCATE}', true) FROM pg_shdepend
        WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND classid = 'pg_class'::regclass AND objid = ANY (objects)
          AND refclassid = 'pg_authid'::regclass AND refobjid = ANY (gates)))
    WHERE gates <> '{}';
END $$;

-- What the gates have on some tables and their holders would not have, and the reverse. DROP OWNED or a new owner changes rights with no REVOKE.
CREATE OR REPLACE FUNCTION _tidemark.gate_misfits(objects oid[]) RETURNS TABLE (object oid, attnum int2, gate oid, privilege text, surplus boolean)
LANGUAGE plpgsql SET plan_cache_mode = force_custom_plan SET enable_nestloop = off SET jit = off AS $$
#variable_conflict use_column
BEGIN
    RETURN QUERY
    WITH due AS MATERIALIZED (SELECT * FROM unnest(_tidemark.withheld(objects))),
         holders AS MATERIALIZED (SELECT grantee, to_regrole(_tidemark.gate_name(grantee))::oid AS gate FROM due WHERE grantee::text <> grantee::oid::text GROUP BY grantee),
         lists (object, attnum, acl) AS (
             SELECT oid, 0::int2, relacl FROM pg_class WHERE oid = ANY (objects)
             UNION ALL SELECT attrelid, attnum, attacl FROM pg_attribute WHERE attrelid = ANY (objects) AND attnum > 0 AND NOT attisdropped)
    SELECT object, attnum, gate, privilege, bool_and(had) FROM (
        SELECT object, attnum, grantee, privilege_type, true FROM lists, aclexplode(acl) WHERE grantee IN (SELECT unnest(_tidemark.gates()))
        UNION ALL SELECT object::oid, attnum::int2, gate, unnest(privileges), false FROM due JOIN holders USING (grantee)
    ) AS rights (object, attnum, gate, privilege, had)
    GROUP BY object, attnum, gate, privilege HAVING bool_and(had) = bool_or(had);
END $$;

-- Takes that surplus from the gates. A table on which it has gone to somebody else leaves them.
CREATE OR REPLACE FUNCTION _tidemark.trim_gates(objects oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    replication_role text := current_setting('session_replication_role');
    surplus _tidemark.grants[];
    step int;
BEGIN
    objects := ARRAY(SELECT t FROM unnest(_tidemark.gated(_tidemark.gates())) AS t WHERE t IN (SELECT unnest(objects)) AND _tidemark.right_lacked(t) IS NULL);
    SELECT array_agg(_tidemark.grant_of(object, attnum, gate, false, ARRAY[privilege], true)) INTO surplus
    FROM _tidemark.gate_misfits(objects) AS m WHERE objects <> '{}' AND m.surplus;
    IF surplus IS NULL THEN
        RETURN;
    END IF;
    step := (_tidemark.hold_for_keeper()).step;
    PERFORM set_config('session_replication_role', 'replica', true); -- so that what follows fires no event trigger
    PERFORM _tidemark.change_grants(false, surplus);
    objects := ARRAY(SELECT DISTINCT object FROM _tidemark.gate_misfits(ARRAY(SELECT DISTINCT object::oid FROM unnest(surplus))));
    PERFORM CASE WHEN step IN (1, 4) THEN _tidemark.open_grants_on(objects) ELSE _tidemark.take_from_gates(objects) END;
    PERFORM set_config('session_replication_role', replication_role, true);
END $$;

-- Drops the gates once they have no rights here. One that a copy of the database still names stays, with no member.
CREATE OR REPLACE FUNCTION _tidemark.drop_gates() RETURNS void LANGUAGE plpgsql AS $$
DECLARE gate regrole;
BEGIN
    IF _tidemark.gated(_tidemark.gates()) <> '{}' THEN
        RETURN;
    END IF;
    PERFORM _tidemark.try_to_swing_gates(false);
    FOREACH gate IN ARRAY _tidemark.gates() LOOP
        BEGIN
            EXECUTE format('DROP ROLE %s', gate);
        EXCEPTION WHEN dependent_objects_still_exist OR insufficient_privilege THEN NULL;
        END;
    END LOOP;
END $$;

-- Takes some tables' rights from the gates of a side that is live, and gives them back, or of one that is retired.
CREATE OR REPLACE FUNCTION _tidemark.ungate(migration_id text, objects oid[]) RETURNS void LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
DECLARE m _tidemark.migration;
BEGIN
    SELECT * INTO m FROM _tidemark.migration WHERE id = migration_id AND step IN (4, 6) FOR UPDATE;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    PERFORM _tidemark.hold_grants();
    objects := ARRAY(SELECT t FROM unnest(objects) AS t WHERE _tidemark.right_lacked(t) IS NULL EXCEPT SELECT object FROM _tidemark.alterers(objects));
    PERFORM CASE m.step WHEN 4 THEN _tidemark.open_grants_on(objects) ELSE _tidemark.take_from_gates(objects) END, _tidemark.drop_gates();
    PERFORM _tidemark.set_keepers(false) WHERE m.step = 4 AND _tidemark.gated(_tidemark.gates()) = '{}';
END $$;

-- Before a user's GRANT or REVOKE on a side that is open, the tables that it may name get their own rights back.
-- After it too, in case they have gone to the gates in between.
CREATE OR REPLACE FUNCTION _tidemark.yield_gates() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    replication_role text := current_setting('session_replication_role');
    mentioned oid[] := (SELECT _tidemark.mentioned_tables() FROM _tidemark.migration WHERE step IN (1, 4));
BEGIN
    IF mentioned <> '{}' THEN
        IF (_tidemark.hold_for_keeper()).step IN (1, 4) THEN
            PERFORM set_config('session_replication_role', 'replica', true); -- so that what follows fires no event trigger
            PERFORM _tidemark.open_grants_on(mentioned), set_config('session_replication_role', replication_role, true);
        END IF;
    END IF;
END $$;
-- Brings the record of grants up from the formats before 6, whose rows name no owner.
DO $$
DECLARE mistaken _tidemark.grants[];
BEGIN
    IF NOT EXISTS (SELECT FROM _tidemark.grants JOIN pg_class c ON c.oid = object WHERE NOT lent AND owner IS NULL) THEN
        RETURN;
    END IF;
    -- They could take a reader's loan for a grant, and revoke and lend it again at every look. If it was lent more often than revoked, the loan came first.
    mistaken := ARRAY(
        SELECT _tidemark.grant_of(object, attnum, grantee, false, '{SELECT}', false) FROM _tidemark.grants WHERE 'SELECT' = ANY (privileges)
        GROUP BY object, attnum, grantee HAVING count(*) FILTER (WHERE NOT lent) BETWEEN 1 AND count(*) FILTER (WHERE lent) - 1);
    WITH pile AS (DELETE FROM _tidemark.grants RETURNING *)
    INSERT INTO _tidemark.grants SELECT DISTINCT * FROM pile
    WHERE lent OR privileges <> '{SELECT}' OR (object::oid, attnum, grantee::oid) NOT IN (SELECT object::oid, attnum, grantee::oid FROM unnest(mistaken));
    PERFORM _tidemark.change_grants(false, _tidemark.placeholders(ARRAY(
        SELECT g FROM unnest(mistaken) g WHERE _tidemark.right_lacked(object) IS NULL
        AND (object::oid, grantee::oid) NOT IN (SELECT object::oid, grantee::oid FROM _tidemark.grants WHERE NOT lent AND 'SELECT' = ANY (privileges)))));

    -- Their placeholders had no grant option.
    PERFORM _tidemark.change_grants(true, ARRAY(
        SELECT _tidemark.grant_of(object, -6, g.grantee, true, ARRAY[privilege_type], false)
        FROM _tidemark.grants g JOIN pg_attribute a ON (attrelid, a.attnum) = (object, -6), aclexplode(attacl) AS p
        WHERE grantable AND p.grantee = g.grantee AND privilege_type = ANY (privileges) AND _tidemark.right_lacked(object) IS NULL));

    -- Only an owner has TRUNCATE revoked, so a grantee of that has been the owner, and has passed its rights on to the present one.
    UPDATE _tidemark.grants SET owner = CASE
        WHEN (object::oid, grantee::oid) IN (SELECT object::oid, grantee::oid FROM _tidemark.grants WHERE placeheld AND 'TRUNCATE' = ANY (privileges))
        THEN grantee::oid ELSE relowner END
    FROM pg_class c WHERE c.oid = object AND NOT lent;
END $$;
-- Each table has two guards: a trigger that calls guard(), and a statistics object on the expression read_guard().
-- The fence is in the text of those functions, not in a table: that costs a live side no query, and a transaction
-- with an old snapshot still gets the new definitions.

-- The read guard runs as the user whom it judges, who may have no rights in this schema. So each guard has this text.
-- It takes the login from a setting, since session_user fails once the login is dropped.
-- The gateway's sessions are never exempt: they run the application's triggers, which may name any table.
CREATE OR REPLACE FUNCTION _tidemark.unless_exempt(users text[]) RETURNS text LANGUAGE sql STABLE
RETURN format($$
    IF current_setting('tidemark.gateway', true) IS DISTINCT FROM 'on' THEN
        IF current_setting('session_authorization') = ANY (%L::text[]) THEN RETURN NULL; END IF;
        IF (SELECT rolsuper FROM pg_roles WHERE rolname = coalesce(nullif(current_setting('role'), 'none'), current_setting('session_authorization'))) THEN RETURN NULL; END IF;
    END IF;
    $$, users);

CREATE OR REPLACE FUNCTION _tidemark.note_truncation(t oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    INSERT INTO _tidemark.truncations (member) SELECT member FROM _tidemark.partitions WHERE member = t LIMIT 1;
END $$;

-- The write guard has its owner's rights, to note a TRUNCATE. On a live side it sets no search path, which would slow each statement.
-- If lenient, transactions that have already written may go on. A subscription's worker has no query, and is never exempt.
-- A session compiles a trigger's function anew for each table, and looks through all those plans whenever any table is analyzed.
-- So the triggers first ask guard_is_due, a plain function that is compiled once. See journal/a-guard-for-each-table.md.
CREATE OR REPLACE FUNCTION _tidemark.define_guard(m _tidemark.migration, lenient boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    note text := 'BEGIN IF TG_OP OPERATOR(pg_catalog.=) ''TRUNCATE''::pg_catalog.text THEN PERFORM _tidemark.note_truncation(TG_RELID); END IF;';
    client record := _tidemark.noting_clients(m);
BEGIN
    EXECUTE format('CREATE OR REPLACE FUNCTION _tidemark.guard_is_due() RETURNS boolean LANGUAGE plpgsql AS %L', format('BEGIN RETURN %s; END', CASE WHEN m.step = 4
        THEN _tidemark.in_another_run(m) || ' OR ' || client.due
        ELSE format($due$(pg_catalog.current_setting('session_authorization') OPERATOR(pg_catalog.=) %L::pg_catalog.text AND pg_catalog.current_query() IS NOT NULL
                       AND (pg_catalog.current_setting('tidemark.gateway', true) OPERATOR(pg_catalog.=) 'on'::pg_catalog.text) IS NOT TRUE) IS NOT TRUE$due$, m.own_user) END));
    EXECUTE 'CREATE OR REPLACE FUNCTION _tidemark.guard() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER ' || CASE WHEN m.step = 4
        THEN format('AS %L', note || format(' IF %s THEN PERFORM _tidemark.await_confirmation(NULL); END IF;', _tidemark.in_another_run(m))
                             || format(' IF %s THEN PERFORM %s; END IF; RETURN NULL; END', client.due, client.call))
        ELSE format('SET search_path = pg_catalog, pg_temp AS %L', note || format($guard$
            IF current_query() IS NOT NULL THEN %s END IF;
            IF pg_current_xact_id_if_assigned() < %L::xid8 THEN RETURN NULL; END IF;
            RAISE 'tidemark: table %% is fenced', TG_TABLE_NAME
            USING ERRCODE = 'serialization_failure', HINT = 'Nothing was written. Retry on the side that is live.';
        END$guard$, _tidemark.unless_exempt(ARRAY[m.own_user]), CASE WHEN lenient THEN pg_current_xact_id() END)) END;
END $$;

-- Whenever the planner looks at a table, it folds the constants in the expressions of the table's statistics objects.
-- So it calls this function if it is immutable, whatever the user's rights, and whatever view or function leads to the table.
-- On a live side it tests the server's run, unless that is a standby. ANALYZE and index builds also fold it, and hold none of a query's locks.
-- Within keep_alterable's statements it passes the check of a foreign key, and the table that is being altered.
-- Once the side has become live again, it refuses the snapshots that were taken while replay was still writing. That lasts
-- until the migration ends, since a standby that is away may have one, and nothing here shows that there is such a standby.
-- On a server that was filled from a dump, the opening's transaction may lie ahead, and nothing is refused.
CREATE OR REPLACE FUNCTION _tidemark.define_read_guard(m _tidemark.migration) RETURNS void LANGUAGE plpgsql AS $$
DECLARE confirmed text := format('IF %s AND NOT pg_catalog.pg_is_in_recovery() THEN PERFORM _tidemark.await_confirmation(member); END IF;', _tidemark.in_another_run(m));
BEGIN
    EXECUTE 'CREATE OR REPLACE FUNCTION _tidemark.read_guard(member oid) RETURNS boolean LANGUAGE plpgsql ' || CASE
        WHEN m.step IN (1, 4) AND m.opened IS NULL THEN format('IMMUTABLE AS %L', format('BEGIN %s RETURN NULL; END', confirmed))
        WHEN m.step IN (1, 4) THEN format('IMMUTABLE SET search_path = pg_catalog, pg_temp AS %L', format($guard$BEGIN %3$s
            IF pg_visible_in_snapshot(%1$L::xid8, pg_current_snapshot()) THEN RETURN NULL; END IF; %2$s
            BEGIN PERFORM pg_xact_status(%1$L::xid8); EXCEPTION WHEN invalid_parameter_value THEN RETURN NULL; END;
            RAISE 'tidemark: the transaction began before table %% was live', (SELECT relname FROM pg_class WHERE oid = member)
            USING ERRCODE = 'serialization_failure', HINT = 'Its snapshot may lack writes. Run it again.';
        END$guard$, m.opened, _tidemark.unless_exempt(m.own_user || m.readers), confirmed))
        ELSE format('IMMUTABLE SET search_path = pg_catalog, pg_temp AS %L', format($guard$DECLARE context text; BEGIN %s
            PERFORM FROM pg_locks WHERE (pid, relation) = (pg_backend_pid(), member) AND mode IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock');
            IF NOT FOUND THEN RETURN NULL; END IF;
            GET DIAGNOSTICS context = PG_CONTEXT;
            IF current_setting('session_replication_role') = 'local' AND current_setting('tidemark.lent', true) <> '' AND (
                split_part(context, chr(10), 2) ~ 'SELECT (fk[.]|1 FROM (ONLY )?)"'
                OR EXISTS (SELECT FROM pg_locks WHERE (pid, relation) = (pg_backend_pid(), member) AND mode IN ('ShareLock', 'AccessExclusiveLock'))
            ) THEN RETURN NULL; END IF;
            RAISE 'permission denied for table %%', (SELECT relname FROM pg_class WHERE oid = member)
            USING ERRCODE = 'insufficient_privilege', HINT = 'Tidemark has closed this copy. Use the side that is live.';
        END$guard$, _tidemark.unless_exempt(m.own_user || m.readers))) END;
END $$;

CREATE OR REPLACE VIEW _tidemark.streaming_standbys AS
SELECT pid FROM pg_stat_replication JOIN pg_stat_activity USING (pid) WHERE datid IS NULL;

DROP FUNCTION IF EXISTS _tidemark.forget_opening;

-- COPY TO meets no guard, and would read a snapshot from before the opening. So this ends the transactions that keep such a one for
-- 100 ms, if their users are fenced and could read a table. It passes over a session that it may not end, whose queries the guard still refuses.
DROP FUNCTION IF EXISTS _tidemark.end_old_snapshots(_tidemark.migration);
CREATE OR REPLACE FUNCTION _tidemark.end_old_snapshots(m _tidemark.migration, released oid[] DEFAULT NULL) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    deadline timestamptz := clock_timestamp() + interval '100 ms';
    readable oid[] := coalesce(released, ARRAY(SELECT member FROM _tidemark.members));
    users oid[];
    snapshots text[];
    sessions int[];
BEGIN
    PERFORM pg_stat_clear_snapshot();
    users := ARRAY(
        SELECT u.oid FROM pg_roles u
        WHERE CASE WHEN u.oid IN (SELECT usesysid FROM pg_stat_activity WHERE datname = current_database() AND backend_xmin IS NOT NULL)
                    AND NOT rolsuper AND rolname <> ALL (m.own_user || m.readers) AND (pg_has_role(u.oid, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE'))
              THEN EXISTS (SELECT FROM pg_roles r WHERE CASE WHEN pg_has_role(u.oid, r.oid, 'MEMBER')
                           THEN EXISTS (SELECT FROM unnest(readable) AS member WHERE has_any_column_privilege(r.oid, member, 'SELECT')) END) END);
    WHILE users <> '{}' LOOP
        SELECT array_agg(snapshot), array_agg(pid) INTO snapshots, sessions
        FROM pg_stat_activity JOIN pg_locks USING (pid), concat_ws(' ', virtualtransaction, backend_xmin) AS snapshot
        WHERE locktype = 'virtualxid' AND granted AND datname = current_database() AND usesysid = ANY (users)
          AND age(backend_xmin) >= age(m.opened::xid) AND (snapshots IS NULL OR snapshot = ANY (snapshots));
        EXIT WHEN snapshots IS NULL OR clock_timestamp() > deadline;
        PERFORM pg_sleep(0.002), pg_stat_clear_snapshot();
    END LOOP;
    PERFORM pg_terminate_backend(pid) FROM unnest(sessions) AS pid;
END $$;

-- Defines both guards for the stored fence, and what goes with them. Default privileges may have kept them from those whom they judge.
CREATE OR REPLACE FUNCTION _tidemark.install_guards() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM _tidemark.define_wait(m), _tidemark.define_guard(m, false), _tidemark.define_read_guard(m) FROM _tidemark.migration m;
    GRANT EXECUTE ON FUNCTION _tidemark.guard, _tidemark.guard_is_due, _tidemark.read_guard TO PUBLIC;
    PERFORM _tidemark.set_keepers(false); -- earlier formats had others
    PERFORM _tidemark.set_keepers(step NOT IN (4, 6)), _tidemark.admit_dumps() FROM _tidemark.migration;
END $$;

-- Any change to a schema's row makes every session plan its prepared statements again.
CREATE OR REPLACE FUNCTION _tidemark.discard_plans() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    GRANT USAGE ON SCHEMA _tidemark TO CURRENT_USER;
END $$;

-- A transaction that takes no new lock hears of a new guard only once the server's queue of changes to the catalogs is half
-- full, at 2,048, and then even while it is idle. Standbys replay that queue, so this reaches those that Tidemark cannot.
-- It also reaches a superuser's session, which is not ended, and may have set a role that is fenced.
-- It is filled by steps, since the sessions are told one after another, and not at all if the queue runs over first.
-- No plan depends on what it changes. For each change to a function, every session would look through all its prepared statements.
CREATE OR REPLACE PROCEDURE _tidemark.wake_standby_sessions(migration_id text) LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (TABLE _tidemark.streaming_standbys) AND NOT EXISTS (
        SELECT FROM pg_locks JOIN pg_stat_activity USING (pid) JOIN pg_roles r ON r.oid = usesysid
        WHERE rolsuper AND datname = current_database() AND NOT application_name ^@ 'tidemark' AND relation IN (SELECT member FROM _tidemark.members)
    ) THEN
        RETURN;
    END IF;
    FOR step IN 1..10 LOOP
        PERFORM set_config('synchronous_commit', 'local', true), pg_sleep(0.01), _tidemark.hold(migration_id);
        CREATE TEXT SEARCH CONFIGURATION _tidemark.filler (PARSER = pg_catalog.default);
        -- Each of these 126 mappings makes one entry now, and one as it is dropped.
        EXECUTE 'ALTER TEXT SEARCH CONFIGURATION _tidemark.filler ADD MAPPING FOR word, url, host, file, email, tag, blank WITH '
                || array_to_string(array_fill('pg_catalog.simple'::text, ARRAY[18]), ', ');
        DROP TEXT SEARCH CONFIGURATION _tidemark.filler;
        COMMIT;
    END LOOP;
END $$;

-- One that was restored from a dump has the table's old number, and guards nothing.
CREATE OR REPLACE VIEW _tidemark.read_guarded AS
SELECT stxrelid AS member FROM pg_statistic_ext WHERE stxnamespace = '_tidemark'::regnamespace AND stxname = concat('fence_', stxrelid);

-- Each guard is looked up by its table, so that one table costs the same however many others there are.
CREATE OR REPLACE FUNCTION _tidemark.unguarded_of(roots oid[]) RETURNS TABLE (root oid, member oid) LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
    RETURN QUERY SELECT t.root, t.member FROM _tidemark.members_of(roots) AS t
    WHERE (SELECT tgenabled = 'A' AND (t.member = t.root OR tgqual IS NULL) FROM pg_catalog.pg_trigger WHERE (tgrelid, tgname) = (t.member, 'tidemark_fence')) IS NOT TRUE
       OR (SELECT relkind FROM pg_catalog.pg_class WHERE oid = t.member) = 'r'
          AND (SELECT tgenabled FROM pg_catalog.pg_trigger WHERE (tgrelid, tgname) = (t.member, 'tidemark_fence_feed')) IS DISTINCT FROM 'R'
       OR (SELECT true FROM _tidemark.read_guarded g WHERE g.member = t.member) IS NULL;
END $$;

CREATE OR REPLACE VIEW _tidemark.unguarded AS
SELECT root, member FROM _tidemark.unguarded_of(ARRAY(SELECT DISTINCT root::oid FROM _tidemark.tables WHERE NOT released AND NOT dropped));

CREATE OR REPLACE VIEW _tidemark.guard_versions AS
SELECT string_agg(concat_ws('.', member, t.xmin, t.cmin), ' ' ORDER BY member) AS guards
FROM _tidemark.members LEFT JOIN pg_trigger t ON (tgrelid, tgname) = (member, 'tidemark_fence');

CREATE OR REPLACE FUNCTION _tidemark.add_read_guard(member regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_statistic_ext WHERE (stxrelid, stxname, stxnamespace) = (member, concat('fence_', member::oid)::name, '_tidemark'::regnamespace)) THEN
        EXECUTE format('DROP STATISTICS IF EXISTS _tidemark.fence_%s; CREATE STATISTICS _tidemark.fence_%1$s ON (_tidemark.read_guard(''%1$s'')) FROM %s;
                        ALTER STATISTICS _tidemark.fence_%1$s SET STATISTICS 0', member::oid, member);
    END IF;
END $$;

-- A statement trigger fires only on the table that the statement names, so each partition has its own. A row trigger
-- passes to new partitions, and covers them until they have. A subscription fires only row triggers, in the replica role.
-- A partition's own trigger asks no question first, since it must note every TRUNCATE.
-- The application's writes queue behind CREATE TRIGGER, so that comes last, and soon gives up.
CREATE OR REPLACE FUNCTION _tidemark.add_guard(member regclass, patience_ms int) RETURNS void LANGUAGE plpgsql SET lock_timeout = 0 AS $$
BEGIN
    PERFORM set_config('lock_timeout', patience_ms::text, true);
    PERFORM _tidemark.add_read_guard(member);
    IF EXISTS (SELECT FROM pg_class WHERE oid = member AND relkind = 'p' AND NOT relispartition) THEN
        -- Each has a name of its own, or the table could not be attached to another. One that was restored keeps its old number.
        EXECUTE format('CREATE OR REPLACE TRIGGER %I AFTER INSERT ON %s FOR EACH ROW WHEN (_tidemark.guard_is_due()) EXECUTE FUNCTION _tidemark.guard()',
                       (SELECT coalesce(min(tgname::text), concat('tidemark_fence_rows_', member::oid)) FROM pg_trigger WHERE tgrelid = member AND tgname ~ '^tidemark_fence_rows(_[0-9]+)?$'), member);
    ELSIF EXISTS (SELECT FROM pg_class WHERE oid = member AND relkind = 'r') THEN
        EXECUTE format('CREATE OR REPLACE TRIGGER tidemark_fence_feed AFTER INSERT OR UPDATE OR DELETE ON %s
                        FOR EACH ROW WHEN (pg_catalog.current_query() IS NULL) EXECUTE FUNCTION _tidemark.guard();
                        ALTER TABLE %1$s ENABLE REPLICA TRIGGER tidemark_fence_feed', member);
    END IF;
    EXECUTE format('CREATE OR REPLACE TRIGGER tidemark_fence BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
                    FOR EACH STATEMENT %s EXECUTE FUNCTION _tidemark.guard();
                    ALTER TABLE ONLY %1$s ENABLE ALWAYS TRIGGER tidemark_fence',
                   member, (SELECT 'WHEN (_tidemark.guard_is_due())' FROM pg_class WHERE oid = member AND NOT relispartition));
END $$;

-- The application's reads and writes queue behind DROP TRIGGER, so it soon gives up.
CREATE OR REPLACE FUNCTION _tidemark.drop_guard(member regclass, patience_ms int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE own name;
BEGIN
    EXECUTE format('LOCK TABLE %s IN SHARE UPDATE EXCLUSIVE MODE; DROP STATISTICS IF EXISTS _tidemark.fence_%s', member, member::oid);
    PERFORM set_config('lock_timeout', patience_ms::text, true);
    FOR own IN SELECT tgname FROM pg_trigger WHERE tgrelid = member AND tgparentid = 0 AND tgname ~ '^tidemark_fence(_rows|_feed)?(_[0-9]+)?$' LOOP
        EXECUTE format('DROP TRIGGER IF EXISTS %I ON %s', own, member);
    END LOOP;
END $$;

-- Nothing watches over a retired table. Row security sends COPY through the planner too, and INSERT past a disabled trigger,
-- so that no later GRANT opens it at all. Before then it would cost each switch an exclusive lock on every table.
-- A dump has the policy's regclass as a name, so it still holds when a restore has given the table a new number.
CREATE OR REPLACE FUNCTION _tidemark.close_for_good(member regclass, patience_ms int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE own _tidemark.row_security;
BEGIN
    EXECUTE format('LOCK TABLE %s IN SHARE UPDATE EXCLUSIVE MODE', member);
    PERFORM set_config('lock_timeout', patience_ms::text, true);
    INSERT INTO _tidemark.row_security SELECT oid, relrowsecurity, relforcerowsecurity FROM pg_class WHERE oid = close_for_good.member
    AND NOT EXISTS (SELECT FROM _tidemark.row_security r WHERE r.member = close_for_good.member) RETURNING * INTO own;
    IF FOUND THEN
        PERFORM _tidemark.add_guard(member, patience_ms);
        EXECUTE format('CREATE POLICY tidemark_fence ON %s AS %s USING (_tidemark.read_guard(''%s''::regclass) IS NULL);
                        ALTER TABLE ONLY %1$s ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY',
                       member, CASE WHEN own.enabled THEN 'RESTRICTIVE' ELSE 'PERMISSIVE' END, member::oid);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION _tidemark.restore_row_security() RETURNS void LANGUAGE plpgsql AS $$
DECLARE own _tidemark.row_security;
BEGIN
    FOR own IN SELECT member, bool_or(enabled), bool_or(forced) FROM _tidemark.row_security JOIN pg_class ON oid = member GROUP BY member LOOP
        EXECUTE format('DROP POLICY IF EXISTS tidemark_fence ON %s; ALTER TABLE ONLY %1$s %s ROW LEVEL SECURITY, %s ROW LEVEL SECURITY',
            own.member, CASE WHEN own.enabled THEN 'ENABLE' ELSE 'DISABLE' END, CASE WHEN own.forced THEN 'FORCE' ELSE 'NO FORCE' END);
    END LOOP;
    DELETE FROM _tidemark.row_security;
END $$;
-- A backup from before a cutover has the guards of a live side, and nothing in it shows that it is out of date. But it can only be served
-- by another run of a server, by another database, or restored from a dump, which numbers every object anew. So a live side's guards pass only the run that was last confirmed.
-- That is kept in a sequence, so that a statement which waits for it sees it change whatever its snapshot.
CREATE SEQUENCE IF NOT EXISTS _tidemark.confirmed_run;

-- A run is known by the time of its start, plus the numbers of the database and the sequence.
CREATE OR REPLACE FUNCTION _tidemark.this_place() RETURNS bigint LANGUAGE sql STABLE
RETURN (SELECT oid::bigint FROM pg_database WHERE datname = current_database()) + '_tidemark.confirmed_run'::regclass::oid::bigint;
CREATE OR REPLACE FUNCTION _tidemark.this_run() RETURNS bigint LANGUAGE sql STABLE
RETURN (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint + _tidemark.this_place();
SELECT setval('_tidemark.confirmed_run', _tidemark.this_run()) FROM _tidemark.confirmed_run WHERE NOT is_called;

-- The guards' own test, which reads nothing, and needs no search path. JSON spells a time so that every DateStyle reads it alike.
-- The path of the sequence's file has both numbers, and takes no rights in this schema, which the read guard's user may lack.
-- Guards that are being removed test nothing: statements that waited would hold their tables against that.
CREATE OR REPLACE FUNCTION _tidemark.in_another_run(m _tidemark.migration) RETURNS text LANGUAGE sql AS $$
    SELECT CASE WHEN m.ending THEN 'false' ELSE pg_catalog.format(
        '(pg_catalog.pg_postmaster_start_time() OPERATOR(pg_catalog.=) %L::pg_catalog.timestamptz'
        ' AND pg_catalog.pg_relation_filepath(%L::pg_catalog.regclass) OPERATOR(pg_catalog.=) %L::pg_catalog.text) IS NOT TRUE',
        pg_catalog.to_json('epoch'::timestamptz + pg_catalog.concat(last_value - _tidemark.this_place(), ' microseconds')::interval) #>> '{}',
        tableoid, pg_catalog.pg_relation_filepath(tableoid)) END
    FROM _tidemark.confirmed_run
$$;

-- What a guard calls in any other run. It waits for a control node, so that a restart or a failover fails no more statements than it would anyway.
-- A dump of the schema alone has no run, and no row that could be out of date.
-- The read guard names its table, by a number that a dump may have changed since. It lets pass all but queries, and those of a restore,
-- which checks foreign keys and fills views. A dump's first lines give that session away.
CREATE OR REPLACE FUNCTION _tidemark.define_wait(m _tidemark.migration) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('CREATE OR REPLACE FUNCTION _tidemark.await_confirmation(member oid) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS %L',
        format($wait$DECLARE deadline timestamptz := clock_timestamp() + interval '2 s'; BEGIN %s
            IF (SELECT last_value = _tidemark.this_run() OR NOT is_called FROM _tidemark.confirmed_run) THEN RETURN NULL; END IF;
            IF member IS NOT NULL AND ((current_setting('check_function_bodies'), current_setting('row_security')) = ('off', 'off') OR NOT EXISTS (
                SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND mode IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')
                AND relation IN (SELECT member UNION SELECT stxrelid FROM pg_statistic_ext WHERE stxname = concat('fence_', member))
            )) THEN RETURN NULL; END IF;
            WHILE clock_timestamp() < deadline LOOP
                PERFORM pg_sleep(0.01);
                IF (SELECT last_value FROM _tidemark.confirmed_run) = _tidemark.this_run() THEN RETURN NULL; END IF;
            END LOOP;
            RAISE 'tidemark: this server has been restarted, promoted or restored, and no control node has confirmed that it is live'
            USING ERRCODE = 'serialization_failure',
                  HINT = 'Nothing was written. Retry on the side that is live. If this is that side, and no control node can reach it, the owner of the schema _tidemark can run: SELECT _tidemark.confirm_run()';
        END$wait$, _tidemark.unless_exempt(ARRAY[m.own_user])));
    GRANT EXECUTE ON FUNCTION _tidemark.await_confirmation, _tidemark.this_run, _tidemark.this_place TO PUBLIC;
END $$;

-- Has a live side serve in this run. It opens no side that is closed.
-- The sequence lets statements pass at once, whoever holds the fence. The new guards only spare them reading it.
CREATE OR REPLACE FUNCTION _tidemark.confirm_run() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE m _tidemark.migration;
BEGIN
    PERFORM setval('_tidemark.confirmed_run', _tidemark.this_run()) FROM _tidemark.migration WHERE step IN (1, 4);
    SELECT * INTO m FROM _tidemark.migration WHERE step IN (1, 4) FOR UPDATE;
    IF NOT FOUND THEN
        RAISE 'tidemark: this side is closed' USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
    PERFORM _tidemark.define_guard(m, false) WHERE m.step = 4;
    PERFORM _tidemark.define_read_guard(m);
END $$;
-- The runs of numbers that the target has given out in each sequence's column. Lanes have rows of their own, and never wait for each other.
CREATE TABLE IF NOT EXISTS _tidemark.sequence_marks (
    stream   int    NOT NULL,
    lane     int    NOT NULL,
    sequence oid    NOT NULL,
    low      bigint NOT NULL,
    high     bigint NOT NULL
) WITH (fillfactor = 50);
DROP FUNCTION IF EXISTS _tidemark.move_sequences, _tidemark.raise_sequence, _tidemark.outside_use, _tidemark.empty_sequence_caches;
DROP VIEW IF EXISTS _tidemark.sequence_goals, _tidemark.marks_by_sequence; -- they stand in the way of the ALTER, and are made again below
-- A band has the numbers at about one distance from the sequence. The column can hold those from lowest to highest.
ALTER TABLE _tidemark.sequence_marks
    ADD IF NOT EXISTS band int NOT NULL DEFAULT 0, ADD IF NOT EXISTS lowest bigint, ADD IF NOT EXISTS highest bigint,
    ADD IF NOT EXISTS relation regclass NOT NULL DEFAULT 0, ADD IF NOT EXISTS attribute int NOT NULL DEFAULT 0,
    -- A dump gives the table another OID and closes the gaps between its columns' numbers. The column is then known by its name.
    ADD IF NOT EXISTS seen_table oid, ADD IF NOT EXISTS seen_name name,
    -- How many numbers repairs have brought, on which the operator has yet to rule. Repairs have marks of their own, under negative lanes.
    ADD IF NOT EXISTS repaired bigint NOT NULL DEFAULT 0,
    ALTER low TYPE bigint, ALTER high TYPE bigint, -- which drops the statistics that an earlier format had of them
    ALTER sequence TYPE regclass, DROP CONSTRAINT IF EXISTS sequence_marks_pkey, ADD PRIMARY KEY (stream, lane, sequence, relation, attribute, band);
-- Earlier formats did not name the column. It is most likely the sequence's owner.
UPDATE _tidemark.sequence_marks SET relation = refobjid, attribute = refobjsubid FROM pg_depend
WHERE relation::oid = 0 AND (classid, objid, refclassid) = ('pg_class'::regclass, sequence, 'pg_class'::regclass) AND refobjsubid > 0;

-- The columns that sequences have filled since the side was closed. Their rows outlive them, so a table that takes the name inherits their marks.
CREATE TABLE IF NOT EXISTS _tidemark.counters (
    relation    regclass,
    column_name name,
    sequence    regclass,
    table_name  text NOT NULL,
    -- What the default makes of some numbers, unless the column holds them as they are.
    samples     jsonb,
    -- The sequence's direction, and the last number that it has given. That is null until the table's rows are known to be counted.
    way         int NOT NULL,
    given       numeric,
    PRIMARY KEY (relation, column_name, sequence)
);
-- The numbers that the column had ahead of its sequence at the cutover.
ALTER TABLE _tidemark.counters ADD IF NOT EXISTS imported int8multirange;
ALTER TABLE _tidemark.counters ALTER imported SET STATISTICS 0;

-- Each numbered column of a table that has had a name, with the sequence that now fills it in a later table of that name.
CREATE OR REPLACE VIEW _tidemark.heirs AS
SELECT was.relation, was.column_name, was.sequence, was.table_name, was.samples, was.way, was.given, heir.relation AS heir_relation, heir.sequence AS heir
FROM _tidemark.counters was JOIN _tidemark.counters heir USING (table_name, column_name, way)
WHERE heir.relation <> was.relation AND heir.table_name = (SELECT name FROM _tidemark.present WHERE root = heir.relation);

-- What a column owns or its default names. Its sequences are among those.
CREATE OR REPLACE FUNCTION _tidemark.fillers(relation oid, number int) RETURNS SETOF oid LANGUAGE sql STABLE
BEGIN ATOMIC
    SELECT objid FROM pg_depend WHERE (refclassid, refobjid, refobjsubid, classid) = ('pg_class'::regclass, relation, number, 'pg_class'::regclass)
    UNION SELECT refobjid FROM pg_attrdef d, LATERAL ( -- stale statistics would make a plain join compare each default with every other
        SELECT refobjid FROM pg_depend WHERE (classid, objid, refclassid) = ('pg_attrdef'::regclass, d.oid, 'pg_class'::regclass) OFFSET 0) AS named
    WHERE (adrelid, adnum) = (relation, number);
END;

-- A mark holds for its own sequence, and for any that has come to fill its column since, as when a serial becomes an identity.
-- An heir must also pass all that its forerunner had given. A column that has been widened no longer has the limits of its earlier marks.
CREATE VIEW _tidemark.marks_by_sequence AS
SELECT filler.sequence, low, high, min(lowest) FILTER (WHERE narrow) OVER of_column AS lowest, max(highest) FILTER (WHERE narrow) OVER of_column AS highest,
       relation, m.sequence AS marked, repaired
FROM _tidemark.sequence_marks m
LEFT JOIN pg_attribute a ON (attrelid, attname) = (relation, seen_name) AND attrelid <> seen_table,
LATERAL (SELECT m.sequence::oid UNION SELECT * FROM _tidemark.fillers(relation, coalesce(attnum, attribute))) AS filler (sequence),
LATERAL (SELECT NOT EXISTS (SELECT FROM pg_attribute now WHERE (now.attrelid, now.attnum) = (relation, coalesce(a.attnum, attribute))
                            AND now.atttypid IN ('int8'::regtype, 'numeric'::regtype))) AS still (narrow)
WINDOW of_column AS (PARTITION BY filler.sequence, relation, attribute)
UNION ALL
SELECT heir, low, high, lowest, highest, m.relation, m.sequence, repaired FROM _tidemark.sequence_marks m
JOIN _tidemark.heirs h ON (h.relation, h.column_name, h.sequence) = (m.relation, m.seen_name, m.sequence)
UNION ALL
SELECT heir, CASE WHEN way > 0 THEN seqmin ELSE given END, CASE WHEN way > 0 THEN given ELSE seqmax END, NULL, NULL, relation, sequence, 0
FROM _tidemark.heirs JOIN pg_sequence ON seqrelid = heir WHERE given IS NOT NULL AND (heir <> sequence OR NOT seqcycle);

-- Unlike pg_sequence_last_value, it has an answer for a sequence that was restarted and not yet used.
CREATE OR REPLACE FUNCTION _tidemark.last_value(sequence regclass, OUT value bigint) LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE pg_catalog.format('SELECT last_value FROM %s', sequence) INTO value;
END $$;

-- Any ALTER gives a sequence a new file, and a session then forgets the values that it had taken ahead. Null chooses all.
CREATE FUNCTION _tidemark.empty_sequence_caches(chosen oid[] DEFAULT NULL) RETURNS void LANGUAGE plpgsql SET lock_timeout = '20ms' AS $$
DECLARE s pg_sequence;
BEGIN
    FOR s IN SELECT * FROM pg_sequence WHERE seqcache > 1 AND seqrelid IN (SELECT sequence FROM _tidemark.marks_by_sequence) AND (seqrelid = ANY (chosen)) IS NOT FALSE LOOP
        EXECUTE format('ALTER SEQUENCE %s CACHE %s', s.seqrelid::regclass, s.seqcache);
    END LOOP;
END $$;

-- A sequence is short of its goal while it is among the numbers that were ahead of it. One that cycles may have left them at either end.
CREATE OR REPLACE FUNCTION _tidemark.steps_left(s pg_sequence, ahead numrange, goal bigint, value bigint) RETURNS numeric LANGUAGE sql IMMUTABLE
RETURN CASE WHEN ahead @> value::numeric THEN ceil((goal - value::numeric) / s.seqincrement) ELSE 0 END;

-- Sets a sequence that is short of its goal, while no other session can draw. It fails at once without the owner's rights, and soon if the sequence is in use.
CREATE OR REPLACE FUNCTION _tidemark.set_locked(s pg_sequence, ahead numrange, goal bigint, patience_ms int) RETURNS boolean LANGUAGE plpgsql SET lock_timeout = 0 AS $$
BEGIN
    PERFORM set_config('lock_timeout', patience_ms::text, true);
    EXECUTE format('ALTER SEQUENCE %s CACHE %s', s.seqrelid::regclass, s.seqcache);
    PERFORM setval(s.seqrelid, goal) WHERE ahead @> _tidemark.last_value(s.seqrelid)::numeric;
    RETURN true;
EXCEPTION WHEN OTHERS THEN -- an event trigger may refuse the ALTER too
    RETURN false;
END $$;

-- Takes a sequence towards its goal, and returns the steps that are left. A live table may share it and draw past the goal meanwhile,
-- which a bare setval would take back. So it is set under a lock, or else drawn, at most so many times. One with a cache takes no single steps.
CREATE FUNCTION _tidemark.raise_sequence(sequence regclass, last bigint, goal bigint, most bigint) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE
    s pg_sequence := (SELECT p FROM pg_sequence p WHERE seqrelid = sequence);
    ahead numrange := CASE WHEN s.seqincrement > 0 THEN numrange(last, goal, '[)') ELSE numrange(goal, last, '(]') END;
    steps numeric := _tidemark.steps_left(s, ahead, goal, _tidemark.last_value(sequence));
BEGIN
    -- A lock takes about as long as 2,000 draws, and is waited for no longer than the draws would take.
    IF s.seqcache > 1 OR steps > 2000 THEN
        IF NOT _tidemark.set_locked(s, ahead, goal, least(20, 1 + steps / 2000)::int) AND s.seqcache > 1 THEN
            RAISE 'the sequence % has a cache, and cannot be locked', sequence USING ERRCODE = 'lock_not_available';
        END IF;
    END IF;
    IF pg_sequence_last_value(sequence) IS NULL THEN -- it has yet to give out the value that it stands at
        PERFORM nextval(sequence);
    END IF;
    steps := _tidemark.steps_left(s, ahead, goal, pg_sequence_last_value(sequence));
    -- Each draw of another session saves one of these, which would otherwise take the sequence past its goal.
    PERFORM FROM (SELECT generate_series(1, least(steps, most)::bigint)) AS step WHERE NOT ahead @> nextval(sequence)::numeric LIMIT 1;
    RETURN CASE WHEN FOUND THEN 0 ELSE greatest(steps - most, 0) END;
END $$;

-- Each sequence's goal is past the numbers that the target has given out. Where that would leave it next to no
-- room, it is the start of the widest gap between them instead: a sequence at its end stops every insert.
CREATE VIEW _tidemark.sequence_goals AS
WITH marks AS (
    TABLE _tidemark.marks_by_sequence
), sequences AS MATERIALIZED ( -- distances are counted from the last value, in the sequence's direction
    SELECT seqrelid, seqincrement, seqcache, seqcycle, last, way,
           way * (CASE WHEN way > 0 THEN least(seqmax, highest) ELSE greatest(seqmin, lowest) END - last) AS reach
    FROM (SELECT sequence, max(lowest) AS lowest, min(highest) AS highest FROM marks GROUP BY 1) AS marked
    JOIN pg_sequence ON seqrelid = sequence,
    LATERAL (SELECT _tidemark.last_value(seqrelid)::numeric, sign(seqincrement::numeric)) AS now (last, way)
), runs AS (
    SELECT seqrelid, near, least(far, reach) AS far
    FROM marks JOIN sequences ON seqrelid = sequence,
    LATERAL (SELECT least(way * (low - last), way * (high - last)), greatest(way * (low - last), way * (high - last))) AS run (near, far)
    WHERE far >= 0 AND near <= reach AND low <= high
    UNION ALL SELECT seqrelid, '-Infinity', -1 FROM sequences -- where it stays as it is
), gaps AS (
    SELECT seqrelid, max(far) OVER onward AS passed, lead(near) OVER onward AS next
    FROM runs WINDOW onward AS (PARTITION BY seqrelid ORDER BY near, far ROWS UNBOUNDED PRECEDING)
)
SELECT seqrelid::regclass AS sequence, seqcache, seqcycle, last::bigint, (last + steps * seqincrement)::bigint AS goal, steps
FROM (SELECT DISTINCT ON (seqrelid) * FROM gaps JOIN sequences USING (seqrelid)
      ORDER BY seqrelid, coalesce(next - passed - 1, 16 * (reach - passed)) DESC, passed DESC) AS widest,
LATERAL div(passed, abs(seqincrement::numeric)) AS steps
WHERE passed >= 0;

-- A number that only a repair has brought was either given out by the target, or imported into a row that this side has lost. That does not matter
-- if such numbers follow on from the rest. Otherwise the sequence would skip free ones on a guess. A new table's rows are all counted anyway.
CREATE OR REPLACE FUNCTION _tidemark.require_known_numbers() RETURNS void LANGUAGE plpgsql AS $$
DECLARE doubts text;
BEGIN
    IF NOT EXISTS (SELECT FROM _tidemark.sequence_marks WHERE repaired > 0) THEN
        RETURN;
    END IF;
    WITH marks AS MATERIALIZED ( -- distances are counted in the sequence's steps
        SELECT g.sequence, last, seqincrement, near, least(far, steps) AS far,
               CASE WHEN relation IN (SELECT root FROM _tidemark.tables WHERE uncounted) THEN 0 ELSE repaired END AS repaired
        FROM _tidemark.sequence_goals g JOIN pg_sequence ON seqrelid = g.sequence JOIN _tidemark.marks_by_sequence m ON m.sequence = seqrelid,
        LATERAL (SELECT div(low - last::numeric, seqincrement), div(high - last::numeric, seqincrement)) AS ends (a, b),
        LATERAL (SELECT least(a, b), greatest(a, b)) AS run (near, far)
        WHERE near <= steps AND low <= high
    ), known AS (
        SELECT sequence, greatest(max(far) FILTER (WHERE repaired = 0), 0) AS reached FROM marks GROUP BY 1
    )
    SELECT string_agg(doubt, '; ' ORDER BY doubt) INTO doubts FROM (
        SELECT format('%s would go from %s to %s', sequence, last + reached * seqincrement, last + max(far) * seqincrement)
        FROM marks JOIN known USING (sequence) WHERE far > reached GROUP BY sequence, last, seqincrement, reached
        HAVING sum(repaired) <= max(far) - least(min(near), reached + 1)) AS skipping (doubt);
    IF doubts IS NOT NULL THEN
        RAISE 'a repair has brought numbers that may have been imported, and not given out: % (fix: for each, run SELECT _tidemark.confirm_numbers(''SEQUENCE'', NUMBER) on the source, with the last number that the application has given out)',
            doubts USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
END $$;

-- Takes the numbers that repairs have brought as given out up to the highest, and as imported beyond it. Those from the log count whatever it says.
CREATE OR REPLACE FUNCTION _tidemark.confirm_numbers(sequence regclass, highest bigint) RETURNS void LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE rises boolean := (SELECT seqincrement > 0 FROM pg_sequence WHERE seqrelid = $1);
BEGIN
    UPDATE _tidemark.sequence_marks m
    SET repaired = 0, low = CASE WHEN rises THEN low ELSE greatest(low, $2) END, high = CASE WHEN rises THEN least(high, $2) ELSE high END
    WHERE repaired > 0 AND (relation, m.sequence) IN (SELECT relation, marked FROM _tidemark.marks_by_sequence s WHERE s.sequence = $1);
    IF NOT FOUND THEN
        RAISE 'tidemark: no number of % is in doubt', $1 USING ERRCODE = 'invalid_parameter_value';
    END IF;
    DELETE FROM _tidemark.sequence_marks WHERE low > high;
END $$;

-- It fails for a sequence that is too far from its goal to be drawn there in time.
CREATE OR REPLACE FUNCTION _tidemark.require_within(sequence regclass, goal bigint, steps numeric, most bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF steps > most THEN
        RAISE 'the sequence % is too far behind the numbers that the target has given out to be drawn past them, and cannot be locked (fix: make the migration''s user a member of its owner, and end the transactions that have drawn from it; or while nothing draws from it, run SELECT setval(%, %))',
            sequence, quote_literal(sequence), goal USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
END $$;

-- Takes each sequence to its goal. A seal has a deadline, and may still fail. A side that opens without one has no deadline.
CREATE FUNCTION _tidemark.move_sequences() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    opens boolean := (SELECT step = 4 FROM _tidemark.migration);
    g record;
BEGIN
    FOR g IN TABLE _tidemark.sequence_goals LOOP
        PERFORM _tidemark.require_within(g.sequence, g.goal, _tidemark.raise_sequence(g.sequence, g.last, g.goal, CASE WHEN opens THEN 100000000 ELSE 2000000 END), 0);
    END LOOP;
    DELETE FROM _tidemark.sequence_marks;
    DELETE FROM _tidemark.counters WHERE opens;
END $$;

-- Does what a seal would for one table, which is about to open on a closed side. A call that fails keeps the steps that it has drawn.
CREATE OR REPLACE FUNCTION _tidemark.move_sequences_of(t regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    own oid[] := ARRAY(SELECT sequence::oid FROM _tidemark.sequence_marks WHERE relation = t
                       UNION SELECT _tidemark.fillers(t, attnum) FROM pg_attribute WHERE attrelid = t AND attnum > 0);
    g record;
BEGIN
    PERFORM _tidemark.empty_sequence_caches(own);
    FOR g IN SELECT * FROM _tidemark.sequence_goals WHERE sequence::oid = ANY (own) LOOP
        PERFORM _tidemark.require_within(g.sequence, g.goal, _tidemark.raise_sequence(g.sequence, g.last, g.goal, 2000000), 0);
    END LOOP;
    DELETE FROM _tidemark.sequence_marks WHERE relation = t;
END $$;

-- Puts the sequences that a migration's finish has closed back where they stood.
CREATE OR REPLACE FUNCTION _tidemark.reopen_sequences(migration_id text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE s record;
BEGIN
    FOR s IN
        SELECT seqrelid::regclass AS name, seqmin, seqmax, nullif(part[1], '') AS own, part[2]::int8 AS last FROM pg_sequence,
        regexp_match(obj_description(seqrelid, 'pg_class'), '^(.*?)\n?Tidemark''s migration ' || migration_id || ' closed this at (-?\d+)[.]$') AS part
        WHERE part IS NOT NULL
    LOOP
        EXECUTE format('COMMENT ON SEQUENCE %s IS %L', s.name, s.own);
        PERFORM setval(s.name, least(greatest(s.last, s.seqmin), s.seqmax), s.last BETWEEN s.seqmin AND s.seqmax) WHERE _tidemark.last_value(s.name) IN (s.seqmin, s.seqmax);
    END LOOP;
END $$;
-- Lets the gateway's commits that are under way end, and holds back the rest at the lock that each takes first.
-- A transaction that is ended there is known not to have committed, so those that are about to commit get a moment to reach it.
CREATE OR REPLACE FUNCTION _tidemark.hold_commits() RETURNS void LANGUAGE plpgsql SET lock_timeout = '300ms' AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(x'74696465'::int, 1024), pg_sleep(0.02);
EXCEPTION WHEN lock_not_available THEN
    RETURN;
END $$;

-- Waits out one of Tidemark's own activities, and ends whichever of its transactions outstay the grace.
CREATE OR REPLACE FUNCTION _tidemark.stop(activity text) RETURNS void LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
BEGIN
    LOOP
        BEGIN
            PERFORM pg_advisory_xact_lock(_tidemark.lock_of(activity));
            RETURN;
        EXCEPTION WHEN lock_not_available THEN
            PERFORM _tidemark.hold_commits() WHERE activity = 'write';
            PERFORM pg_terminate_backend(pid) FROM pg_locks
            WHERE locktype = 'advisory' AND granted AND objsubid = 1
              AND (activity <> 'keep' OR mode = 'ShareLock') -- whoever has that lock alone is another move
              AND classid::bigint << 32 | objid::bigint = _tidemark.lock_of(activity)
              AND database = (SELECT oid FROM pg_database WHERE datname = current_database());
        END;
    END LOOP;
EXCEPTION WHEN insufficient_privilege THEN
    RAISE 'a transaction that has changed the tables or their rights is open, and the migration''s user may not end it: let it finish' USING DETAIL = SQLERRM;
END $$;

-- Keeps the event triggers from changing any grant until the transaction ends. It does not wait for one that has.
CREATE OR REPLACE FUNCTION _tidemark.hold_grants() RETURNS void LANGUAGE plpgsql SET lock_timeout = '20ms' AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(_tidemark.lock_of('keep'));
END $$;

-- Stores a fence and puts it into force for every transaction that has yet to touch a table.
CREATE OR REPLACE FUNCTION _tidemark.enforce(m _tidemark.migration, lenient boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE was int := (SELECT step FROM _tidemark.migration);
BEGIN
    PERFORM _tidemark.stop('replay') WHERE m.step <> 5;
    PERFORM _tidemark.stop('write') WHERE m.step <> 4;
    PERFORM _tidemark.stop('read') WHERE m.step NOT IN (1, 4);
    IF m.step = 4 AND was IN (2, 5) THEN
        m.opened := pg_current_xact_id();
    END IF;
    PERFORM setval('_tidemark.confirmed_run', _tidemark.this_run()) WHERE m.step = 4 AND (was IN (2, 5) OR m.ending);
    UPDATE _tidemark.migration SET (attempt, step, ending, guards, opened) = (m.attempt, m.step, m.ending, m.guards, m.opened);
    PERFORM _tidemark.define_guard(m, lenient);
    IF (was IN (1, 4)) <> (m.step IN (1, 4)) THEN
        PERFORM _tidemark.define_read_guard(m);
        PERFORM _tidemark.discard_plans() WHERE was IN (1, 4);
    ELSIF m.step = 4 AND m.ending THEN
        PERFORM _tidemark.define_read_guard(m);
    END IF;
    PERFORM _tidemark.forget_keys() WHERE was IN (2, 3, 5) AND m.step IN (1, 4, 6);
    PERFORM _tidemark.set_keepers(m.step <> 4 OR _tidemark.gates() <> '{}'), _tidemark.admit_dumps(), _tidemark.try_to_swing_gates(m.step IN (1, 4));
    IF m.step = 4 THEN
        PERFORM _tidemark.open_grants(_tidemark.unopened());
        PERFORM _tidemark.end_old_snapshots(m) WHERE was IN (2, 5); -- replay has stopped, so a snapshot from now on lacks nothing
        PERFORM _tidemark.move_sequences();
        RETURN;
    ELSIF m.step = 5 AND was IN (2, 3, 5) AND NOT pg_try_advisory_xact_lock(_tidemark.lock_of('keep')) THEN
        RETURN; -- the side is closed already, and reclose does the rest once the user's transaction has ended
    END IF;
    -- A restored side is closed with no freeze, and must not stay open for a partition's lock. The next step adds that guard.
    PERFORM _tidemark.add_guard(member, 20) FROM _tidemark.unguarded WHERE was <> 4 OR m.step NOT IN (3, 6);
    IF m.step = 2 THEN -- this waits for locks, so it is done while the switch can still give up
        PERFORM _tidemark.empty_sequence_caches();
        PERFORM _tidemark.move_sequences();
    END IF;
    IF m.step = 1 THEN
        PERFORM _tidemark.open_grants(_tidemark.unopened());
    ELSIF (was, m.step) <> (5, 2) THEN -- the seal is inside a switch's pause, and a standby is closed already
        PERFORM _tidemark.close_grants(m.readers);
    END IF;
END $$;

-- Moves the fence forward. The first call to freeze a live side is lenient, and says so.
CREATE OR REPLACE FUNCTION _tidemark.move(migration_id text, to_attempt bigint, to_step int) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    m _tidemark.migration := _tidemark.current(migration_id);
    lenient boolean;
BEGIN
    -- A user's transaction in which an event trigger has done some work holds the fence still.
    PERFORM _tidemark.stop('keep') WHERE to_step <> 5 AND (m.attempt, m.step) < (to_attempt, to_step);
    m := _tidemark.hold(migration_id);
    lenient := m.step = 4 AND to_step = 1;
    IF (m.attempt, m.step) <> (to_attempt, to_step) AND (m.attempt, least(m.step, 4)) >= (to_attempt, least(to_step, 4)) THEN
        PERFORM _tidemark.refuse(m);
    END IF;
    IF m.attempt <> to_attempt OR to_step NOT IN (1, 3) THEN
        m.guards := NULL;
    END IF;
    m.attempt := to_attempt;
    m.step := to_step;
    PERFORM _tidemark.enforce(m, lenient);
    UPDATE _tidemark.migration SET guards = (SELECT guards FROM _tidemark.guard_versions) WHERE step = 1 AND guards IS NULL;
    RETURN lenient;
END $$;

-- Mends what has changed on a side that stands by. An administrator may have allowed the event triggers only since the close.
CREATE OR REPLACE FUNCTION _tidemark.reclose(migration_id text) RETURNS void LANGUAGE plpgsql SET lock_timeout = 0 AS $$
DECLARE m _tidemark.migration := _tidemark.hold(migration_id);
BEGIN
    IF m.step <> 5 THEN
        RETURN;
    END IF;
    PERFORM _tidemark.hold_grants(), set_config('lock_timeout', '100', true); -- a switch waits behind this
    IF EXISTS (SELECT FROM _tidemark.unguarded) THEN
        PERFORM _tidemark.enforce(m, false);
    ELSE
        PERFORM _tidemark.set_keepers(true), _tidemark.close_grants(m.readers), _tidemark.admit_dumps();
    END IF;
    PERFORM _tidemark.trim_gates(_tidemark.closed_tables()) WHERE _tidemark.gates() <> '{}';
END $$;

-- Opens the tables of a live side that its opening had to leave. One that is still being altered waits for the next call.
CREATE OR REPLACE FUNCTION _tidemark.finish_opening(migration_id text) RETURNS void LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
DECLARE
    m _tidemark.migration;
    due oid[] := ARRAY(SELECT t FROM unnest(_tidemark.unopened()) AS t WHERE _tidemark.right_lacked(t) IS NULL
                       EXCEPT SELECT object FROM _tidemark.alterers(_tidemark.closed_tables()));
BEGIN
    IF due <> '{}' THEN
        m := _tidemark.hold(migration_id);
        PERFORM _tidemark.open_grants_on(due), _tidemark.end_old_snapshots(m) WHERE m.step = 4;
    END IF;
END $$;

-- The transactions that are already doing what the stored fence forbids. Such a transaction holds a lock on
-- the table, and PostgreSQL shows it no new guard or privilege until it takes another. A prepared transaction has no pid.
-- A superuser may write at any time, but a freeze waits for one who is at it, whose commit would otherwise miss the drain.
-- Only a session that is shown to be exempt is left out: its login may have been dropped, or it may be too new to be listed.
-- A listed process with no user is the server's own, such as autovacuum.
-- A seal also forbids a change to a table's definition or rights, whoever makes it, since the table could not be opened meanwhile.
-- And it forbids an older snapshot that end_old_snapshots could not end, if its user will be able to read a table: the placeholder shows that.
CREATE OR REPLACE VIEW _tidemark.trespassers AS
SELECT DISTINCT m.attempt, m.step, l.virtualtransaction, l.pid, coalesce(r.rolname, '') AS login,
       l.pid IS NOT NULL AND r.rolsuper IS NOT TRUE AND (pg_has_role(r.oid, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE')) IS TRUE AS endable
FROM _tidemark.migration m, pg_locks l LEFT JOIN pg_stat_activity a USING (pid) LEFT JOIN pg_roles r ON r.oid = a.usesysid
WHERE m.step <> 4 AND l.granted AND (a.pid IS NULL OR a.usesysid IS NOT NULL) AND CASE
    WHEN l.locktype = 'virtualxid'
    THEN CASE WHEN m.step = 2 AND a.datname = current_database() AND age(a.backend_xmin) >= age(m.xmin)
                   AND NOT r.rolsuper AND r.rolname <> ALL (m.own_user || m.readers) AND NOT _tidemark.may_end(r.oid)
         THEN EXISTS (SELECT FROM pg_roles taken WHERE CASE WHEN pg_has_role(r.oid, taken.oid, 'MEMBER')
                      THEN EXISTS (SELECT FROM _tidemark.members WHERE has_column_privilege(taken.oid, member, 'tableoid', 'SELECT')) END) END
    WHEN l.locktype = 'transactionid'
    THEN m.step = 2 AND l.virtualtransaction IN (SELECT virtualtransaction FROM _tidemark.alterers((SELECT _tidemark.closed_tables())))
    WHEN (l.relation IN (SELECT member FROM _tidemark.members) AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database())) IS NOT TRUE
    THEN false
    WHEN l.mode IN ('RowExclusiveLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')
    THEN (r.rolname = m.own_user OR m.step <> 1 AND r.rolsuper) IS NOT TRUE
    ELSE l.mode IN ('AccessShareLock', 'RowShareLock') AND m.step <> 1 AND l.pid IS NOT NULL
         AND (r.rolsuper OR r.rolname = ANY (m.own_user || m.readers)) IS NOT TRUE END;

-- Writes a fence record to the log, if this is still the fence, and returns where the record ends.
CREATE OR REPLACE FUNCTION _tidemark.mark(migration_id text, at_attempt bigint, at_step int) RETURNS pg_lsn LANGUAGE plpgsql AS $$
DECLARE m _tidemark.migration := _tidemark.hold(migration_id); place pg_lsn;
BEGIN
    IF (m.attempt, m.step) <> (at_attempt, at_step) THEN
        PERFORM _tidemark.refuse(m);
    END IF;
    -- The message's own position is not to be trusted on Aurora.
    place := pg_current_wal_insert_lsn();
    PERFORM pg_logical_emit_message(false, 'tidemark fence', '');
    RETURN place;
END $$;
-- Makes the publication, or mends it.
CREATE OR REPLACE FUNCTION _tidemark.publish(migration_id text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    wanted jsonb := '{"pubinsert": true, "pubupdate": true, "pubdelete": true, "pubtruncate": true, "pubviaroot": true}';
    options text := 'publish = ''insert, update, delete, truncate'', publish_via_partition_root = true';
BEGIN
    PERFORM _tidemark.hold(migration_id);
    PERFORM _tidemark.admit_dumps(); -- a restore may have left the grants out
    IF current_setting('server_version_num')::int >= 180000 THEN
        wanted := wanted || '{"pubgencols": "s"}';
        options := options || ', publish_generated_columns = stored';
    END IF;
    IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = 'tidemark') THEN
        EXECUTE format('CREATE PUBLICATION tidemark WITH (%s)', options);
    ELSIF NOT EXISTS (SELECT FROM pg_publication p WHERE pubname = 'tidemark' AND to_jsonb(p) @> wanted) THEN
        EXECUTE format('ALTER PUBLICATION tidemark SET (%s)', options);
    END IF;
    IF (SELECT publication IS NULL FROM _tidemark.present WHERE root = '_tidemark.cursors'::regclass) THEN
        ALTER PUBLICATION tidemark ADD TABLE _tidemark.cursors;
    END IF;
END $$;

-- Accepts a change to a table's file alone or to its columns alone, so that two such are not taken for a rewrite. It keeps each partition's last truncation.
CREATE OR REPLACE FUNCTION _tidemark.rebase() RETURNS void LANGUAGE sql
BEGIN ATOMIC
    UPDATE _tidemark.tables was SET filenode = now.filenode, columns = now.columns FROM _tidemark.present now
    WHERE was.root = now.root AND (was.filenode <> now.filenode) <> (was.columns <> now.columns);
    UPDATE _tidemark.tables SET dropped = true WHERE NOT dropped AND NOT EXISTS (SELECT FROM pg_class WHERE oid = root);
    DELETE FROM _tidemark.truncations t WHERE number < (SELECT max(number) FROM _tidemark.truncations WHERE member = t.member);
END;

-- Those of the tables that are not yet published and guarded.
CREATE OR REPLACE FUNCTION _tidemark.unenlisted(roots oid[]) RETURNS SETOF oid LANGUAGE sql
BEGIN ATOMIC
    SELECT unnest(roots)
    EXCEPT (
        SELECT root::oid FROM _tidemark.tables JOIN _tidemark.present USING (root, publication, name)
        EXCEPT SELECT root FROM _tidemark.unguarded);
END;

CREATE OR REPLACE FUNCTION _tidemark.lend_table(t regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM _tidemark.lend('TABLE', ARRAY[oid], ARRAY(
        SELECT unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[])
        EXCEPT SELECT privilege_type FROM aclexplode(coalesce(relacl, acldefault('r', relowner)))
        WHERE grantee = quote_ident(current_user)::regrole ORDER BY 1))
    FROM pg_class WHERE oid = t AND NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user); -- an event trigger runs in another's session
END $$;

-- It does not wait for a partition that is being altered.
CREATE OR REPLACE FUNCTION _tidemark.may_have_rows(member oid) RETURNS boolean LANGUAGE sql
RETURN CASE WHEN EXISTS (SELECT FROM pg_locks WHERE relation = member AND mode = 'AccessExclusiveLock') THEN true ELSE pg_relation_size(member) > 0 END;

-- Publishes a table, and counts it among the migration's.
CREATE OR REPLACE FUNCTION _tidemark.enrol(t regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE joins boolean := NOT EXISTS (SELECT FROM _tidemark.tables WHERE root = t AND NOT dropped);
BEGIN
    DELETE FROM _tidemark.tables WHERE root = t AND dropped;
    IF EXISTS (SELECT FROM pg_publication_rel r JOIN pg_publication p ON p.oid = r.prpubid
               WHERE pubname = 'tidemark' AND prrelid = t AND (prqual IS NOT NULL OR prattrs IS NOT NULL)) THEN
        EXECUTE format('ALTER PUBLICATION tidemark DROP TABLE %s', t);
    END IF;
    IF (SELECT publication IS NULL AND relpersistence = 'p' FROM _tidemark.present JOIN pg_class ON oid = root WHERE root = t) THEN
        EXECUTE format('ALTER PUBLICATION tidemark ADD TABLE %s', t);
    END IF;
    PERFORM _tidemark.lend_table(t);
    UPDATE _tidemark.tables was SET publication = now.publication, name = now.name, released = false,
        gaps = was.gaps + (was.publication IS DISTINCT FROM now.publication)::int
    FROM _tidemark.present now WHERE was.root = t AND now.root = t;
    INSERT INTO _tidemark.tables (root, publication, filenode, columns, name, uncounted)
    SELECT root, publication, filenode, columns, name, (SELECT step = 5 FROM _tidemark.migration) FROM _tidemark.present WHERE root = t AND joins;
    INSERT INTO _tidemark.partitions SELECT * FROM _tidemark.members_of(ARRAY[t::oid]) WHERE member <> root AND (joins OR _tidemark.may_have_rows(member))
    EXCEPT SELECT root::oid, member::oid FROM _tidemark.partitions WHERE root = t;
END $$;

-- Does a part of enlist's work ahead of it. That one's commit makes this durable.
CREATE OR REPLACE FUNCTION _tidemark.guard_partition(migration_id text, t regclass, patience_ms int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_class WHERE oid = t AND relispartition) THEN
        EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', t);
        PERFORM set_config('synchronous_commit', 'off', true), _tidemark.add_guard(t, patience_ms) FROM _tidemark.hold(migration_id) WHERE step = 4;
    END IF;
END $$;

-- Its plans are made while the catalogs and the state are nearly empty, and are kept while those grow. So they must use indexes.
-- To plan them anew for each table would be a third of the work.
CREATE OR REPLACE FUNCTION _tidemark.enlist(migration_id text, t regclass, patience_ms int) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    published boolean;
    unguarded oid[];
BEGIN
    -- This lock lets the application through. Waiting for it, with no timeout, makes autovacuum give way.
    EXECUTE format('LOCK TABLE %s IN SHARE UPDATE EXCLUSIVE MODE', t);
    PERFORM _tidemark.hold(migration_id);
    published := EXISTS (SELECT FROM _tidemark.tables JOIN _tidemark.present USING (root, publication) WHERE root = t);
    PERFORM _tidemark.enrol(t);
    unguarded := ARRAY(SELECT member FROM _tidemark.unguarded_of(ARRAY[t::oid]) ORDER BY member <> root);
    -- The application waits from here to the commit. The lock keeps a transaction from writing both before and after the table is published.
    IF NOT published THEN
        PERFORM set_config('lock_timeout', patience_ms::text, true);
        EXECUTE format('LOCK TABLE %s IN SHARE ROW EXCLUSIVE MODE', t);
    END IF;
    PERFORM _tidemark.add_guard(member, patience_ms) FROM unnest(unguarded) AS member;
    PERFORM _tidemark.leave_to_guards(t);
END $$;

-- Puts a table under the guards of a migration that has finished.
CREATE OR REPLACE FUNCTION _tidemark.add_to_finished(migration_id text, t regclass, patience_ms int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('LOCK TABLE %s IN SHARE UPDATE EXCLUSIVE MODE', t);
    PERFORM _tidemark.current(migration_id), _tidemark.lend_table(t);
    DELETE FROM _tidemark.tables WHERE root = t;
    INSERT INTO _tidemark.tables (root, name) SELECT root, name FROM _tidemark.present WHERE root = t;
    PERFORM _tidemark.add_guard(member, patience_ms) FROM _tidemark.members_of(ARRAY[t::oid]);
    PERFORM _tidemark.leave_to_guards(t);
END $$;

-- The tables that now have these names, each with null if there is none.
CREATE OR REPLACE FUNCTION _tidemark.planned(schemas text[], names text[]) RETURNS TABLE (name text, root oid) LANGUAGE sql STABLE
BEGIN ATOMIC
    SELECT format('%I.%I', schema, p.name), c.oid FROM unnest(schemas, names) AS p (schema, name)
    LEFT JOIN (pg_class c JOIN pg_namespace n ON n.oid = relnamespace) ON (nspname, relname) = (schema::name, p.name::name) AND relkind IN ('r', 'p');
END;

-- The tables that are under the fence and no longer in the plan. On a closed side, one that was renamed away from a planned
-- name is not among them: it holds stale rows of a live table. Nor is any while a planned table is missing, since it may be that one.
CREATE OR REPLACE FUNCTION _tidemark.strays(schemas text[], names text[]) RETURNS SETOF oid LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY WITH plan AS (SELECT * FROM _tidemark.planned(schemas, names))
    SELECT c.oid FROM _tidemark.migration m, _tidemark.tables t JOIN pg_class c ON c.oid = t.root
    WHERE NOT t.released AND NOT EXISTS (SELECT FROM plan WHERE plan.root = c.oid)
      AND (m.step IN (4, 5) AND t.name NOT IN (SELECT name FROM plan) OR m.step = 4 AND NOT EXISTS (SELECT FROM plan WHERE root IS NULL))
    UNION -- It was closed ahead of its guards, and never got them.
    SELECT c.oid FROM _tidemark.migration m, _tidemark.grants g JOIN pg_class c ON c.oid = object
    WHERE m.step = 5 AND NOT lent AND NOT placeheld AND relkind IN ('r', 'p') AND NOT relispartition
      AND NOT EXISTS (SELECT FROM plan WHERE plan.root = c.oid) AND NOT EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname) = (c.oid, 'tidemark_fence'));
END $$;

-- The tables that have left a side that stands by since its fence last moved.
CREATE OR REPLACE FUNCTION _tidemark.leavers() RETURNS oid[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT member FROM _tidemark.members_of(ARRAY(
        SELECT root::oid FROM _tidemark.tables t, _tidemark.migration m WHERE released AND step = 5 AND age(t.xmin) < age(m.xmin))) ORDER BY 1)
$$;

-- Replay last wrote such tables before that move, so only a snapshot from before it can lack a write.
CREATE OR REPLACE FUNCTION _tidemark.end_snapshots_of_leavers(members oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE drained _tidemark.migration;
BEGIN
    SELECT * INTO drained FROM _tidemark.migration WHERE step = 5;
    IF FOUND THEN
        drained.opened := (SELECT xmin::text::xid8 FROM _tidemark.migration);
        PERFORM _tidemark.end_old_snapshots(drained, members);
    END IF;
END $$;

-- Takes a table out of the fence and the log. Its row stays, so that the gap shows if it ever comes back.
-- What has become part of another fenced table stays as that one is.
CREATE OR REPLACE FUNCTION _tidemark.release(t regclass, patience_ms int) RETURNS void LANGUAGE plpgsql SET lock_timeout = 0 AS $$
DECLARE
    members oid[];
    copied text;
BEGIN
    PERFORM set_config('lock_timeout', patience_ms::text, true);
    EXECUTE format('LOCK TABLE %s IN SHARE UPDATE EXCLUSIVE MODE', t); -- so that it is not attached meanwhile
    PERFORM _tidemark.move_sequences_of(t);
    UPDATE _tidemark.tables SET released = true WHERE root = t;
    members := ARRAY(SELECT member FROM _tidemark.members_of(ARRAY[t::oid]) EXCEPT SELECT m.member FROM _tidemark.members m);
    IF (SELECT publication IS NOT NULL FROM _tidemark.present WHERE root = t) THEN
        EXECUTE format('ALTER PUBLICATION tidemark DROP TABLE %s', t);
    END IF;
    PERFORM _tidemark.open_grants_on(members);
    PERFORM _tidemark.drop_guard(member, patience_ms) FROM unnest(members) AS member;
    -- CREATE TABLE (LIKE) copies a read guard, which would go on refusing this table.
    FOR copied IN
        SELECT format('%s.%I', stxnamespace::regnamespace, stxname) FROM pg_statistic_ext s JOIN pg_depend ON (classid, objid) = (s.tableoid, s.oid)
        WHERE refobjid = '_tidemark.read_guard'::regproc AND stxnamespace <> '_tidemark'::regnamespace AND pg_has_role(stxowner, 'USAGE')
          AND substring(pg_get_statisticsobjdef(s.oid) FROM 'read_guard\(''(\d+)''') = ANY (members::text[])
    LOOP
        EXECUTE 'DROP STATISTICS IF EXISTS ' || copied;
    END LOOP;
    PERFORM _tidemark.end_snapshots_of_leavers(members);
END $$;

-- The server refuses updates of a published table that has lost its replica identity. Such a table is halted anyway.
CREATE OR REPLACE FUNCTION _tidemark.unpublish_keyless(migration_id text) RETURNS void LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
DECLARE t regclass;
BEGIN
    PERFORM _tidemark.current(migration_id);
    FOR t IN
        SELECT DISTINCT root FROM _tidemark.members JOIN pg_class c ON c.oid = member JOIN _tidemark.present USING (root)
        WHERE publication IS NOT NULL AND relkind = 'r' AND CASE relreplident
            WHEN 'f' THEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = member AND attgenerated = 'v')
            ELSE NOT EXISTS (SELECT FROM pg_index WHERE indrelid = member AND indimmediate AND indisvalid
                             AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END) END
    LOOP
        EXECUTE format('ALTER PUBLICATION tidemark DROP TABLE %s', t);
    END LOOP;
END $$;

-- Nobody sees a retired table being dropped, and after a restore its number may be another's. So this forgets the tables that show no sign of this fence.
CREATE OR REPLACE FUNCTION _tidemark.forget_strangers() RETURNS void LANGUAGE plpgsql AS $$
DECLARE own oid[] := ARRAY(SELECT member FROM _tidemark.members_of(ARRAY(
    SELECT tgrelid FROM pg_trigger WHERE tgfoid = '_tidemark.guard'::regproc UNION SELECT stxrelid FROM pg_statistic_ext WHERE stxnamespace = '_tidemark'::regnamespace)));
BEGIN
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = '_tidemark.migration'::regclass) THEN
        RETURN; -- a restore is under way, which makes the triggers after the read guards
    END IF;
    DELETE FROM _tidemark.tables WHERE root::oid NOT IN (SELECT unnest(own));
    DELETE FROM _tidemark.row_security WHERE member::oid NOT IN (SELECT unnest(own));
    DELETE FROM _tidemark.grants WHERE kind = 'TABLE' AND object::oid NOT IN (SELECT unnest(own)) AND (lent OR placeheld)
        AND NOT EXISTS (SELECT FROM pg_attribute a WHERE (attrelid, a.attnum) = (object, -6) AND attacl IS NOT NULL);
END $$;

-- Ends the migration, and returns the last fence. The first call decides whether the side stays open.
CREATE OR REPLACE FUNCTION _tidemark.retire(migration_id text, live boolean) RETURNS SETOF _tidemark.migration LANGUAGE plpgsql AS $$
DECLARE m _tidemark.migration;
BEGIN
    PERFORM _tidemark.stop('keep') FROM _tidemark.migration WHERE id = migration_id AND NOT ending;
    SELECT * INTO m FROM _tidemark.migration WHERE id = migration_id FOR UPDATE;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    IF NOT m.ending THEN
        m.ending := true;
        m.step := CASE WHEN live THEN 4 ELSE 6 END;
        PERFORM _tidemark.enforce(m, false);
    ELSIF m.step = 6 THEN
        PERFORM _tidemark.forget_strangers();
    END IF;
    RETURN NEXT m;
END $$;

-- Removes all that a closed side's fence does not need, or, from a live side, everything.
CREATE OR REPLACE FUNCTION _tidemark.uninstall(migration_id text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE m _tidemark.migration;
BEGIN
    SELECT * INTO m FROM _tidemark.migration WHERE id = migration_id AND ending FOR UPDATE;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    DROP PUBLICATION IF EXISTS tidemark;
    DROP VIEW IF EXISTS _tidemark.unlogged_changes;
    DELETE FROM _tidemark.cursors;
    PERFORM _tidemark.set_keepers(false);
    PERFORM _tidemark.restore_privileges() WHERE m.step = 4;
END $$;
-- A guard needs its table's lock, which a vacuum, a superuser or a prepared transaction may keep for hours. A REVOKE needs none.
-- So on a closed side, tables that have to wait for their guards are closed by their rights alone until then.

-- Revokes what close_grants does, and the rights that it leaves to the guards. It passes over a table that it cannot change at once.
CREATE OR REPLACE FUNCTION _tidemark.withhold_all(readers text[], members oid[]) RETURNS void LANGUAGE plpgsql SET lock_timeout = '20ms' AS $$
DECLARE rest _tidemark.grants[];
BEGIN
    PERFORM _tidemark.lend_table(oid) FROM pg_class WHERE oid = ANY (members) AND NOT relispartition;
    PERFORM _tidemark.close_grants(readers, members);
    rest := ARRAY(
        SELECT ('TABLE', c.oid, attnum, grantee, is_grantable, array_agg(privilege_type), false, false, null, null, null, relowner)::_tidemark.grants
        FROM pg_class c,
        LATERAL (SELECT 0::int2, coalesce(relacl, acldefault('r', relowner))
                 UNION ALL SELECT attnum, attacl FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped) AS own (attnum, acl), aclexplode(acl) AS p
        WHERE c.oid = ANY (members) AND grantor = relowner AND grantee <> quote_ident(current_user)::regrole
          AND (privilege_type IN ('UPDATE', 'DELETE', 'TRUNCATE') OR (privilege_type, relkind, grantee) = ('SELECT', 'p', relowner))
          AND (grantee = relowner OR grantee NOT IN (SELECT passed.grantor FROM aclexplode(acl) AS passed)) -- which could not be given back
        GROUP BY c.oid, attnum, relowner, grantee, is_grantable);
    PERFORM _tidemark.change_grants(false, rest);
    INSERT INTO _tidemark.grants SELECT * FROM unnest(rest);
EXCEPTION WHEN OTHERS THEN
    PERFORM _tidemark.withhold_all(readers, members[:half]), _tidemark.withhold_all(readers, members[half + 1:]) FROM div(cardinality(members), 2) AS half WHERE half > 0;
END $$;

-- A restore may give a table to an owner whose role this user lacks. Until it has that role, the administrator's function
-- closes the table by its rights alone. This reports whether that has taken any. What it takes is on record, like any other right.
CREATE OR REPLACE FUNCTION _tidemark.withhold_by_deputy(roots oid[]) RETURNS boolean LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
DECLARE taken _tidemark.grants[] := ARRAY(
    SELECT ('TABLE', c.oid, attnum, grantee, is_grantable, array_agg(DISTINCT privilege_type), false, false, null, null, null, relowner)::_tidemark.grants
    FROM _tidemark.migration m, _tidemark.members_of(roots) JOIN pg_class c ON c.oid = member,
    LATERAL (SELECT 0::int2, coalesce(relacl, acldefault('r', relowner))
             UNION ALL SELECT attnum, attacl FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped) AS own (attnum, acl), aclexplode(acl)
    WHERE m.step IN (3, 5, 6) AND _tidemark.right_lacked(c.oid) IS NOT NULL AND privilege_type IN ('SELECT', 'INSERT', 'UPDATE', 'DELETE', 'TRUNCATE')
      AND NOT EXISTS (SELECT FROM pg_roles r WHERE r.oid = grantee AND (rolsuper OR rolname = m.own_user))
    GROUP BY c.oid, attnum, relowner, grantee, is_grantable);
BEGIN
    IF taken = '{}' OR NOT _tidemark.has_deputy('withhold') THEN
        RETURN false;
    END IF;
    PERFORM FROM _tidemark.migration WHERE step IN (3, 5, 6) FOR UPDATE;
    IF NOT FOUND THEN
        RETURN false;
    END IF;
    INSERT INTO _tidemark.grants SELECT * FROM unnest(taken) EXCEPT SELECT * FROM _tidemark.grants;
    PERFORM _tidemarkadmin.withhold(object, grantee) FROM (SELECT DISTINCT object, grantee FROM unnest(taken)) AS held;
    RETURN true;
END $$;

-- Reports whether the side is closed, and has had to close some of these tables by their rights: a lock or their owner is in the way of their guards.
CREATE OR REPLACE FUNCTION _tidemark.close_ahead_of_guards(migration_id text, roots oid[]) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    m _tidemark.migration := _tidemark.current(migration_id);
    members oid[] := ARRAY(
        SELECT member FROM _tidemark.members_of(ARRAY(SELECT unnest(roots) EXCEPT SELECT root::oid FROM _tidemark.tables WHERE NOT released))
        WHERE m.step IN (3, 5, 6) AND _tidemark.right_lacked(member) IS NULL);
    withheld boolean := _tidemark.withhold_by_deputy(roots);
    regained oid[] := ARRAY(SELECT DISTINCT object::oid FROM _tidemark.grants WHERE object::oid = ANY (members) AND NOT lent AND NOT placeheld AND 'INSERT' = ANY (privileges));
BEGIN
    IF regained <> '{}' THEN -- This user has come by their owner's role, so it closes them its own way, which leaves it the right to lock them.
        PERFORM FROM _tidemark.migration FOR UPDATE;
        PERFORM _tidemark.open_grants_on(regained), _tidemark.close_grants(readers, regained), _tidemark.withhold_all(readers, regained)
        FROM _tidemark.migration WHERE step IN (3, 5, 6);
    END IF;
    IF NOT EXISTS (SELECT FROM pg_locks JOIN pg_database d ON d.oid = database
                   WHERE datname = current_database() AND relation = ANY (members) AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'SIReadLock')) THEN
        RETURN withheld;
    END IF;
    SELECT * INTO m FROM _tidemark.migration WHERE step IN (3, 5, 6) FOR UPDATE;
    PERFORM _tidemark.withhold_all(m.readers, members) WHERE m.id = migration_id;
    RETURN FOUND;
END $$;

-- Gives the latter back once a table has its guards. They have no placeholders, so a REVOKE of them would leave no trace.
CREATE OR REPLACE FUNCTION _tidemark.leave_to_guards(t oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE rest _tidemark.grants[];
BEGIN
    WITH due AS (
        DELETE FROM _tidemark.grants g WHERE NOT lent AND NOT placeheld AND (attnum = 0 OR privileges = '{UPDATE}')
        AND privileges <@ ARRAY['UPDATE', 'DELETE', 'TRUNCATE', CASE grantee WHEN owner THEN 'SELECT' END]
        AND object::oid IN (SELECT member FROM _tidemark.members_of(ARRAY[t])) RETURNING g)
    SELECT array_agg(g) INTO rest FROM due;
    PERFORM _tidemark.change_grants(true, rest) WHERE rest IS NOT NULL;
END $$;
-- What replay has done that may break a foreign key: the values of a new reference, or of a parent that is gone.
CREATE TABLE IF NOT EXISTS _tidemark.doubts (
    foreign_key   oid         NOT NULL,
    of_parent     boolean     NOT NULL,
    vals          text[]      NOT NULL,
    -- Where the batch ended.
    stream        int         NOT NULL,
    commit_number bigint      NOT NULL,
    noted         timestamptz NOT NULL DEFAULT now(),
    noted_by      xid8        NOT NULL DEFAULT pg_current_xact_id()
);
-- What the foreign key is known by once it has another number: a hash of its names, and one of its tables' and columns' numbers.
ALTER TABLE _tidemark.doubts ADD IF NOT EXISTS signature bigint, ADD IF NOT EXISTS anchor bigint;
ALTER TABLE _tidemark.doubts REPLICA IDENTITY FULL;

-- The keys whose deletion replay has passed over, in tables with excluded columns. A note counts only in its own epoch.
CREATE TABLE IF NOT EXISTS _tidemark.deletions (
    epoch bigint,
    name  text,
    id    bigint GENERATED ALWAYS AS IDENTITY,
    key   bytea NOT NULL,
    PRIMARY KEY (epoch, name, id)
);

-- The tables in which replay found no row for a key that the log says had one.
CREATE TABLE IF NOT EXISTS _tidemark.misses (
    root     oid  NOT NULL,
    noted_by xid8 NOT NULL DEFAULT pg_current_xact_id()
);
-- The files of the table's indexes at that moment. An audit says nothing of one that is gone.
ALTER TABLE _tidemark.misses ADD IF NOT EXISTS index_files oid[];
ALTER TABLE _tidemark.misses REPLICA IDENTITY FULL;

-- Changes when a default, an identity, an owned sequence, a trigger or a foreign key of the tables does, or a function that fills a column or has to be confined, or a column is added, renamed or retyped. A foreign key has triggers at both its ends.
CREATE OR REPLACE FUNCTION _tidemark.rules_version(roots oid[]) RETURNS bigint LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN (SELECT coalesce(sum((SELECT sum(oid::int8 * (1 + (tgenabled IN ('A', 'R'))::int) + CASE WHEN tgtype & 7 = 7 THEN (SELECT xmin::text::int8 FROM pg_proc WHERE oid = tgfoid) ELSE 0 END)
                                 FROM pg_trigger WHERE tgrelid = member)), 0)
                 + coalesce(sum((SELECT sum((SELECT xmin::text::int8 FROM pg_proc WHERE oid = refobjid))
                                 FROM pg_attrdef d JOIN pg_depend ON (classid, objid, refclassid) = ('pg_attrdef'::regclass, d.oid, 'pg_proc'::regclass)
                                 WHERE adrelid = member AND member = root)), 0)
                 + coalesce(sum((SELECT sum(oid::int8) FROM pg_attrdef WHERE adrelid = member AND member = root)), 0)
                 + coalesce(sum((SELECT sum(hashtext(concat_ws(' ', attnum, attidentity, attname, atttypid, atttypmod))) FROM pg_attribute WHERE attrelid = member AND attnum > 0 AND member = root)), 0)
                 + coalesce(sum((SELECT sum(hashtext(concat_ws(' ', refobjsubid, objid))) FROM pg_depend
                                 WHERE (refclassid, refobjid, classid) = ('pg_class'::regclass, member, 'pg_class'::regclass) AND refobjsubid > 0 AND member = root
                                   AND (SELECT true FROM pg_sequence WHERE seqrelid = objid))), 0)
                 + coalesce(sum((SELECT sum(oid::int8) FROM pg_rewrite WHERE ev_class = member AND ev_enabled IN ('A', 'R'))), 0)
                 + (SELECT coalesce(sum(routine::int8 + relowner::int8), 0) FROM _tidemark.exposed(roots, false) AS e JOIN pg_class ON oid = e.root)
            FROM _tidemark.members_of(roots));
END $$;

CREATE OR REPLACE FUNCTION _tidemark.require_rules(roots oid[], version bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF _tidemark.rules_version(roots) <> version THEN
        RAISE 'a column, a default or a foreign key has changed' USING ERRCODE = 'TM004';
    END IF;
END $$;

-- Is require_rules for the start of a batch, since a rollback does not undo all that a function can do.
CREATE OR REPLACE FUNCTION _tidemark.require_unexposed(roots oid[]) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    IF EXISTS (SELECT FROM _tidemark.exposed(roots, false)) THEN
        RAISE 'a table has a new function' USING ERRCODE = 'TM004';
    END IF;
END $$;

-- Replay and the gateway call these under the application's search path.
ALTER FUNCTION _tidemark.admit SET search_path = pg_catalog, pg_temp;
ALTER FUNCTION _tidemark.advance SET search_path = pg_catalog, pg_temp;
-- An owner may disable or drop a trigger. Only an event trigger can stop that.
CREATE OR REPLACE FUNCTION _tidemark.keep_guards() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE harmed boolean;
BEGIN
    IF TG_EVENT = 'sql_drop' AND TG_TAG = 'ALTER TABLE' THEN
        -- A restore in place drops this schema's constraints first. If its dump is of the live side, it knows of no event trigger.
        PERFORM _tidemark.set_keepers(false) WHERE EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE schema_name = '_tidemark' AND object_type = 'table constraint');
        RETURN;
    ELSIF NOT EXISTS (SELECT FROM _tidemark.migration WHERE step <> 4) OR (SELECT rolsuper FROM pg_roles WHERE rolname = session_user) THEN
        RETURN;
    ELSIF TG_EVENT = 'sql_drop' THEN
        harmed := EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE object_type = 'trigger' AND address_names[3] ~ '^tidemark_fence(_[0-9]+)?$'
                          AND to_regclass(format('%I.%I', address_names[1], address_names[2])) IN (SELECT member FROM _tidemark.members));
    ELSE
        harmed := EXISTS (SELECT FROM pg_event_trigger_ddl_commands() JOIN pg_trigger ON tgrelid = objid
                          WHERE tgname ~ '^tidemark_fence(_[0-9]+)?$' AND tgfoid = '_tidemark.guard'::regproc AND tgenabled IN ('D', 'R'));
    END IF;
    IF harmed THEN
        RAISE 'tidemark: the table is fenced, and its trigger tidemark_fence must stay' USING ERRCODE = 'insufficient_privilege';
    END IF;
END $$;

-- Keeps the side closed for the rest of a user's transaction, which a switch may then end, and returns the migration's row.
-- One that could not be ended is refused during a switch, whose opening would wait for it.
CREATE OR REPLACE FUNCTION _tidemark.hold_for_keeper() RETURNS _tidemark.migration LANGUAGE plpgsql AS $$
DECLARE m _tidemark.migration;
BEGIN
    PERFORM pg_advisory_xact_lock(_tidemark.lock_of('turn')), pg_advisory_xact_lock_shared(_tidemark.lock_of('keep'));
    BEGIN -- The row's lock fails an old snapshot. It is let go at once, since all of Tidemark's own work needs it.
        SELECT * INTO m FROM _tidemark.migration FOR SHARE;
        RAISE no_data_found;
    EXCEPTION WHEN no_data_found THEN NULL;
    END;
    IF m.step < 4 AND NOT _tidemark.may_end((SELECT usesysid FROM pg_stat_get_activity(pg_backend_pid()))) THEN
        RAISE 'tidemark: a switch is under way' USING ERRCODE = 'serialization_failure', HINT = 'Run the transaction again.';
    END IF;
    RETURN m;
END $$;

-- A table that this user may not alter must not fail everybody's statements on the others.
CREATE OR REPLACE FUNCTION _tidemark.kept_members() RETURNS oid[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT member FROM _tidemark.members WHERE _tidemark.right_lacked(member) IS NULL)
$$;

-- An event trigger is told only the text of the statement under way, and not even that within an SQL function.
CREATE OR REPLACE FUNCTION _tidemark.said() RETURNS text LANGUAGE plpgsql AS $$
DECLARE context text;
BEGIN
    GET DIAGNOSTICS context = PG_CONTEXT;
    RETURN lower(concat(current_query(), ' ', context) COLLATE "C");
END $$;

-- The closed tables that the statement under way, which has one of the verbs, may name.
CREATE OR REPLACE FUNCTION _tidemark.mentioned_tables(verbs text DEFAULT 'grant|revoke') RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE said text := _tidemark.said();
BEGIN
    RETURN ARRAY(
        SELECT member FROM _tidemark.members JOIN pg_class c ON c.oid = member JOIN pg_namespace n ON n.oid = relnamespace
        WHERE (SELECT said ~ E'\\msql function "|u&"' OR said !~ format(E'\\m(%s)\\M', verbs)) OR relname !~ '^[A-Za-z0-9_]{1,62}$'
           OR lower(relname) IN (SELECT regexp_split_to_table(said, '[^a-z0-9_]+'))
           OR (SELECT said ~ E'\\mtables\\M') AND (nspname !~ '^[A-Za-z0-9_]{1,62}$' OR lower(nspname) IN (SELECT regexp_split_to_table(said, '[^a-z0-9_]+')))
        INTERSECT SELECT unnest(_tidemark.closed_tables()));
END $$;

-- A GRANT or REVOKE finds a closed table's rights as they would be with no fence, so the server itself works out what it changes.
-- COPY TO meets no guard, so they are withheld again before the statement ends.
CREATE OR REPLACE FUNCTION _tidemark.keep_grants() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    m _tidemark.migration;
    replication_role text := current_setting('session_replication_role');
    mentioned oid[];
BEGIN
    PERFORM _tidemark.yield_gates() WHERE _tidemark.gates() <> '{}';
    SELECT * INTO m FROM _tidemark.migration WHERE step IN (2, 3, 5);
    IF NOT FOUND THEN
        RETURN;
    ELSIF TG_EVENT = 'ddl_command_start' THEN
        mentioned := _tidemark.mentioned_tables();
    END IF;
    IF coalesce(mentioned = '{}', NOT EXISTS (SELECT FROM _tidemark.fenced_grants(_tidemark.kept_members(), m.readers))) THEN
        RETURN;
    ELSIF (_tidemark.hold_for_keeper()).step IN (2, 3, 5) THEN
        PERFORM set_config('session_replication_role', 'replica', true); -- so that what follows fires no event trigger
        PERFORM CASE WHEN mentioned IS NULL THEN _tidemark.close_grants(m.readers, _tidemark.kept_members()) ELSE _tidemark.open_grants_on(mentioned) END;
        PERFORM set_config('session_replication_role', replication_role, true);
    END IF;
END $$;

-- The server plans queries of its own to build an index or check a foreign key, and needs the owner's right to read for the latter.
-- For the length of such a statement this lends that right, and sets the replication role to local, which the read guard looks for.
-- That role acts as the usual one does, and no fenced user may set it.
CREATE OR REPLACE FUNCTION _tidemark.keep_alterable() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    starts boolean := TG_EVENT = 'ddl_command_start';
    lent oid[] := CASE current_setting('session_replication_role') WHEN 'local' THEN nullif(current_setting('tidemark.lent', true), '') END;
    named oid[];
    statement text;
BEGIN
    IF starts <> (lent IS NULL) OR starts AND NOT EXISTS (SELECT FROM _tidemark.migration WHERE step = 5) THEN
        RETURN;
    ELSIF starts AND TG_TAG = 'ALTER TABLE' AND _tidemark.said() ~ E'\\m(references|type|validate|attach|detach)\\M'
          AND _tidemark.said() !~ E'\\mdetach\\M.*\\mconcurrently\\M' THEN -- which commits half way, and so would keep the loan
        named := _tidemark.mentioned_tables('alter');
        lent := ARRAY(
            SELECT DISTINCT member FROM _tidemark.members_of(ARRAY(
                SELECT unnest(named) WHERE _tidemark.said() ~ E'\\mreferences\\M'
                UNION SELECT unnest(ARRAY[conrelid, confrelid]) FROM pg_constraint WHERE contype = 'f' AND ARRAY[conrelid, confrelid] && named))
            JOIN pg_class ON oid = member
            WHERE member IN (SELECT member FROM _tidemark.members) AND _tidemark.right_lacked(member) IS NULL AND NOT has_any_column_privilege(relowner, member, 'SELECT'));
        PERFORM _tidemark.hold_for_keeper() WHERE lent <> '{}';
    END IF;
    PERFORM set_config('session_replication_role', 'replica', true); -- so that what follows fires no event trigger
    FOR statement IN
        SELECT format(CASE WHEN starts THEN 'GRANT SELECT (%s) ON %s TO %s' ELSE 'REVOKE SELECT (%s) ON %s FROM %s' END,
                      string_agg(quote_ident(attname), ', '), c.oid::regclass, relowner::regrole)
        FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
        WHERE c.oid = ANY (lent) GROUP BY c.oid, relowner
    LOOP
        EXECUTE statement;
    END LOOP;
    PERFORM set_config('tidemark.lent', CASE WHEN starts THEN coalesce(lent, '{}')::text ELSE '' END, true),
            set_config('session_replication_role', CASE WHEN starts THEN 'local' ELSE 'origin' END, true);
EXCEPTION WHEN insufficient_privilege THEN -- a statement that needs none of this must go on, and a loan must not stay
    IF NOT starts THEN
        RAISE;
    END IF;
END $$;

-- A new partition, and a table that takes a planned name, come under the fence within their own transaction. The leader adds
-- the usual triggers later. This one has another name, since the transaction may be restoring those from a dump.
CREATE OR REPLACE FUNCTION _tidemark.keep_members() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    m _tidemark.migration;
    replication_role text := current_setting('session_replication_role');
    touched oid[] := ARRAY(
        SELECT coalesce(pg_partition_root(objid), objid) FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_class'::regclass
        UNION SELECT c.oid FROM pg_event_trigger_ddl_commands() JOIN pg_class c ON relnamespace = objid WHERE classid = 'pg_namespace'::regclass);
    namesakes oid[] := ARRAY(
        SELECT root FROM _tidemark.present JOIN pg_class ON oid = root
        WHERE root = ANY (touched) AND relkind IN ('r', 'p')
          AND name IN (SELECT name FROM _tidemark.tables WHERE NOT released)
          AND NOT EXISTS (SELECT FROM pg_policy WHERE (polrelid, polname) = (root, 'tidemark_fence')) -- an earlier wave's
        EXCEPT SELECT root::oid FROM _tidemark.tables WHERE NOT released);
    open oid[] := ARRAY(
        SELECT member FROM _tidemark.members_of(namesakes || ARRAY(SELECT root::oid FROM _tidemark.tables WHERE root = ANY (touched) AND NOT released)) AS t
        JOIN pg_class ON oid = member
        WHERE relkind IN ('r', 'p') AND NOT EXISTS (SELECT FROM _tidemark.read_guarded g WHERE g.member = t.member));
    alien record;
BEGIN
    -- A dump may come right after a column's new name, and a second owner after the first.
    IF EXISTS (
        SELECT FROM _tidemark.grants g JOIN pg_class c ON c.oid = object LEFT JOIN pg_attribute a ON (attrelid, a.attnum) = (c.oid, g.attnum)
        WHERE object::oid = ANY (ARRAY(SELECT member FROM _tidemark.members_of(touched))) AND (owner <> relowner OR seen_name <> attname)
    ) THEN
        PERFORM _tidemark.hold_for_keeper();
        PERFORM _tidemark.follow_columns(), _tidemark.follow_owners(_tidemark.closed_tables());
    END IF;
    PERFORM _tidemark.trim_gates(ARRAY(SELECT member FROM _tidemark.members WHERE TG_TAG = 'DROP OWNED' UNION SELECT member FROM _tidemark.members_of(touched)))
    WHERE _tidemark.gates() <> '{}';
    IF namesakes || open <> '{}' THEN
        m := _tidemark.hold_for_keeper();
    END IF;
    IF (m.step IN (4, 6)) IS NOT FALSE THEN
        RETURN;
    END IF;
    -- A table that this user cannot close is refused, though not to a superuser: a restore gives it its owner next, and it is closed then.
    FOR alien IN SELECT t, fix FROM unnest(namesakes || open) AS t, _tidemark.right_lacked(t) AS fix WHERE fix IS NOT NULL LOOP
        IF NOT (SELECT rolsuper FROM pg_roles WHERE rolname = session_user) THEN
            RAISE 'tidemark: table % must be fenced, and the migration''s user may not alter it', alien.t::regclass
            USING ERRCODE = 'insufficient_privilege', HINT = format('First run %s.', alien.fix);
        END IF;
        namesakes := array_remove(namesakes, alien.t);
        open := array_remove(open, alien.t);
    END LOOP;
    PERFORM set_config('session_replication_role', 'replica', true); -- so that what follows fires no event trigger
    PERFORM _tidemark.enrol(t) FROM unnest(namesakes) AS t;
    FOR i IN 1..cardinality(open) LOOP
        PERFORM _tidemark.add_read_guard(open[i]);
        EXECUTE format('CREATE OR REPLACE TRIGGER tidemark_fence_%s BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
                        FOR EACH STATEMENT EXECUTE FUNCTION _tidemark.guard()', open[i], open[i]::regclass);
    END LOOP;
    PERFORM _tidemark.close_grants(m.readers, _tidemark.kept_members()) WHERE m.step <> 1;
    PERFORM set_config('session_replication_role', replication_role, true);
END $$;

-- Makes or drops the event triggers. They are there only between a freeze and the opening or the end, because only a superuser could
-- restore a dump that has them. A managed service may let another user make them, so the server is asked.
CREATE OR REPLACE FUNCTION _tidemark.set_keepers(wanted boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE k record;
BEGIN
    FOR k IN
        SELECT coalesce(substring(evtname FROM '^tidemark_fence_(.*)'), concat(due.name, '_', '_tidemark'::regnamespace::oid)) AS suffix, event, tags, keeper
        FROM (VALUES
            ('altering', 'ddl_command_start', ARRAY['ALTER TABLE', 'CREATE INDEX'], 'keep_alterable'),
            ('altered', 'ddl_command_end', ARRAY['ALTER TABLE', 'CREATE INDEX'], 'keep_alterable'), -- its name has it fire first
            ('ruling', 'ddl_command_start', ARRAY['ALTER TABLE', 'CREATE INDEX', 'ALTER DOMAIN'], 'keep_rules'),
            ('ruled', 'ddl_command_end', ARRAY['ALTER TABLE', 'CREATE INDEX', 'ALTER DOMAIN'], 'keep_rules'),
            ('enabled', 'ddl_command_end', ARRAY['ALTER TABLE'], 'keep_guards'),
            ('kept', 'sql_drop', ARRAY['DROP TRIGGER', 'ALTER TABLE'], 'keep_guards'),
            ('granting', 'ddl_command_start', ARRAY['GRANT', 'REVOKE'], 'keep_grants'),
            ('granted', 'ddl_command_end', ARRAY['GRANT', 'REVOKE'], 'keep_grants'),
            ('joined', 'ddl_command_end', ARRAY['CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'ALTER TABLE', 'CREATE SCHEMA', 'ALTER SCHEMA', 'DROP OWNED'], 'keep_members')
        ) AS due (name, event, tags, keeper) LEFT JOIN pg_event_trigger ON (evtfoid, evtevent) = (('_tidemark.' || keeper)::regproc, event)
        WHERE wanted = (evtname IS NULL)
    LOOP
        IF _tidemark.has_deputy('set_event_trigger') THEN
            PERFORM _tidemarkadmin.set_event_trigger(wanted, k.suffix, k.event, k.tags, k.keeper);
        ELSIF wanted THEN
            EXECUTE format('CREATE EVENT TRIGGER tidemark_fence_%s ON %s WHEN TAG IN (''%s'') EXECUTE FUNCTION _tidemark.%s()',
                           k.suffix, k.event, array_to_string(k.tags, $comma$', '$comma$), k.keeper);
        ELSE
            EXECUTE format('DROP EVENT TRIGGER %I', 'tidemark_fence_' || k.suffix);
        END IF;
    END LOOP;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN;
END $$;
-- While the other side is live, no DDL commits a rule that its drivers could still pass. A check or a NOT NULL waits, at the commit,
-- until the leader says that it holds there. The rest cannot be had in a moment, and fail their statement.

-- The checks of open transactions, as the leader has heard them. A table's description has them until their transaction ends.
CREATE TABLE IF NOT EXISTS _tidemark.proposals (xact xid8 NOT NULL, root oid NOT NULL, name text NOT NULL, expression text NOT NULL, not_valid boolean NOT NULL, numbers jsonb);
ALTER TABLE _tidemark.proposals REPLICA IDENTITY FULL;
-- The latest verdict, added to its ticket. A transaction sees a sequence change whatever its snapshot.
CREATE SEQUENCE IF NOT EXISTS _tidemark.verdict;
-- The tables to which this transaction has given a check. No row is ever committed.
CREATE TABLE IF NOT EXISTS _tidemark.checked (root oid NOT NULL);
ALTER TABLE _tidemark.checked REPLICA IDENTITY FULL;

-- The rules of a table, a partition or a domain. One is the same as another if it has its id, or its form: a new type makes a column's rules again.
CREATE OR REPLACE FUNCTION _tidemark.rules_of(object oid)
RETURNS TABLE (kind text, name text, id text, form text, columns int2[], expression text, not_valid boolean, numbers jsonb) LANGUAGE sql STABLE AS $$
    WITH namer (oid) AS ( -- Printing locks the relation whose names it uses. Those of this view also outlast a column's new name.
        SELECT CASE WHEN own.relnatts <= wide.relnatts THEN wide.oid ELSE own.oid END FROM pg_class own, pg_class wide
        WHERE own.oid = object AND wide.oid = 'information_schema.routines'::regclass
    ), own_columns AS (
        SELECT a.* FROM pg_attribute a JOIN pg_class c ON c.oid = attrelid WHERE attrelid = object AND attnum > 0 AND NOT attisdropped
    ), found (kind, name, id, form, columns, tree, not_valid) AS (
        SELECT 'check', conname::text, oid::text, '', conkey, conbin, NOT convalidated FROM pg_constraint c
        WHERE (conrelid = object AND conislocal OR contypid = object) AND contype = 'c' AND to_jsonb(c) -> 'conenforced' IS DISTINCT FROM 'false'
        UNION ALL
        SELECT 'NOT NULL', attname::text, attnum::text, attnum::text, ARRAY[attnum], NULL,
               EXISTS (SELECT FROM pg_constraint WHERE conrelid = object AND contype = 'n' AND NOT convalidated AND conkey = ARRAY[attnum])
        FROM own_columns WHERE attnotnull
        UNION ALL
        SELECT 'default', attname::text, concat_ws(' ', attnum, d.oid), attnum::text, ARRAY[attnum], adbin, false
        FROM own_columns LEFT JOIN pg_attrdef d ON (adrelid, adnum) = (object, attnum) WHERE attgenerated = '' AND attinhcount = 0
        UNION ALL
        SELECT 'scale', attname::text, scale, scale, ARRAY[attnum], NULL, false
        FROM own_columns, concat_ws(' ', attnum, (nullif(atttypmod, -1) - 4) & 2047) AS scale WHERE atttypid IN ('numeric'::regtype, 'numeric[]'::regtype) AND attinhcount = 0
        UNION ALL
        SELECT CASE WHEN indisprimary THEN 'key' ELSE 'uniqueness rule' END, relname::text, indexrelid::text,
               concat_ws(' ', indkey, indcollation, indisexclusion, indnullsnotdistinct, pg_get_expr(indexprs, (TABLE namer))), indkey::int2[], indpred, false
        FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = object AND (indisunique OR indisexclusion) AND NOT relispartition
        UNION ALL
        SELECT 'default or NOT NULL', typname::text, concat(typnotnull, typdefault), concat(typnotnull, typdefault), NULL, NULL, false FROM pg_type WHERE oid = object AND typtype = 'd'
    )
    SELECT kind, name, concat_ws(' ', kind, not_valid, id),
           concat_ws(' ', replace(kind, 'key', 'uniqueness rule'), not_valid, regexp_replace(concat_ws(' ', form, printed), E'(?:\\(([^()]*)\\))?::[a-z]+(?: [a-z]+)*(?:\\[\\])?', E'\\1', 'g')),
           columns, CASE kind WHEN 'NOT NULL' THEN '(value IS NOT NULL)' ELSE printed END, not_valid,
           CASE kind WHEN 'NOT NULL' THEN jsonb_build_object('value', columns[1])
                     WHEN 'check' THEN (SELECT jsonb_object_agg(attname, attnum) FROM pg_attribute WHERE attrelid = (TABLE namer) AND attnum = ANY (columns)) END
    FROM found, pg_get_expr(tree, CASE WHEN tree::text ~ ':varattno -' THEN object ELSE coalesce((TABLE namer), 0) END) AS printed -- a view has no system columns
$$;

-- A setting keeps, until the transaction ends, what an object was like before the first statement that may have altered it.
CREATE OR REPLACE FUNCTION _tidemark.rules_before(object oid) RETURNS jsonb LANGUAGE sql
RETURN nullif(current_setting('tidemark.rules_' || object::text, true), '')::jsonb;

-- Those that it has gained since. The other side takes no value for a new column until it has that column's own checks.
CREATE OR REPLACE FUNCTION _tidemark.new_rules(object oid)
RETURNS TABLE (kind text, name text, columns int2[], expression text, not_valid boolean, numbers jsonb, of_new_columns boolean) LANGUAGE sql AS $$
    SELECT kind, name, columns, expression, not_valid, numbers, coalesce((before ->> 'width')::int < ANY (columns), false)
    FROM _tidemark.rules_before(object) AS before, _tidemark.rules_of(object)
    WHERE NOT before -> 'rules' ?| ARRAY[id, form] AND CASE
        WHEN kind IN ('check', 'NOT NULL') THEN ((before ->> 'width')::int < ALL (columns)) IS NOT TRUE
        WHEN kind = 'default' THEN before -> 'rules' ? concat(kind, columns) AND (expression IS NOT NULL OR columns[1] <= (before ->> 'width')::int)
        WHEN kind = 'scale' THEN before -> 'rules' ? concat(kind, columns) AND columns[1] <= (before ->> 'width')::int
        ELSE kind <> 'key' END -- another key halts the table, and its old one is the way on from that
$$;

CREATE OR REPLACE FUNCTION _tidemark.refuse_rule(rule text, why text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    RAISE 'tidemark: % would not hold on the side that is live: %', rule, why USING ERRCODE = 'object_not_in_prerequisite_state',
        HINT = 'Make the change after a rollback. Or have the application keep to it by itself first, and run it again after SET tidemark.late_rules = on.';
END $$;

-- Whether this session's DDL is held to that. One that restores a dump is known by the settings which pg_dump writes: its tables halt anyway.
CREATE OR REPLACE FUNCTION _tidemark.minds_rules() RETURNS boolean LANGUAGE sql AS $$
    SELECT nullif(current_setting('tidemark.late_rules', true), '')::boolean IS NOT TRUE
       AND (current_setting('check_function_bodies')::boolean OR current_setting('row_security')::boolean)
       AND EXISTS (SELECT FROM _tidemark.migration WHERE step IN (2, 3, 5))
$$;

-- An index that is made concurrently commits on the way, and would be left half made by a failure at the end. So its text is read before it begins.
CREATE OR REPLACE FUNCTION _tidemark.refuse_concurrent_rule() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    word constant text := E'(?:"(?:[^"]|"")+"|[^\\s".(]+)';
    statement text := regexp_replace(current_query(), E'/\\*(?:[^*]|\\*+[^*/])*\\*+/|--[^\\n]*', ' ', 'g');
    parts text[] := regexp_match(statement, format(
        E'\\mconcurrently\\s*(if\\s+not\\s+exists\\M)?\\s*(%1$s)?\\s*\\mon\\M\\s*(?:only\\M)?[\\s(]*(?:%1$s\\s*\\.\\s*)??(?:(%1$s)\\s*\\.\\s*)?(%1$s)\\s*(?:[()]|using\\M)', word), 'i');
BEGIN
    IF statement ~* E'^[\\s;]*create\\s+unique\\s+index\\s+concurrently\\M' THEN
        PERFORM _tidemark.refuse_rule(format('the new uniqueness rule of %s', member::regclass), 'its index would be built only later')
        FROM unnest(_tidemark.mentioned_tables('create')) AS member JOIN pg_class t ON t.oid = member JOIN pg_namespace n ON n.oid = relnamespace
        WHERE (relname = (parse_ident(parts[4]))[1] AND nspname = coalesce((parse_ident(parts[3]))[1], nspname)) IS NOT FALSE
          AND (parts[1] IS NULL OR NOT EXISTS (SELECT FROM pg_class WHERE (relname, relnamespace) = ((parse_ident(parts[2]))[1], n.oid)));
    END IF;
END $$;

-- The domains that the closed tables' columns are made of.
CREATE OR REPLACE FUNCTION _tidemark.closed_domains() RETURNS oid[] LANGUAGE sql STABLE AS $$
    WITH RECURSIVE used (type) AS (
        SELECT atttypid FROM _tidemark.tables JOIN pg_attribute ON attrelid = root WHERE NOT released AND NOT dropped AND attnum > 0
        UNION SELECT part FROM used JOIN pg_type ON oid = type,
        unnest(ARRAY[typbasetype, typelem] || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)) AS part
    ) SELECT ARRAY(SELECT oid FROM used JOIN pg_type ON oid = type WHERE typtype = 'd')
$$;

-- Notes an object's rules, or adds the defaults that its new columns have come with.
CREATE OR REPLACE FUNCTION _tidemark.note_rules(object oid) RETURNS void LANGUAGE sql AS $$
    SELECT set_config('tidemark.rules_' || object::text, jsonb_build_object(
        'width', coalesce(before -> 'width', (SELECT to_jsonb(relnatts) FROM pg_class WHERE oid = object)),
        'rules', coalesce(before -> 'rules', '[]') || to_jsonb(ARRAY(
            SELECT unnest(ARRAY[id, form, concat(kind, columns)]) FROM _tidemark.rules_of(object)
            WHERE before IS NULL OR kind = 'default' AND NOT before -> 'rules' ? concat(kind, columns))))::text, true)
    FROM _tidemark.rules_before(object) AS before
$$;

CREATE OR REPLACE FUNCTION _tidemark.keep_rules() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE object oid; is_table boolean; rule record;
BEGIN
    IF NOT _tidemark.minds_rules() THEN
        RETURN;
    ELSIF TG_EVENT = 'ddl_command_start' THEN
        PERFORM _tidemark.refuse_concurrent_rule() WHERE TG_TAG = 'CREATE INDEX';
        PERFORM _tidemark.note_rules(named)
        FROM unnest(CASE TG_TAG WHEN 'ALTER DOMAIN' THEN _tidemark.closed_domains() ELSE _tidemark.mentioned_tables('alter|create') END) AS named
        WHERE _tidemark.rules_before(named) IS NULL AND NOT EXISTS ( -- a table that this transaction has made is not served yet
            SELECT FROM pg_attribute WHERE (attrelid, attnum) = (named, -1) AND xmin = pg_current_xact_id_if_assigned()::xid);
        RETURN;
    END IF;
    FOR object IN SELECT DISTINCT coalesce(indrelid, objid) FROM pg_event_trigger_ddl_commands() LEFT JOIN pg_index ON indexrelid = objid LOOP
        CONTINUE WHEN _tidemark.rules_before(object) IS NULL;
        is_table := object IN (SELECT root FROM _tidemark.tables WHERE NOT released);
        FOR rule IN SELECT * FROM _tidemark.new_rules(object) LOOP
            IF is_table AND rule.kind IN ('check', 'NOT NULL') AND NOT rule.of_new_columns THEN
                INSERT INTO _tidemark.checked VALUES (object);
                CONTINUE;
            END IF;
            PERFORM _tidemark.refuse_rule(format('the new %s "%s"', rule.kind, rule.name), CASE
                WHEN rule.kind = 'uniqueness rule' THEN 'its index would be built only later'
                WHEN rule.kind IN ('default', 'scale') THEN 'a document does not show whether it was written before the change'
                WHEN is_table THEN 'it reads a column that is new in this transaction, so commit that first'
                ELSE 'only a whole table''s checks can be given to it beforehand' END);
        END LOOP;
        PERFORM _tidemark.note_rules(object);
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION _tidemark.lock_of_request() RETURNS int LANGUAGE sql IMMUTABLE RETURN x'746d0000'::int;

-- Shows the leader a request, and returns its verdict, or null at the deadline. Another session can see nothing that an open transaction has written,
-- but it can see its locks. So each four bytes become an advisory lock, whose first key is their place. That of place 0 comes last, and says that all are there.
CREATE OR REPLACE FUNCTION _tidemark.await_verdict(request bytea, ticket bigint, deadline timestamptz) RETURNS int LANGUAGE plpgsql AS $$
DECLARE verdict int;
BEGIN
    PERFORM pg_advisory_xact_lock_shared(_tidemark.lock_of_request() + place, ('x' || encode(substr(request || '   ', 4 * place - 3, 4), 'hex'))::bit(32)::int)
    FROM generate_series(1, (length(request) + 3) / 4) AS place;
    PERFORM pg_advisory_xact_lock_shared(_tidemark.lock_of_request(), 0);
    WHILE verdict IS NULL AND clock_timestamp() < deadline LOOP
        PERFORM pg_sleep(0.005);
        SELECT last_value - ticket INTO verdict FROM _tidemark.verdict WHERE last_value BETWEEN ticket AND ticket + 7;
    END LOOP;
    RAISE no_data_found; -- which lets go of the locks
EXCEPTION WHEN no_data_found THEN
    RETURN verdict;
END $$;

-- The requests that are waiting. Anyone may take such locks, so each comes with its session's transactions and the tables that it is altering.
CREATE OR REPLACE FUNCTION _tidemark.requests() RETURNS TABLE (request bytea, xids bigint[], altered oid[]) LANGUAGE plpgsql AS $$
BEGIN
    IF pg_try_advisory_xact_lock(_tidemark.lock_of_request(), 0) THEN -- which spares a look at all the server's locks
        RETURN;
    END IF;
    RETURN QUERY
    SELECT string_agg(oidsend(objid), '' ORDER BY place) FILTER (WHERE place BETWEEN 1 AND 1024),
           array_agg(transactionid::text::bigint) FILTER (WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock'),
           array_agg(relation) FILTER (WHERE locktype = 'relation' AND mode IN ('AccessExclusiveLock', 'ShareUpdateExclusiveLock'))
    FROM pg_locks, LATERAL (SELECT CASE WHEN (locktype, objsubid) = ('advisory', 2) THEN classid::bigint - _tidemark.lock_of_request() END) AS part (place)
    WHERE granted AND (database IS NULL OR database = (SELECT oid FROM pg_database WHERE datname = current_database()))
    GROUP BY pid HAVING bool_or(place = 0);
END $$;

-- It runs at the commit, so a transaction of many statements waits once, and one that fails before then has changed nothing on the other side.
CREATE OR REPLACE FUNCTION _tidemark.hold_for_checks() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    patience interval := coalesce(nullif(current_setting('tidemark.rule_timeout', true), ''), '20 s');
    ticket bigint := 8 + (hashtextextended(concat(pg_backend_pid(), clock_timestamp()), 0) & x'0ffffffffffffff8'::bigint);
    checks jsonb; names text; request bytea; verdict int;
BEGIN
    WITH due AS (DELETE FROM _tidemark.checked RETURNING root)
    SELECT jsonb_agg(jsonb_build_object('root', root::bigint, 'name', concat(name, CASE kind WHEN 'NOT NULL' THEN '_not_null' END),
                                        'expression', expression, 'not_valid', not_valid, 'numbers', numbers)),
           string_agg(format('the new %s "%s"', kind, name), ' or ')
    INTO checks, names FROM (SELECT DISTINCT root FROM due) AS roots, _tidemark.new_rules(root) WHERE kind IN ('check', 'NOT NULL');
    IF checks IS NULL THEN
        RETURN NULL;
    END IF;
    request := convert_to(jsonb_build_object('xact', pg_current_xact_id()::text::numeric, 'ticket', ticket, 'seconds', extract(epoch FROM patience), 'checks', checks)::text, 'UTF8');
    PERFORM _tidemark.refuse_rule(names, 'that is too much text for one transaction') WHERE length(request) > 4 * 1024;
    verdict := _tidemark.await_verdict(request, ticket, clock_timestamp() + patience);
    -- The verdicts are numbered as in package side.
    PERFORM _tidemark.refuse_rule(names, CASE verdict
        WHEN 2 THEN 'it cannot keep such a check, and accept_lost does not name it'
        WHEN 3 THEN 'a document there breaks it, which the way back has yet to bring'
        WHEN 4 THEN 'the table is halted, or is not in the plan'
        ELSE format('no control node has confirmed it within tidemark.rule_timeout (%s); see tidemark status, and run the transaction again', patience) END)
    WHERE verdict IS DISTINCT FROM 1;
    RETURN NULL;
END $$;
DROP TRIGGER IF EXISTS tidemark_fence_checks ON _tidemark.checked;
CREATE CONSTRAINT TRIGGER tidemark_fence_checks AFTER INSERT ON _tidemark.checked DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION _tidemark.hold_for_checks();
-- Counters that only Tidemark raises, so that a restored server or a forked standby cannot grow them back.
-- They are sequences because a row that is updated this often would bloat under a long snapshot.

-- How far replay may have read the log, or 0.
CREATE SEQUENCE IF NOT EXISTS _tidemark.bookmark MINVALUE 0;
-- When a standby was last asked to show that it follows this server, in microseconds.
CREATE SEQUENCE IF NOT EXISTS _tidemark.beat MINVALUE 0;

-- Returns the counter's new value, or null if it is below the floor. Its commit waits for no standby.
CREATE OR REPLACE FUNCTION _tidemark.raise_counter(counter regclass, floor bigint, goal bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
    present bigint;
BEGIN
    PERFORM set_config('synchronous_commit', 'local', true), pg_advisory_xact_lock(x'74696465'::int, counter::oid::int);
    EXECUTE format('SELECT last_value FROM %s', counter) INTO present;
    RETURN CASE WHEN present >= floor THEN setval(counter, greatest(present, goal)) END;
END $$;
-- One row: the latest epoch to have a spool, and the latest attempt to close it.
CREATE TABLE IF NOT EXISTS _tidemark.spool AS SELECT 0::bigint AS epoch, 0::bigint AS closed_by;
ALTER TABLE _tidemark.spool REPLICA IDENTITY FULL;

-- A horizon is stored less 2^63, so that it sorts as it does unsigned.
CREATE TABLE IF NOT EXISTS _tidemark.spool_heads (
    epoch   bigint,
    stream  int,
    appends bigint NOT NULL,
    horizon bigint NOT NULL,
    note    bytea,
    PRIMARY KEY (epoch, stream)
) WITH (fillfactor = 20);

-- These hold whole rows of the live side.
CREATE TABLE IF NOT EXISTS _tidemark.parcels (epoch bigint, stream int, number bigint, data bytea NOT NULL, PRIMARY KEY (epoch, stream, number));
ALTER TABLE _tidemark.parcels ALTER data SET STORAGE EXTERNAL, ALTER data SET STATISTICS 0;

-- Is side.Spooler's AppendSpool. The cut is null while some stream has no head.
CREATE OR REPLACE FUNCTION _tidemark.append_spool(
    migration_id text, in_epoch bigint, in_stream int, streams int, new_appends bigint, new_horizon bigint, new_note bytea,
    parcel bytea, trim_from bigint, trim_to bigint, OUT cut bigint, OUT highest bigint) LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE m _tidemark.migration; s _tidemark.spool;
BEGIN
    PERFORM pg_advisory_xact_lock_shared(_tidemark.lock_of('replay'));
    m := _tidemark.current(migration_id);
    SELECT * INTO STRICT s FROM _tidemark.spool;
    IF m.step <> 5 OR m.attempt < s.closed_by THEN
        PERFORM _tidemark.refuse(m);
    END IF;
    IF s.epoch < in_epoch THEN
        UPDATE _tidemark.spool SET epoch = in_epoch WHERE epoch < in_epoch;
        PERFORM _tidemark.drop_spool(in_epoch - 1);
    END IF;
    IF new_appends = 1 THEN
        INSERT INTO _tidemark.spool_heads VALUES (in_epoch, in_stream, 1, new_horizon, new_note) ON CONFLICT DO NOTHING;
    ELSE
        UPDATE _tidemark.spool_heads SET (appends, horizon, note) = (new_appends, new_horizon, new_note)
        WHERE (epoch, stream, appends) = (in_epoch, in_stream, new_appends - 1);
    END IF;
    IF NOT FOUND OR in_epoch < s.epoch THEN
        RAISE 'the spool has moved' USING ERRCODE = 'TM003';
    END IF;
    DELETE FROM _tidemark.parcels WHERE (epoch, stream) = (in_epoch, in_stream) AND number >= trim_from AND number < trim_to;
    INSERT INTO _tidemark.parcels SELECT in_epoch, in_stream, new_appends, parcel WHERE length(parcel) > 0;
    SELECT CASE count(*) WHEN streams THEN min(horizon) END, max(horizon) INTO cut, highest
    FROM _tidemark.spool_heads WHERE epoch = in_epoch AND stream < streams;
END $$;

CREATE OR REPLACE FUNCTION _tidemark.close_spool(migration_id text, attempt bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM _tidemark.hold(migration_id);
    PERFORM _tidemark.stop('replay');
    UPDATE _tidemark.spool SET closed_by = attempt WHERE closed_by < attempt;
END $$;

CREATE OR REPLACE FUNCTION _tidemark.drop_spool(in_epoch bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM _tidemark.spool_heads WHERE epoch <= in_epoch;
    DELETE FROM _tidemark.parcels WHERE epoch <= in_epoch;
END $$;
-- pg_dump reads every table and sequence, so whoever could back the database up has to be able to read this schema's.
-- They are granted to PUBLIC, since a grant to a role would keep that role from being dropped. Some tables hold keys
-- of a closed side's rows. While they may, only the database's owner and the readers can read them, and only if they have a right to every row.
CREATE OR REPLACE FUNCTION _tidemark.admit_dumps() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    statement text;
    own oid[] := ARRAY( -- pg_class has no index by schema
        SELECT objid FROM pg_depend WHERE (refclassid, refobjid, classid) = ('pg_namespace'::regclass, '_tidemark'::regnamespace, 'pg_class'::regclass));
    -- A side that was opened without its target keeps its spool until what that has left behind is on record.
    spooled boolean := EXISTS (SELECT FROM _tidemark.spool_heads);
    entitled oid[] := ARRAY(
        SELECT r.oid FROM _tidemark.migration m JOIN pg_roles r ON rolname = ANY (m.readers || 'pg_database_owner'::text)
        JOIN pg_roles u ON u.oid = CASE r.rolname WHEN 'pg_database_owner' THEN (SELECT datdba FROM pg_database WHERE datname = current_database()) ELSE r.oid END
        WHERE (m.step IN (2, 3, 5) OR spooled) AND NOT EXISTS (
            SELECT FROM _tidemark.tables JOIN pg_class c ON c.oid = root
            WHERE NOT released AND NOT pg_has_role(u.oid, relowner, 'USAGE')
              AND (relrowsecurity AND NOT u.rolbypassrls OR NOT has_table_privilege(u.oid, c.oid, 'SELECT'))));
BEGIN
    IF NOT has_schema_privilege('public', '_tidemark', 'USAGE') THEN
        GRANT USAGE ON SCHEMA _tidemark TO PUBLIC;
    END IF;
    -- Default privileges give others rights to whatever this user makes.
    FOR statement IN
        SELECT DISTINCT format('REVOKE %s ON %s FROM %s CASCADE', privilege_type, object, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
        FROM (SELECT oid::regclass::text, relowner, relacl, relkind <> 'v' FROM pg_class WHERE oid = ANY (own)
              UNION ALL SELECT 'SCHEMA _tidemark', nspowner, nspacl, true FROM pg_namespace WHERE nspname = '_tidemark'
        ) AS lists (object, owner, acl, dumped), aclexplode(acl), _tidemark.migration m
        WHERE grantee <> owner AND pg_has_role(owner, 'USAGE') AND NOT (
            dumped AND NOT is_grantable AND privilege_type = CASE WHEN object ^@ 'SCHEMA' THEN 'USAGE' ELSE 'SELECT' END
            AND (grantee = 0 OR pg_get_userbyid(grantee) = ANY (m.readers || 'pg_database_owner'::text)))
    LOOP
        EXECUTE statement;
    END LOOP;
    FOR statement IN
        SELECT format(CASE WHEN wanted THEN 'GRANT SELECT ON %s TO %s' ELSE 'REVOKE SELECT ON %s FROM %s' END, c.oid::regclass, name)
        FROM _tidemark.migration m, pg_class c,
        LATERAL (SELECT relname IN ('doubts', 'deletions', 'sequence_marks', 'counters', 'parcels') AND m.step IN (2, 3, 5)
                        OR relname = 'parcels' AND spooled) AS holds (keys),
        LATERAL (SELECT 0::oid, 'PUBLIC', NOT keys
                 UNION ALL SELECT r.oid, quote_ident(rolname), keys AND r.oid = ANY (entitled) FROM pg_roles r WHERE rolname = ANY (m.readers || 'pg_database_owner'::text)
        ) AS who (role, name, wanted)
        WHERE c.oid = ANY (own) AND relkind IN ('r', 'p', 'S') AND role <> relowner AND pg_has_role(relowner, 'USAGE')
          AND wanted <> EXISTS (SELECT FROM aclexplode(relacl) WHERE grantee = role AND privilege_type = 'SELECT')
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- A member of pg_write_all_data needs no grant. Tidemark's own sessions are in the replica role, and do not fire this.
CREATE OR REPLACE FUNCTION _tidemark.refuse_strangers() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT (SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = TG_RELID) THEN
        RAISE 'permission denied for table %', TG_TABLE_NAME USING ERRCODE = 'insufficient_privilege';
    END IF;
    RETURN NULL;
END $$;
DO $$
DECLARE t regclass;
BEGIN
    FOR t IN SELECT oid FROM pg_class WHERE relnamespace = '_tidemark'::regnamespace AND relkind = 'r' AND pg_has_role(relowner, 'USAGE') LOOP
        EXECUTE format('CREATE OR REPLACE TRIGGER tidemark_fence_state BEFORE INSERT OR UPDATE OR DELETE ON %s EXECUTE FUNCTION _tidemark.refuse_strangers()', t);
    END LOOP;
END $$;

-- A table's statistics outlast its rows, and pg_stats shows them to whoever may read it later. So the keys get none.
-- Giving a column its own type again drops those that an earlier format had gathered.
ALTER TABLE _tidemark.doubts ALTER vals TYPE text[], ALTER vals SET STATISTICS 0;
ALTER TABLE _tidemark.deletions ALTER key TYPE bytea, ALTER key SET STATISTICS 0;
ALTER TABLE _tidemark.sequence_marks ALTER low SET STATISTICS 0, ALTER high SET STATISTICS 0;
ALTER TABLE _tidemark.counters ALTER samples SET STATISTICS 0, ALTER given SET STATISTICS 0;

-- Empties the tables that hold keys, which only a side that stands by has a use for.
CREATE OR REPLACE FUNCTION _tidemark.forget_keys() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM _tidemark.doubts;
    DELETE FROM _tidemark.deletions;
    PERFORM _tidemark.drop_spool(epoch) FROM _tidemark.spool, _tidemark.migration WHERE closed_by <> attempt OR step = 6;
    -- A side that opens spends these itself.
    DELETE FROM _tidemark.sequence_marks USING _tidemark.migration WHERE step = 6;
    DELETE FROM _tidemark.counters USING _tidemark.migration WHERE step = 6;
END $$;
-- Earlier formats kept them.
SELECT _tidemark.forget_keys() FROM _tidemark.migration WHERE step IN (1, 4, 6);
INSERT INTO _tidemark.migration (id, app_users, attempt, step) VALUES ('m1', '{payments}', 0, 4);
SELECT _tidemark.install_guards();
