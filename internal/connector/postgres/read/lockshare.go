package read

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A statement that is given a list of keys locks every partition of its table, and all their indexes, and a batch may have hundreds of tables. The
// server has room for only so many locks, its other users' included. So such statements take turns, whichever process sends them.
const (
	turnLockClass = 0x74696466
	// Turns at partitioned tables keep to the locks that the server promises, which leaves the rest to the application. A cutover needs room for leastTurns there.
	promisedRoom, leastTurns = 1.0, 4
	// Turns are slow, so any others use three holders for each such lock. The server was measured to have room for four or more.
	// Once it has run out all the same, all keep to half of the promise.
	usualRoom, crowdedRoom = 3.0, 0.5
	// No turn is needed where there is room for all of a worker's connections at once.
	ampleTurns = store.ReplayConnections + store.ReadConnections
	// takeTurn takes any turn that is free, or else waits for one. It goes ahead without after a while, since the holder's client may be paused.
	takeTurn = `DO 'BEGIN FOR turn IN 0..%[2]d LOOP IF pg_catalog.pg_try_advisory_xact_lock(%[1]d, turn) THEN RETURN; END IF; END LOOP;
		SET LOCAL lock_timeout = 5000; PERFORM pg_catalog.pg_advisory_xact_lock(%[1]d, %[3]d); SET LOCAL lock_timeout = 0;
		EXCEPTION WHEN lock_not_available THEN END'`
)

// lockShareQuery gives the part of the server's room for locks that each of some tables takes. It locks nothing itself.
const lockShareQuery = `
	WITH RECURSIVE tree (root, member) AS (
		SELECT t, t FROM pg_catalog.unnest($1::oid[]) AS t UNION SELECT root, inhrelid FROM pg_catalog.pg_inherits JOIN tree ON inhparent = member)
	SELECT root, sum(1 + (SELECT count(*) FROM pg_catalog.pg_index WHERE indrelid = member))::float8
		/ current_setting('max_locks_per_transaction')::int / (current_setting('max_connections')::int + current_setting('max_prepared_transactions')::int), count(*) > 1
	FROM tree GROUP BY root`

type lockShare struct {
	part float64
	// roomy says that the server's promise is enough for the partitioned tables.
	roomy   bool
	counted time.Time
}

// NoteCrowding makes the turns fewer if err says that the server has run out of room.
func (s *Reader) NoteCrowding(err error) {
	if state.Code(err) == state.OutOfMemory {
		s.crowded.Store(true)
	}
}

// TurnAt returns what a transaction must run before it locks all of some tables, which for most is nothing.
func (s *Reader) TurnAt(ctx context.Context, tables ...*catalog.Relation) ([]store.Query, error) {
	sum, room := 0.0, usualRoom
	for _, r := range tables {
		if !r.Partitioned && len(tables) <= tablesPerLookup {
			continue
		}
		share, err := s.lockShareOf(ctx, r)
		if err != nil {
			return nil, err
		}
		if sum += share.part; r.Partitioned && share.roomy {
			room = promisedRoom
		}
	}
	if s.crowded.Load() {
		room = crowdedRoom
	}
	if sum*ampleTurns <= room {
		return nil, nil
	}
	turns := max(int(room/sum), 1)
	return []store.Query{{SQL: fmt.Sprintf(takeTurn, turnLockClass, turns-1, rand.N(turns))}}, nil
}

// lockShareOf counts all the tables again when one's count is old.
func (s *Reader) lockShareOf(ctx context.Context, r *catalog.Relation) (lockShare, error) {
	known, _ := s.lockShares.Load(r.OID)
	if share, _ := known.(lockShare); time.Since(share.counted) <= store.MemoLife {
		return share, nil
	}
	s.Mu.Lock()
	tables := append(store.OIDsOf(s.Relations), r.OID)
	s.Mu.Unlock()
	parts, needed, err := s.countLocks(ctx, tables)
	share := func(table uint32) lockShare { return lockShare{parts[table], needed <= 1, time.Now()} }
	if err == nil {
		for table := range parts {
			s.lockShares.Store(table, share(table))
		}
	}
	return share(r.OID), err
}

// countLocks returns each table's part of the promised locks, and how many times those the partitioned ones need.
func (s *Reader) countLocks(ctx context.Context, tables []uint32) (parts map[uint32]float64, needed float64, err error) {
	parts = map[uint32]float64{}
	var table uint32
	var part, all, largest float64
	var partitioned bool
	rows, _ := s.Pools.Control.Query(ctx, lockShareQuery, tables)
	_, err = pgx.ForEachRow(rows, []any{&table, &part, &partitioned}, func() error {
		if parts[table] = part; partitioned {
			all, largest = all+part, max(largest, part)
		}
		return nil
	})
	return parts, max(all, leastTurns*largest), err
}

// LockRisks names a server on which the way back would have to go beyond the promised locks.
func (s *Reader) LockRisks(ctx context.Context, tables map[uint32]*catalog.Relation) ([]side.Problem, error) {
	maps.DeleteFunc(tables, func(_ uint32, r *catalog.Relation) bool { return !r.Partitioned })
	if len(tables) == 0 {
		return nil, nil
	}
	var setting int
	if err := s.Pools.Control.QueryRow(ctx, "SELECT current_setting('max_locks_per_transaction')::int").Scan(&setting); err != nil {
		return nil, err
	}
	return s.Risked.Get(ctx, s.State, fmt.Sprint("locks ", setting), func() ([]side.Problem, error) {
		_, needed, err := s.countLocks(ctx, slices.Collect(maps.Keys(tables)))
		if err != nil || needed <= 1 {
			return nil, err
		}
		return []side.Problem{{
			Lost: "max_locks_per_transaction", Warning: true,
			Text: "after a cutover, replay into the partitioned tables could use up PostgreSQL's locks, and fail other queries",
			Fix:  fmt.Sprintf("run `ALTER SYSTEM SET max_locks_per_transaction = %d` and restart, on the standbys first", int(needed*float64(setting))+1),
		}}, nil
	})
}
