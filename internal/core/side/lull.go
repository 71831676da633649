package side

import (
	"context"
	"sync"
	"time"
)

// LullAfter is how long nothing must have happened before a lull begins.
const LullAfter = 3 * time.Second

// Lull says when nobody waits for a log's Through to rise, which costs calls on both sides.
// During one, the log need only pass each head that its reader asks for, and find new changes soon.
//
// It decides when calls are made, and never what they prove. The zero value is in no lull, and a nil one never is.
type Lull struct {
	mu      sync.Mutex
	allowed bool
	// stirred is when the log last had a change.
	stirred time.Time
	// given is the latest Through, and wanted the head that it was last asked to pass.
	given, wanted Position
	asked         time.Time
	// changed, if set, is closed when a lull ends or a head is wanted.
	changed chan struct{}
}

func (l *Lull) quiet() bool { return l.allowed && time.Since(l.stirred) >= LullAfter }

func (l *Lull) change(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	wanted := l.wanted
	if do(); l.changed != nil && (!l.quiet() || l.wanted != wanted) {
		close(l.changed)
		l.changed = nil
	}
}

// Allow says whether the rest of the migration is idle.
func (l *Lull) Allow(idle bool) { l.change(func() { l.allowed = idle }) }

// Stir ends a lull, for a log that has found a change.
func (l *Lull) Stir() {
	if l != nil {
		l.change(func() { l.stirred = time.Now() })
	}
}

// Want has the log pass a head. One that has yet to pass the last is behind, and gets no lull.
func (l *Lull) Want(head Position) {
	l.change(func() {
		if l.quiet() && l.given.Before(l.wanted) && time.Since(l.asked) > time.Second {
			l.stirred = time.Now()
		}
		l.wanted, l.asked = head, time.Now()
	})
}

// Give notes a batch that the log's reader has got.
func (l *Lull) Give(batch LogBatch) {
	l.change(func() {
		if l.given = batch.Through; len(batch.Changes) > 0 || batch.Urgent {
			l.stirred = time.Now()
		}
	})
}

// while returns nil unless there is a lull in which a condition holds, and otherwise a channel that is closed when that may have changed.
func (l *Lull) while(holds func() bool) <-chan struct{} {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.quiet() || !holds() {
		return nil
	}
	if l.changed == nil {
		l.changed = make(chan struct{})
	}
	return l.changed
}

// Lasts returns nil outside a lull, and otherwise a channel that is closed when it may have ended.
func (l *Lull) Lasts() <-chan struct{} { return l.while(func() bool { return true }) }

// Rests is Lasts, but also returns nil until the wanted head has been passed.
func (l *Lull) Rests() <-chan struct{} {
	return l.while(func() bool { return !l.given.Before(l.wanted) })
}

// Withholds is Lasts, but also returns nil for the first Through to pass the wanted head.
func (l *Lull) Withholds(through Position) <-chan struct{} {
	return l.while(func() bool { return !l.given.Before(l.wanted) || through.Before(l.wanted) })
}

// Rest waits for one of those channels, unless it is nil, and at most so long.
func Rest(ctx context.Context, lull <-chan struct{}, longest time.Duration) {
	if lull == nil {
		return
	}
	select {
	case <-lull:
	case <-time.After(longest):
	case <-ctx.Done():
	}
}
