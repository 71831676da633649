package schedule

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

type feed struct {
	Feed  plan.Feed         `json:"feed"`
	Lanes []plan.Checkpoint `json:"lanes"`
	// Edge is as in api.FeedOrder. Progress that was saved without one gets it once the feed has caught up.
	Edge        *side.Position `json:"edge"`
	EarlierEdge side.Position  `json:"earlier_edge,omitzero"`

	owner                   *worker
	lag, drainLag, proofAge reading
	// heldAt is when it last said that it waits only for the spool's cut, and movedAt that it had moved at all.
	heldAt, movedAt time.Time
}

// reading is an age that a feed reported. It grows while no report renews it.
type reading struct {
	age   time.Duration
	at    time.Time
	known bool
}

func (r *reading) renew(age *time.Duration) {
	if age != nil {
		*r = reading{age: *age, at: time.Now(), known: true}
	}
}

func (r reading) now(grace time.Duration) time.Duration {
	if silence := time.Since(r.at); silence > grace {
		return r.age + silence
	}
	return r.age
}

// stream names one stream of the standby (watch) or of the live side.
type stream struct {
	watch bool
	index int
}

func (f *feed) stream() stream { return stream{f.Feed.Watch, f.Feed.Stream} }

func (b *Board) layOutFeeds() {
	for _, f := range b.progress.Feeds {
		f.giveTo(nil)
	}
	b.progress.Feeds = nil
	for _, id := range b.Direction.Feeds() {
		f := &feed{Feed: id, Lanes: make([]plan.Checkpoint, max(len(b.Direction.Lanes(id)), 1))}
		if origin := b.State.Origin; !id.Watch {
			f.Edge = new(origin.Positions[id.Stream])
		} else if origin.Frozen != nil {
			f.Edge = new(origin.Frozen[id.Stream])
		}
		b.progress.Feeds = append(b.progress.Feeds, f)
	}
	b.indexFeeds()
}

func (b *Board) indexFeeds() {
	b.feeds, b.released = map[plan.Feed]*feed{}, nil
	for _, f := range b.progress.Feeds {
		f.lag.at, f.drainLag.at, f.proofAge.at = time.Now(), time.Now(), time.Now()
		b.feeds[f.Feed] = f
	}
}

// turn lays the feeds out for the other direction. Each stream's new readers
// start where its old ones had proven it, so no change goes unchecked.
func (b *Board) turn() {
	proven, origin, edges := b.proven(), b.State.Origin, side.Positions{}
	for _, f := range b.progress.Feeds {
		if f.Feed.Watch && f.Edge != nil {
			edges[f.Feed.Stream] = *f.Edge
		}
	}
	if r := b.State.Rescue; r != nil && r.Epoch != b.progress.Epoch { // It could not wait for the progress to be saved, which is of the direction before.
		proven, edges = map[stream]side.Position{}, nil
		for index, position := range r.Origin {
			proven[stream{false, index}] = position
		}
		proven[stream{watch: true}] = origin.Positions[0]
	}
	b.progress.Epoch = b.State.Epoch
	b.layOutFeeds()
	for _, f := range b.progress.Feeds {
		start := plan.Checkpoint{Proven: proven[stream{!f.Feed.Watch, f.Feed.Stream}]}
		if !f.Feed.Watch {
			start.Cursor = side.Cursor{Generation: origin.Generation, Position: origin.Positions[f.Feed.Stream]}
			start.Proven, f.EarlierEdge = side.Earlier(start.Proven, start.Cursor.Position), edges[f.Feed.Stream]
		}
		for i := range f.Lanes {
			f.Lanes[i] = start
		}
	}
}

// learnEdges gives the watches of a target that was left behind the positions at which it has since been closed.
func (b *Board) learnEdges() {
	for _, f := range b.progress.Feeds {
		if edge, closed := b.State.Origin.Frozen[f.Feed.Stream]; closed && f.Feed.Watch {
			f.Edge = &edge
		}
	}
}

// proven returns the position up to which each stream has been checked.
func (b *Board) proven() map[stream]side.Position {
	proven := map[stream]side.Position{}
	for _, f := range b.progress.Feeds {
		for _, lane := range f.Lanes {
			if least, ok := proven[f.stream()]; !ok || lane.Proven.Before(least) {
				proven[f.stream()] = lane.Proven
			}
		}
	}
	return proven
}

