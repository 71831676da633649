-- The log leaves out a large value that an update does not change. If the key changes, that value is nowhere to be had as it then was.
-- So a table with every version has a trigger that stores such a row anew: putting it into an array reads its large values in.
-- The key is named in the function alone, so the trigger stands in the way of no change of schema. After one, every row counts as moved.
CREATE OR REPLACE FUNCTION _tidemark.move_logger(t regclass, OUT name text, OUT body text) LANGUAGE sql STABLE
BEGIN ATOMIC
    SELECT 'log_move_' || md5(concat(body, types)), body FROM (
        SELECT format($$BEGIN
            BEGIN
                IF pg_catalog.record_image_eq(ROW(%s), ROW(%s)) THEN RETURN NEW; END IF;
            EXCEPTION WHEN undefined_column OR datatype_mismatch THEN END;
            RETURN (ARRAY[NEW])[1];
        END$$, string_agg('OLD.' || quote_ident(attname), ', ' ORDER BY attnum), string_agg('NEW.' || quote_ident(attname), ', ' ORDER BY attnum)),
        array_agg(atttypid ORDER BY attnum)
        FROM pg_attribute WHERE attrelid = t AND attnum IN (SELECT unnest(indkey::int2[]) FROM pg_index WHERE indrelid = t AND (indisprimary OR indisreplident))
    ) AS key (body, types);
END;

-- Those of the tables that lack the trigger for their present key.
CREATE OR REPLACE FUNCTION _tidemark.moves_unlogged(roots oid[]) RETURNS SETOF oid LANGUAGE sql
BEGIN ATOMIC
    SELECT root FROM unnest(roots) AS root, _tidemark.move_logger(root) AS logger WHERE NOT EXISTS (
        SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE (tgrelid, tgname, proname) = (root, 'tidemark_fence_moves', logger.name) AND tgenabled <> 'D');
END;

CREATE OR REPLACE FUNCTION _tidemark.log_moves(migration_id text, t regclass, patience_ms int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE logger record;
BEGIN
    EXECUTE format('LOCK TABLE %s IN SHARE UPDATE EXCLUSIVE MODE', t);
    PERFORM _tidemark.hold(migration_id), set_config('lock_timeout', patience_ms::text, true);
    logger := _tidemark.move_logger(t);
    EXECUTE format('CREATE OR REPLACE FUNCTION _tidemark.%I() RETURNS trigger LANGUAGE plpgsql AS %L; GRANT EXECUTE ON FUNCTION _tidemark.%1$I TO PUBLIC;
                    CREATE OR REPLACE TRIGGER tidemark_fence_moves BEFORE UPDATE ON %3$s FOR EACH ROW EXECUTE FUNCTION _tidemark.%1$I()', logger.name, logger.body, t);
END $$;
