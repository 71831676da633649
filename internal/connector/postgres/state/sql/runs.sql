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
        END$wait$, _tidemark.unless_exempt(array_remove(ARRAY[m.own_user, m.rows_user], NULL))));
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