// findFront works out how far every lane has come, for the tasks that wait
// on replay: a copy holds its chunks, and a sweep its suspects.
func (b *Board) findFront() {
	if len(b.progress.Tasks) == 0 {
		b.front = nil
		return
	}
	b.front = &plan.Front{Generation: b.State.Generation, Positions: side.Positions{}}
	for _, f := range b.progress.Feeds {
		if f.Feed.Watch {
			continue
		}
		for _, lane := range f.Lanes {
			b.front.Generation = min(b.front.Generation, lane.Cursor.Generation)
			if least, ok := b.front.Positions[f.Feed.Stream]; !ok || lane.Cursor.Position.Before(least) {
				b.front.Positions[f.Feed.Stream] = lane.Cursor.Position
			}
		}
	}
}

// Proven returns the positions up to which each side's streams have been checked.
func (b *Board) Proven() map[side.Role]side.Positions {
	b.mu.Lock()
	defer b.mu.Unlock()
	sides := map[side.Role]side.Positions{side.Source: {}, side.Target: {}}
	for s, position := range b.proven() {
		role := b.State.Live
		if s.watch {
			role = role.Other()
		}
		sides[role][s.index] = position
	}
	return sides
}

// Searched returns the positions up to which the standby's foreign writes have been checked.
func (b *Board) Searched() side.Positions {
	b.mu.Lock()
	defer b.mu.Unlock()
	searched := side.Positions{}
	for _, f := range b.progress.Feeds {
		if f.Feed.Watch {
			searched[f.Feed.Stream] = side.Later(f.Lanes[0].Proven, f.Lanes[0].Cursor.Position)
		}
	}
	return searched
}

// Checkpoints returns those of replay's lanes, or none unless they are of an epoch.
func (b *Board) Checkpoints(epoch uint64) (lanes []plan.Checkpoint) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, f := range b.progress.Feeds {
		if !f.Feed.Watch && b.progress.Epoch == epoch {
			lanes = append(lanes, f.Lanes...)
		}
	}
	return lanes
}

// Restart sets where the watch of a standby shard, and any of its lanes, go on
// from. It does nothing unless the job is still to be done.
func (b *Board) Restart(job uint64, shard int, watchFrom side.Position, cursors side.Cursors) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, ok := b.State.Job(job); !ok || b.State.Stage != plan.Running {
		return
	}
	watch := b.feeds[plan.Feed{Watch: true, Stream: shard}]
	watch.Lanes[0], watch.Edge = plan.Checkpoint{Proven: watchFrom}, &watchFrom
	for lane, cursor := range cursors {
		f := b.feeds[b.Direction.FeedOf(lane)]
		f.Lanes[lane.Index%len(f.Lanes)] = plan.Checkpoint{Cursor: cursor, Proven: cursor.Position}
		// A stream that has lost data gives out its positions again.
		if f.Edge != nil && cursor.Position.Before(*f.Edge) {
			f.Edge = &cursor.Position
		}
	}
}

// Unwatched returns the position after which a standby shard's foreign writes may
// not be on record, unless that is not known.
func (b *Board) Unwatched(shard int) (after side.Position, known bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f := b.feeds[plan.Feed{Watch: true, Stream: shard}]
	if f == nil || f.Edge == nil {
		return after, false
	}
	return side.Later(f.Lanes[0].Proven, *f.Edge), true
}

