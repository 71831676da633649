-- A backup from before a cutover has the guards of a live side, and nothing in it shows that it is out of date. But it can only be served
-- by another run of a server, or restored from a dump, which numbers every object anew. So a live side's guards pass only the run that was last confirmed.
-- That is kept in a sequence, so that a statement which waits for it sees it change whatever its snapshot.
CREATE SEQUENCE IF NOT EXISTS _tidemark.confirmed_run;

-- A run is known by the time of its start, plus the sequence's own number.
CREATE OR REPLACE FUNCTION _tidemark.this_run() RETURNS bigint LANGUAGE sql STABLE
RETURN (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint + '_tidemark.confirmed_run'::regclass::oid::bigint;
SELECT setval('_tidemark.confirmed_run', _tidemark.this_run()) FROM _tidemark.confirmed_run WHERE NOT is_called;

-- The guards' own test, which reads nothing, and needs no search path. JSON spells a time so that every DateStyle reads it alike.
-- Only the write guard tests the number, since the read guard's user may have no rights in this schema.
-- Guards that are being removed test nothing: statements that waited would hold their tables against that.
CREATE OR REPLACE FUNCTION _tidemark.in_another_run(m _tidemark.migration, writes boolean) RETURNS text LANGUAGE sql AS $$
    SELECT CASE WHEN m.ending THEN 'false' ELSE pg_catalog.concat(
        pg_catalog.format('pg_catalog.pg_postmaster_start_time() OPERATOR(pg_catalog.<>) %L::pg_catalog.timestamptz',
            pg_catalog.to_json('epoch'::timestamptz + pg_catalog.concat(last_value - tableoid::bigint, ' microseconds')::interval) #>> '{}'),
        CASE WHEN writes THEN pg_catalog.format(
            ' OR ''_tidemark.confirmed_run''::pg_catalog.regclass::pg_catalog.oid OPERATOR(pg_catalog.<>) %L::pg_catalog.oid', tableoid) END) END
    FROM _tidemark.confirmed_run
$$;

-- What a guard calls in any other run. It waits for a control node, so that a restart or a failover fails no more statements than it would anyway.
-- The read guard names its table, and lets pass what it would on a closed side: all but queries, and a table that a dump has given another number.
CREATE OR REPLACE FUNCTION _tidemark.define_wait(m _tidemark.migration) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('CREATE OR REPLACE FUNCTION _tidemark.await_confirmation(member oid) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS %L',
        format($wait$DECLARE deadline timestamptz := clock_timestamp() + interval '2 s'; BEGIN %s
            IF (SELECT last_value FROM _tidemark.confirmed_run) = _tidemark.this_run() THEN RETURN NULL; END IF;
            IF member IS NOT NULL AND NOT EXISTS (
                SELECT FROM pg_locks WHERE (pid, relation) = (pg_backend_pid(), member) AND mode IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')
            ) THEN RETURN NULL; END IF;
            WHILE clock_timestamp() < deadline LOOP
                PERFORM pg_sleep(0.01);
                IF (SELECT last_value FROM _tidemark.confirmed_run) = _tidemark.this_run() THEN RETURN NULL; END IF;
            END LOOP;
            RAISE 'tidemark: this server has been restarted, promoted or restored, and no control node has confirmed that it is live'
            USING ERRCODE = 'serialization_failure',
                  HINT = 'Nothing was written. Retry on the side that is live. If this is that side, and no control node can reach it, the owner of the schema _tidemark can run: SELECT _tidemark.confirm_run()';
        END$wait$, _tidemark.unless_exempt(ARRAY[m.own_user])));
    GRANT EXECUTE ON FUNCTION _tidemark.await_confirmation, _tidemark.this_run TO PUBLIC;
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
