package postgres_test

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestStatementWaitsForNoTurnWhileTheServerHasRoomForIt(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t, "max_locks_per_transaction = 16", "max_connections = 40"), "CREATE TABLE pay (id int PRIMARY KEY) PARTITION BY HASH (id)")
	// The table takes 262 of the 16 × (40 + 10) locks that the server promises.
	const partitions, turns, turnLockClass = 130, 9, 1953064038
	for i := range partitions {
		f.exec(fmt.Sprintf("CREATE TABLE pay_%d PARTITION OF pay FOR VALUES WITH (MODULUS %d, REMAINDER %[1]d)", i, partitions))
	}
	lookup := func() error {
		_, _, err := f.side.Lookup(f.ctx, side.LookupRequest{Table: f.table("pay"), Keys: []record.Key{f.put("pay", 1).Key}, Glance: true})
		return err
	}
	f.ok(lookup())
	others := f.session(pgtest.Admin)
	for free := range turns {
		others.do(fmt.Sprintf("BEGIN; LOCK pay_0; SELECT pg_advisory_xact_lock(%d, n) FROM generate_series(0, %d) AS n WHERE n <> %d", turnLockClass, turns-1, free))
		var next errgroup.Group
		next.Go(lookup)
		f.await("SELECT count(*) > 0 FROM pg_locks WHERE relation = 'pay_0'::regclass AND NOT granted")
		f.want(fmt.Sprintf("SELECT count(*) FROM pg_locks WHERE classid = %d AND granted", turnLockClass), fmt.Sprint(turns))
		others.do("COMMIT")
		f.ok(next.Wait())
	}
}
