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
	// A lane brings at most maxOwed repairs to a meeting, each for owedTime. The proof
	// asks again for those that are still needed, but only for so many in a round.
	maxOwed  = 2048
	owedTime = time.Minute
	// Only fewOwed of them may be larger than smallBytes, or go into a batch that is expected to be refused in part.
	fewOwed    = 256
	smallBytes = 1 << 10
)

// errCollided says that a lane's row has a unique value that another row holds,
// perhaps only because the two lanes are at different positions.
var errCollided = errors.New("a row collides with another")

// meeting brings all of a part's lanes to one position, after a collision, or to widen a table.
//
// No log tells which value a change gave up, so lanes run freely and leave it to
// the standby to notice. Then they agree on a goal, the furthest that any has come,
// and each tries to reach it alone. Those that collide again commit together, in
// one batch. The live side held those very rows at the goal, so what the standby
// then refuses is truly a row that it cannot hold.
type meeting struct {
	part *part
	// agreed is closed once goal is set, and end is passed once refused, taken and widening are.
	agreed  chan struct{}
	end     *barrier
	refused []side.Rejection
	// taken is the most repairs of one lane that the batch had.
	taken int
	// widening, if set, keeps the lanes at the goal for a table to be widened.
	widening *barrier

	mu sync.Mutex
	// absent counts the lanes that have yet to arrive.
	absent int
	goal   side.Position
	shares []share
}

// share is a lane's part of the joint batch.
type share struct {
	lane            *lane
	repairs, writes []side.Change
	// grown says that some of the repairs have been to no meeting.
	grown bool
}

// call returns the meeting that is being called, which it starts if there is none.
func (p *part) call() *meeting {
	p.meeting.CompareAndSwap(nil, &meeting{part: p, agreed: make(chan struct{}), end: newBarrier(len(p.lanes)), absent: len(p.lanes)})
	p.wake()
	return p.meeting.Load()
}

// attend takes the lane through a meeting. It has taken batch from its queue, and has yet to apply it.
func (l *lane) attend(ctx context.Context, m *meeting, batch segment) error {
	if err := l.reachGoal(ctx, m, batch); err != nil || m.widening == nil {
		return err
	}
	// The next feed reads the log from the proof, and writes nothing until it is back here.
	if err := l.follower.Prove(ctx, l.rewriter()); err != nil {
		return err
	}
	return m.widening.pass(ctx, func() error { return l.feed.widen(ctx, l.part, m.goal) })
}

func (l *lane) reachGoal(ctx context.Context, m *meeting, batch segment) error {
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
	batch, err := l.shedVersions(ctx, batch)
	if err != nil {
		return err
	}
	shared := false
	err = l.replay(ctx, batch, false, func(ctx context.Context, writes []side.Change) (refused []side.Rejection, err error) {
		owed := l.owedRows()
		if err = errCollided; len(owed) == 0 {
			refused, err = l.commitAlone(ctx, l.dividing(batch), writes, m.goal)
		}
		switch {
		case errors.Is(err, errCollided):
			shared = true
			if err := m.finish(ctx, l.feed, share{l, owed, writes, l.owesMore}); err != nil {
				return nil, err
			}
			l.owesMore = false
			l.keepOwed(owed[:min(len(owed), m.taken)], m.refused)
			return m.refused, nil
		case err != nil:
			return nil, err
		}
		return refused, m.leave(ctx, l.feed)
	})
	if !tooMuch(err) {
		return err
	} else if err = l.commitApart(ctx, batch); err != nil || shared {
		return err
	}
	return m.leave(ctx, l.feed)
}

func tooMuch(err error) bool { return errors.Is(err, side.ErrTooLarge) || errors.Is(err, errWithdrawn) }

// dividing is the lane alone, with a batch that it may yet cut.
func (l *lane) dividing(batch segment) party {
	by := l.alone()
	by.divisible = batch.bytes > leastBytes && batch.divisible()
	return by
}

// commitApart commits what is too much for one commit of a meeting, in as many pieces as it takes. The other
// lanes cannot join those short of the goal. So a row that collides there is put on record, and repaired.
func (l *lane) commitApart(ctx context.Context, batch segment) error {
	err := l.replay(ctx, batch, false, func(ctx context.Context, writes []side.Change) ([]side.Rejection, error) {
		return l.dividing(batch).commitWithout(ctx, writes, batch.through, func(rows []side.Rejection) error { return l.feed.giveUp(ctx, rows) })
	})
	if !tooMuch(err) || !batch.divisible() {
		return err
	}
	head, tail := batch.within((batch.bytes + 1) / 2)
	if err := l.commitApart(ctx, head); err != nil {
		return err
	}
	return l.commitApart(ctx, tail)
}

