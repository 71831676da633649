package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	// spareConnections gives what the tightest limit leaves beyond a reserve, which is for the application, the gateways and a switch.
	spareConnections = `
		SELECT free - greatest(60, current_setting('max_connections')::int / 4)
		       - (SELECT count(*) FROM pg_stat_activity WHERE (usename, application_name) = (session_user, 'tidemark'))
		FROM (` + freeConnections + `) AS tightest (free)`
	spareCountLife = time.Second
)

// scanTurns lets readConnections scans run on one server at once, and up to scanConnections while it has connections to spare.
type scanTurns struct {
	// Scans use the roomy pool while they have more turns than the tight one has connections.
	tight, roomy *pgxpool.Pool
	free         chan struct{}
	count        atomic.Int32

	counting sync.Mutex
	// counted is when the connections were last counted, and settled when that last showed that no turn can be added.
	counted, settled time.Time
}

func newScanTurns(tight, roomy *pgxpool.Pool) *scanTurns {
	t := &scanTurns{tight: tight, roomy: roomy, free: make(chan struct{}, scanConnections)}
	for range ReadConnections {
		t.add()
	}
	return t
}

func (t *scanTurns) add() {
	t.count.Add(1)
	t.free <- struct{}{}
}

func (t *scanTurns) run(ctx context.Context, scan func(*pgxpool.Conn) error) error {
	if t.counting.TryLock() {
		err := t.adjust(ctx)
		if t.counting.Unlock(); err != nil {
			return err
		}
	}
	if err := t.take(ctx); err != nil {
		return err
	}
	defer func() { t.free <- struct{}{} }()
	if t.count.Load() > ReadConnections {
		return t.roomy.AcquireFunc(ctx, scan)
	}
	return t.tight.AcquireFunc(ctx, scan)
}

func (t *scanTurns) take(ctx context.Context) error {
	select {
	case <-t.free:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// adjust adds or removes one turn at most, since other workers are counting on the same connections.
func (t *scanTurns) adjust(ctx context.Context) error {
	count := t.count.Load()
	wanted := len(t.free) == 0 && count < scanConnections
	if time.Since(t.settled) < spareCountLife || !wanted && (count == ReadConnections || time.Since(t.counted) < spareCountLife) {
		return nil
	}
	var spare int
	err := t.tight.QueryRow(ctx, spareConnections).Scan(&spare)
	if spare >= 0 { // A server that is short gets its connections back without delay.
		t.counted = time.Now()
	}
	switch {
	case err != nil:
	case spare > 0 && wanted:
		t.add()
	case spare < 0 && count > ReadConnections:
		if err = t.take(ctx); err == nil {
			t.count.Add(-1)
		}
	case spare <= 0 || count == scanConnections:
		t.settled = time.Now()
	}
	return err
}
