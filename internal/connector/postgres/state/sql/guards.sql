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
