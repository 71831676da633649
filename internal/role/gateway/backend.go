package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// Some networks forget a path that has been idle for half a minute.
	warmPeriod  = 15 * time.Second
	warmTimeout = 5 * time.Second
	openTimeout = 10 * time.Second
	retryPause  = 100 * time.Millisecond
)

var retrying = retry.Pace{First: retryPause, Longest: retryPause}

// attempts is the highest attempt heard of in one migration. A nil attempts
// belongs to a side that was opened outside any migration, and stays at 0.
type attempts struct {
	highest atomic.Uint64
	// pastRollback is one more than the latest attempt that is known to have made the source live.
	pastRollback atomic.Uint64
}

func (a *attempts) known() uint64 {
	if a == nil {
		return 0
	}
	return a.highest.Load()
}

func (a *attempts) hear(attempt uint64) {
	if a != nil {
		raise(&a.highest, attempt)
	}
}

// hearLive is hear for an attempt that has made a side live.
func (a *attempts) hearLive(attempt uint64, live side.Role) {
	if a.hear(attempt); live == side.Source && attempt > 0 {
		raise(&a.pastRollback, attempt+1)
	}
}

// askedOf returns the attempt that a side's fence must have reached. A rollback without
// the target can leave that frozen under its own attempt, where it would serve stale reads.
func (a *attempts) askedOf(role side.Role) uint64 {
	if a != nil && role == side.Target {
		return max(a.known(), a.pastRollback.Load())
	}
	return a.known()
}

func raise(highest *atomic.Uint64, to uint64) {
	for known := highest.Load(); known < to; known = highest.Load() {
		highest.CompareAndSwap(known, to)
	}
}

// backend is one side and the queues in front of it. It opens in the
// background, so that a side that is down keeps no other from serving.
type backend struct {
	gateway *gateway
	role    side.Role
	// migration is the one that the side was opened in, if any, and tables are under its fence.
	migration string
	tables    []*record.Table
	attempts  *attempts
	// unplanned says that its tables are not the plan's, so that a change to them is no clue.
	unplanned bool
	// retire ends life, and closes the side once the batches under way have ended.
	life   context.Context
	retire context.CancelFunc

	// opened is closed once side and queues are set.
	opened      chan struct{}
	openFailure atomic.Pointer[error]
	side        side.Side
	queues      queues

	// source, if set, answers a target's trials. silent is why a source's last question failed, until it answers again.
	source atomic.Pointer[backend]
	silent atomic.Pointer[error]

	inUse  sync.RWMutex
	closed bool
}

func (g *gateway) newBackend(role side.Role, config side.Config, heard *attempts) *backend {
	config.ServeOnly = true
	ctx, retire := context.WithCancel(g.life)
	b := &backend{gateway: g, role: role, migration: config.Migration, tables: config.Tables, attempts: heard, life: ctx, retire: retire, opened: make(chan struct{})}
	b.openFailure.Store(new(fmt.Errorf("the %s is not open yet", role)))
	g.running.Go(func() {
		if !b.open(ctx, config) {
			return
		}
		g.running.Go(func() { g.inspectUnseen(ctx, config, b.side) })
		b.keepWarm(ctx)
		b.inUse.Lock()
		b.closed = true
		b.inUse.Unlock()
		b.side.Close()
	})
	return b
}

func (b *backend) open(ctx context.Context, config side.Config) bool {
	tries := 0
	err := retrying.Until(ctx, func() (bool, error) {
		attempt, cancel := context.WithTimeout(ctx, openTimeout)
		defer cancel()
		opened, err := b.gateway.Open(attempt, b.gateway.witnesses.Consulting(b.gateway.locate(config), b.gateway.trade))
		if err == nil {
			b.side = opened
			return true, nil
		}
		b.openFailure.Store(new(fmt.Errorf("open the %s: %w", b.role, err)))
		if tries++; tries%100 == 1 && ctx.Err() == nil {
			slog.Warn("cannot open a side", "side", b.role, "error", err)
		}
		return false, err
	})
	if err != nil {
		return false
	}
	b.queues = b.newQueues()
	close(b.opened)
	return true
}

