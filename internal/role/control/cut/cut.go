// Package cut cuts the tables of a copy or a sweep into tasks for the workers.
package cut

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	// A job starts with about tasksPerSlot tasks for each slot of the workers,
	// beside one for each small table. Stragglers are split later. Ending each
	// task where its node's rows end makes up to placedTasksPerSlot.
	tasksPerSlot       = 2
	placedTasksPerSlot = 32
	leastTaskBytes     = 16 << 20
	smallTableBytes    = 4 << 20
	wideRowBytes       = 2 << 10
	// A staged table has a task for each slot, so that few such tables are open at a time, and each notes its changes only briefly.
	// A task's window runs empty at its end, hence leastStagedBytes. Each task is saved, hence mostStagedTasks.
	leastStagedBytes, mostStagedTasks = 64 << 20, 1024
	// So many tables are cut at once, and so many extents of each, which lie on different nodes.
	tablesInFlight, extentsInFlight = 8, 64
)

// cutter cuts one job's tables into tasks.
type cutter struct {
	schedule.Situation
	job   plan.Job
	sizes map[string]side.Size
	// extents are the source's, if it knows them.
	extents map[string][]side.Extent
	// A task has about taskBytes, or as little as placedBytes if that keeps it on one node.
	taskBytes, placedBytes int64
	// A staged table's has at least stagedBytes, unless taskBytes is less.
	stagedBytes, slots int64
}

// Tasks returns the tables' sizes and a job's tasks, for workers with so many
// slots in all. It sorts the tables, and so the tasks, in the order of their turns.
func Tasks(ctx context.Context, now schedule.Situation, job plan.Job, tables []*record.Table, slots int) (map[string]side.Size, []plan.Task, error) {
	c := cutter{Situation: now, job: job, sizes: map[string]side.Size{}}
	estimates, err := c.measure(ctx)
	if err != nil {
		return nil, nil, fmt.Errorf("measure the source's tables: %w", err)
	}
	var total int64
	for _, t := range tables {
		c.sizes[t.Name] = estimates[slices.Index(now.Sides.Tables, t)]
		total += c.sizes[t.Name].Bytes
	}
	slices.SortStableFunc(tables, c.inTurn)
	c.stagedBytes, c.slots = max(total/mostStagedTasks, leastStagedBytes), int64(max(slots, 1))
	perSlot := total / c.slots
	c.taskBytes, c.placedBytes = max(perSlot/tasksPerSlot, leastTaskBytes), max(perSlot/placedTasksPerSlot, leastTaskBytes)

	tasks := make([][]plan.Task, len(tables))
	err = fanout.Run(ctx, len(tables), tablesInFlight, func(ctx context.Context, i int) (err error) {
		tasks[i], err = c.tasksOf(ctx, tables[i])
		return err
	})
	return c.sizes, slices.Concat(tasks...), err
}

func (c *cutter) stages(t *record.Table) bool {
	return c.job.Kind == plan.Copy && c.Sides.Placement.Staged[t.Name] > 0
}

// inTurn orders tables by their sizes, the largest first, but for those that a copy stages. Replay passes over a table until its turn,
// and then shares the target with all later loads. So these come first, and of them that with the fewest changes for its size.
func (c *cutter) inTurn(s, t *record.Table) int {
	heat := func(t *record.Table) float64 {
		if size := c.sizes[t.Name]; c.stages(t) {
			return float64(size.Inserts+size.Updates) / float64(max(size.Bytes, 1))
		}
		return math.Inf(1)
	}
	return cmp.Or(cmp.Compare(heat(s), heat(t)), cmp.Compare(c.sizes[t.Name].Bytes, c.sizes[s.Name].Bytes))
}

// SetLow gives the source's tasks their low watermark, which is its head now. Being the
// same for all of them, it lets a storage node serve a whole job from one checkpoint.
func SetLow(ctx context.Context, source side.Side, tasks []plan.Task) error {
	heads, err := side.Heads(ctx, source)
	for i := range tasks {
		if tasks[i].Side == side.Source {
			tasks[i].Low = heads
		}
	}
	return err
}

// measure estimates each table of the plan, and notes the extents.
func (c *cutter) measure(ctx context.Context) ([]side.Size, error) {
	placer := c.Sides.Source.As.Placer
	if placer == nil {
		return c.Sides.Source.Sizes(ctx)
	}
	extents, err := placer.Extents(ctx)
	sizes := make([]side.Size, len(extents))
	c.extents = map[string][]side.Extent{}
	for i := range extents {
		c.extents[c.Sides.Tables[i].Name] = extents[i]
		for _, e := range extents[i] {
			sizes[i].Rows += e.Size.Rows
			sizes[i].Bytes += e.Size.Bytes
		}
	}
	return sizes, err
}

