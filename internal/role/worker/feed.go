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
	// Each sample in a lull costs every lane a batch. This comes just before an idle lane's fourth, and so takes its place.
	lullSampleInterval = 3750 * time.Millisecond
)

// feed runs one feed under one generation, and under those after it that only settle tables.
type feed struct {
	routine
	id               plan.Feed
	scope            *scope
	state            *plan.State
	orders           *replay.Orders
	counts           *replay.Counts
	hot              *sketch
	copying          *atomic.Bool
	rereads          replay.Rereads
	lag, near, proof replay.Gauge
	lull             side.Lull
	outlast          replay.Outlaster
	sizes            replay.Sizes
	// held is that of the next report.
	held atomic.Bool
	// edge is the latest order's.
	edge        atomic.Pointer[side.Position]
	earlierEdge side.Position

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
			f = &feed{id: order.Feed, scope: w.scope, state: w.state, counts: &w.counts, hot: &w.hot, copying: &w.copying, checkpoints: order.Lanes, earlierEdge: order.EarlierEdge}
			w.feeds[order.Feed], f.orders = f, replay.NewOrders(w.state)
			f.reached, f.outlast = f.slowest(), f.outlaster(ctx, w)
			f.rereads.Pacer, f.rereads.Spent = &w.pacer, w.spend
			f.edge.Store(order.Edge)
			f.start(ctx, w, f.id.Name(f.state.Live), f.run)
		}
		f.edge.Store(order.Edge)
		f.release(order.Release)
		f.press(order.Pressed)
	}
}

// settleFeeds has the lanes go on under a state that OnlySettles their last, since opening the log again costs seconds of lag.
// A watch starts again. No cursor shows when it took up the orders, so what it has passed under the old ones must not count.
func (w *worker) settleFeeds(state *plan.State) {
	for id, f := range w.feeds {
		if id.Watch {
			f.stop()
			delete(w.feeds, id)
			continue
		}
		f.orders.Follow(state)
		f.mu.Lock()
		if f.lanes != nil {
			f.lanes.Stamp()
		}
		f.mu.Unlock()
	}
}

