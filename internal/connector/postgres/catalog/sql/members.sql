-- The tables $1 and their partitions. pg_partition_tree would lock them.
WITH RECURSIVE tree (root, member, attached_by, detaching) AS (
    SELECT root, root, NULL::xid, false FROM unnest($1::oid[]) AS root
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
       CASE WHEN attached OR NOT intact THEN concat_ws(' ', c.oid, c.relfilenode, tree.attached_by) ELSE '' END,
       CASE WHEN attached AND intact THEN tree.attached_by::text::int8 ELSE 0 END,
       CASE WHEN attached AND intact THEN coalesce(pg_relation_size(c.oid) + coalesce(pg_relation_size(c.reltoastrelid), 0), 0) ELSE 0 END
FROM tree
JOIN pg_class c ON c.oid = tree.member,
-- ATTACH PARTITION updates every user column's row. So if one still comes from the command that
-- made the system columns, the table was made as a partition, and all its rows went through the log.
LATERAL (SELECT c.oid <> tree.root AND NOT EXISTS (
                    SELECT FROM pg_attribute system JOIN pg_attribute a USING (attrelid)
                    WHERE attrelid = c.oid AND system.attnum = -1 AND a.attnum > 0 AND a.xmin = system.xmin AND a.cmin = system.cmin),
                c.oid = tree.root OR c.relfilenode IN (0, c.oid) AND NOT tree.detaching) AS history (attached, intact)
ORDER BY tree.root, c.oid
