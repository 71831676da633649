-- How each index that may be the key of one of the tables $1 compares its columns, in their order.
SELECT i.indrelid, c.relname::text,
       CASE WHEN compared.typtype = 'p' THEN '' ELSE format_type(opcintype, -1) END,
       CASE WHEN k.coll IN (0, a.attcollation) THEN 0 ELSE k.coll END,
       k.options & 1 <> 0, k.options & 2 <> 0, operators.*
FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid,
     unnest(i.indkey::int2[], i.indcollation::oid[], i.indclass::oid[], i.indoption::int2[]) WITH ORDINALITY AS k (number, coll, class, options, place)
     JOIN pg_opclass used ON used.oid = k.class JOIN pg_type compared ON compared.oid = opcintype,
     pg_attribute a,
     LATERAL (SELECT array_agg(oprnamespace::regnamespace::text ORDER BY amopstrategy), array_agg(oprname::text ORDER BY amopstrategy)
              FROM pg_amop JOIN pg_operator o ON o.oid = amopopr
              WHERE (amopfamily, amoplefttype, amoprighttype) = (opcfamily, opcintype, opcintype) HAVING count(*) = 5) AS operators
WHERE i.indrelid = ANY ($1::oid[]) AND (i.indisprimary OR i.indisreplident) AND (a.attrelid, a.attnum) = (i.indrelid, k.number)
ORDER BY 1, 2, place
