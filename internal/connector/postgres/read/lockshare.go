package read

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
)

// A statement that is given a list of keys locks every partition of its table, and all their indexes, and a batch may have hundreds of tables. The
// server has room for only so many locks, its other users' included. So such statements take turns, whichever process sends them.
const (
	turnLockClass = 0x74696466
	// Turns are slow, so they use three holders for each lock that the server promises. It was measured to have room for four or more.
	// Once it has run out all the same, they keep to half of the locks that it promises.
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
		/ current_setting('max_locks_per_transaction')::int / (current_setting('max_connections')::int + current_setting('max_prepared_transactions')::int)
	FROM tree GROUP BY root`

type lockShare struct {
	part    float64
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
	var sum float64
	for _, r := range tables {
		if !r.Partitioned && len(tables) <= tablesPerLookup {
			continue
		}
		part, err := s.lockShareOf(ctx, r)
		if err != nil {
			return nil, err
		}
		sum += part
	}
	room := usualRoom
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
func (s *Reader) lockShareOf(ctx context.Context, r *catalog.Relation) (own float64, err error) {
	known, _ := s.lockShares.Load(r.OID)
	if share, _ := known.(lockShare); time.Since(share.counted) <= store.MemoLife {
		return share.part, nil
	}
	s.Mu.Lock()
	tables := append(store.OIDsOf(s.Relations), r.OID)
	s.Mu.Unlock()
	var table uint32
	var part float64
	rows, _ := s.Pools.Control.Query(ctx, lockShareQuery, tables)
	_, err = pgx.ForEachRow(rows, []any{&table, &part}, func() error {
		if s.lockShares.Store(table, lockShare{part, time.Now()}); table == r.OID {
			own = part
		}
		return nil
	})
	return own, err
}
