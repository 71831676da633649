package migration

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// addJob numbers and queues a job that needs nothing new of the lanes.
func (c *Change) addJob(job plan.Job) {
	c.LastJob++
	job.ID = c.LastJob
	c.Jobs = append(c.Jobs, job)
}

// addJobForNewOrders queues a job that starts once every lane runs under a new generation.
func (c *Change) addJobForNewOrders(job plan.Job) {
	c.Generation++
	job.Generation = c.Generation
	c.addJob(job)
}

// bringOver queues a job that makes the standby equal to the live side whatever
// it now holds. The target is copied. The source is never wiped: it is swept,
// and mended key by key.
func (c *Change) bringOver(job plan.Job) {
	job.Kind = plan.Copy
	if c.Live == side.Target {
		job.Kind, job.Repair, job.Shards = plan.Sweep, true, nil
	}
	c.addJobForNewOrders(job)
}

// addEdits queues a job that edits a table's documents. It takes over from one that has yet to end.
// A table that is being copied is edited by its copy.
func (c *Change) addEdits(table string, edits []side.Edit, only plan.Columns, after side.Positions) {
	if c.addLateEdits(table, edits) {
		return
	}
	c.Jobs = slices.DeleteFunc(c.Jobs, func(j plan.Job) bool {
		earlier := j.Kind == plan.Edit && c.Covers(j, table)
		if earlier {
			edits, only = slices.Concat(j.Edits, edits), only.Or(j.Only[table])
		}
		return earlier
	})
	c.addJobForNewOrders(plan.Job{Kind: plan.Edit, Tables: []string{table}, Edits: edits, Only: map[string]plan.Columns{table: only}, After: after})
}

// addLateEdits reports whether a copy takes care of the edits. One that has yet to be queued begins with a wipe, and needs none.
func (c *Change) addLateEdits(table string, edits []side.Edit) (copying bool) {
	for i, job := range c.Jobs {
		if !c.Covers(job, table) {
			continue
		}
		if copying = copying || job.Kind == plan.Reset || job.Kind == plan.Copy; job.Kind == plan.Copy {
			if job.LateEdits == nil {
				job.LateEdits = map[string][]side.Edit{}
			}
			job.LateEdits[table], job.Generation = append(job.LateEdits[table], edits...), c.Generation
			c.Jobs[i] = job
		}
	}
	return copying
}

// limitSkips keeps readers of a side from passing over any change after these
// positions. A shard that has lost data gives out its positions again.
func (c *Change) limitSkips(role side.Role, limits side.Positions) {
	for _, table := range c.Tables {
		for stream, limit := range limits {
			if through, ok := table.Skip[role][stream]; ok {
				table.Skip[role][stream] = side.Earlier(through, limit)
			}
		}
	}
}

// JobDone removes a job, and queues the one that follows it, if any.
type JobDone struct {
	ID uint64
	// Generation is that of the job as it was run. A copy's rises when it is given edits.
	Generation uint64
}

func (e JobDone) apply(c *Change) error {
	job, ok := c.Job(e.ID)
	if !ok || len(job.LateEdits) > 0 && job.Generation != e.Generation {
		return errNoChange
	}
	c.Jobs = slices.DeleteFunc(c.Jobs, func(j plan.Job) bool { return j.ID == job.ID })
	if job.Kind == plan.Reset || job.Kind == plan.Rewatch {
		// These watches now start at the head, and have nothing to pass over.
		for _, shard := range job.Shards {
			c.limitSkips(c.Live.Other(), side.Positions{shard: {}})
		}
	}
	switch job.Kind {
	case plan.Reset:
		c.bringOver(plan.Job{Shards: job.Shards, Spare: job.Spare})
	case plan.Edit:
		c.addJobForNewOrders(plan.Job{Kind: plan.Sweep, Tables: job.Tables, Repair: c.Live == side.Source, Only: job.Only})
	case plan.Copy:
		c.addSweepAfter(job, plan.Job{Kind: plan.Sweep, Tables: job.Tables, Without: job.Without, AfterCopy: job.Shards == nil})
	case plan.Rewatch:
		c.addJobForNewOrders(plan.Job{Kind: plan.Sweep, Tables: job.Tables, Without: job.Without})
	}
	if len(job.LateEdits) > 0 {
		c.addJobForNewOrders(plan.Job{Kind: plan.Sweep, Tables: slices.Sorted(maps.Keys(job.LateEdits)), Repair: c.Live == side.Source})
	}
	if job.Kind == plan.Edit || job.Kind == plan.Copy {
		c.noteMovesDone(job.ID)
	}
	c.noteSwept(job) // another sweep of the table may have ended since its Swept
	return nil
}

// TablesCopied takes from a copy of everything some tables that have been through all its steps, and queues their sweep.
type TablesCopied struct {
	ID     uint64
	Tables []string
}

func (e TablesCopied) apply(c *Change) error {
	i := slices.IndexFunc(c.Jobs, func(j plan.Job) bool {
		return j.ID == e.ID && j.Kind == plan.Copy && j.Tables == nil && j.Shards == nil
	})
	if i < 0 {
		return errNoChange
	}
	job := &c.Jobs[i]
	tables := slices.DeleteFunc(slices.Clone(e.Tables), func(name string) bool { return !c.Covers(*job, name) || len(job.LateEdits[name]) > 0 })
	if len(tables) == 0 {
		return errNoChange
	}
	job.Without = slices.Sorted(slices.Values(slices.Concat(job.Without, tables)))
	c.addSweepAfter(*job, plan.Job{Kind: plan.Sweep, Tables: tables, AfterCopy: true})
	return nil
}

// addSweepAfter queues the sweep of tables that a copy is done with. The lanes then have to read those back,
// and do all else as before, unless they have been applying skipped deletions for the copy.
func (c *Change) addSweepAfter(copied, sweep plan.Job) {
	if c.addJobForNewOrders(sweep); len(copied.Spare) == 0 {
		c.Settling = c.Generation
	}
}

// SweepAsked queues a sweep in place of any that an earlier request asked for.
// That one may have read some rows already, so it cannot stand in for this.
type SweepAsked struct{ Request string }

func (e SweepAsked) apply(c *Change) error {
	if stops := Stops(c.State); len(stops) > 0 {
		return &api.Refusal{Message: "cannot sweep", Reasons: stops}
	}
	// A whole copy is followed by a sweep of its own.
	if c.StartingOver() || slices.ContainsFunc(c.Jobs, func(j plan.Job) bool {
		return j.Request == e.Request || j.Kind == plan.Copy && j.Tables == nil && j.Without == nil
	}) {
		return errNoChange
	}
	c.Jobs = slices.DeleteFunc(c.Jobs, func(j plan.Job) bool { return j.Request != "" })
	c.addJob(plan.Job{Kind: plan.Sweep, Request: e.Request})
	return nil
}
