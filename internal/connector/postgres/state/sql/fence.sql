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
    THEN (r.rolname IN (m.own_user, m.rows_user) OR m.step <> 1 AND r.rolsuper) IS NOT TRUE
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
