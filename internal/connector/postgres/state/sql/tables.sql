-- One row. Steps are numbered as in package side: 1 frozen, 2 sealed, 3 closed, 4 live, 5 standby, 6 retired.
CREATE TABLE IF NOT EXISTS _tidemark.migration (
    id        text    NOT NULL,
    app_users text[]  NOT NULL,
    attempt   bigint  NOT NULL,
    step      int     NOT NULL,
    ending    boolean NOT NULL DEFAULT false,
    -- The fence's triggers as they were at the freeze, until the attempt is decided.
    guards    text
);
ALTER TABLE _tidemark.migration
    ADD IF NOT EXISTS readers  text[] NOT NULL DEFAULT '{}',
    ADD IF NOT EXISTS own_user text   NOT NULL DEFAULT session_user,
    -- The transaction that last made the side live again.
    ADD IF NOT EXISTS opened   xid8;

-- It is published, and every replayed batch changes it first: that is how the log tells replay from other writes.
CREATE TABLE IF NOT EXISTS _tidemark.cursors (
    stream         int    NOT NULL,
    lane           int    NOT NULL,
    generation     bigint NOT NULL,
    commit_number  bigint NOT NULL,
    index_number   bigint NOT NULL,
    batches        bigint NOT NULL,
    PRIMARY KEY (stream, lane)
) WITH (fillfactor = 20);
-- The numbers of side.Wide.
ALTER TABLE _tidemark.cursors ADD IF NOT EXISTS wide bigint[] NOT NULL DEFAULT '{}';

-- The migration's tables. Their rows here outlive them.
CREATE TABLE IF NOT EXISTS _tidemark.tables (
    root        oid NOT NULL,
    -- How the table was last known to be published, and how often that had to be mended.
    publication text,
    gaps        int NOT NULL DEFAULT 0,
    -- The table's file and column versions when it was last known not to have been rewritten.
    filenode    oid,
    columns     text
);
ALTER TABLE _tidemark.tables
    -- The name under which the table was last planned, and whether it has since left the migration.
    ADD IF NOT EXISTS name     text,
    ADD IF NOT EXISTS released boolean NOT NULL DEFAULT false,
    -- It joined a side that stood by, and its sequences have no marks for the rows that it came with.
    ADD IF NOT EXISTS uncounted boolean NOT NULL DEFAULT false;

-- Partitions that were there when their table joined, or that the log has shown a write to.
CREATE TABLE IF NOT EXISTS _tidemark.partitions (root oid NOT NULL, member oid NOT NULL);
ALTER TABLE _tidemark.partitions
    -- A position in the log by which it had left its table, and how often the log has shown a write to it after such a one.
    ADD IF NOT EXISTS lost_by pg_lsn,
    ADD IF NOT EXISTS returns int NOT NULL DEFAULT 0;

-- The log leaves out the TRUNCATE of a partition, so its trigger notes that here. The partition's lock keeps its numbers in order.
CREATE TABLE IF NOT EXISTS _tidemark.truncations (member regclass, number bigint GENERATED ALWAYS AS IDENTITY, PRIMARY KEY (member, number));

-- What closing the side has revoked, and what has been lent to the migration's user and to readers.
CREATE TABLE IF NOT EXISTS _tidemark.grants (
    kind       text    NOT NULL,
    object     oid     NOT NULL,
    attnum     int2    NOT NULL,
    grantee    oid     NOT NULL,
    grantable  boolean NOT NULL,
    privileges text[]  NOT NULL,
    lent       boolean NOT NULL
);
ALTER TABLE _tidemark.grants
    -- Whether a placeholder stands for the revoked grant.
    ADD IF NOT EXISTS placeheld boolean NOT NULL DEFAULT false,
    -- What granted_columns last had for the column, if the grant is on one.
    ADD IF NOT EXISTS seen_table oid, ADD IF NOT EXISTS seen_name name, ADD IF NOT EXISTS seen_gaps int,
    -- Whose the table was last known to be, if the grant is a revoked one.
    ADD IF NOT EXISTS owner regrole;

-- The row security that each retired table had of its own.
CREATE TABLE IF NOT EXISTS _tidemark.row_security (member oid NOT NULL, enabled boolean NOT NULL, forced boolean NOT NULL);

-- At most one row: the control nodes' sealed copy of their record.
CREATE TABLE IF NOT EXISTS _tidemark.deposit (id text PRIMARY KEY, rank bigint NOT NULL, sealed bytea NOT NULL);

-- One row: the timeline that the positions in use belong to. A promotion starts a new one.
CREATE TABLE IF NOT EXISTS _tidemark.history AS SELECT NULL::bigint AS timeline;

-- A dump holds these as names, so they still mean the same when a restore has given everything a new number.
-- What is dropped here stands in the way of that, and is made again further on.
DROP VIEW IF EXISTS _tidemark.members, _tidemark.unguarded, _tidemark.lost_partitions, _tidemark.unlogged_changes, _tidemark.granted_columns CASCADE;
DROP FUNCTION IF EXISTS _tidemark.rebase, _tidemark.unenlisted, _tidemark.placeholders;
ALTER TABLE _tidemark.tables ALTER root TYPE regclass;
ALTER TABLE _tidemark.partitions ALTER root TYPE regclass, ALTER member TYPE regclass;
ALTER TABLE _tidemark.grants ALTER object TYPE regclass, ALTER grantee TYPE regrole;
ALTER TABLE _tidemark.row_security ALTER member TYPE regclass;

