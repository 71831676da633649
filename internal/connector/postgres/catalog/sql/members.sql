-- The tables $1 and their partitions. pg_partition_tree would lock them.
WITH RECURSIVE tree (root, member, link, detaching) AS (
    SELECT root, root, '0'::xid, false FROM unnest($1::oid[]) AS root
    UNION ALL
    SELECT tree.root, i.inhrelid, i.xmin, i.inhdetachpending FROM tree JOIN pg_inherits i ON i.inhparent = tree.member
)
SELECT tree.root, c.oid::regclass::text, c.relkind::text, c.relpersistence::text, c.relreplident::text,
       CASE WHEN c.relreplident = 'i' THEN ARRAY(
           SELECT a.attname::text
           FROM pg_index i JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = ANY ((i.indkey::int2[])[0:i.indnkeyatts - 1])
           WHERE i.indrelid = c.oid AND i.indisreplident) END,
       c.oid <> tree.root AND EXISTS (
           SELECT FROM pg_index i JOIN pg_class ic ON ic.oid = i.indexrelid
           WHERE i.indrelid = c.oid AND (i.indisunique OR i.indisexclusion) AND NOT ic.relispartition),
       (SELECT jsonb_object_agg(attname, attmissingval::text) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND atthasmissing),
       CASE WHEN c.relkind = 'p' THEN ARRAY(
           SELECT coalesce(attname::text, '') FROM pg_partitioned_table, unnest(partattrs::int2[]) AS number
           LEFT JOIN pg_attribute ON (attrelid, attnum) = (c.oid, number) WHERE partrelid = c.oid) END,
       c.oid, c.relfilenode, tree.link::text::oid, tree.detaching,
       coalesce(size.bytes, c.relpages::int8 * current_setting('block_size')::int),
       coalesce(size.bytes = 0, false) AND tree.link = (SELECT xmin FROM pg_attribute WHERE (attrelid, attnum) = (c.oid, -1)),
       ARRAY(SELECT ic.xmin::text FROM pg_index i JOIN pg_class ic ON ic.oid = i.indexrelid WHERE i.indrelid = c.oid AND ic.relfilenode <> 0)
FROM tree
JOIN pg_class c ON c.oid = tree.member,
-- Measuring a partition would wait for whoever is altering it.
LATERAL (SELECT CASE WHEN c.oid = tree.root THEN NULL
                     WHEN c.oid NOT IN (SELECT relation FROM pg_locks WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock')
                     THEN pg_relation_size(c.oid) + coalesce(pg_relation_size(c.reltoastrelid), 0) END) AS size (bytes)
ORDER BY tree.root, c.oid