// keepWarm stays connected to every node of the side until ctx ends. A standby
// has no traffic, and hundreds of handshakes would otherwise fall in a switch's pause.
func (b *backend) keepWarm(ctx context.Context) {
	pinger := b.side.As.Pinger
	for pause := time.Duration(0); pinger != nil && retry.Sleep(ctx, pause) == nil; pause = warmPeriod {
		call, cancel := context.WithTimeout(ctx, warmTimeout)
		_ = pinger.Ping(call) // The control plane reports a node that is down.
		cancel()
	}
	<-ctx.Done()
}

func (b *backend) await(ctx context.Context) (side.Side, error) {
	select {
	case <-b.opened:
		return b.side, nil
	case <-ctx.Done():
		return side.Side{}, *b.openFailure.Load()
	}
}

func (b *backend) isOpen() bool {
	select {
	case <-b.opened:
		return true
	default:
		return false
	}
}

func (b *backend) queueFor(t *txn) (*batcher, error) {
	if !b.isOpen() {
		return nil, *b.openFailure.Load()
	}
	return b.queues.of(t), nil
}

// executor is side.Executor's method, or one like it.
type executor func(ctx context.Context, knownAttempt uint64, txns []side.Txn) []side.Outcome

// awaitRoom reserves the room of a batch's call. It refuses the transactions whose time runs out first, and returns the rest.
func (g *gateway) awaitRoom(batch []*txn, large bool) (rest []*txn, roomBytes int) {
	for len(batch) > 0 {
		first := slices.MinFunc(batch, func(a, b *txn) int { return a.arrived.Compare(b.arrived) })
		roomBytes = roomFor(batch)
		reserved := g.returned.reserve(roomBytes, large, first.arrived.Add(maxWait))
		now := time.Now()
		batch = slices.DeleteFunc(batch, func(t *txn) bool {
			overdue := t.overdue(now)
			if overdue {
				g.expire(t)
			}
			return overdue
		})
		if reserved {
			return batch, roomBytes
		}
	}
	return nil, 0
}

// run returns the work that the side served.
func (b *backend) run(from *batcher, batch []*txn, execute executor) (servedOps int) {
	g, large := b.gateway, from == b.queues.large
	batch, roomBytes := g.awaitRoom(batch, large)
	txns := make([]side.Txn, len(batch))
	for i, t := range batch {
		txns[i] = t.ops
	}
	outcomes := b.call(execute, txns, roomBytes)
	room, rows, rowBytes := side.NewRoom(roomBytes), 0, 0
	for i, t := range batch {
		if outcomes[i].Err == nil {
			rows, rowBytes, servedOps = rows+len(t.ops), rowBytes+t.keepRows(&outcomes[i], room), servedOps+t.work()
		}
	}
	if g.returned.endCall(roomBytes, large, roomBytes-room.Left()); rows > 0 {
		from.rowBytes.Store((3*from.rowBytes.Load() + int64(rowBytes/rows)) / 4)
	}
	now := time.Now()
	var again []*txn
	for i, t := range batch {
		if g.settle(t, b, outcomes[i], now) {
			again = append(again, t)
		}
	}
	g.resume(again...)
	return servedOps
}

// covers reports whether all of a transaction's tables are the migration's. Any other may
// have been retired by an earlier one, whose attempts say nothing of this one's.
func (b *backend) covers(txn side.Txn) bool {
	return !slices.ContainsFunc(txn, func(op record.Op) bool { return !slices.Contains(b.tables, op.Table) })
}

// call may be used once the side is open.
func (b *backend) call(execute executor, txns []side.Txn, roomBytes int) []side.Outcome {
	b.inUse.RLock()
	defer b.inUse.RUnlock()
	if b.closed || len(txns) == 0 {
		return slices.Repeat([]side.Outcome{{Err: side.ErrUnavailable}}, len(txns))
	}
	ctx, cancel := context.WithTimeout(side.WithRoom(b.gateway.life, roomBytes), executeTimeout)
	defer cancel()
	if source := b.source.Load(); source != nil {
		ctx = side.WithTrier(ctx, source.try)
	}
	outcomes := execute(ctx, b.attempts.askedOf(b.role), txns)
	for i := range outcomes {
		if refused, ok := errors.AsType[*side.FencedError](outcomes[i].Err); ok && (refused.Fence.Step != side.Retired || b.covers(txns[i])) {
			b.attempts.hear(refused.Fence.Attempt)
		}
		if outcomes[i].Err != nil {
			outcomes[i].Err = b.gateway.clues.note(b, outcomes[i].Err)
		}
	}
	return outcomes
}