// outlaster lets the lanes of one part fail while the others go on. The feed is not cut
// off meanwhile, since they try again by themselves, and no new feed could begin without them.
func (f *feed) outlaster(ctx context.Context, w *worker) replay.Outlaster {
	direction := f.scope.checker.Direction
	lanes, layout := direction.Lanes(f.id), direction.Standby.Layout()
	if len(lanes) == 0 || layout.PartOf(lanes[0].Index) == layout.PartOf(lanes[len(lanes)-1].Index) {
		return nil
	}
	return func(err error) {
		f.fail(ctx, w, f.id.Name(f.state.Live), err)
		f.loop.Progress()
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
	request.Stream, request.Slice, request.Lull = f.id.Stream, f.id.Slice, &f.lull
	f.lull.Stir()
	log, err := f.openSpooled(ctx, from, request)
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

// lulled is a log that tells its lull of each batch.
type lulled struct {
	side.Log
	lull *side.Lull
}

func (l lulled) Next(ctx context.Context) (side.LogBatch, error) {
	batch, err := l.Log.Next(ctx)
	if err == nil {
		l.lull.Give(batch)
	}
	return batch, err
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
		return edge != nil && edge.Before(p) == f.id.Watch && f.earlierEdge.Before(p)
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
		return nil, fmt.Errorf("read replay's positions on the closed side: %s", err.Error())
	}
	request.Farthest = func(context.Context) (side.Position, error) { return stored, nil }
	f.mu.Lock()
	applied = max(applied, bookmark.Applied(f.checkpoints), f.state.Bookmark)
	f.mu.Unlock()
	return bookmark.Open(ctx, from, request, stored, applied)
}

// prepare sets up a try from where the last one came to.
func (f *feed) prepare() (request side.LogRequest, read func(context.Context, side.Log) error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.gather()
	checker := f.scope.checker
	if checker.Outlast = f.outlast; f.id.Watch {
		f.watch = verify.NewWatch(checker, f.state, f.id.Stream, f.checkpoints[0].Proven)
		if edge := f.edge.Load(); edge != nil {
			f.watch.Edge = *edge
		}
		return side.LogRequest{After: f.checkpoints[0].Proven}, f.watch.Run
	}
	checker.Convict = f.convict
	config := replay.Config{
		Direction: checker.Direction, Feed: f.id, State: f.state, Orders: f.orders, Checkpoints: slices.Clone(f.checkpoints),
		Accuse: checker.Accuse, Lag: &f.lag, Counts: f.counts, Copying: f.copying, Rereads: &f.rereads, Outlast: f.outlast, Sizes: &f.sizes,
	}
	f.followers = nil
	for _, checkpoint := range f.checkpoints {
		follower := verify.NewFollower(checker, f.id.Stream, replay.BatchBytes(len(f.checkpoints)), checkpoint.Proven, f.orders.Unsettled)
		f.followers, config.Followers = append(f.followers, follower), append(config.Followers, sampled{follower, f.hot})
	}
	f.lanes = replay.NewFeed(config)
	for _, ask := range f.early {
		ask()
	}
	f.early = nil
	return side.LogRequest{After: f.lanes.Start(), Replayed: f.lanes.Replayed}, f.lanes.Run
}

// convict leaves out the versions from before the side became live. Replay did not write them, and the other side may have later ones.
func (f *feed) convict(ctx context.Context, wrong []plan.WrongVersion) error {
	if edge := f.edge.Load(); edge != nil {
		wrong = slices.DeleteFunc(wrong, func(v plan.WrongVersion) bool { return !edge.Before(v.Position) })
	}
	if len(wrong) == 0 {
		return nil
	}
	return f.scope.checker.Convict(ctx, wrong)
}

// gather brings the checkpoints up to the latest try.
func (f *feed) gather() {
	if f.watch != nil {
		f.checkpoints[0].Cursor.Position, f.checkpoints[0].Proven = f.watch.Progress()
		f.lag.Reach(f.checkpoints[0].Cursor.Position)
	}
	if f.lanes != nil {
		for i, cursor := range f.lanes.Cursors() {
			f.checkpoints[i] = plan.Checkpoint{Cursor: cursor, Proven: side.Earlier(f.followers[i].Proven(), cursor.Position)}
		}
	}
	replay.ShareProof(f.scope.checker.Direction, f.id, f.checkpoints)
}

func (f *feed) hasten(haste plan.Haste) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.lanes != nil {
		f.lanes.Hasten(haste)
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

func (f *feed) press(pressed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, follower := range f.followers {
		follower.Press(pressed)
	}
}

// overdue returns a proof's age without the time for which the lanes have chosen to put off reading back.
func (f *feed) overdue(age time.Duration) time.Duration {
	var delay time.Duration
	for _, follower := range f.followers {
		delay = max(delay, follower.Delay())
	}
	return age - delay
}

// sample feeds the gauges. While the head cannot be read, they only rise.
func (f *feed) sample(ctx context.Context, from side.Side) error {
	gauges, interval := []*replay.Gauge{&f.proof, &f.lag, &f.near}, lagSampleInterval
	if f.id.Watch {
		interval = watchSampleInterval
	}
	for {
		for _, gauge := range gauges {
			gauge.Ask()
		}
		headCtx, cancel := context.WithTimeout(ctx, callTimeout)
		head, err := from.Head(headCtx, f.id.Stream)
		cancel()
		if err != nil {
			f.lull.Stir()
		} else {
			f.lull.Want(head)
			for _, gauge := range gauges {
				gauge.Sample(head)
			}
		}
		if err := retry.Sleep(ctx, interval); err != nil {
			return err
		}
		side.Rest(ctx, f.lull.Lasts(), lullSampleInterval-interval)
	}
}

func (f *feed) report() api.FeedReport {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.gather()
	f.proof.Reach(plan.LeastProven(f.checkpoints))
	report := api.FeedReport{Feed: f.id, Lanes: slices.Clone(f.checkpoints), Lag: f.lag.Age(), SpoolLag: f.near.Age(), ProofAge: f.proof.Age(), Fault: f.fault.Swap(nil), Held: f.held.Swap(false)}
	reached, idle := f.reached, report.ProofAge != nil && f.overdue(*report.ProofAge) < troubleTime && !f.failedWithin(failureMemory)
	f.reached = f.slowest()
	report.Reread = rereadReport(f.rereads.Look())
	report.Health = f.health(f.reached != reached || idle || report.Held)
	return report
}

// slowest returns how far the slowest lanes have replayed, and have proven.
func (f *feed) slowest() [2]side.Position {
	if f.id.Watch { // Its search goes on while a read hangs.
		return [2]side.Position{1: f.checkpoints[0].Proven}
	}
	last := slices.MinFunc(f.checkpoints, func(a, b plan.Checkpoint) int { return a.Cursor.Position.Compare(b.Cursor.Position) })
	return [2]side.Position{last.Cursor.Position, plan.LeastProven(f.checkpoints)}
}

// behind reports whether a feed has been short of its stream's head for long. A
// call that hangs shows so before it fails.
func (f *feed) behind(r api.FeedReport) bool {
	if r.ProofAge == nil {
		return time.Since(f.began) > troubleTime
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.overdue(*r.ProofAge) > troubleTime || !f.id.Watch && r.Lag != nil && *r.Lag > troubleTime
}

// ask passes each suspect to its lane's follower, if this worker has the question's feed. The leader does not know which tables have been widened.
func (w *worker) ask(question api.Question) {
	f := w.feeds[w.scope.checker.Direction.FeedOf(question.Lane)]
	if f == nil {
		return
	}
	ask := func() {
		byLane := map[int][]plan.Suspect{}
		for _, s := range question.Suspects {
			t := f.scope.sides.Table(s.Table)
			if t == nil {
				return
			}
			lane := f.lanes.LaneOf(t, s.Key)
			byLane[lane] = append(byLane[lane], s)
		}
		answer := api.Answer{ID: question.ID}
		for lane, suspects := range byLane {
			if lane < 0 || lane >= len(f.followers) { // the leader has another plan
				return
			}
			f.lanes.Asked(lane)
			f.followers[lane].Try(suspects, f.scope.sides.Table, func(verdicts []plan.Verdict) {
				w.mu.Lock()
				defer w.mu.Unlock()
				if answer.Verdicts = append(answer.Verdicts, verdicts...); len(answer.Verdicts) == len(question.Suspects) {
					w.answers = append(w.answers, answer)
					w.news.Raise()
				}
			})
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.followers) == 0 {
		f.early = append(f.early, ask)
	} else {
		ask()
	}
}
