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
