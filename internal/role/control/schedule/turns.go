package schedule

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file says when a table's turn in a copy comes, and when it is over.

const (
	// More tables are due once the queue has under leadBytes for each slot, which is about what a slot copies while they are opened.
	// They then fill it to leadsAtOnce times that, since each opening costs replay a barrier.
	leadBytes, leadsAtOnce = 4 << 20, 3
	// A task counts as at least leastTaskBytes, for its waits.
	leastTaskBytes = 1 << 20
)

// Due returns the tables whose held tasks the workers will soon need, but for those that are not ready.
func (b *Board) Due(job uint64, unready map[string]bool) (tables map[string]bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var room int
	var lead, queued int64
	for _, w := range b.present() {
		room, lead = room+max(w.room(), 0), lead+int64(w.slots)*leadBytes
	}
	count := func(t *task) {
		if room > 0 {
			room -= t.weight()
		} else {
			queued += max(t.Bytes, leastTaskBytes)
		}
	}
	running, most := b.scans()
	for _, t := range b.progress.Tasks {
		// Those that wait for a busy node are of no use to an idle worker.
		if t.Job == job && !t.Held && t.owner == nil && (t.Node == 0 || running[t.Node] < most) {
			count(t)
		}
	}
	if queued > lead {
		return nil
	}
	tables = map[string]bool{}
	for _, t := range b.held(job) {
		if tables[t.Table] || queued <= leadsAtOnce*lead && !unready[t.Table] {
			tables[t.Table] = true
			count(t)
		}
	}
	return tables
}

// held returns a job's held tasks, in order.
func (b *Board) held(job uint64) (held []*task) {
	for _, t := range b.progress.Tasks {
		if t.Held && t.Job == job {
			held = append(held, t)
		}
	}
	slices.SortFunc(held, func(s, t *task) int { return cmp.Compare(s.ID, t.ID) })
	return held
}

// Admit queues the held tasks of some of a job's tables, with their low watermark.
func (b *Board) Admit(job uint64, tables map[string]bool, low side.Positions) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, t := range b.held(job) {
		if tables[t.Table] {
			t.Held, t.Low = false, low
			b.enqueue(t)
		}
	}
}

// Load is how the copy of a table stands while it has tasks.
type Load struct {
	// Held says that its turn has yet to come.
	Held bool
	// Round is the earliest of its tasks, and Rows counts what they have loaded.
	Round uint64
	Rows  int64
}

// Loads returns the tables in which a job has tasks left. Only if it has been planned are the others done.
func (b *Board) Loads(job uint64) (loads map[string]Load, planned bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	loads = map[string]Load{}
	for _, t := range b.progress.Tasks {
		if other, known := loads[t.Table]; t.Job == job && (!known || t.Round < other.Round) {
			loads[t.Table] = Load{Held: t.Held, Round: t.Round, Rows: b.table(t.Table).Copy.Tally.Rows}
		}
	}
	return loads, b.progress.Planned[job] && b.State.Stage == plan.Running
}

// BeginRounds takes the tasks of some of a job's tables, running ones too, into a later round with its low watermark.
func (b *Board) BeginRounds(job uint64, rounds map[string]uint64, low side.Positions) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, t := range b.progress.Tasks {
		if round, begun := rounds[t.Table]; begun && t.Job == job {
			t.Round, t.Low = round, low
		}
	}
}
