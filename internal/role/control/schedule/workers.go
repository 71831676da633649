package schedule

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// Workers report every leastInterval, or less often when there are many.
	leastInterval     = 50 * time.Millisecond
	intervalPerWorker = 750 * time.Microsecond
	// A worker that has missed its report by silenceLimit loses its work.
	silenceLimit = 1500 * time.Millisecond
	// forgetAfter is how long a silent worker stays in the status.
	forgetAfter = 10 * time.Minute
	// adoptionTime is how long a new leader waits for workers to say what they run.
	adoptionTime = time.Second
)

type worker struct {
	name, instance string
	slots          int
	heard          time.Time
	lost           bool
	feeds          map[plan.Feed]*feed
	tasks          map[uint64]*task
	questions      []api.Question
	// watches counts the feeds that watch.
	watches, reportedTasks int
	// revision is that of the state which the worker has.
	revision int64
	// ready says that the worker has the sides open.
	ready bool
	// reserved says that it is kept for feeds.
	reserved bool
	// reread is what its lanes' reads of noted keys wait for, if they have any to make.
	reread api.Wait

	// The worker has failed to reach the sides unreached times since unreachedAt.
	// It is benched once that count is benchAt, if that is set.
	unreached, benchAt int
	unreachedAt        time.Time
	// silent has what failed its latest try.
	silent  []plan.Silence
	benched bool
}

func (b *Board) greet(report api.Report) *worker {
	w := b.workers[report.Worker]
	if w == nil {
		w = &worker{name: report.Worker, feeds: map[plan.Feed]*feed{}, tasks: map[uint64]*task{}}
		b.workers[report.Worker] = w
	}
	if w.instance != report.Instance {
		b.release(w)
	}
	w.instance, w.slots, w.heard, w.lost = report.Instance, report.Slots, time.Now(), false
	w.reportedTasks, w.ready, w.revision = len(report.Tasks), !report.Opening, report.StateRevision
	w.reread = ""
	for _, f := range report.Feeds {
		if f.Reread != nil {
			w.reread = f.Reread.Limit
		}
	}
	return w
}

func (b *Board) release(w *worker) {
	for _, f := range w.feeds {
		f.giveTo(nil)
	}
	for _, id := range slices.Sorted(maps.Keys(w.tasks)) {
		b.requeue(w.tasks[id])
	}
	w.questions = nil
}

func (b *Board) interval() time.Duration {
	return max(leastInterval, intervalPerWorker*time.Duration(len(b.workers)))
}

// Excuse starts every worker's silence afresh, for a leader that was itself
// held up and had no chance to hear anyone.
func (b *Board) Excuse() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.listening = time.Now()
}

// present returns the workers that are not lost, by name.
func (b *Board) present() []*worker {
	var present []*worker
	for _, w := range b.workers {
		if !w.lost {
			present = append(present, w)
		}
	}
	slices.SortFunc(present, func(v, w *worker) int { return cmp.Compare(v.name, w.name) })
	return present
}

// Behind names the workers that are present, and lack a revision of the state or have yet to open a running migration's sides.
func (b *Board) Behind(revision int64) (names []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, w := range b.present() {
		// Only a running migration's workers are ever lost.
		silent := time.Since(w.heard) > b.interval()+silenceLimit
		if running := b.State.Stage == plan.Running; running && !w.ready && !w.benched || w.revision < revision && (running || !silent) {
			names = append(names, w.name)
		}
	}
	return names
}

// Workers lists the workers, and counts the slots of those that are present.
func (b *Board) Workers() (nodes []api.Node, slots int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, w := range b.workers {
		nodes = append(nodes, api.Node{Name: w.name, Role: "worker", SilentSeconds: time.Since(w.heard).Seconds(), Feeds: len(w.feeds), Tasks: len(w.tasks)})
		if !w.lost {
			slots += w.slots
		}
	}
	return nodes, slots
}

// Demand is what the tasks ask of the budget.
type Demand struct {
	// Busy says that tasks are running, or that noted keys are being read. Workers share the budget, or would.
	Busy    bool
	Workers int
	// Nodes store the live side's rows. A side that does not name its nodes counts as one.
	Nodes int
	// Size is that of all the tables, and Interval the time between a worker's reports.
	Size     side.Size
	Interval time.Duration
	// SweptBytes is what the latest sweeps read, and Present counts the workers, busy or not.
	SweptBytes int64
	Present    int
}

// Demand sums up the tasks.
func (b *Board) Demand() Demand {
	b.mu.Lock()
	defer b.mu.Unlock()
	d := Demand{Interval: b.interval(), Size: b.size}
	for _, t := range b.progress.Tables {
		d.SweptBytes += t.Proof.Bytes
	}
	for _, w := range b.workers {
		if !w.lost {
			d.Present++
			if len(w.tasks) > 0 || w.reread != "" {
				d.Workers++
			}
		}
	}
	if d.Busy = d.Workers > 0 && b.State.Working(); !d.Busy {
		d.Workers = d.Present
	}
	if b.Sides != nil {
		if live := b.Sides.Side(b.State.Live).As.Scrubber; live != nil {
			d.Nodes = live.ScrubNodes()
		}
	}
	return d
}
