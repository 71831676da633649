-- Once a cutover is over, each table gets a bar: a check that calls the read guard. It stops an INSERT past a disabled
-- trigger. And every standby has to replay its exclusive lock, which ends the transactions there that still read the table.
-- So its name has the attempt in it, and each cutover replaces it.
CREATE OR REPLACE FUNCTION _tidemark.bar_name(member oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN format('tidemark_fence_%s_%s', member, (SELECT attempt FROM _tidemark.migration));
END $$;

CREATE OR REPLACE VIEW _tidemark.unbarred AS
SELECT member FROM _tidemark.migration m, _tidemark.members JOIN pg_class c ON c.oid = member
WHERE m.step = 5 AND relkind = 'r' AND NOT EXISTS (SELECT FROM pg_constraint WHERE (conrelid, conname) = (member, _tidemark.bar_name(member)::name));

-- CREATE TABLE (LIKE) may have copied another table's bar to this one.
CREATE OR REPLACE FUNCTION _tidemark.drop_bars(member regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE bar name;
BEGIN
    FOR bar IN SELECT conname FROM pg_constraint WHERE conrelid = member AND conname ~ '^tidemark_fence_\d+_\d+$' AND coninhcount = 0 LOOP
        EXECUTE format('ALTER TABLE %s DROP CONSTRAINT %I', member, bar);
    END LOOP;
END $$;

-- The first wait holds nobody up, and is long enough for autovacuum to give way. Replay and a switch queue behind the second.
CREATE OR REPLACE FUNCTION _tidemark.bar(migration_id text, t regclass) RETURNS void LANGUAGE plpgsql SET lock_timeout = '1500ms' AS $$
BEGIN
    EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', t);
    PERFORM _tidemark.hold(migration_id);
    IF EXISTS (SELECT FROM _tidemark.unbarred WHERE member = t) THEN
        PERFORM set_config('lock_timeout', '100ms', true);
        PERFORM _tidemark.drop_bars(t);
        EXECUTE format('ALTER TABLE %s ADD CONSTRAINT %I CHECK (_tidemark.read_guard(''%s'') IS NULL) NOT VALID', t, _tidemark.bar_name(t), t::oid);
    END IF;
END $$;
