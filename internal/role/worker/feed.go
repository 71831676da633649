package worker

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/bookmark"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/verify"
)

// A feed samples its stream's head this often, to measure lag and the proof's age.
const (
	lagSampleInterval   = 100 * time.Millisecond
	watchSampleInterval = 500 * time.Millisecond
)

// feed runs one feed under one generation.
type feed struct {
	routine
	id         plan.Feed
	scope      *scope
	state      *plan.State
	counts     *replay.Counts
	hot        *sketch
	lag, proof replay.Gauge
	// edge is the latest order's.
	edge atomic.Pointer[side.Position]

	mu          sync.Mutex
	checkpoints []plan.Checkpoint
	// reached is what slowest gave at the last report.
	reached [2]side.Position
	// early has the questions that came before the first try.
	early []func()
	// These are of the latest try.
	log       side.Log
	lanes     *replay.Feed
	followers []*verify.Follower
	watch     *verify.Watch
}

func (w *worker) obeyFeeds(ctx context.Context, orders []api.FeedOrder) {
	for id, f := range w.feeds {
		if !slices.ContainsFunc(orders, func(order api.FeedOrder) bool { return order.Feed == id && !f.outrun(order) }) {
			f.stop()
			delete(w.feeds, id)
		}
	}
	for _, order := range orders {
		f := w.feeds[order.Feed]
		if f == nil {
			f = &feed{id: order.Feed, scope: w.scope, state: w.state, counts: &w.counts, hot: &w.hot, checkpoints: order.Lanes}
			w.feeds[order.Feed] = f
			f.reached = f.slowest()
			f.edge.Store(order.Edge)
			f.start(ctx, w, f.id.Name(f.state.Live), f.run)
		}
		f.edge.Store(order.Edge)
		f.release(order.Release)
	}
}

// outrun reports whether another worker has had the feed meanwhile and taken it
// further. The stream may no longer reach back to where this one stands.
func (f *feed) outrun(order api.FeedOrder) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return plan.LeastProven(f.checkpoints).Before(plan.LeastProven(order.Lanes))
}

func (f *feed) run(ctx context.Context) error {
	direction := f.scope.checker.Direction
	from := direction.Live
	if f.id.Watch {
		from = direction.Standby
	}
	request, read := f.prepare()
	request.Stream, request.Slice = f.id.Stream, f.id.Slice
	log, err := f.open(ctx, from, request)
	if err != nil {
		return plan.Blame(err, !f.id.Watch, f.id.Stream)
	}
	defer log.Close()
	f.setLog(log)
	defer f.setLog(nil)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return read(ctx, f.recording(log)) })
	group.Go(func() error { return f.sample(ctx, from) })
	return group.Wait()
}

// recording has a log put its foreign writes on record. Replay has some too: it starts
// with what its side took, while on standby, after the last watch had stopped reading.
func (f *feed) recording(log side.Log) side.Log {
	role := f.state.Live
	if f.id.Watch {
		role = role.Other()
	}
	retried := func(change *side.Change) bool { return !f.state.Skips(role, f.id.Stream, change) }
	precedes := func(change *side.Change) bool { return f.state.Precedes(role, f.id.Stream, change) }
	foreign := func(p side.Position) bool {
		edge := f.edge.Load()
		return edge != nil && edge.Before(p) == f.id.Watch
	}
	return verify.ForeignLog{Log: log, Side: role, Stream: f.id.Stream, Record: f.scope.recordForeign, Foreign: foreign, Precedes: precedes, Retried: retried}
}

// open opens the feed's log. For replay, that must be the history which the standby's cursors belong to.
func (f *feed) open(ctx context.Context, from side.Side, request side.LogRequest) (side.Log, error) {
	if f.id.Watch || from.As.Bookmarker == nil {
		return from.OpenLog(ctx, request)
	}
	stored, applied, err := bookmark.Farthest(ctx, f.scope.checker.Direction.Standby, f.id.Stream, f.state.OldestCursors())
	if err != nil { // it is not the live side's, and must not be blamed on it
		return nil, fmt.Errorf("read the standby's cursors: %s", err.Error())
	}
	request.Farthest = func(context.Context) (side.Position, error) { return stored, nil }
	return bookmark.Open(ctx, from, request, stored, max(applied, bookmark.Applied(f.checkpoints), f.state.Bookmark))
}

