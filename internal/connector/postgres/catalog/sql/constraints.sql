-- The foreign keys, checks, triggers and rewriting rules of the tables $1 and their partitions.
WITH RECURSIVE tree (root, member) AS (
    SELECT root, root FROM unnest($1::oid[]) AS root
    UNION ALL
    SELECT tree.root, i.inhrelid FROM tree JOIN pg_inherits i ON i.inhparent = tree.member
)
SELECT root, CASE contype WHEN 'f' THEN 'foreign key' ELSE 'check' END, conname::text
FROM tree JOIN pg_constraint ON conrelid = member
WHERE contype IN ('f', 'c') AND conparentid = 0 AND (conislocal OR member = root) AND NOT conname ^@ 'tidemark_'
UNION
SELECT root, 'trigger', tgname::text FROM tree JOIN pg_trigger ON tgrelid = member
WHERE NOT tgisinternal AND tgenabled IN ('O', 'A') AND NOT tgname ^@ 'tidemark_'
UNION
SELECT root, 'trigger', rulename::text FROM tree JOIN pg_rewrite ON ev_class = member WHERE ev_enabled IN ('O', 'A')
ORDER BY 1, 2, 3
