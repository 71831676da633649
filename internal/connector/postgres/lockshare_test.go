package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/connector/postgres"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// partitioned makes the table pay on a server with little room for locks, and returns a lookup in it, which has run once.
func partitioned(t *testing.T, partitions int) (*fixture, func() error) {
	f := unprepared(t, ownDatabase(t, "max_locks_per_transaction = 16", "max_connections = 40"), "CREATE TABLE pay (id int PRIMARY KEY) PARTITION BY HASH (id)")
	for i := range partitions {
		f.exec(fmt.Sprintf("CREATE TABLE pay_%d PARTITION OF pay FOR VALUES WITH (MODULUS %d, REMAINDER %[1]d)", i, partitions))
	}
	lookup := func() error { return f.glanceAtPay(f.side) }
	f.ok(lookup())
	return f, lookup
}

func (f *fixture) glanceAtPay(s *postgres.Side) error {
	_, _, err := s.Lookup(f.ctx, side.LookupRequest{Table: f.table("pay"), Keys: []record.Key{f.put("pay", 1).Key}, Glance: true})
	return err
}

func TestStatementWaitsForNoTurnWhileTheServerHasRoomForIt(t *testing.T) {
	t.Parallel()
	f, lookup := partitioned(t, 130) // It takes 262 of the 16 × (40 + 10) locks that the server promises.
	const turns, turnLockClass = 9, 1953064038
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

func TestTurnsLeaveTheApplicationAllButThePromisedLocks(t *testing.T) {
	t.Parallel()
	const partitions, lookups = 130, 8
	f, _ := partitioned(t, partitions)
	risks, err := f.side.Risks(f.ctx)
	f.ok(err)
	f.require(len(risks) == 1 && risks[0].Lost == "max_locks_per_transaction", "the risks are %v", risks)
	f.admin(strings.Split(risks[0].Fix, "`")[1])
	f.restart()
	f.side = f.open()
	risks, err = f.side.Risks(f.ctx)
	f.require(err == nil && len(risks) == 0, "with the setting that was advised the risks are %v, %v", risks, err)

	var promised int
	app := f.session(pgtest.Admin)
	app.refused(state.OutOfMemory, "SELECT pg_advisory_lock(n) FROM generate_series(1, 1000000) AS n")
	var room int
	f.ok(app.conn.QueryRow(f.ctx, "SELECT count(*) FROM generate_series(1, 20000) AS n WHERE pg_advisory_unlock(n)").Scan(&room))
	f.ok(app.conn.QueryRow(f.ctx, "SELECT current_setting('max_locks_per_transaction')::int * (40 + 10)").Scan(&promised))
	query := fmt.Sprintf("SELECT pg_advisory_xact_lock(n) FROM generate_series(1, %d) AS n", room-promised)
	app.do(query)

	// Each lookup stops with all of its locks but one.
	last := f.session(pgtest.Admin).do(fmt.Sprintf("BEGIN; REINDEX INDEX pay_%d_pkey", partitions-1))
	var all errgroup.Group
	for range lookups {
		worker := f.open()
		all.Go(func() error { return f.glanceAtPay(worker) })
	}
	f.await(fmt.Sprintf("SELECT count(*) = %d FROM pg_locks WHERE NOT granted", lookups))
	verdict := app.try(query)
	last.do("COMMIT")
	f.ok(all.Wait())
	f.ok(verdict)
}

func TestLookupThatFindsNoRoomForLocksStartsTheTurns(t *testing.T) {
	t.Parallel()
	f, lookup := partitioned(t, 30) // too few for turns until the server has run out
	hog := f.session(pgtest.Admin)
	wantTurns := func(want string) {
		hog.do("BEGIN; LOCK pay_0")
		var next errgroup.Group
		next.Go(lookup)
		f.await("SELECT count(*) > 0 FROM pg_locks WHERE relation = 'pay_0'::regclass AND NOT granted")
		f.want("SELECT count(*) FROM pg_locks WHERE classid = 1953064038", want)
		hog.do("COMMIT")
		f.ok(next.Wait())
	}
	wantTurns("0")
	hog.refused(state.OutOfMemory, "SELECT pg_advisory_lock(n) FROM generate_series(1, 1000000) AS n")
	err := lookup()
	f.require(state.Code(err) == state.OutOfMemory, "a lookup with no lock to spare gave %v", err)
	hog.do("DISCARD ALL")
	wantTurns("1")
}

func TestLanesOfATableWithManyPartitionsLeaveTheServerRoomForLocks(t *testing.T) {
	t.Parallel()
	// The server promises room for 16 × (40 + 10) locks, and the table takes over half. A row is refused while more are held.
	const partitions, lanes, batches = 100, 8, 2
	f := unprepared(t, ownDatabase(t, "max_locks_per_transaction = 16", "max_connections = 40"), `
		CREATE FUNCTION has_room() RETURNS bool LANGUAGE sql AS
			'SELECT pg_catalog.pg_sleep(0.01); SELECT count(*) <= 800 FROM pg_catalog.pg_locks';
		CREATE FUNCTION has_turn() RETURNS bool LANGUAGE sql AS 'SELECT count(*) > 0 FROM pg_catalog.pg_locks WHERE classid = 1953064038';
		CREATE TABLE pay (id int PRIMARY KEY, a int CHECK (has_room()), b int CHECK (b <> 0 OR has_turn())) PARTITION BY HASH (id);
		CREATE INDEX ON pay (a); CREATE INDEX ON pay (b); CREATE INDEX ON pay (a, b)`)
	for i := range partitions {
		f.exec(fmt.Sprintf("CREATE TABLE pay_%d PARTITION OF pay FOR VALUES WITH (MODULUS %d, REMAINDER %[1]d)", i, partitions))
	}
	f.prepare()
	f.cutOver()
	cursors := side.Cursors{}
	for lane := range lanes {
		cursors[side.Lane{Index: lane}] = side.Cursor{Generation: f.attempt}
	}
	f.ok(f.side.SetCursors(f.ctx, 0, cursors))
	alone := func(id int) error {
		lane := side.Lane{}
		batch := side.Batch{Lane: lane, From: cursors[lane], To: cursors[lane], Changes: []side.Change{f.put("pay", id, 1, 0)}}
		batch.To.Batches++
		err := f.side.Apply(f.ctx, batch)
		if err == nil {
			cursors[lane] = batch.To
		}
		return err
	}
	f.ok(alone(-1)) // it takes a turn before the server has run out, too
	hog := f.session(pgtest.Admin)
	hog.refused(state.OutOfMemory, "SELECT pg_advisory_lock(n) FROM generate_series(1, 1000000) AS n")
	err := alone(-2)
	f.require(state.Code(err) == state.OutOfMemory, "a batch with no lock to spare gave %v", err)
	hog.do("DISCARD ALL")

	var all errgroup.Group
	for lane, from := range cursors {
		all.Go(func() error {
			for n := range batches {
				batch, keys := side.Batch{Lane: lane, From: from, To: from}, []record.Key{}
				for i := range 10 {
					change := f.put("pay", (lane.Index*batches+n)*10+i, 1, 1)
					change.Existed = true
					batch.Changes, keys = append(batch.Changes, change), append(keys, change.Key)
				}
				batch.To.Batches++
				if err := f.side.Apply(f.ctx, batch); err != nil {
					return err
				}
				if _, _, err := f.side.Lookup(f.ctx, side.LookupRequest{Table: f.table("pay"), Keys: keys, Glance: true}); err != nil {
					return err
				}
				from = batch.To
			}
			return nil
		})
	}
	f.ok(all.Wait())
	f.want("SELECT count(*) FROM pay WHERE id >= 0", fmt.Sprint(lanes*batches*10))
}
