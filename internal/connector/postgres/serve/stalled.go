package serve

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/connector/postgres/replay"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A transaction that waits for a lock keeps one of the gateway's few connections, and the server does not say which lock it was. So those of
// one kind, which read or write the same tables, get only some of the connections once one of them has waited in vain.
const (
	stalledConnections = store.GatewayConnections - 2
	// waitingConnections are those among them for transactions that have themselves waited in vain.
	waitingConnections = stalledConnections / 2
	// stallMemory is how long a kind counts as stalled.
	stallMemory = 2 * time.Second
)

// stalls knows the kinds of transaction that have lately run into a lock's timeout.
type stalls struct {
	stalled, waiting *semaphore.Weighted

	// any spares a gateway the lock while no kind is stalled.
	any  atomic.Bool
	mu   sync.Mutex
	last map[txnKind]time.Time
}

type txnKind struct {
	tables string
	writes bool
}

func kindOf(txn side.Txn) txnKind {
	names := make([]string, len(txn))
	for i, op := range txn {
		names[i] = op.Table.Name
	}
	slices.Sort(names)
	return txnKind{strings.Join(slices.Compact(names), "\x00"), txn.Writes()}
}

func newStalls() *stalls {
	return &stalls{stalled: semaphore.NewWeighted(stalledConnections), waiting: semaphore.NewWeighted(waitingConnections), last: map[txnKind]time.Time{}}
}

func (s *stalls) note(txn side.Txn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last[kindOf(txn)] = time.Now()
	s.any.Store(true)
}

func (s *stalls) has(txn side.Txn) bool {
	if !s.any.Load() {
		return false
	}
	kind := kindOf(txn)
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.last, func(_ txnKind, at time.Time) bool { return time.Since(at) > stallMemory })
	s.any.Store(len(s.last) > 0)
	_, stalled := s.last[kind]
	return stalled
}

// connect returns a connection of the pool for a transaction, and what gives that back.
func (s *stalls) connect(ctx context.Context, pool *pgxpool.Pool, txn side.Txn) (conn *pgxpool.Conn, done func(), err error) {
	if !s.has(txn) {
		if conn, err = pool.Acquire(ctx); err != nil || !s.has(txn) {
			return conn, func() { replay.Release(ctx, conn) }, err
		}
		conn.Release() // Its kind has stalled while it waited.
	}
	if side.MayDefer(ctx) {
		return nil, nil, side.ErrDeferred
	}
	if err := s.stalled.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	if conn, err = pool.Acquire(ctx); err != nil {
		s.stalled.Release(1)
	}
	return conn, func() { replay.Release(ctx, conn); s.stalled.Release(1) }, err
}