// prepare sets up a try from where the last one came to.
func (f *feed) prepare() (request side.LogRequest, read func(context.Context, side.Log) error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.gather()
	checker := f.scope.checker
	if f.id.Watch {
		f.watch = verify.NewWatch(checker, f.state, f.id.Stream, f.checkpoints[0].Proven)
		return side.LogRequest{After: f.watch.Proven()}, f.watch.Run
	}
	config := replay.Config{
		Direction: checker.Direction, Feed: f.id, State: f.state, Checkpoints: slices.Clone(f.checkpoints),
		Accuse: checker.Accuse, Lag: &f.lag, Counts: f.counts,
	}
	unsettled := f.state.Unsettled()
	f.followers = nil
	for _, checkpoint := range f.checkpoints {
		follower := verify.NewFollower(checker, f.id.Stream, replay.BatchBytes(len(f.checkpoints)), checkpoint.Proven, unsettled)
		f.followers, config.Followers = append(f.followers, follower), append(config.Followers, sampled{follower, f.hot})
	}
	for _, ask := range f.early {
		ask()
	}
	f.lanes, f.early = replay.NewFeed(config), nil
	return side.LogRequest{After: f.lanes.Start(), Replayed: f.lanes.Replayed}, f.lanes.Run
}

// gather brings the checkpoints up to the latest try.
func (f *feed) gather() {
	if f.watch != nil {
		f.checkpoints[0].Proven = f.watch.Proven()
	}
	if f.lanes != nil {
		for i, cursor := range f.lanes.Cursors() {
			f.checkpoints[i] = plan.Checkpoint{Cursor: cursor, Proven: side.Earlier(f.followers[i].Proven(), cursor.Position)}
		}
	}
}

func (f *feed) setLog(log side.Log) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.log = log
}

func (f *feed) release(p side.Position) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.log != nil && p != (side.Position{}) {
		f.log.Release(p)
	}
}

// sample feeds the gauges. While the head cannot be read, they only rise.
func (f *feed) sample(ctx context.Context, from side.Side) error {
	gauges, interval := []*replay.Gauge{&f.proof, &f.lag}, lagSampleInterval
	if f.id.Watch {
		gauges, interval = gauges[:1], watchSampleInterval
	}
	for {
		for _, gauge := range gauges {
			gauge.Ask()
		}
		headCtx, cancel := context.WithTimeout(ctx, callTimeout)
		head, err := from.Head(headCtx, f.id.Stream)
		cancel()
		for _, gauge := range gauges {
			if err == nil {
				gauge.Sample(head)
			}
		}
		if err := retry.Sleep(ctx, interval); err != nil {
			return err
		}
	}
}

func (f *feed) report() api.FeedReport {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.gather()
	f.proof.Reach(plan.LeastProven(f.checkpoints))
	report := api.FeedReport{Feed: f.id, Lanes: slices.Clone(f.checkpoints), Lag: f.lag.Age(), ProofAge: f.proof.Age(), Fault: f.fault.Swap(nil)}
	reached, idle := f.reached, report.ProofAge != nil && *report.ProofAge < troubleTime && !f.failedWithin(failureMemory)
	f.reached = f.slowest()
	report.Health = f.health(f.reached != reached || idle)
	return report
}

// slowest returns how far the slowest lanes have replayed, and have proven.
func (f *feed) slowest() [2]side.Position {
	last := slices.MinFunc(f.checkpoints, func(a, b plan.Checkpoint) int { return a.Cursor.Position.Compare(b.Cursor.Position) })
	return [2]side.Position{last.Cursor.Position, plan.LeastProven(f.checkpoints)}
}

// behind reports whether a feed has been short of its stream's head for long. A
// call that hangs shows so before it fails.
func (f *feed) behind(r api.FeedReport) bool {
	if r.ProofAge == nil {
		return time.Since(f.began) > troubleTime
	}
	return *r.ProofAge > troubleTime
}

// ask passes a question to its lane's follower, if this worker has it.
func (w *worker) ask(question api.Question) {
	f := w.feeds[w.scope.checker.Direction.FeedOf(question.Lane)]
	if f == nil {
		return
	}
	ask := func() {
		f.followers[question.Lane.Index%len(f.followers)].Try(question.Suspects, f.scope.sides.Table, func(verdicts []plan.Verdict) {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.answers = append(w.answers, api.Answer{ID: question.ID, Verdicts: verdicts})
			w.news.Raise()
		})
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.followers) == 0 {
		f.early = append(f.early, ask)
	} else {
		ask()
	}
}
