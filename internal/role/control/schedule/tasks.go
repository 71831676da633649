package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// stragglerTime is how long a task runs before an idle worker takes half of it.
const stragglerTime = 500 * time.Millisecond

const (
	// smallPerSlot small tasks share a slot: each has one chunk in flight, where another task has three or more.
	smallPerSlot = 3
	// tinyPerSlot of them do if they have at most tinyBytes, since such a task does little but wait for its watermark and its orders.
	tinyPerSlot, tinyBytes = 12, 256 << 10
)

type task struct {
	plan.Task
	// Tally and Shed count what has been taken from the reports of one Run of this Claim.
	Claim uint64     `json:"claim,omitempty"`
	Run   uint64     `json:"run,omitempty"`
	Tally plan.Tally `json:"tally,omitzero"`
	Shed  int        `json:"shed,omitempty"`
	// Owed is what that run has left out before Range. It becomes tasks when the run has ended.
	Owed []plan.Debt `json:"owed,omitempty"`

	owner     *worker
	shedAsked int
	since     time.Time
	// waiting is its owner's word that it has nothing left to read.
	waiting bool
}

// Planned reports whether a job's tasks have been made.
func (b *Board) Planned(job uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.progress.Planned[job]
}

// Plan queues a job's tasks, in order. The job's tables have these sizes.
func (b *Board) Plan(job plan.Job, sizes map[string]side.Size, tasks []plan.Task) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, ok := b.State.Job(job.ID); !ok || b.State.Stage != plan.Running || b.progress.Planned[job.ID] {
		return
	}
	b.progress.Planned[job.ID] = true
	for name, size := range sizes {
		if b.State.Covers(job, name) {
			b.table(name).start(job, size, b.State.Live)
		}
	}
	b.sumSizes()
	for _, t := range tasks {
		t.Job = job.ID
		b.add(t)
	}
	b.pruneTasks()
}

func (b *Board) add(t plan.Task) {
	b.progress.LastTask++
	t.ID = b.progress.LastTask
	b.progress.Tasks[t.ID] = &task{Task: t}
	b.enqueue(b.progress.Tasks[t.ID])
}

func (b *Board) queueOf(t *task) *queue {
	if t.Job == repeated {
		return &b.repeats
	} else if len(t.Parts) > 0 {
		return &b.debts
	}
	return &b.queue
}

func (b *Board) enqueue(t *task) {
	if !t.Held {
		b.queueOf(t).push(t, false)
	}
}

// SuspendCopy keeps the copy of some tables from the workers, until resume is called or the term ends.
func (b *Board) SuspendCopy(tables []string) (resume func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.suspensions = append(b.suspensions, &tables)
	for _, t := range b.progress.Tasks {
		if b.suspends(t) && t.Claim != 0 {
			t.Claim = 0
			b.requeue(t)
		}
	}
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.suspensions = slices.DeleteFunc(b.suspensions, func(s *[]string) bool { return s == &tables })
		for _, t := range b.suspended {
			b.queueOf(t).push(t, true)
		}
		b.suspended = nil
	}
}

func (b *Board) suspends(t *task) bool {
	return t.Kind == plan.CopyRows && slices.ContainsFunc(b.suspensions, func(s *[]string) bool { return slices.Contains(*s, t.Table) })
}

// Done reports whether a job has been planned and has no tasks left.
func (b *Board) Done(job uint64) bool { return b.DoneWith(job, nil) }

// DoneWith is Done for some of the job's tables, or for all if they are nil.
func (b *Board) DoneWith(job uint64, tables map[string]bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, t := range b.progress.Tasks {
		if t.Job == job && (tables == nil || tables[t.Table]) {
			return false
		}
	}
	return b.progress.Planned[job] && b.State.Stage == plan.Running
}

// pruneTasks drops the tasks that other work has made pointless. A table that
// is halted or being copied is always swept again afterwards.
func (b *Board) pruneTasks() {
	unsettled := b.State.Unsettled()
	for _, t := range b.progress.Tasks {
		job, wanted := b.State.Job(t.Job)
		wanted = wanted && b.State.Covers(job, t.Table)
		table := b.table(t.Table)
		if t.Job == repeated {
			// A sweep of ranges compares values only from the side that is live.
			wanted = !table.Repeat.Started.IsZero() && (t.Kind != plan.SweepRange || t.Side == b.State.Live)
		}
		switch {
		case !wanted || b.Sides.Table(t.Table) == nil || b.State.Tables[t.Table].Halt != nil,
			t.Kind == plan.CopyRows && t.Job < table.WholeCopy,
			t.Kind != plan.CopyRows && unsettled(t.Table):
			table.abandon(t.Job)
			b.remove(t)
		}
	}
	for job := range b.progress.Planned {
		if _, ok := b.State.Job(job); !ok {
			delete(b.progress.Planned, job)
		}
	}
}

func (b *Board) remove(t *task) {
	t.giveTo(nil)
	delete(b.progress.Tasks, t.ID)
}

func (t *task) giveTo(w *worker) {
	if t.owner != nil {
		delete(t.owner.tasks, t.ID)
	}
	if t.owner, t.since, t.waiting = w, time.Now(), false; w != nil {
		w.tasks[t.ID] = t
	}
}

