-- The checks of all domains.
SELECT contypid, conname::text, pg_get_expr(conbin, 0), NOT convalidated
FROM pg_constraint WHERE contypid <> 0 AND contype = 'c' AND cardinality($1::oid[]) > 0
ORDER BY 1, 2
