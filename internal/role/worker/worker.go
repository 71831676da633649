// Package worker is the role that moves and checks rows. A worker runs the
// feeds and tasks that the leading control node orders, and keeps nothing.
//
// One goroutine reports and takes orders. Each feed and each task has its own,
// which starts again after a failure.
package worker

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/idle"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle"
	"github.com/tidemark/tidemark/internal/core/witness"
)

const (
	// A database reads a range one page at a time, so it takes more ranges at once to keep its disks busy.
	defaultSlots, databaseSlots = 4, 8
	// A worker that has had no orders for orphanTime stops its work, which would
	// only get in the way of whoever has it now.
	orphanTime = 4 * time.Second
	// callTimeout bounds a heartbeat, and openTimeout the opening of the sides.
	callTimeout = 2 * time.Second
	openTimeout = 30 * time.Second
	// failurePause is the time between a failed heartbeat and the next.
	failurePause = 100 * time.Millisecond
	// accuseSuspects bounds one accusation.
	accuseSuspects = 4096
)

// Config is what a worker needs.
type Config struct {
	// Name is unique in the cluster.
	Name string
	// Slots is how many ranges the worker copies or sweeps at once. 0 picks it.
	Slots   int
	Control api.Caller
	Open    side.Opener
}

type worker struct {
	Config
	instance       string
	pacer          throttle.Pacer
	counts         replay.Counts
	checked, paced atomic.Int64
	pacedTime      atomic.Int64
	hot            sketch
	witnesses      witness.Witnesses
	copying        atomic.Bool
	// news asks for a report ahead of time.
	news    chansync.Signal
	running sync.WaitGroup

	// These belong to the reporting goroutine.
	state    *plan.State
	revision int64
	link     *link
	scope    *scope
	feeds    map[plan.Feed]*feed
	tasks    map[uint64]*task
	runs     uint64

	mu      sync.Mutex
	answers []api.Answer
	failure string
}

// Run runs a worker until ctx ends.
func Run(ctx context.Context, config Config) error {
	w := &worker{
		Config: config, instance: rand.Text(), news: chansync.NewSignal(),
		state: &plan.State{}, feeds: map[plan.Feed]*feed{}, tasks: map[uint64]*task{},
		hot: sketch{since: time.Now(), counts: map[sampledKey]int{}},
	}
	defer w.running.Wait()
	defer w.leave()
	for ordered := time.Now(); ctx.Err() == nil; {
		orders, err := w.heartbeat(ctx)
		if err == nil {
			ordered = time.Now()
			w.witnesses.Hear(orders.Reigns)
			w.obey(ctx, orders)
		} else if time.Since(ordered) > orphanTime {
			w.stopAll()
		}
		if err != nil {
			w.fail(ctx, "take orders", err)
			orders.Interval = failurePause
		}
		select {
		case <-time.After(orders.Interval):
		case <-w.news:
		case <-ctx.Done():
		}
	}
	return nil
}

// slotsFor returns how many tasks to run at once between some sides, which are nil until they are open.
func (w *worker) slotsFor(sides *plan.Sides) int {
	if sides != nil && sides.Source.Layout().Nodes == 0 {
		return cmp.Or(w.Slots, min(databaseSlots, 2*runtime.GOMAXPROCS(0)+2))
	}
	return cmp.Or(w.Slots, min(defaultSlots, runtime.GOMAXPROCS(0)+2))
}

func (w *worker) heartbeat(ctx context.Context) (api.Orders, error) {
	var sides *plan.Sides
	if w.scope != nil {
		sides = w.scope.sides
	}
	report := api.Report{
		Worker: w.Name, Instance: w.instance, Slots: w.slotsFor(sides),
		StateRevision: w.revision, Migration: w.state.Migration, Generation: w.state.Generation,
		Replay:  api.Replay{Changes: w.counts.Changes.Swap(0), Writes: w.counts.Writes.Swap(0), CheckedBytes: w.checked.Swap(0)},
		Opening: w.scope == nil, PacedBytes: w.paced.Swap(0), Room: idle.Room(), Hot: w.hot.take(), Reigns: w.witnesses.Reigns(),
	}
	report.PacedTime = time.Duration(w.pacedTime.Swap(0))
	report.AwaitedReplay = w.scope != nil && w.scope.tracker.Awaited()
	troubled := false
	for _, f := range w.feeds {
		r := f.report()
		report.Feeds, troubled = append(report.Feeds, r), troubled || f.failing() || f.behind(r)
	}
	for _, t := range w.tasks {
		report.Tasks, troubled = append(report.Tasks, t.report()), troubled || t.failing()
	}
	if w.link != nil {
		if silent := w.link.silent.Load(); silent != nil {
			report.Silent = *silent
		}
		if report.Unreached = int(w.link.unreached.Load()); troubled {
			w.link.trouble.Raise()
		}
	}
	w.mu.Lock()
	report.Answers, report.Error = w.answers, w.failure
	w.answers, w.failure = nil, ""
	w.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return api.Heartbeat.Do(ctx, w.Control, report)
}

func (w *worker) obey(ctx context.Context, orders api.Orders) {
	if orders.StateRevision < w.revision {
		// A control node that has yet to learn that it no longer leads.
		return
	}
	if orders.State != nil {
		if orders.State.OnlySettles(w.state) {
			w.settleFeeds(orders.State)
		} else if orders.State.Migration != w.state.Migration || orders.State.Generation != w.state.Generation {
			w.obeyFeeds(ctx, nil)
		}
		w.state, w.revision = orders.State, orders.StateRevision
		w.copying.Store(w.state.Copying())
	}
	// The sides are opened while the leader prepares them.
	if w.state.Stage != plan.Running && w.state.Stage != plan.Starting {
		w.leave()
		return
	}
	if !w.enter(ctx) {
		return
	}
	w.pacer.SetRate(orders.Rate)
	if orders.Front != nil {
		w.scope.tracker.Announce(*orders.Front)
	}
	w.obeyFeeds(ctx, orders.Feeds)
	for _, f := range w.feeds {
		f.lull.Allow(orders.Idle || orders.WatchIdle && f.id.Watch)
		f.hasten(orders.Haste)
	}
	w.obeyTasks(ctx, orders.Tasks)
	for _, question := range orders.Questions {
		w.ask(question)
	}
}

// stopAll stops every feed and task, and returns channels that close as they end.
func (w *worker) stopAll() (stopped []<-chan struct{}) {
	for _, f := range w.feeds {
		stopped = append(stopped, f.stop())
	}
	for _, t := range w.tasks {
		stopped = append(stopped, t.stop())
	}
	clear(w.feeds)
	clear(w.tasks)
	return stopped
}

func (w *worker) fail(ctx context.Context, what string, err error) {
	if ctx.Err() != nil {
		return
	}
	slog.Warn("failed, and will try again", "worker", w.Name, "what", what, "error", err)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failure = what + ": " + err.Error()
}
