package replay

import (
	"context"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/core/side"
)

// This file keeps each commit within side.Layout.MostVersions, and a part's lanes within one such commit of each other.
// Only then can a meeting take them all to one position at once. See journal/a-lane-could-not-reach-its-meeting.md.

// stride is how far one commit can take a lane from its cursor.
type stride struct {
	most int
	// end is nil while all that the lane has been given fits. No lane of the part passes it.
	end atomic.Pointer[side.Position]

	mu sync.Mutex
	// versions are those from the cursor to given, and count has the first counted of them.
	cursor, given side.Position
	versions      []side.Change
	count         *side.Versions
	counted       int
	// granted is how far the part's lanes may have gone already.
	granted side.Position
}

// add takes in a segment, before any lane of the part is given its stretch of the log. It reports whether the end has moved.
func (s *stride) add(next segment) (moved bool) {
	if s.most == 0 {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range next.changes {
		if c := &next.changes[i]; c.Table.EveryVersion && s.cursor.Before(c.Position) {
			s.versions = append(s.versions, *c)
		}
	}
	s.given = next.through
	return s.end.Load() == nil && s.measure()
}

// pass follows the lane's cursor, and reports whether the end has moved.
func (s *stride) pass(cursor side.Position) (moved bool) {
	if s.most == 0 {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cursor = cursor
	passed := sort.Search(len(s.versions), func(i int) bool { return cursor.Before(s.versions[i].Position) })
	if passed == 0 {
		return false
	}
	clear(s.versions[:passed])
	s.versions, s.count, s.counted = s.versions[passed:], nil, 0
	return s.measure()
}

func (s *stride) measure() (moved bool) {
	if s.counted < len(s.versions) {
		if s.counted == 0 {
			s.count = side.NewVersions(s.most)
		}
		if s.counted += fitting(s.count, s.versions[s.counted:]); s.counted < len(s.versions) {
			s.granted = side.Later(s.granted, endBefore(s.versions, s.counted))
			s.end.Store(new(s.granted))
			return true
		}
	}
	s.granted = s.given
	return s.end.Swap(nil) != nil
}

// horizon is the furthest that each of the part's lanes can come in one commit, or nil if they can all take what they have been given.
func (p *part) horizon() (at *side.Position) {
	for _, l := range p.lanes {
		if end := l.stride.end.Load(); end != nil && (at == nil || end.Before(*at)) {
			at = end
		}
	}
	return at
}

// atHorizon reports whether the lane must wait for another's versions.
func (l *lane) atHorizon() bool {
	at := l.part.horizon()
	return at != nil && !l.read.Before(*at)
}

// take returns the lane's next batch, if it has one short of the horizon.
func (l *lane) take() (batch segment, ok bool) {
	if l.atHorizon() {
		return batch, false
	}
	batch, ok = l.queue.take()
	// The horizon is read only now, since it may have come with the batch.
	if at := l.part.horizon(); ok && at != nil && at.Before(batch.through) {
		head, tail := batch.cut(side.Later(*at, l.read))
		l.queue.putBack(tail)
		return head, true
	}
	return batch, ok
}

// shedVersions commits the start of a lane's share of a meeting, until the rest fits one commit.
// There is such a start only if an earlier release left the lanes further apart than the horizon allows.
func (l *lane) shedVersions(ctx context.Context, batch segment) (rest segment, _ error) {
	for l.stride.most > 0 {
		n := fitting(side.NewVersions(l.stride.most), batch.changes)
		if n == len(batch.changes) {
			break
		}
		head, tail := batch.cut(endBefore(batch.changes, n))
		if len(tail.changes) == 0 {
			break
		} else if err := l.commitApart(ctx, head); err != nil {
			return tail, err
		}
		batch = tail
	}
	return batch, nil
}

// fitting counts changes until one does not fit, and returns how many did.
func fitting(count *side.Versions, changes []side.Change) int {
	for i := range changes {
		if c := &changes[i]; c.Table.EveryVersion && !count.Add(c.Table, c.Key, c.Row) {
			return i
		}
	}
	return len(changes)
}

// endBefore is where to stop short of the change at n: at the end of a transaction, if one comes first.
// The live side may not have held all its rules in the middle of one.
func endBefore(changes []side.Change, n int) side.Position {
	for i := n - 1; i >= 0; i-- {
		if commit := changes[i].Position.Commit; commit != changes[n].Position.Commit {
			return side.EndOf(commit)
		}
	}
	return changes[n-1].Position
}