// tasksOf cuts one table for each pass that the job makes.
func (c *cutter) tasksOf(ctx context.Context, t *record.Table) (tasks []plan.Task, err error) {
	form := plan.Task{Table: t.Name, Small: c.sizes[t.Name].Bytes <= smallTableBytes}
	pass := func(role side.Role, kind plan.TaskKind) error {
		form.Side, form.Kind = role, kind
		some, err := c.cut(ctx, t, form)
		tasks = append(tasks, some...)
		return err
	}
	switch live := c.State.Live; {
	case c.job.Kind == plan.Copy:
		err = pass(live, plan.CopyRows)
	case c.job.Damage != nil:
		// Only the other side knows a key that the damage removed, and it cannot read the ranges.
		for _, part := range c.job.Damage.Parts {
			if part.Table == t.Name {
				form.Side, form.Kind, form.Range = c.job.Damage.Side, plan.SweepRows, part.Range
				tasks = append(tasks, form)
			}
		}
		err = pass(c.job.Damage.Side.Other(), plan.SweepKeys)
	case c.Direction.ComparesRanges() || c.Direction.ReadsSpans(t):
		err = pass(live, plan.SweepRange)
	default:
		rows := live
		if size := c.sizes[t.Name]; c.job.Repeated && !form.Small && c.Sides.Hash() && size.Bytes > wideRowBytes*size.Rows {
			rows = side.Source // Only its scans hash.
		}
		if err = pass(rows, plan.SweepRows); err == nil {
			err = pass(rows.Other(), plan.SweepKeys)
		}
	}
	if c.Sides.Source.As.Auditor != nil && err == nil && c.job.Kind == plan.Sweep && c.job.Damage == nil {
		err = pass(side.Source, plan.AuditKeys)
	}
	return tasks, err
}

// cut returns copies of a task whose ranges cover a table.
func (c *cutter) cut(ctx context.Context, t *record.Table, form plan.Task) ([]plan.Task, error) {
	extents := []side.Extent{{Node: -1, Size: c.sizes[t.Name]}}
	if form.Side == side.Source && c.extents != nil {
		extents = gather(c.extents[t.Name], c.placedBytes)
	}
	tasks := make([][]plan.Task, len(extents))
	err := fanout.Run(ctx, len(extents), extentsInFlight, func(ctx context.Context, i int) (err error) {
		tasks[i], err = c.cutExtent(ctx, t, extents[i], form)
		return err
	})
	return slices.Concat(tasks...), err
}

func (c *cutter) cutExtent(ctx context.Context, t *record.Table, e side.Extent, form plan.Task) (tasks []plan.Task, err error) {
	each := c.taskBytes
	if c.stages(t) {
		each = min(each, max(e.Size.Bytes/c.slots, c.stagedBytes))
	}
	ranges, n := []side.Range{e.Range}, int(e.Size.Bytes/each)+1
	if form.Kind == plan.SweepKeys {
		n = (n + 1) / 2
	}
	if n > 1 {
		if ranges, err = form.Scanner(c.Sides).Split(ctx, t, e.Range, n); err != nil {
			return nil, fmt.Errorf("split table %q: %w", t.Name, err)
		}
	}
	for _, r := range ranges {
		form.Range, form.Node, form.Bytes = r, e.Node+1, e.Size.Bytes/int64(len(ranges))
		tasks = append(tasks, form)
	}
	return tasks, nil
}

// gather joins a table's small extents with their neighbours, until each has
// about leastBytes. A joined one counts as on the node that has most of it.
func gather(extents []side.Extent, leastBytes int64) (gathered []side.Extent) {
	var largest int64
	for _, e := range extents {
		last := len(gathered) - 1
		if last < 0 || gathered[last].Size.Bytes >= leastBytes && e.Size.Bytes > 0 {
			gathered, largest = append(gathered, e), e.Size.Bytes
			continue
		}
		g := &gathered[last]
		g.Range.To, g.Size.Bytes = e.Range.To, g.Size.Bytes+e.Size.Bytes
		if e.Size.Bytes > largest {
			g.Node, largest = e.Node, e.Size.Bytes
		}
	}
	return gathered
}
