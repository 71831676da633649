-- The columns of the tables $1, dropped ones included.
WITH sequences AS (
    SELECT link.rel, link.attnum, min(s.seqrelid) AS sequence
    FROM (
        SELECT ad.adrelid, ad.adnum::int, d.refobjid
        FROM pg_attrdef ad
        JOIN pg_depend d ON (d.classid, d.objid, d.refclassid) = ('pg_attrdef'::regclass, ad.oid, 'pg_class'::regclass)
        UNION ALL
        SELECT refobjid, refobjsubid, objid
        FROM pg_depend
        WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_class'::regclass AND refobjsubid > 0
    ) AS link (rel, attnum, sequence)
    JOIN pg_sequence s ON s.seqrelid = link.sequence
    GROUP BY 1, 2
)
SELECT a.attrelid, a.attnum, a.attname, format_type(a.atttypid, a.atttypmod), a.atttypid, a.atttypmod,
       a.attisdropped, a.attnotnull,
       a.attcollation IN (SELECT oid FROM pg_collation WHERE NOT collisdeterministic),
       a.attgenerated::text, a.attidentity::text,
       CASE WHEN a.attgenerated = '' THEN '' ELSE coalesce(
           (SELECT adbin::text FROM pg_attrdef WHERE (adrelid, adnum) = (a.attrelid, a.attnum)), '') END,
       coalesce(s.sequence, 0)
FROM pg_attribute a
LEFT JOIN sequences s ON (s.rel, s.attnum) = (a.attrelid, a.attnum)
WHERE a.attrelid = ANY ($1::oid[]) AND a.attnum > 0
ORDER BY a.attrelid, a.attnum
