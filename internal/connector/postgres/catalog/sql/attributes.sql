-- The columns of the tables $1, dropped ones included.
WITH RECURSIVE tree (root, member) AS (
    SELECT root, root FROM unnest($1::oid[]) AS root
    UNION ALL
    SELECT root, inhrelid FROM tree JOIN pg_inherits ON inhparent = member
), in_other_index AS (
    SELECT root, a.attname
    FROM tree JOIN pg_index i ON i.indrelid = member JOIN pg_class c ON c.oid = i.indexrelid JOIN pg_am am ON am.oid = c.relam
    JOIN pg_attribute a ON a.attrelid = member AND (a.attnum = ANY (i.indkey) OR concat(i.indexprs, i.indpred) LIKE concat('%:varattno ', a.attnum, ' %'))
    WHERE i.indisready AND (member = root OR NOT c.relispartition) AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = i.indexrelid AND attlen < 0)
      AND (am.amname = 'btree' AND (member <> root OR i.indexprs IS NOT NULL OR i.indpred IS NOT NULL OR i.indisexclusion OR i.indnatts > i.indnkeyatts)
           OR am.amname = 'gin' AND i.indclass::oid[] <@ ARRAY(SELECT oid FROM pg_opclass WHERE opcname = 'array_ops'))
)
SELECT a.attrelid, a.attnum, a.attname, format_type(a.atttypid, a.atttypmod), a.atttypid, a.atttypmod,
       a.attisdropped,
       -- Old rows may break a NOT NULL that is not validated.
       a.attnotnull AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = a.attrelid AND contype = 'n' AND NOT convalidated AND conkey = ARRAY[a.attnum]),
       a.attcollation,
       a.attgenerated::text, a.attidentity::text,
       CASE WHEN a.attgenerated <> '' THEN ''
            WHEN a.attidentity <> '' THEN (
                SELECT format('nextval(%L::regclass)', min(objid)::regclass) FROM pg_depend
                WHERE (classid, refclassid, refobjid, refobjsubid, deptype) = ('pg_class'::regclass, 'pg_class'::regclass, a.attrelid, a.attnum, 'i'))
            ELSE coalesce(pg_get_expr(d.nodes, 0), '') END,
       CASE WHEN a.attgenerated = '' THEN '' ELSE coalesce(
           (SELECT adbin::text FROM pg_attrdef WHERE (adrelid, adnum) = (a.attrelid, a.attnum)), '') END,
       a.xmin::text,
       (a.attrelid, a.attname) IN (TABLE in_other_index),
       a.attidentity <> '' OR d.nodes IS NOT NULL AND EXISTS (
           SELECT FROM regexp_matches(d.nodes::text, 'funcid (\d+)', 'g') AS found (oid)
           WHERE (SELECT provolatile FROM pg_proc WHERE oid = found.oid[1]::oid) = 'v')
FROM pg_attribute a,
LATERAL (SELECT coalesce((SELECT adbin FROM pg_attrdef WHERE a.atthasdef AND (adrelid, adnum) = (a.attrelid, a.attnum)),
                         (SELECT typdefaultbin FROM pg_type WHERE oid = a.atttypid)) OFFSET 0) AS d (nodes)
WHERE a.attrelid = ANY ($1::oid[]) AND a.attnum > 0
ORDER BY a.attrelid, a.attnum
