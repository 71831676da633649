-- The foreign keys that have one end among the tables $1, as the type crossing in waves.go describes them.
WITH RECURSIVE moved (oid) AS (%s),
keys AS (
    SELECT conname, conrelid, coalesce(pg_partition_root(conrelid), conrelid) AS child, coalesce(pg_partition_root(confrelid), confrelid) AS parent
    -- A key that is not enforced stops no write. An extension's table, such as spatial_ref_sys, is a list to look things up in, and stays.
    FROM pg_constraint k WHERE contype = 'f' AND conparentid = 0 AND to_jsonb(k) ->> 'conenforced' IS DISTINCT FROM 'false'
      AND confrelid NOT IN (SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e' AND objid <> ALL ($1::oid[]))
), joined (oid) AS (
    SELECT pg_catalog.unnest($1::oid[])
    UNION
    SELECT other FROM joined, keys, LATERAL (VALUES (child::oid, parent::oid), (parent, child)) AS ends (one, other)
    WHERE one = joined.oid AND other NOT IN (SELECT oid FROM moved)
), missing AS (
    SELECT array_agg(nspname::text ORDER BY nspname, relname) AS schemas, array_agg(relname::text ORDER BY nspname, relname) AS tables
    FROM joined JOIN pg_class c USING (oid) JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid <> ALL ($1)
)
SELECT conname, child::text, parent::text, parent = ANY ($1), EXISTS (SELECT FROM moved WHERE oid IN (child, parent)),
       concat('ALTER TABLE ', conrelid::regclass, ' DROP CONSTRAINT ', quote_ident(conname)), schemas, tables
FROM keys, missing WHERE (child = ANY ($1)) <> (parent = ANY ($1)) ORDER BY 2, 1
