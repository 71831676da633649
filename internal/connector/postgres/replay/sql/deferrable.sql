-- The deferrable unique and exclusion constraints of the tables $1, and those that their partitions have of their own.
-- The last column is the condition that a row must meet to count.
SELECT root, k.conname::text, k.contype = 'x', i.indnullsnotdistinct,
       (SELECT jsonb_agg(jsonb_build_object(
                   'Column', coalesce(a.attname, ''), 'SQL', pg_get_indexdef(i.indexrelid, place::int, false),
                   'Collation', coalesce(' COLLATE ' || nullif(part.coll, 0)::regcollation::text, ''),
                   'Operator', format('OPERATOR(%s.%s)', o.oprnamespace::regnamespace, o.oprname)) ORDER BY place)
        FROM unnest((i.indkey::int2[])[0:i.indnkeyatts - 1], i.indcollation::oid[], i.indclass::oid[]) WITH ORDINALITY AS part (number, coll, class, place)
        JOIN pg_opclass c ON c.oid = part.class
        JOIN pg_operator o ON o.oid = coalesce(k.conexclop[place], (
            SELECT amopopr FROM pg_amop WHERE (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)))
        LEFT JOIN pg_attribute a ON (a.attrelid, a.attnum) = (i.indrelid, part.number)),
       concat_ws(' AND ', 'true', pg_get_expr(i.indpred, i.indrelid), CASE WHEN member <> root THEN pg_get_partition_constraintdef(member) END)
FROM _tidemark.members_of($1)
JOIN pg_constraint k ON k.conrelid = member AND k.contype IN ('p', 'u', 'x') AND k.condeferrable AND k.conparentid = 0
JOIN pg_index i ON i.indexrelid = k.conindid
ORDER BY k.oid