// leave is finish for a lane that has reached the goal alone.
func (m *meeting) leave(ctx context.Context, f *Feed) error {
	if err := m.finish(ctx, f); !errors.Is(err, side.ErrTooLarge) {
		return err
	}
	return nil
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
	m.shares = append(m.shares, own...)
	m.mu.Unlock()
	return m.end.pass(ctx, func() (err error) {
		if m.shares != nil {
			err = m.commit(ctx, f)
		}
		if err == nil && m.part.busy.Load() != nil {
			m.widening = newBarrier(len(m.part.lanes))
		}
		m.part.contention.met(len(m.part.lanes))
		m.part.meeting.Store(nil)
		return err
	})
}

// commit commits the shares, with all their repairs if those fit together. Finding out which do is slow, since a chain of
// rows that lacks its end is refused one link at a time. So that is done for a few, and not while the rest may be on their way.
func (m *meeting) commit(ctx context.Context, f *Feed) error {
	slices.SortFunc(m.shares, func(a, b share) int { return a.lane.number - b.lane.number })
	accuse := func(rows []side.Rejection) error { return f.giveUp(ctx, rows) }
	if slices.ContainsFunc(m.shares, func(s share) bool { return len(s.repairs) > 0 }) {
		err := m.commitTaking(ctx, maxOwed, func(rows []side.Rejection) error {
			if len(collisions(rows)) > 0 {
				return errCollided
			}
			return accuse(rows)
		})
		if !errors.Is(err, errCollided) && !errors.Is(err, side.ErrTooLarge) {
			return err
		}
	}
	if slices.ContainsFunc(m.shares, func(s share) bool { return s.grown }) {
		return m.commitTaking(ctx, 0, accuse)
	}
	return m.commitTaking(ctx, fewOwed, accuse)
}

// commitTaking commits each share's writes, and at most so many of its repairs.
func (m *meeting) commitTaking(ctx context.Context, repairs int, note func([]side.Rejection) error) (err error) {
	by := party{together: true}
	var writes []side.Change
	for _, s := range m.shares {
		by.lanes, writes = append(by.lanes, s.lane), append(append(writes, s.repairs[:min(len(s.repairs), repairs)]...), s.writes...)
	}
	m.taken = repairs
	m.refused, err = by.commitWithout(ctx, writes, m.goal, note)
	return err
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

// owe calls a meeting for the repairs that collided, and forgets the others.
func (l *lane) owe(repairs []side.Change, rejected []side.Rejection) {
	if len(l.part.lanes) == 1 {
		return
	}
	collided := collisions(rejected)
	for _, repair := range repairs {
		id := side.IDOf(repair.Table, repair.Key)
		if _, known := l.owed[id]; !collided[id] {
			delete(l.owed, id)
		} else if known || len(l.owed) < fewOwed || len(l.owed) < maxOwed && repair.Bytes() <= smallBytes {
			l.owed[id], l.owesMore = owed{repair, time.Now()}, l.owesMore || !known
		}
	}
	if len(collided) > 0 {
		l.part.call()
	}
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

// forgetOwed drops the repairs of keys that have been written, or are about to be.
func (l *lane) forgetOwed(changes []side.Change) {
	for i := 0; i < len(changes) && len(l.owed) > 0; i++ {
		delete(l.owed, side.IDOf(changes[i].Table, changes[i].Key))
	}
}

// keepOwed keeps, of the repairs that a meeting has tried, those that collided again.
func (l *lane) keepOwed(tried []side.Change, refused []side.Rejection) {
	collided := collisions(refused)
	l.forgetOwed(slices.DeleteFunc(tried, func(repair side.Change) bool { return collided[side.IDOf(repair.Table, repair.Key)] }))
}

// owedRows has the latest first, since rows that were asked about together are likely to need each other.
func (l *lane) owedRows() (repairs []side.Change) {
	maps.DeleteFunc(l.owed, func(_ side.RowID, o owed) bool { return time.Since(o.since) > owedTime })
	for _, o := range slices.SortedFunc(maps.Values(l.owed), func(a, b owed) int { return b.since.Compare(a.since) }) {
		repairs = append(repairs, o.Change)
	}
	return repairs
}
