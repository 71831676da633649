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
    UPDATE _tidemark.cursors SET generation = new[1], commit_number = new[2], index_number = new[3], batches = new[4], wide = new[5:]
    WHERE (stream, lane) = (in_stream, in_lane) AND ARRAY[generation, commit_number, index_number, batches] || wide = old;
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
    SET (generation, commit_number, index_number, batches, wide) =
        (excluded.generation, excluded.commit_number, excluded.index_number, excluded.batches, excluded.wide)
    WHERE stored.generation < excluded.generation;
END $$;
