package schedule

import (
	"github.com/tidemark/tidemark/internal/base/knob"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// The repeated sweep is no job, so that nothing waits for it. Its tasks have job
// number repeated, and rest while there is a switch, or a job that has not made them overdue.
const repeated = 0

func (b *Board) resting() bool {
	return b.hushes > 0 || len(b.State.Jobs) > 0 && !b.overdue || b.State.Switch != nil
}

// repeatable reports whether a table is the repeated sweep's, and not halted or some job's.
func (b *Board) repeatable(table string) bool {
	return b.State.Tables[table].Halt == nil && !slices.ContainsFunc(b.State.Jobs, func(j plan.Job) bool { return j.Tables == nil || b.State.Covers(j, table) })
}

// Hush rests the repeated sweep, whose suspects would hold up a switch, and the
// scrub, whose reads would lengthen its pause, until resume.
func (b *Board) Hush() (resume func()) {
	add := func(n int) {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.hushes += n
	}
	add(1)
	return func() { add(-1) }
}

// Hushing reports whether a hush has yet to end.
func (b *Board) Hushing() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.hushes > 0
}

// Hushed reports whether every worker has said that it runs no task.
func (b *Board) Hushed() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return !slices.ContainsFunc(b.present(), func(w *worker) bool { return len(w.tasks)+w.reportedTasks > 0 })
}

func (b *Board) restRepeated(w *worker) {
	for _, id := range slices.Sorted(maps.Keys(w.tasks)) {
		if t := w.tasks[id]; t.Job == repeated {
			b.requeue(t)
		}
	}
}

// Repeat queues a pass of the repeated sweep, which reads the rows of one side
// and the keys of the other. A table's tasks may turn that round.
func (b *Board) Repeat(revision int64, rows side.Role, sizes map[string]side.Size, tasks []plan.Task) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if revision != b.Revision {
		return
	}
	for name, size := range sizes {
		if t := b.table(name); b.repeatable(name) {
			t.Size, t.Repeat = size, pass{Started: time.Now().UTC(), Rows: rows}
		}
	}
	b.sumSizes()
	for _, t := range tasks {
		if !b.repeatable(t.Table) {
			continue
		}
		if b.add(t); t.Kind == plan.SweepRows {
			b.table(t.Table).Repeat.Rows = t.Side
		}
	}
}

// RepeatDue ends a pass of the repeated sweep if its tasks are done. It reports
// whether another can start, and some table was last swept over interval ago.
func (b *Board) RepeatDue(interval time.Duration) (due bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.overdue = len(b.State.Jobs) > 0 && slices.ContainsFunc(b.tableNames(), func(name string) bool {
		return b.repeatable(name) && outdated(b.table(name).Proof.Started, plan.ScrubPeriod)
	})
	if knob.On("noscrub") || !b.State.Working() || b.resting() {
		return false
	}
	for _, t := range b.progress.Tasks {
		if t.Job == repeated {
			return false
		}
	}
	if b.overdue {
		interval = plan.ScrubPeriod // Beside a job nothing else paces it.
	}
	for _, planned := range b.Sides.Tables {
		t := b.table(planned.Name)
		if !t.Repeat.Started.IsZero() {
			t.prove(t.Repeat)
			t.Repeat = pass{}
		}
		due = due || b.repeatable(planned.Name) && outdated(t.Proof.Started, interval)
	}
	return due
}

// outdated reports whether a stored time is over interval ago, or lies ahead: the clock has then stepped back, and its age is unknown.
func outdated(started time.Time, interval time.Duration) bool {
	age := time.Since(started)
	return age > interval || age < 0
}

// sweeps describes each table's latest sweep as the pass of a scrub.
func (b *Board) sweeps() (all []Passes) {
	for _, planned := range b.Sides.Tables {
		t := b.table(planned.Name)
		all = append(all, Passes{Last: Pass{Started: t.Proof.Started, Finished: t.Proof.Finished, Bytes: t.Proof.Bytes}, Period: t.Period})
	}
	return all
}
