package gateway

import (
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A side waits a while for a locked key by itself. So a transaction that it has
// refused for that promptBlocks times is behind one that has stalled, and pauses between tries.
const (
	promptBlocks = 4
	blockedPause = 10 * time.Millisecond
)

// answerer is where a transaction came from. Its method must not block.
type answerer interface{ answer(*txn) }

// txn is a transaction on its way through the gateway.
type txn struct {
	// request is in the binary form, whichever form it came in.
	request []byte
	from    answerer
	arrived time.Time
	// started is where the reported latency runs from: the last fence, if any.
	started time.Time

	// These come from decoding request under view.
	id     uint64
	view   *view
	ops    side.Txn
	writes bool
	// migrated and others say whether it has tables in the migration, and outside it.
	migrated, others bool
	// moved, if set, serves those of its tables that finished waves have moved.
	moved *backend
	// aborted, if set, serves its tables, which are of waves that were aborted.
	aborted *backend
	// missing names a table that the catalog has to look up.
	missing string
	// The plan hears of a wider column or a new label seconds late, so the source judges the ops as they were given.
	// The target gets the ops in conformed in place of theirs, or else unfit says why it may not take them.
	given     side.Txn
	conformed map[int]record.Op
	unfit     error
	// doubted has the ops that the source must try before the target gets them.
	doubted []int
	// misfit is the op that was refused, until the source has been asked whether its table has changed.
	misfit *misfit
	// rechecked is the view under which it has been asked.
	rechecked *view
	// verdict is a refusal that holds if the side taken to be live is so. The ops are then a read that asks.
	verdict *wire.Error
	// declined is a side's refusal that holds unless the transaction was applied before. The ops are then a read of its ids.
	declined error
	// sureIDs is as readOfIDs returns it.
	sureIDs int

	// acceptedBytes and returnedBytes are its shares of the gateway's memory, and opsBytes the size of its keys and rows.
	acceptedBytes, returnedBytes, opsBytes int
	// expectedBytes is the guess at what a side will take and return. It is at least neededBytes.
	expectedBytes, neededBytes int

	// cause is why it was last held, and probes the hold that it is the probe of.
	cause  error
	probes *hold
	resent bool
	// blocks counts the times that another transaction has held one of its keys.
	blocks int
	// slow says that it goes in the queue of slow writes.
	slow bool
	// deferredBy has the queues of a side that has answered side.ErrDeferred.
	deferredBy *queues
	// admitted says that it has passed the valve.
	admitted bool

	// The answer is failure, or else side and outcome.
	failure *wire.Error
	side    side.Role
	outcome side.Outcome
}

func newTxn(request []byte, acceptedBytes int, from answerer, now time.Time) *txn {
	d := wire.Decode(request)
	return &txn{request: request, acceptedBytes: acceptedBytes, id: d.Number(), from: from, arrived: now, started: now}
}

func (t *txn) overdue(now time.Time) bool { return now.Sub(t.arrived) > maxWait }

// submit takes in new transactions, and sees that each is answered once.
func (g *gateway) submit(txns ...*txn) {
	g.openTxns.Add(int64(len(txns)))
	g.dispatch(txns...)
}

// dispatch queues transactions for the side that the gateway takes to be live.
// It starts the batchers last, so that what came together leaves together.
func (g *gateway) dispatch(txns ...*txn) {
	v := g.view.Load()
	filled := make([]*batcher, 0, 16)
	for _, t := range txns {
		queue := g.place(v, t)
		if queue == nil {
			continue
		}
		if taken, start := queue.add(t); !taken {
			g.finish(t, wire.Errorf(wire.CodeOverloaded, "the live side has %v of work waiting", backlogTime))
		} else if start {
			filled = append(filled, queue)
		}
	}
	for _, queue := range filled {
		queue.start()
	}
}

// place returns the queue for a transaction, or deals with it and returns nil.
func (g *gateway) place(v *view, t *txn) *batcher {
	if t.view != v || t.aborted != nil { // such tables change within a view
		if err := g.decode(v, t); err != nil && t.misfit != nil && t.misfit.refusal == err {
			return g.rechecks
		} else if err != nil {
			g.finish(t, err)
			return nil
		}
		if t.missing != "" {
			return g.catalog.lookups
		}
	}
	if t.misfit != nil && t.misfit.overflowed != nil {
		return g.rechecks
	}
	if t.migrated && t.writes && !t.admitted {
		if t.admitted = g.valve.admits(t); !t.admitted {
			g.finish(t, wire.Errorf(wire.CodeOverloaded, "writes are slowed until replay has caught up for a rollback"))
			return nil
		}
	}
	b := g.backendFor(v, t)
	if refusal := g.refuseUnspooled(v, t, b); refusal != nil {
		g.finish(t, refusal)
		return nil
	}
	t.verdict = g.judge(v, t, b)
	if queue := g.question(v, t); queue != nil && b == v.sides[side.Target] {
		return queue
	}
	if t.verdict != nil {
		switch {
		case v.asksHome(t):
			t.ops = readOf(t.given, func(table *record.Table) bool { return v.tables[table.Name] == nil })
		case t.migrated && (v.hasBothSides() || t.moved != nil && b != t.moved):
			t.ops = readOf(t.given, v.migrates)
		default:
			g.finish(t, t.verdict)
			return nil
		}
	} else if t.declined != nil {
		if t.ops, t.sureIDs = readOfIDs(t.ops); t.ops == nil { // the other side spells the keys otherwise
			g.finish(t, refusal(t.declined))
			return nil
		}
	}
	queue, err := b.queueFor(t)
	if err != nil {
		g.holdFor(t).add(t, err)
	}
	return queue
}

var errApart = wire.Errorf(wire.CodeInvalid, "the transaction has tables in the migration and tables outside it, and they are in different databases")

// apart reports whether a backend is not known to have all of a transaction's tables.
func (g *gateway) apart(v *view, t *txn, b *backend) bool {
	return v.asksHome(t) || t.migrated && t.others && (b.role != side.Source || !g.migratesHome(v)) || t.moved != nil && (t.others || b != t.moved)
}

// judge readies a transaction for a backend, or says why that cannot take it.
func (g *gateway) judge(v *view, t *txn, b *backend) *wire.Error {
	if g.apart(v, t, b) {
		return errApart
	} else if v.forbids(t, b) {
		return errBanned
	}
	if err := t.readyFor(b.role); err != nil {
		return badRequest(err)
	}
	return nil
}

// asksHome reports whether a transaction has tables that are on the target for good, and others. Only the
// row store's fence can tell whether a wave that the view has missed has moved those too.
func (v *view) asksHome(t *txn) bool {
	if t.migrated {
		return t.others && !v.hasBothSides() && v.live.Load().role == side.Target
	}
	return t.others && t.moved != nil
}

func (g *gateway) backendFor(v *view, t *txn) *backend {
	if v.asksHome(t) {
		return g.home
	}
	if t.migrated {
		return v.live.Load()
	}
	if t.moved != nil {
		return t.moved
	}
	if t.aborted != nil {
		return t.aborted
	}
	return g.home
}

func (g *gateway) holdFor(t *txn) *hold {
	if t.writes {
		return &g.heldWrites
	}
	return &g.heldReads
}

// settle acts on a side's answer, and reports whether to dispatch the
// transaction again at once.
func (g *gateway) settle(t *txn, from *backend, outcome side.Outcome, now time.Time) (again bool) {
	err := outcome.Err
	passing := err != nil && (fenced(err) || errors.Is(err, side.ErrUnavailable))
	final := err == nil || !passing && side.Refused(err)
	if h := t.probes; h != nil {
		t.probes = nil
		h.probed(final)
	}
	switch {
	case final && t.verdict == errApart && !g.apart(t.view, t, from): // the read has shown which store the source is
		t.view = nil
		return true
	case final && t.verdict != nil:
		g.finish(t, t.verdict)
	case final && t.declined != nil && !errors.Is(err, side.ErrNoRoom) && !errors.Is(err, side.ErrBlocked):
		g.finish(t, refusal(t.unlessApplied(outcome)))
	case err == nil:
		t.side, t.outcome = from.role, outcome
		g.meter.served(t.writes, now.Sub(t.started))
		g.comparer.consider(t, now.Sub(t.started))
		g.finish(t, nil)
	case errors.Is(err, side.ErrNoRoom):
		if t.cause = err; t.askForMoreRoom() {
			return true
		}
		g.finish(t, wire.Errorf(wire.CodeTooLarge, "the transaction's rows are over the limit of %d MiB", side.MaxTxnBytes>>20))
	case errors.Is(err, side.ErrBlocked):
		if t.slow = t.slow || errors.Is(err, side.ErrHeld); errors.Is(err, side.ErrDeferred) {
			t.deferredBy = &from.queues
		}
		if t.cause, t.blocks = err, t.blocks+1; t.blocks <= promptBlocks {
			return true
		}
		time.AfterFunc(blockedPause, func() { g.resume(t) })
	case passing:
		if v := g.view.Load(); v != t.view || g.backendFor(v, t) != from || !fenced(err) && from.queues.setAside(t) {
			t.cause = err
			return true
		}
		g.holdFor(t).add(t, err)
	case final && errors.Is(err, record.ErrOverflow) && t.rechecked != t.view && len(t.narrowAdds()) > 0:
		adds := t.narrowAdds()
		t.misfit = &misfit{view: t.view, op: adds[0], overflowed: adds}
		return true
	case final && t.mayBeResent(err):
		t.declined = err
		return true
	case final:
		g.finish(t, refusal(err))
	case t.writes && t.verdict == nil && t.declined == nil:
		g.finish(t, wire.Errorf(wire.CodeUnknown, "the %s did not say what became of the transaction: %v", from.role, err))
	case t.resent:
		g.finish(t, wire.Errorf(wire.CodeUnavailable, "the %s did not answer: %v", from.role, err))
	default:
		t.resent, t.cause = true, err
		return true
	}
	return false
}

// fenced reports whether a side refused because the migration has moved on.
func fenced(err error) bool {
	_, isFence := errors.AsType[*side.FencedError](err)
	return isFence || errors.Is(err, side.ErrNotPrepared)
}

// refusal names an error that proves that nothing was applied.
func refusal(err error) *wire.Error {
	code := wire.CodeInvalid
	switch {
	case errors.Is(err, record.ErrExists):
		code = wire.CodeExists
	case errors.Is(err, record.ErrNotFound):
		code = wire.CodeNotFound
	case errors.Is(err, record.ErrOverflow):
		code = wire.CodeOverflow
	case errors.Is(err, side.ErrTooLarge):
		code = wire.CodeTooLarge
	case errors.Is(err, side.ErrForbidden):
		code = wire.CodeForbidden
	}
	return wire.Errorf(code, "%v", err)
}

// expire refuses a transaction that no side has taken in time.
func (g *gateway) expire(t *txn) {
	switch {
	case t.cause == nil || errors.Is(t.cause, side.ErrNoRoom):
		g.finish(t, wire.Errorf(wire.CodeOverloaded, "the transaction waited %v for its turn", maxWait))
	case fenced(t.cause):
		g.finish(t, wire.Errorf(wire.CodeSwitching, "no side took the transaction within %v: %v", maxWait, t.cause))
	default:
		g.finish(t, wire.Errorf(wire.CodeUnavailable, "no side took the transaction within %v: %v", maxWait, t.cause))
	}
}

func (g *gateway) finish(t *txn, failure *wire.Error) {
	if t.failure = failure; failure != nil {
		g.meter.failed(failure.Code)
	}
	g.openTxns.Add(-1)
	g.accepted.free(t.acceptedBytes)
	t.from.answer(t)
}
