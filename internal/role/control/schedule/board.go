// Package schedule decides which worker runs which feed and which task, and
// keeps their progress.
//
// A Board does no I/O and is safe for concurrent use. Nothing's safety rests on
// it: work that is handed out twice is only done twice. Its Progress is saved
// now and then, and a new leader carries on from the last that was.
package schedule

import (
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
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
	Planned map[uint64]bool `json:"planned"`
	// Scrubs has each side's nodes.
	Scrubs map[side.Role]map[int]Passes `json:"scrubs,omitempty"`
}

// Situation is the state that a board works under.
type Situation struct {
	State *plan.State
	// Revision and Serial are those of its records.Snapshot.
	Revision, Serial int64
	Sides            *plan.Sides
	Direction        plan.Direction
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
	// queue has the tasks of jobs, and repeats those of the repeated sweep. debts has those with Parts, which come last.
	queue, repeats, debts queue
	// suspended has the tasks whose turn has come while their table was in one of the suspensions.
	suspensions []*[]string
	suspended   []*task
	// overdue says that jobs have kept the repeated sweep from some other table for a whole period.
	overdue     bool
	reservation reservation
	hushes      int
	presses     int
	active      activity
	lastClaim   uint64
	replay      api.Replay
	copyWaits   waits
	// replayAwaited is when a job's task last waited for replay.
	replayAwaited time.Time
	// size sums up the tables' sizes.
	size side.Size
}

// NewBoard returns the board of a leader's term, going on from saved progress.
func NewBoard(term int64, saved Progress) *Board {
	b := &Board{progress: saved, workers: map[string]*worker{}, lastClaim: uint64(term) << 24, Situation: Situation{State: &plan.State{}}}
	if len(saved.Feeds) > 0 {
		b.adopting = time.Now().Add(adoptionTime)
	}
	b.indexFeeds()
	b.sumSizes()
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
		b.progress.Feeds, b.progress.Tasks, b.queue, b.repeats = nil, nil, queue{}, queue{}
		b.indexFeeds()
		return
	case b.progress.Migration != s.State.Migration:
		b.begin()
	case b.progress.Epoch != s.State.Epoch:
		b.turn()
	}
	if s.State.Rescue.LeftTarget() {
		b.learnEdges()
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
	b.queue, b.repeats, b.replay, b.size = queue{}, queue{}, api.Replay{}, side.Size{}
	b.layOutFeeds()
}

// Heartbeat takes a worker's report and returns its orders, and any faults
// that the report has under the current generation.
func (b *Board) Heartbeat(report api.Report) (api.Orders, []Fault) {
	b.mu.Lock()
	defer b.mu.Unlock()
	w := b.greet(report)
	var faults []Fault
	if report.Migration == b.State.Migration && b.State.Stage == plan.Running && !w.benched {
		faults = append(b.takeFeedReports(w, report), b.takeTaskReports(w, report.Tasks)...)
		b.replay.Changes += report.Replay.Changes
		b.replay.Writes += report.Replay.Writes
		b.replay.CheckedBytes += report.Replay.CheckedBytes
	}
	b.hearReach(w, report.Unreached, report.Silent)
	orders := api.Orders{StateRevision: b.Serial, Interval: b.interval(), Idle: b.idle(w, report), WatchIdle: b.watchIdle(), Haste: b.haste(report)}
	if len(b.State.Jobs) > 0 && len(w.tasks) == 0 {
		// It is waiting for a job's next step, and all the others with it.
		orders.Interval = max(leastInterval, orders.Interval/2)
	}
	if report.StateRevision != b.Serial {
		orders.State = b.State
	}
	if b.State.Working() && !w.benched {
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

// OpenSides returns the sides of the latest situation, if it has any.
func (b *Board) OpenSides() *plan.Sides {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.Sides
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
	revision, proven, saved := b.Revision, b.proven(), b.progress
	saved.Tasks = joined(saved.Tasks)
	progress, err := json.Marshal(saved)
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
