-- The checks that open transactions are adding to the tables $1, as constraints.sql has them. A snapshot shows each either here or there, until it fails.
SELECT root, 'check', name, expression, not_valid, 0, numbers FROM _tidemark.proposals
WHERE root = ANY ($1::oid[]) AND xact IN (SELECT pg_snapshot_xip(pg_current_snapshot()))
ORDER BY root, name, expression
