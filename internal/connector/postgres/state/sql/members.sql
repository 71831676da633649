-- The tables $1 that exist, and their partitions at any depth.
WITH RECURSIVE tree (root, member) AS (
    SELECT oid, oid FROM pg_catalog.unnest($1::oid[]) AS wanted (oid) JOIN pg_catalog.pg_class USING (oid)
    UNION ALL
    SELECT tree.root, i.inhrelid FROM tree JOIN pg_catalog.pg_inherits i ON i.inhparent = tree.member
)
SELECT root, member FROM tree
