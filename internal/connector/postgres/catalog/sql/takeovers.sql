-- The foreign keys, checks, triggers and rewriting rules of the tables $1, their partitions and their columns' domains,
-- and the columns whose default has a function that calls nextval. Those have a text that changes with the function.
WITH RECURSIVE tree (root, member) AS (
    SELECT root, root FROM unnest($1::oid[]) AS root
    UNION ALL
    SELECT tree.root, i.inhrelid FROM tree JOIN pg_inherits i ON i.inhparent = tree.member
), types (root, type) AS (
    SELECT attrelid, atttypid FROM pg_attribute WHERE attrelid = ANY ($1::oid[]) AND attnum > 0
    UNION
    SELECT root, part FROM types JOIN pg_type t ON t.oid = type, unnest(ARRAY[typbasetype, typelem]) AS part WHERE part <> 0
)
SELECT root, CASE contype WHEN 'f' THEN 'foreign key' ELSE 'check' END, conname::text, ''
FROM tree JOIN pg_constraint ON conrelid = member WHERE contype IN ('f', 'c') AND conparentid = 0 AND (conislocal OR member = root)
  AND NOT conname ^@ 'tidemark_fence'
UNION
SELECT root, 'check', conname::text, '' FROM types JOIN pg_constraint ON contypid = type WHERE contype = 'c'
UNION
SELECT root, 'trigger', tgname::text, '' FROM tree JOIN pg_trigger ON tgrelid = member
WHERE NOT tgisinternal AND tgenabled <> 'D' AND NOT tgname ^@ 'tidemark_fence'
UNION
SELECT root, 'trigger', rulename::text, '' FROM tree JOIN pg_rewrite ON ev_class = member WHERE ev_enabled <> 'D'
UNION
SELECT adrelid, 'hidden sequence', attname::text, p.xmin::text
FROM pg_attrdef ad
JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
JOIN pg_depend ON (classid, objid, refclassid) = (ad.tableoid, ad.oid, 'pg_proc'::regclass)
JOIN pg_proc p ON p.oid = refobjid
WHERE adrelid = ANY ($1::oid[]) AND attgenerated = '' AND coalesce(pg_get_function_sqlbody(p.oid), prosrc) ~* '\mnextval\M'
ORDER BY 1, 2, 3, 4
