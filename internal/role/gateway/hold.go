package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	probePause = time.Millisecond
	// probePatience is how long a probe that hangs keeps the next from starting.
	probePatience = 100 * time.Millisecond
	expiryPeriod  = 50 * time.Millisecond
)

// hold keeps transactions that a side refused for a reason that will pass.
// Reads and writes have one each, since a frozen side still serves reads.
//
// It looks for the end in two ways. The probe is one held transaction, sent
// again to the side that refused it. The scout is a read sent to the other
// side, so that no write is ever at risk on a standby that is down. When either
// is served, the whole queue goes. New transactions do not pass through here
// first, so a shard that stays fenced holds up no other.
type hold struct {
	gateway *gateway

	mu       sync.Mutex
	queue    []*txn
	watching bool
	// These are zero unless one is under way.
	probeSent, scoutSent time.Time
}

func (h *hold) add(t *txn, cause error) {
	t.cause = cause
	h.mu.Lock()
	defer h.mu.Unlock()
	if t.probes != nil {
		t.probes, h.probeSent = nil, time.Time{}
	}
	h.queue = append(h.queue, t)
	if !h.watching {
		h.watching = true
		go h.watch()
	}
}

func (h *hold) length() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.queue)
}

// watch runs while anything is held.
func (h *hold) watch() {
	var swept time.Time
	for {
		time.Sleep(probePause)
		now := time.Now()
		if now.Sub(swept) > expiryPeriod {
			swept = now
			for _, t := range h.takeOverdue(now) {
				h.gateway.expire(t)
			}
		}
		probe, more := h.next(now)
		if !more {
			return
		}
		if probe != nil {
			h.gateway.resume(probe)
		}
	}
}

func (h *hold) takeOverdue(now time.Time) (overdue []*txn) {
	stopping := h.gateway.life.Err() != nil
	h.mu.Lock()
	defer h.mu.Unlock()
	h.queue = slices.DeleteFunc(h.queue, func(t *txn) bool {
		if stopping || t.overdue(now) {
			overdue = append(overdue, t)
			return true
		}
		return false
	})
	return overdue
}

// next sends a scout and returns a probe, each if it is due. A probe that fails
// joins the back of the queue, so each shard's transactions get their turn.
func (h *hold) next(now time.Time) (probe *txn, more bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.queue) == 0 {
		h.queue, h.watching = nil, false
		return nil, false
	}
	first := h.queue[0]
	if first.migrated && first.view.hasBothSides() && now.Sub(h.scoutSent) > probePatience {
		h.scoutSent = now
		go h.scout(first.view, first.given)
	}
	if now.Sub(h.probeSent) <= probePatience {
		return nil, true
	}
	h.probeSent, h.queue, first.probes = now, h.queue[1:], h
	return first, true
}

func (h *hold) probed(served bool) {
	h.mu.Lock()
	h.probeSent = time.Time{}
	h.mu.Unlock()
	if served {
		h.release()
	}
}

// readOf returns a read that meets the same fence as a transaction's ops on some tables.
func readOf(ops side.Txn, among func(*record.Table) bool) side.Txn {
	op := ops[slices.IndexFunc(ops, func(op record.Op) bool { return among(op.Table) })]
	return side.Txn{{Kind: record.Get, Table: op.Table, Key: op.Key, By: op.By}}
}

func (h *hold) scout(v *view, ops side.Txn) {
	refusing := v.live.Load()
	other := v.sides[refusing.role.Other()]
	if other.isOpen() && passedFence(other.call(other.executeBehindFence, []side.Txn{readOf(ops, v.migrates)}, spareRoomBytes)[0].Err) && v.live.CompareAndSwap(refusing, other) {
		h.gateway.releaseAll()
	}
	h.mu.Lock()
	h.scoutSent = time.Time{}
	h.mu.Unlock()
}

// executeBehindFence runs one read, and has its shard's fence confirm the answer. A side
// that was restored to before a table joined does not fence that table, and yet is not live.
func (b *backend) executeBehindFence(ctx context.Context, knownAttempt uint64, txns []side.Txn) []side.Outcome {
	outcomes := b.side.Execute(ctx, knownAttempt, txns)
	if !passedFence(outcomes[0].Err) {
		return outcomes
	}
	shard := 0
	if layout, read := b.side.Layout(), txns[0][0]; layout.Shards > 1 {
		shard = layout.ShardOf(b.side.LaneOf(read.Table, read.Key))
	}
	if fence, err := b.side.Fence(ctx, shard); err == nil && !fence.Serves(false, 0) {
		outcomes[0].Err = &side.FencedError{Fence: fence}
	} else if err != nil && !errors.Is(err, side.ErrNotPrepared) {
		outcomes[0].Err = err
	}
	return outcomes
}

// passedFence reports whether a side's answer to a read shows that it serves.
func passedFence(err error) bool {
	return err == nil || errors.Is(err, side.ErrNoRoom) || errors.Is(err, side.ErrForbidden)
}

func (h *hold) release() {
	h.mu.Lock()
	queue := h.queue
	h.queue = nil
	h.mu.Unlock()
	h.gateway.resume(queue...)
}

func (g *gateway) releaseAll() {
	g.heldWrites.release()
	g.heldReads.release()
}

// resume dispatches transactions that have been refused before. Time spent
// behind a fence is left out of their latency.
func (g *gateway) resume(txns ...*txn) {
	now := time.Now()
	for _, t := range txns {
		if fenced(t.cause) {
			t.started = now
		}
	}
	g.dispatch(txns...)
}
