package replay

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// A lane brings at most maxOwed repairs to a meeting, each for owedTime. The
	// proof asks again for those that are still needed.
	maxOwed  = 256
	owedTime = 5 * time.Second
)

// errCollided says that a lane's row has a unique value that another row holds,
// perhaps only because the two lanes are at different positions.
var errCollided = errors.New("a row collides with another")

// meeting brings all of a feed's lanes to one position, after a collision.
//
// No log tells which value a change gave up, so lanes run freely and leave it to
// the standby to notice. Then they agree on a goal, the furthest that any has come,
// and each tries to reach it alone. Those that collide again commit together, in
// one batch. The live side held those very rows at the goal, so what the standby
// then refuses is truly a row that it cannot hold.
type meeting struct {
	// agreed is closed once goal is set, and over once refused and err are.
	agreed, over chan struct{}
	refused      []side.Rejection
	err          error

	mu sync.Mutex
	// absent counts the lanes that have yet to arrive, and busy those that have yet to finish.
	absent, busy int
	goal         side.Position
	shares       []share
}

// share is a lane's part of the joint batch.
type share struct {
	lane   *lane
	writes []side.Change
}

// call returns the meeting that is being called, which it starts if there is none.
func (f *Feed) call() *meeting {
	f.meeting.CompareAndSwap(nil, &meeting{agreed: make(chan struct{}), over: make(chan struct{}), absent: len(f.lanes), busy: len(f.lanes)})
	for _, l := range f.lanes {
		l.queue.pushed.Raise()
	}
	return f.meeting.Load()
}

// attend takes the lane to the meeting's goal. It has taken batch from its queue, and has yet to apply it.
func (l *lane) attend(ctx context.Context, m *meeting, batch segment) error {
	if err := m.arrive(ctx, side.Later(batch.through, l.cursor.Position)); err != nil {
		return err
	}
	for batch.through.Before(m.goal) {
		if next, ok := l.queue.takeThrough(m.goal); ok {
			batch.extend(l.skipApplied(next))
		} else if err := wait(ctx, l.queue.pushed); err != nil {
			return err
		}
	}
	return l.replay(ctx, batch, func(ctx context.Context, writes []side.Change) (refused []side.Rejection, err error) {
		owed := l.owedRows()
		if err = errCollided; len(owed) == 0 {
			refused, err = l.commitAlone(ctx, writes, m.goal)
		}
		switch {
		case errors.Is(err, errCollided):
			if err := m.finish(ctx, l.feed, share{l, append(owed, writes...)}); err != nil {
				return nil, err
			}
			l.keepOwed(m.refused)
			return m.refused, nil
		case err != nil:
			return nil, err
		}
		return refused, m.finish(ctx, l.feed)
	})
}

func (m *meeting) arrive(ctx context.Context, reach side.Position) error {
	m.mu.Lock()
	m.goal = side.Later(m.goal, reach)
	if m.absent--; m.absent == 0 {
		close(m.agreed)
	}
	m.mu.Unlock()
	return wait(ctx, m.agreed)
}

// finish waits for the end of the meeting. The last lane to call it commits the shares.
func (m *meeting) finish(ctx context.Context, f *Feed, own ...share) error {
	m.mu.Lock()
	m.shares, m.busy = append(m.shares, own...), m.busy-1
	last := m.busy == 0
	m.mu.Unlock()
	if !last {
		if err := wait(ctx, m.over); err != nil {
			return err
		}
		return m.err
	}
	slices.SortFunc(m.shares, func(a, b share) int { return a.lane.number - b.lane.number })
	var lanes []*lane
	var writes []side.Change
	for _, s := range m.shares {
		lanes, writes = append(lanes, s.lane), append(writes, s.writes...)
	}
	if lanes != nil {
		m.refused, m.err = party{lanes: lanes, together: true}.commitWithout(ctx, writes, m.goal, func(rows []side.Rejection) error { return f.Accuse.Rejections(ctx, rows) })
	}
	f.contention.met(len(f.lanes))
	f.meeting.Store(nil)
	close(m.over)
	return m.err
}

func wait(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// owed is a repair that collided. Two rows that each hold the other's value can
// be repaired only together, and may be in different lanes. A repair stays right until its key changes.
type owed struct {
	side.Change
	since time.Time
}

// owe calls a meeting for the repairs that collided.
func (l *lane) owe(repairs []side.Change, rejected []side.Rejection) {
	collided := collisions(rejected)
	if len(collided) == 0 || len(l.feed.lanes) == 1 {
		return
	}
	for _, repair := range repairs {
		if id := side.IDOf(repair.Table, repair.Key); collided[id] && (len(l.owed) < maxOwed || l.owed[id].Table != nil) {
			l.owed[id] = owed{repair, time.Now()}
		}
	}
	l.feed.call()
}

func collisions(rejected []side.Rejection) map[side.RowID]bool {
	collided := map[side.RowID]bool{}
	for _, row := range rejected {
		if row.Collides {
			collided[side.IDOf(row.Table, row.Key)] = true
		}
	}
	return collided
}

// forgetOwed drops the repairs of keys that are about to change.
func (l *lane) forgetOwed(changes []side.Change) {
	for i := 0; i < len(changes) && len(l.owed) > 0; i++ {
		delete(l.owed, side.IDOf(changes[i].Table, changes[i].Key))
	}
}

func (l *lane) keepOwed(refused []side.Rejection) {
	collided := collisions(refused)
	maps.DeleteFunc(l.owed, func(id side.RowID, _ owed) bool { return !collided[id] })
}

func (l *lane) owedRows() (repairs []side.Change) {
	maps.DeleteFunc(l.owed, func(_ side.RowID, o owed) bool { return time.Since(o.since) > owedTime })
	for _, o := range l.owed {
		repairs = append(repairs, o.Change)
	}
	return repairs
}
