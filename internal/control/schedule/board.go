// Package schedule decides which worker runs which feed and which task, and
// keeps their progress.
//
// A Board does no I/O and is safe for concurrent use. Nothing's safety rests on
// it: work that is handed out twice is only done twice. Its Progress is saved
// now and then, and a new leader carries on from the last that was.
package schedule

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/side"
)

const (
	// Workers report every leastInterval, or less often when there are many.
	leastInterval     = 50 * time.Millisecond
	intervalPerWorker = 400 * time.Microsecond
	// A worker that has missed its report by silenceLimit loses its work.
	silenceLimit = 1500 * time.Millisecond
	// forgetAfter is how long a silent worker stays in the status.
	forgetAfter = 10 * time.Minute
	// adoptionTime is how long a new leader waits for workers to say what they run.
	adoptionTime = time.Second
)

// Progress is the part of a board that outlives its leader.
type Progress struct {
	Migration string `json:"migration"`
	// Epoch is the state's, when the feeds were laid out.
	Epoch    uint64            `json:"epoch"`
	Feeds    []*feed           `json:"feeds"`
	Tasks    map[uint64]*task  `json:"tasks"`
	LastTask uint64            `json:"last_task"`
	Tables   map[string]*table `json:"tables"`
	// Planned has the jobs whose tasks have been made.
	Planned  map[uint64]bool `json:"planned"`
	Spanning Spanning        `json:"spanning,omitzero"`
	// Scrubs has each side's nodes.
	Scrubs map[side.Role]map[int]Passes `json:"scrubs,omitempty"`
}

// Spanning is the latest transaction seen that the standby could not make atomic.
type Spanning struct {
	Table string    `json:"table"`
	At    time.Time `json:"at"`
}

// Situation is the state that a board works under.
type Situation struct {
	State     *plan.State
	Revision  int64
	Sides     *plan.Sides
	Direction plan.Direction
}

// Board is the leader's view of the workers and their work.
type Board struct {
	mu sync.Mutex
	Situation
	progress  Progress
	adopting  time.Time // until when
	listening time.Time // since when

	workers  map[string]*worker
	feeds    map[plan.Feed]*feed
	released map[stream]side.Position
	front    *plan.Front
	// queue has the tasks of jobs, and repeats those of the repeated sweep.
	queue, repeats []*task
	hushes         int
	lastClaim      uint64
	replay         api.Replay
}

type worker struct {
	name, instance string
	slots          int
	heard          time.Time
	lost           bool
	feeds          map[plan.Feed]*feed
	tasks          map[uint64]*task
	questions      []api.Question
	reportedTasks  int
}

// NewBoard returns the board of a leader's term, going on from saved progress.
func NewBoard(term int64, saved Progress) *Board {
	b := &Board{progress: saved, workers: map[string]*worker{}, lastClaim: uint64(term) << 24, Situation: Situation{State: &plan.State{}}}
	if len(saved.Feeds) > 0 {
		b.adopting = time.Now().Add(adoptionTime)
	}
	b.indexFeeds()
	for _, id := range slices.Sorted(maps.Keys(saved.Tasks)) {
		b.enqueue(saved.Tasks[id])
	}
	return b
}

// Follow brings the board up to a later situation.
func (b *Board) Follow(s Situation) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if s.Revision <= b.Revision {
		return
	}
	b.Situation, b.front = s, nil
	switch {
	case s.State.Stage != plan.Running:
		for _, w := range b.workers {
			b.release(w)
		}
		b.progress.Feeds, b.progress.Tasks, b.queue, b.repeats = nil, nil, nil, nil
		b.indexFeeds()
		return
	case b.progress.Migration != s.State.Migration:
		b.begin()
	case b.progress.Epoch != s.State.Epoch:
		b.turn()
	}
	b.pruneTasks()
	b.assignFeeds()
}

func (b *Board) begin() {
	for _, w := range b.workers {
		b.release(w)
	}
	b.progress = Progress{
		Migration: b.State.Migration, Epoch: b.State.Epoch,
		Tasks: map[uint64]*task{}, Tables: map[string]*table{}, Planned: map[uint64]bool{},
	}
	b.queue, b.repeats, b.replay = nil, nil, api.Replay{}
	b.layOutFeeds()
}

