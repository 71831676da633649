package schedule

import (
	"slices"
	"time"
)

// A worker that cannot reach the sides is benched: it loses its work, and gets
// none until it can. That helps only if the fault is its own, and not a store's.
// So the leader must have reached the sides before one of the worker's failed
// tries began, and after an earlier one ended.

// hearReach takes a worker's count of tries that have failed in a row.
func (b *Board) hearReach(w *worker, unreached int) {
	if unreached < w.unreached || unreached == 0 {
		w.benched, w.unreachedAt, w.benchAt = false, time.Time{}, 0
	}
	if w.unreached = unreached; unreached > 0 && w.unreachedAt.IsZero() {
		w.unreachedAt = time.Now()
	}
	reaches := func(v *worker) bool { return !v.lost && v.unreached == 0 }
	if !w.benched && w.benchAt > 0 && unreached >= w.benchAt && slices.ContainsFunc(b.present(), reaches) {
		w.benched = true
		b.release(w)
	}
}

// Doubted reports whether some worker that has work cannot reach the sides.
func (b *Board) Doubted() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.present(), func(w *worker) bool { return w.unreached > 0 && !w.benched })
}

// Reached takes the outcome of the leader's own try at the sides, which began at some time.
func (b *Board) Reached(began time.Time, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, w := range b.workers {
		switch {
		case !ok:
			w.benchAt = 0
		case w.unreached > 0 && w.benchAt == 0 && !w.unreachedAt.After(began):
			// Its next try may already be under way.
			w.benchAt = w.unreached + 2
		}
	}
}
