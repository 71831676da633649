package session

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

const (
	// AbandonedAfter is how long a transaction may wait for its client before anyone may end it.
	AbandonedAfter = time.Second
	// slowClientGrace is how much longer one may wait that is ForSlowApplication.
	slowClientGrace = 4 * time.Second
	// EvictInterval is how often it is worth looking for such transactions.
	EvictInterval = 250 * time.Millisecond
)

type transactionID struct {
	session string
	number  int64
}

// stretch returns the patience that is due to the transaction. A switch, which has less than the usual, waits no longer for any.
func (id transactionID) stretch(patience time.Duration) time.Duration {
	if patience >= AbandonedAfter && len(id.session) == idBytes && Purpose(id.session[prefixBytes-1]) == ForSlowApplication {
		return patience + slowClientGrace
	}
	return patience
}

// progress is what the servers have done for a transaction, as of some time.
type progress struct {
	activeMicros int64
	active       bool
	since        time.Time
}

// watch tells a transaction that waits for its client from one that is slow. A
// server's own count of idle time cannot: it is a total, and it also runs while
// another shard works. So this compares one listing with the next.
type watch struct {
	// routers are asked while the shards' listing does not come, and evicting says that EvictAside is at work.
	routers  []*mongo.Client
	evicting atomic.Bool

	mu   sync.Mutex
	seen map[transactionID]progress
}

// stalled takes a listing that was made between two times, and returns the
// sessions of the transactions on which no server has worked for this long.
func (w *watch) stalled(ops []call.Operation, asked, answered time.Time, patience time.Duration) (sessions bson.A) {
	now := map[transactionID]progress{}
	for _, op := range ops {
		id := transactionID{string(op.Session.ID.Data), op.Transaction.Parameters.Number}
		committing := op.Transaction.PreparedMicros != nil // it waits for its coordinator, and not for its client
		now[id] = progress{now[id].activeMicros + op.Transaction.ActiveMicros, now[id].active || op.Active || committing, answered}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for id, latest := range now {
		earlier, known := w.seen[id]
		if !known || earlier.active || latest.active || earlier.activeMicros != latest.activeMicros {
			continue
		}
		if now[id] = earlier; asked.Sub(earlier.since) >= id.stretch(patience) {
			sessions = append(sessions, call.Doc("id", bson.Binary{Subtype: bson.TypeBinaryUUID, Data: []byte(id.session)}))
		}
	}
	w.seen = now
	return sessions
}

// Open matches the open transactions of every process of Tidemark's.
func (p *Pool) Open() bson.D {
	return call.Doc("lsid.id", p.IDs(), "transaction", call.Doc("$exists", true))
}

// Evict ends the transactions that its calls have seen waiting for their clients
// for this long. That is always safe, since they then fail.
func (p *Pool) Evict(ctx context.Context, patience time.Duration) error {
	asked := time.Now()
	stop := p.evictByRouters(ctx)
	ops, err := call.Operations(ctx, p.admin, false, p.Open())
	if stop(); err != nil {
		return err
	}
	answered := time.Now()
	if sessions := p.watch.stalled(ops, asked, answered, patience); len(sessions) > 0 {
		err = call.Kill(ctx, p.admin, call.Doc("killSessions", sessions))
	}
	if sessions := p.watch.stalled(ops, asked, answered, supersededAfter); len(sessions) > 0 && p.sharded {
		err = errors.Join(err, p.supersede(ctx, sessions))
	}
	return err
}

// EndAll returns once each of Tidemark's transactions that is open now has
// ended. Even one that only read would hold up a drop for a minute.
func (p *Pool) EndAll(ctx context.Context, patience time.Duration) error {
	return call.Drain(ctx, p.admin, false, p.Open(), 0, func(ctx context.Context, _ []call.Operation) error { return p.Evict(ctx, patience) })
}

// Unblocked runs a command that waits for open transactions, and evicts meanwhile.
func (p *Pool) Unblocked(ctx context.Context, patience time.Duration, command func() error) error {
	watching, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for retry.Sleep(watching, min(patience/2, EvictInterval)) == nil {
			_ = p.Evict(watching, patience) // the command stays blocked, and this tries again
		}
	}()
	return command()
}
