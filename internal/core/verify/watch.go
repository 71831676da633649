package verify

import (
	"context"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Watch checks every key that something other than Tidemark changes in one of
// the standby's streams. Just after a switch that includes the application's
// last writes, which the lanes of the old direction had yet to read back.
type Watch struct {
	checker Checker
	state   *plan.State
	stream  int
	proven  atomic.Pointer[side.Position]
	// nextKeys is the size of the next sifting.
	nextKeys int
}

// NewWatch returns a watch that starts after proven.
func NewWatch(checker Checker, state *plan.State, stream int, proven side.Position) *Watch {
	w := &Watch{checker: checker, state: state, stream: stream, nextKeys: siftKeys}
	w.proven.Store(&proven)
	return w
}

// Proven is the position up to which every foreign write has been checked.
func (w *Watch) Proven() side.Position { return *w.proven.Load() }

// Run reads a log that was opened at Proven, until ctx ends or something fails.
func (w *Watch) Run(ctx context.Context, log side.Log) error {
	unsettled := w.state.Unsettled()
	for {
		batch, err := log.Next(ctx)
		if err != nil {
			return plan.Blame(err, false, w.stream)
		}
		var changed []belief
		seen := map[side.RowID]bool{}
		for i := range batch.Changes {
			change := &batch.Changes[i]
			if w.state.Skips(w.state.Live.Other(), w.stream, change) {
				continue
			}
			if fault := plan.TableFault(change, false, w.stream); fault != nil {
				return fault
			}
			if b := beliefOf(change); !unsettled(change.Table.Name) && !seen[b.id()] {
				seen[b.id()] = true
				changed = append(changed, b)
			}
		}
		if err := w.siftAll(ctx, changed); err != nil {
			return err
		}
		w.proven.Store(new(side.Later(w.Proven(), batch.Through)))
	}
}

// siftAll takes more keys at a time while their live rows prove small. Each sifting calls
// most nodes of both sides, and a switch leaves a second of the application's writes to check.
func (w *Watch) siftAll(ctx context.Context, changed []belief) error {
	for len(changed) > 0 {
		some := changed[:min(len(changed), w.nextKeys)]
		bytes, err := w.checker.sift(ctx, some, false)
		if err != nil {
			return err
		}
		if changed = changed[len(some):]; bytes > smallRowBytes*len(some) {
			w.nextKeys = siftKeys
		} else if len(some) >= siftKeys {
			w.nextKeys = siftSmallKeys
		}
	}
	return nil
}
