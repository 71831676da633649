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