-- A dump has only the number of a table that was dropped, and a restore may give that to another. So a table can have two rows, of which one is false.
ALTER TABLE _tidemark.tables DROP CONSTRAINT IF EXISTS tables_pkey, REPLICA IDENTITY FULL, ADD IF NOT EXISTS dropped boolean NOT NULL DEFAULT false;
ALTER TABLE _tidemark.partitions DROP CONSTRAINT IF EXISTS partitions_pkey, REPLICA IDENTITY FULL;
ALTER TABLE _tidemark.row_security DROP CONSTRAINT IF EXISTS row_security_pkey, REPLICA IDENTITY FULL;
CREATE INDEX IF NOT EXISTS tables_by_root ON _tidemark.tables (root);
CREATE INDEX IF NOT EXISTS partitions_by_member ON _tidemark.partitions (member);
CREATE INDEX IF NOT EXISTS partitions_by_root ON _tidemark.partitions (root);
CREATE INDEX IF NOT EXISTS grants_by_object ON _tidemark.grants (object);
CREATE INDEX IF NOT EXISTS row_security_by_member ON _tidemark.row_security (member);

-- A loan to the migration's own user has no grantee, so that a dump of a live side restores on a server without that user.
ALTER TABLE _tidemark.grants ALTER grantee DROP NOT NULL;

-- A publication of all tables takes these in, and the server refuses to change a published table that has no identity.
ALTER TABLE _tidemark.migration REPLICA IDENTITY FULL;
ALTER TABLE _tidemark.grants REPLICA IDENTITY FULL;
ALTER TABLE _tidemark.history REPLICA IDENTITY FULL;

-- Earlier formats named the user.
UPDATE _tidemark.grants SET grantee = NULL FROM _tidemark.migration WHERE lent AND grantee = to_regrole(quote_ident(own_user));

CREATE OR REPLACE VIEW _tidemark.members AS
SELECT root, member FROM _tidemark.members_of(ARRAY(SELECT DISTINCT root::oid FROM _tidemark.tables WHERE NOT released AND NOT dropped));

-- The present values of what _tidemark.tables remembers. A catalog row's xmin changes with every ALTER of it.
CREATE OR REPLACE VIEW _tidemark.present AS
SELECT c.oid AS root, c.relfilenode AS filenode,
       (SELECT concat(p.xmin, ' ', r.oid) FROM pg_publication p JOIN pg_publication_rel r ON r.prpubid = p.oid
        WHERE p.pubname = 'tidemark' AND r.prrelid = c.oid) AS publication,
       (SELECT string_agg(concat(xmin, '.', cmin), ' ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0) AS columns,
       format('%s.%I', c.relnamespace::regnamespace, c.relname) AS name
FROM pg_class c;

CREATE OR REPLACE VIEW _tidemark.lost_partitions AS
SELECT * FROM _tidemark.partitions
WHERE (root::oid, member::oid) NOT IN (SELECT root, member FROM _tidemark.members_of(ARRAY(SELECT root::oid FROM _tidemark.tables)));

-- A date that lies ahead came with a dump of another server.
CREATE OR REPLACE FUNCTION _tidemark.date_losses() RETURNS void LANGUAGE sql AS $$
    UPDATE _tidemark.lost_partitions SET lost_by = pg_catalog.pg_current_wal_insert_lsn()
    WHERE lost_by IS NULL OR lost_by > pg_catalog.pg_current_wal_insert_lsn()
$$;
-- Earlier formats kept no dates.
SELECT _tidemark.date_losses();

-- What has changed a table's content, since it joined, without a row in the log.
CREATE OR REPLACE VIEW _tidemark.unlogged_changes (root, change) AS
-- TRUNCATE and VACUUM FULL change the file alone, and ADD COLUMN the columns alone. ALTER TYPE ... USING changes both.
SELECT root::oid, 'rewritten ' || now.filenode::text
FROM _tidemark.tables was JOIN _tidemark.present now USING (root)
WHERE CASE WHEN was.filenode <> now.filenode THEN was.columns <> now.columns END
UNION ALL
-- Mending a gap counts it, so the number stays the same.
SELECT root::oid, 'gaps ' || count::text
FROM _tidemark.tables was JOIN _tidemark.present now USING (root),
     LATERAL (SELECT gaps + (was.publication IS DISTINCT FROM now.publication)::int) AS gap (count)
WHERE count > 0
UNION ALL
SELECT root::oid, concat_ws(' ', 'truncated partition', member::oid, max(number))
FROM _tidemark.truncations JOIN _tidemark.partitions USING (member) GROUP BY root, member
UNION ALL
-- Stored revisions have a first loss with no count.
SELECT DISTINCT root::oid, concat_ws(' ', 'lost partition', member::oid, nullif(returns, 0)) FROM _tidemark.lost_partitions;
