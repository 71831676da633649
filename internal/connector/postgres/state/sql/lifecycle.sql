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
    -- A caller that will hardly wait learns of a writer before the work is done, and has nobody queue.
    IF NOT published AND patience_ms = 1 AND (SELECT relkind = 'r' FROM pg_class WHERE oid = t) THEN
        EXECUTE format('LOCK TABLE %s IN SHARE ROW EXCLUSIVE MODE NOWAIT', t);
    END IF;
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