func (b *Board) requeue(t *task) {
	t.giveTo(nil)
	b.queueOf(t).push(t, true)
}

func (b *Board) takeTaskReports(w *worker, reports []api.TaskReport) (faults []Fault) {
	for _, r := range reports {
		t := b.progress.Tasks[r.ID]
		if t == nil || t.Claim != r.Claim || r.Run < t.Run {
			continue
		}
		if t.Run != 0 && r.Run > t.Run {
			// The worker stopped and began again, so its counts no longer line up.
			t.Claim = 0
			b.requeue(t)
			continue
		}
		if t.Run = r.Run; r.Tally.Rows < t.Tally.Rows || len(r.Shed) < t.Shed {
			continue
		}
		if t.owner == nil {
			t.giveTo(w)
		}
		if len(t.Parts) == 0 { // The first reading has counted a debt's rows.
			b.table(t.Table).count(t, r.Tally)
		}
		b.copyWaits.note(r.Limit)
		for _, part := range r.Shed[t.Shed:] {
			b.add(plan.Task{Job: t.Job, Kind: t.Kind, Table: t.Table, Side: t.Side, Range: part, Low: t.Low, Round: t.Round, Node: t.Node, Parts: t.Parts})
		}
		t.Range, t.Owed, t.Tally, t.Shed, t.waiting = r.Rest, r.Owed, r.Tally, len(r.Shed), r.Waiting
		if r.Done {
			b.queueDebts(t)
			b.remove(t)
		}
		if r.Fault != nil {
			faults = append(faults, Fault{Fault: *r.Fault, Generation: b.State.Generation, Job: t.Job})
		}
	}
	return faults
}

// next takes a queued task that is still wanted and has no worker.
func (b *Board) next() *task {
	queue, scans := &b.queue, b.scans
	if queue.count == 0 {
		queue, scans = &b.debts, b.payments
	}
	if !b.resting() && b.repeats.count > 0 && (queue.count == 0 || b.lastClaim%2 == 0) {
		queue, scans = &b.repeats, b.scans
	}
	if queue.count == 0 {
		return nil
	}
	running, most := scans()
	for queue.count > 0 {
		if t := queue.pop(running, most); t != nil && b.suspends(t) {
			b.suspended = append(b.suspended, t)
		} else if t == nil || t.owner == nil && b.progress.Tasks[t.ID] == t {
			return t
		}
	}
	return nil
}

// scans counts the tasks that run on each node, and says how many a named node
// may have. Otherwise every idle worker would fall on the last and slowest one.
func (b *Board) scans() (running map[int]int, most int) {
	const leastPerNode, overEvenShare = 4, 2
	running, slots := map[int]int{}, 0
	for _, w := range b.workers {
		slots += w.slots
		for _, t := range w.tasks {
			running[t.Node]++
		}
	}
	return running, max(leastPerNode, overEvenShare*slots/max(len(b.queue.lines)-1, 1))
}

// taken counts the worker's tasks in tiny ones.
func (w *worker) taken() (tiny int) {
	for _, t := range w.tasks {
		tiny += t.weight()
	}
	return tiny
}

func (t *task) weight() int {
	switch {
	case t.waiting:
		return 1
	case !t.Small:
		return tinyPerSlot
	case t.Bytes > tinyBytes:
		return tinyPerSlot / smallPerSlot
	}
	return 1
}

// room is how many more tiny tasks the worker can take.
func (w *worker) room() int {
	if w.benched || w.reserved {
		return 0
	}
	return w.slots*tinyPerSlot - w.taken()
}

func (b *Board) taskOrders(w *worker) []api.TaskOrder {
	if b.resting() {
		b.restRepeated(w)
	}
	for w.room() > 0 && time.Now().After(b.adopting) {
		t := b.next()
		if t == nil {
			break
		}
		b.queueDebts(t)
		b.lastClaim++
		t.Claim, t.Run, t.Tally, t.Shed, t.shedAsked = b.lastClaim, 0, plan.Tally{}, 0, 0
		t.giveTo(w)
	}
	var orders []api.TaskOrder
	for _, t := range w.tasks {
		orders = append(orders, api.TaskOrder{Task: t.Task, Claim: t.Claim, Shed: t.shedAsked})
	}
	// A worker's tasks queue for its budget in this order.
	slices.SortFunc(orders, func(a, b api.TaskOrder) int { return cmp.Compare(a.Claim, b.Claim) })
	return orders
}

// splitStragglers asks the oldest tasks to shed half their range, one for each idle slot.
func (b *Board) splitStragglers() {
	if b.queue.count > 0 {
		return
	}
	idle := 0
	var stragglers []*task
	for _, w := range b.present() {
		idle += w.room() / tinyPerSlot
		for _, t := range w.tasks {
			if t.Job != repeated && !t.waiting && time.Since(t.since) > stragglerTime+2*b.interval() {
				stragglers = append(stragglers, t)
			}
		}
	}
	slices.SortFunc(stragglers, func(s, t *task) int { return s.since.Compare(t.since) })
	running, most := b.scans()
	for _, t := range stragglers {
		if idle > 0 && (t.Node == 0 || running[t.Node] < most) {
			t.shedAsked, t.since = t.shedAsked+1, time.Now()
			running[t.Node], idle = running[t.Node]+1, idle-1
		}
	}
}
