package schedule

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
)

// A worker that cannot reach the sides is benched: it loses its work, and gets
// none until it can. That helps only if the fault is its own. So one of its tries
// must have begun, and failed, on a shard that the leader reached, and while
// another worker kept up.

// hearReach takes a worker's count of tries that have failed in a row.
func (b *Board) hearReach(w *worker, unreached int, silent []plan.Silence) {
	if w.missedMoreThan(silent) {
		w.benchAt = 0 // The shard that it was blamed for may be the one that now answers.
	}
	w.silent = silent
	if unreached < w.unreached || unreached == 0 {
		w.benched, w.unreachedAt, w.benchAt = false, time.Time{}, 0
	}
	if w.unreached = unreached; unreached > 0 && w.unreachedAt.IsZero() {
		w.unreachedAt = time.Now()
	}
	if !w.benched && w.benchAt > 0 && unreached >= w.benchAt {
		w.benched = true
		b.release(w)
	}
}

// missedMoreThan reports whether something failed the worker's latest try that did not fail another.
func (w *worker) missedMoreThan(silent []plan.Silence) bool {
	return slices.ContainsFunc(w.silent, func(s plan.Silence) bool { return !slices.Contains(silent, s) })
}

// Doubted reports whether some worker that is not benched cannot reach the sides.
func (b *Board) Doubted() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.present(), func(w *worker) bool { return w.unreached > 0 && !w.benched })
}

// Reached takes the outcome of the leader's own try at the sides, which began at some time.
func (b *Board) Reached(began time.Time, silent []plan.Silence) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var latest time.Time
	for _, w := range b.present() {
		if at := w.keptUpAt(); w.unreached == 0 && at.After(latest) {
			latest = at
		}
	}
	for _, w := range b.workers {
		alone := len(silent) == 0 || w.missedMoreThan(silent)
		switch {
		case !alone || !latest.After(w.unreachedAt):
			w.benchAt = 0
		case w.unreached > 0 && w.benchAt == 0 && !w.unreachedAt.After(began):
			// Its next try may already be under way.
			w.benchAt = w.unreached + 2
		}
	}
}

// keptUpAt returns a time at which all of a worker's feeds were still working.
func (w *worker) keptUpAt() time.Time {
	at := w.heard
	for _, f := range w.feeds {
		working := f.heldAt
		if proven := f.proofAge.at.Add(-f.proofAge.age); f.proofAge.known && proven.After(working) {
			working = proven
		}
		if working.Before(at) {
			at = working
		}
	}
	return at
}
