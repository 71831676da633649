package verify

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/chansync"
	"github.com/tidemark/tidemark/internal/replay"
	"github.com/tidemark/tidemark/internal/side"
)

// A follower reads back what its lane wrote every auditInterval, or as soon as
// its auditBytes have gathered. At twice that, the lane waits.
const auditInterval = 500 * time.Millisecond

// Follower reads back every key that one lane writes, and judges the lane's
// suspects. It works from the changes as the log gave them, not from the
// lane's batches, so it also checks the coalescing.
//
// Reads run beside the lane. Only the keys that they leave in doubt, which are
// mostly hot ones, are read again while the lane stands still.
type Follower struct {
	checker    Checker
	stream     int
	auditBytes int
	unsettled  func(table string) bool
	wake       chansync.Signal
	timer      *time.Timer
	asked      chan *trial
	proven     atomic.Pointer[side.Position]

	// The rest belongs to the lane's goroutine.
	through      side.Position
	pending      []side.Change
	pendingBytes int
	audit        *audit
	audited      time.Time
	trials       []*trial
}

// audit is a read-back under way. Its outcome is valid once done is closed.
type audit struct {
	through side.Position
	done    chan struct{}
	doubted []belief
	err     error
}

// NewFollower returns the follower of a lane of stream that is proven up to a
// position. It leaves unsettled tables to the sweep that will follow their copy.
func NewFollower(checker Checker, stream, auditBytes int, proven side.Position, unsettled func(table string) bool) *Follower {
	f := &Follower{
		checker: checker, stream: stream, auditBytes: auditBytes, unsettled: unsettled,
		wake: chansync.NewSignal(), asked: make(chan *trial, MaxWaitingTrials),
	}
	f.timer = time.AfterFunc(0, f.wake.Raise)
	f.proven.Store(&proven)
	return f
}

// Proven is the position up to which every change has been read back.
func (f *Follower) Proven() side.Position { return *f.proven.Load() }

// Wake implements replay.Follower.
func (f *Follower) Wake() <-chan struct{} { return f.wake }

// Applied implements replay.Follower.
func (f *Follower) Applied(changes []side.Change, through side.Position) {
	f.through = through
	for i := range changes {
		change := &changes[i]
		if f.unsettled(change.Table.Name) {
			continue
		}
		f.pending = append(f.pending, *change)
		f.pendingBytes += change.Bytes()
		for _, t := range f.trials {
			t.note(change)
		}
	}
}

// Turn implements replay.Follower.
func (f *Follower) Turn(ctx context.Context, rewrite replay.Rewrite) error {
	if rewrite != nil {
		if err := f.hearTrials(ctx, rewrite); err != nil {
			return err
		}
	}
	if f.audit != nil && (closed(f.audit.done) || f.pendingBytes >= 2*f.auditBytes) {
		if err := f.endAudit(ctx); err != nil {
			return err
		}
	}
	if f.audit != nil {
		return nil
	}
	switch wait := auditInterval - time.Since(f.audited); {
	case len(f.pending) == 0:
		f.prove(f.through)
	case f.pendingBytes >= f.auditBytes || wait <= 0 && rewrite != nil:
		f.startAudit(ctx)
	case wait > 0:
		f.timer.Reset(wait)
	}
	return nil
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (f *Follower) prove(p side.Position) { f.proven.Store(new(side.Later(f.Proven(), p))) }

func (f *Follower) startAudit(ctx context.Context) {
	a, changes := &audit{through: f.through, done: make(chan struct{})}, f.pending
	f.audit, f.audited = a, time.Now()
	f.pending, f.pendingBytes = make([]side.Change, 0, len(changes)), 0
	go func() {
		defer f.wake.Raise()
		defer close(a.done)
		beliefs := make([]belief, 0, len(changes))
		index := make(map[side.RowID]int, len(changes))
		for i := range changes {
			b := beliefOf(&changes[i])
			if j, again := index[b.id()]; again {
				beliefs[j] = beliefs[j].then(b)
			} else {
				index[b.id()] = len(beliefs)
				beliefs = append(beliefs, b)
			}
		}
		a.doubted, a.err = f.checker.doubt(ctx, beliefs)
	}()
}

// endAudit brings the doubted keys up to the lane's cursor, reads them there,
// and accuses those that still differ.
func (f *Follower) endAudit(ctx context.Context) error {
	a := f.audit
	<-a.done
	if a.err != nil {
		return a.err
	}
	if len(a.doubted) > 0 {
		index := indexOf(a.doubted)
		for i := range f.pending {
			b := beliefOf(&f.pending[i])
			if j, doubted := index[b.id()]; doubted {
				a.doubted[j] = a.doubted[j].then(b)
			}
		}
		wrong, err := f.checker.doubt(ctx, a.doubted)
		if err != nil {
			return err
		}
		if err := f.checker.accuse(ctx, wrong, false); err != nil {
			return err
		}
	}
	f.audit = nil
	f.prove(a.through)
	return nil
}

func indexOf(beliefs []belief) map[side.RowID]int {
	index := make(map[side.RowID]int, len(beliefs))
	for i, b := range beliefs {
		index[b.id()] = i
	}
	return index
}