// Heartbeat takes a worker's report and returns its orders, and any faults
// that the report has under the current generation.
func (b *Board) Heartbeat(report api.Report) (api.Orders, []Fault) {
	b.mu.Lock()
	defer b.mu.Unlock()
	w := b.greet(report)
	var faults []Fault
	if report.Migration == b.State.Migration && b.State.Stage == plan.Running {
		faults = append(b.takeFeedReports(w, report), b.takeTaskReports(w, report.Tasks)...)
		b.replay.Changes += report.Replay.Changes
		b.replay.Writes += report.Replay.Writes
		b.replay.CheckedBytes += report.Replay.CheckedBytes
	}
	orders := api.Orders{StateRevision: b.Revision, Interval: b.interval()}
	if report.StateRevision != b.Revision {
		orders.State = b.State
	}
	if b.State.Working() {
		orders.Feeds, orders.Tasks = b.feedOrders(w), b.taskOrders(w)
		orders.Front, orders.Questions, w.questions = b.front, w.questions, nil
	}
	return orders, faults
}

// Fault is a fault with the work that met it.
type Fault struct {
	plan.Fault
	Generation uint64
	// Job is set if a task met the fault.
	Job uint64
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
	w.reportedTasks = len(report.Tasks)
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

// Tick takes work from silent workers and spreads it over the others.
func (b *Board) Tick() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for name, w := range b.workers {
		silence := time.Since(w.heard)
		if !w.lost && min(silence, time.Since(b.listening)) > b.interval()+silenceLimit {
			w.lost = true
			b.release(w)
		}
		if silence > forgetAfter {
			delete(b.workers, name)
		}
	}
	if b.State.Working() {
		b.assignFeeds()
		b.splitStragglers()
		b.findFront()
	}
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

// Workers lists the workers, and counts the slots of those that are present and
// how many of them have tasks.
func (b *Board) Workers() (nodes []api.Node, slots, busy int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, w := range b.workers {
		nodes = append(nodes, api.Node{Name: w.name, Role: "worker", SilentSeconds: time.Since(w.heard).Seconds(), Feeds: len(w.feeds), Tasks: len(w.tasks)})
		if !w.lost {
			slots += w.slots
			busy += min(len(w.tasks), 1)
		}
	}
	return nodes, slots, busy
}

// OpenSides returns the sides of the latest situation, if it has any.
func (b *Board) OpenSides() *plan.Sides {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.Sides
}

// Demand is what the tasks ask of the budget.
type Demand struct {
	// Busy says that tasks are running. Workers share the budget, or would.
	Busy    bool
	Workers int
	// Size is that of all the tables, and Interval the time between a worker's reports.
	Size     side.Size
	Interval time.Duration
}

// Demand sums up the tasks.
func (b *Board) Demand() Demand {
	b.mu.Lock()
	defer b.mu.Unlock()
	d, present := Demand{Interval: b.interval()}, 0
	for _, w := range b.workers {
		if !w.lost {
			present++
			d.Workers += min(len(w.tasks), 1)
		}
	}
	if d.Busy = d.Workers > 0 && b.State.Working(); !d.Busy {
		d.Workers = present
	}
	for _, t := range b.progress.Tables {
		d.Size.Rows += t.Size.Rows
		d.Size.Bytes += t.Size.Bytes
	}
	return d
}

// Save stores the progress, and then lets the streams go up to what it proves.
//
// Nothing is saved during a switch. A watch may by then have read the
// application's first writes to the new side, which replay has yet to start on.
func (b *Board) Save(store func(stateRevision int64, progress json.RawMessage) error) error {
	b.mu.Lock()
	if b.State.Stage != plan.Running || b.State.Switch != nil {
		b.mu.Unlock()
		return nil
	}
	revision, proven := b.Revision, b.proven()
	progress, err := json.Marshal(b.progress)
	b.mu.Unlock()
	if err == nil {
		err = store(revision, progress)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil && revision == b.Revision {
		b.released = proven
	}
	return err
}