func (b *Board) takeFeedReports(w *worker, report api.Report) (faults []Fault) {
	if report.Generation != b.State.Generation {
		return nil
	}
	for _, r := range report.Feeds {
		f := b.feeds[r.Feed]
		if f != nil && f.owner == nil {
			f.giveTo(w)
		}
		if f == nil || f.owner != w || len(r.Lanes) != len(f.Lanes) || b.waits(f) {
			continue
		}
		for i, lane := range r.Lanes {
			if f.Lanes[i].Cursor.Behind(lane.Cursor) {
				f.Lanes[i].Cursor = lane.Cursor
			}
			if b.State.Switch == nil {
				f.Lanes[i].Proven = side.Later(f.Lanes[i].Proven, lane.Proven)
			}
		}
		if f.Edge == nil && f.Feed.Watch && r.ProofAge != nil {
			f.Edge = new(f.Lanes[0].Proven)
		}
		f.lag.renew(r.Lag)
		if f.drainLag.renew(r.Lag); r.Lag != nil && r.SpoolLag != nil && *r.SpoolLag < *r.Lag {
			f.drainLag.renew(r.SpoolLag)
		}
		if r.Moved {
			f.movedAt = time.Now()
		}
		f.proofAge.renew(r.ProofAge)
		if r.Held {
			f.heldAt = time.Now()
		}
		// A worker that is behind the checkpoints may want a part of the stream that has been let go.
		if r.Fault != nil && !plan.LeastProven(r.Lanes).Before(plan.LeastProven(f.Lanes)) {
			faults = append(faults, Fault{Fault: *r.Fault, Generation: report.Generation})
		}
	}
	return faults
}

// waits reports whether a feed must not run, because one of its shards is being reset.
func (b *Board) waits(f *feed) bool {
	switch {
	case f.Feed.Watch:
		return b.State.Resetting(f.Feed.Stream)
	case f.Feed.Slice.Of > 0:
		return b.State.Resetting(f.Feed.Slice.Part)
	}
	for shard := range b.Direction.Standby.Layout().Shards {
		if b.State.Resetting(shard) {
			return true
		}
	}
	return false
}

func (b *Board) feedOrders(w *worker) []api.FeedOrder {
	var orders []api.FeedOrder
	pressing := len(w.feeds) > 0 && b.pressing()
	for _, f := range w.feeds {
		if !b.waits(f) {
			orders = append(orders, api.FeedOrder{
				Feed: f.Feed, Lanes: slices.Clone(f.Lanes), Edge: f.Edge, EarlierEdge: f.EarlierEdge, Release: b.released[f.stream()],
				Pressed: pressing || f.wantsProof(),
			})
		}
	}
	return orders
}

// Ask sends a question to the worker that has its lane, and reports whether there is one.
func (b *Board) Ask(question api.Question) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.State.Working() {
		return false
	}
	f := b.feeds[b.Direction.FeedOf(question.Lane)]
	if f == nil || f.owner == nil {
		return false
	}
	f.owner.questions = append(f.owner.questions, question)
	return true
}

// orphanTime covers a worker's silence and the opening of the log. After it, a transaction that seems abandoned may be its successor's, on a slow link.
const orphanTime = 2 * silenceLimit

// Replication is how the feeds are doing.
type Replication struct {
	// Lag and ProofAge are the worst of any feed. They are only lower bounds
	// while some feeds are Unheard: yet to catch up for the first time.
	Lag, ProofAge time.Duration
	Unheard       int
	// DrainLag is the part of Lag that a pause would have to drain. A freeze ends the wait for the spool's cut.
	DrainLag time.Duration
	// Still is the longest that a feed of replay has not moved.
	Still time.Duration
	// Orphaned says that the worker of such a feed has just fallen silent, or been replaced.
	Orphaned bool
	// Starting counts the feeds of replay whose lag is not known yet.
	Starting int
	// SearchAge is how far the search for foreign writes is behind.
	SearchAge time.Duration
	Replay    api.Replay
}

// Replication sums up the feeds.
func (b *Board) Replication() Replication {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := Replication{Replay: b.replay}
	grace := 4 * b.interval()
	for _, f := range b.progress.Feeds {
		if f.Feed.Watch {
			r.SearchAge = max(r.SearchAge, f.lag.now(grace))
		} else if r.Lag = max(r.Lag, f.lag.now(grace)); !f.lag.known {
			r.Starting++
		}
		if !f.Feed.Watch {
			r.DrainLag, r.Still = max(r.DrainLag, f.drainLag.now(grace)), max(r.Still, time.Since(f.movedAt))
			r.Orphaned = r.Orphaned || f.lag.known && time.Since(f.lag.at) > grace && time.Since(f.lag.at) < grace+orphanTime
		}
		r.ProofAge = max(r.ProofAge, f.proofAge.now(grace))
		if !f.proofAge.known {
			r.Unheard++
		}
	}
	return r
}
