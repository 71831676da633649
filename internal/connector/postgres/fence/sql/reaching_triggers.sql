-- Whatever runs when a table is used, for the tables that stay beside the tables $1: the table, the part's kind and name, and the object that it starts from.
WITH parts (relation, kind, name, class, object) AS (
    SELECT tgrelid, 'trigger', tgname, tableoid, oid FROM pg_trigger WHERE NOT tgisinternal AND tgenabled IN ('O', 'A') AND NOT tgname ^@ 'tidemark_fence'
    UNION ALL
    SELECT ev_class, 'rule', rulename, tableoid, oid FROM pg_rewrite WHERE ev_type <> '1' AND ev_enabled IN ('O', 'A') AND oid >= 16384
    UNION ALL
    SELECT polrelid, 'policy', polname, p.tableoid, p.oid FROM pg_policy p JOIN pg_class c ON c.oid = polrelid WHERE relrowsecurity
    UNION ALL
    SELECT adrelid, CASE attgenerated WHEN '' THEN 'default of the column' ELSE 'generated column' END, attname, d.tableoid, d.oid
    FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
    UNION ALL
    SELECT conrelid, 'check', conname, tableoid, oid FROM pg_constraint k WHERE contype = 'c' AND to_jsonb(k) ->> 'conenforced' IS DISTINCT FROM 'false'
    UNION ALL
    SELECT indrelid, 'index', relname, c.tableoid, c.oid FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indexprs IS NOT NULL OR indpred IS NOT NULL
    UNION ALL
    SELECT attrelid, 'type of the column', attname, 'pg_type'::regclass, atttypid FROM pg_attribute WHERE atttypid >= 16384 AND NOT attisdropped
    UNION ALL
    SELECT partrelid, 'partition key', 'partitioning', refclassid, refobjid
    FROM pg_partitioned_table JOIN pg_depend ON (classid, objid, objsubid) = ('pg_class'::regclass, partrelid, 0)
    WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
)
SELECT nspname::text, relname::text, kind, name::text, class, object
FROM parts JOIN pg_class c ON c.oid = coalesce(pg_partition_root(relation), relation) JOIN pg_namespace n ON n.oid = relnamespace
WHERE NOT nspname ^@ '_tidemark' AND relpersistence <> 't' AND relkind IN ('r', 'p', 'f') AND c.oid <> ALL ($1::oid[]) AND c.oid NOT IN (%s)
ORDER BY 1, 2, 4, 3
