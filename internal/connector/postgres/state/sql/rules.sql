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
