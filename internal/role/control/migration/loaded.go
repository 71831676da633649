package migration

import (
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
)

// TablesLoaded says that a copy has closed the gates of some tables and dropped their markers.
// It queues their sweep, which waits neither for their indexes nor for the other tables.
type TablesLoaded struct {
	ID     uint64
	Tables []string
	// Last says that the copy has no other table left.
	Last bool
}

func (e TablesLoaded) apply(c *Change) error {
	i := slices.IndexFunc(c.Jobs, func(j plan.Job) bool { return j.ID == e.ID })
	if i < 0 || !c.Jobs[i].Trailed() {
		return errNoChange
	}
	job := c.Jobs[i]
	tables := job.NotLoaded(e.Tables)
	if len(tables) == 0 {
		return errNoChange
	}
	c.Jobs[i].Loaded = slices.Sorted(slices.Values(slices.Concat(job.Loaded, tables)))
	if e.Last && job.Loaded == nil {
		tables = job.Tables
	}
	c.addJobForNewOrders(plan.Job{Kind: plan.Sweep, Tables: tables, AfterCopy: true})
	return nil
}

// sweepAfterCopy queues a sweep of the tables that a copy has kept unsettled to its end. For a copy of all
// tables, those include any that joined or dropped out meanwhile. Moves of fields need the sweep's generation.
func (c *Change) sweepAfterCopy(job plan.Job) {
	tables := job.Tables
	if job.Loaded != nil && len(c.movesMade(job.ID)) == 0 {
		if tables == nil {
			tables = slices.Sorted(maps.Keys(c.Tables))
		}
		if tables = job.NotLoaded(tables); len(tables) == 0 {
			return
		}
	}
	c.addJobForNewOrders(plan.Job{Kind: plan.Sweep, Tables: tables, AfterCopy: job.Shards == nil})
}
