package postgres_test

import "testing"

// Writes to the whole table wait for the transaction that publishes it.
func TestPartitionsAreGuardedBeforeTheirTableIsLocked(t *testing.T) {
	f := parallel(t, pay+"CREATE TABLE pay_b PARTITION OF pay DEFAULT")
	f.want("SELECT count(*) FROM _tidemark.unguarded", "0")
	f.want(`SELECT string_agg(tgrelid::regclass::text, ' ') FROM pg_trigger t, pg_publication_rel p
		WHERE tgname = 'tidemark_fence' AND prrelid = 'pay'::regclass AND t.xmin = p.xmin`, "pay")
}
