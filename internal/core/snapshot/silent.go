package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// A part of the target that has been waited for in vain for silentAfter is passed over. That costs the
	// source a second reading, which does not pay for a failover: see journal/a-copy-owes-a-silent-shard.md.
	silentAfter = 20 * time.Second
	// A share that waits looks every silenceGap, and gives another part witnessPatience to show that it goes on.
	silenceGap, witnessPatience = time.Second, 2 * time.Second
)

// passedOver is the outcome of a share whose part is silent. The walk goes on, and owes it the chunk.
type passedOver struct{ part int }

func (p passedOver) Error() string { return fmt.Sprintf("part %d of the target is silent", p.part) }

// silence is how long one part of the target has kept a worker's loads waiting.
type silence struct {
	// probing says that a load which was passed over goes on, to show when the part is back.
	probing atomic.Bool

	mu   sync.Mutex
	open int
	// since is zero while nothing waits. It outlasts tries that fail, the last of which ended at failed.
	since, failed time.Time
}

func (s *silence) lasts(d time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current() && time.Since(s.since) >= d
}

func (s *silence) current() bool {
	return !s.since.IsZero() && (s.open > 0 || time.Since(s.failed) < silentAfter)
}

func (s *silence) begin() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.current() {
		s.since = time.Now()
	}
	s.open++
}

func (s *silence) end(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch s.open--; {
	case err != nil && side.Classify(err) == side.Passing:
		s.failed = time.Now()
	case s.open > 0:
		s.since = time.Now()
	default:
		s.since = time.Time{}
	}
}

// unlessSilent runs a share, or gives it up with passedOver once its part is silent while another is not.
func (c Copier) unlessSilent(ctx context.Context, part int, high side.Positions, do func(context.Context) (plan.Tally, error)) (plan.Tally, error) {
	s := &c.Window.silences[part]
	silent := func() bool { return s.lasts(silentAfter) && c.anotherGoesOn(ctx, part, high) && s.lasts(silentAfter) }
	if s.probing.Load() && silent() {
		return plan.Tally{}, passedOver{part}
	}
	var tally plan.Tally
	try, stop := context.WithCancel(ctx)
	done := make(chan error, 1)
	s.begin()
	go func() {
		defer stop()
		var err error
		tally, err = do(try)
		s.end(err)
		done <- err
	}()
	for !silent() {
		select {
		case err := <-done:
			return tally, err
		case <-time.After(silenceGap):
		}
	}
	if s.probing.CompareAndSwap(false, true) {
		limit := time.AfterFunc(silentAfter, stop)
		context.AfterFunc(try, func() { limit.Stop(); s.probing.Store(false) })
	} else {
		stop()
		<-done // It has the rows until then.
	}
	return plan.Tally{}, passedOver{part}
}

// anotherGoesOn reports whether another of the copier's shards takes its loads, and replay has passed high there.
// Otherwise the whole target or all of replay may be stalled, and the source would be read for nothing.
func (c Copier) anotherGoesOn(ctx context.Context, part int, high side.Positions) bool {
	layout := c.Target.Layout()
	var others []int
	for other := range layout.AllParts() {
		// The last of a database's parts is no shard of its own, and may have no rows to take.
		if other != part && (layout.PartLanes == 0 || other < layout.Parts) && c.loads(other) && !c.Window.silences[other].lasts(silentAfter/2) {
			others = append(others, other)
		}
	}
	if len(others) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, witnessPatience)
	defer cancel()
	turn := c.Window.witness.Load()
	err := c.Hold.AwaitPart(ctx, others[int(turn)%len(others)], c.Job.Generation, high)
	if err != nil {
		c.Window.witness.CompareAndSwap(turn, turn+1)
	}
	return err == nil
}

func (c Copier) loads(part int) bool { return len(c.Parts) == 0 || slices.Contains(c.Parts, part) }

// owes notes the part of a share that was passed over, and reports whether it was.
func (s *stride) owes(err error) bool {
	passed, ok := errors.AsType[passedOver](err)
	if ok {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.passed = append(s.passed, passed.part)
	}
	return ok
}

// owe adds a stride's debt to the progress. It leaves alone the lists that Progress has handed out.
// A chunk need not have rows for every part, so debts join across a gap, which grows with their number to keep that small.
func (w *Walk) owe(s *stride) {
	if w.sinceDebt++; len(s.passed) == 0 {
		return
	}
	owed, debt := w.progress.Owed, plan.Debt{Range: s.covered, Parts: s.passed}
	if last := len(owed) - 1; last >= 0 && w.sinceDebt <= 2*len(owed) {
		debt.Range.From, debt.Parts, owed = owed[last].Range.From, append(debt.Parts, owed[last].Parts...), owed[:last]
	}
	slices.Sort(debt.Parts)
	debt.Parts = slices.Compact(debt.Parts)
	w.progress.Owed, w.sinceDebt = append(slices.Clip(owed), debt), 0
}
