package migration

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// ShardFaulted says that a shard has lost data or log. A standby that can be
// rebuilt without loss is, and anything else halts. If the state has moved on
// since the fault was met, one that still stands is reported again.
type ShardFaulted struct {
	plan.Fault
	Generation uint64
	// Job is set if a job or one of its tasks met the fault.
	Job uint64
	// Moved says that the target serves the tables of an earlier migration.
	Moved bool
}

func (e ShardFaulted) apply(c *Change) error {
	standby := c.Live.Other()
	served := e.Kind == plan.LostData && (e.Live || e.Moved && standby == side.Target)
	// A loss on a side that serves outranks the halts whose way on takes that side as it is.
	outranks := served && !c.Halt.Is(plan.LiveDataLost) && !c.Halt.Is(plan.MovedDataLost) && !c.Halt.Is(plan.RecordBehind)
	if c.Generation != e.Generation || c.Switch != nil || c.Halt != nil && !outranks || !e.Live && e.covered(c.State) {
		return errNoChange
	}
	switch {
	case served && !e.Live:
		c.halt(plan.Halt{Cause: plan.MovedDataLost, Side: standby, Shard: e.Shard, Detail: e.Detail})
	case e.Kind == plan.UnreadableLog && e.Live:
		c.halt(plan.Halt{Cause: plan.LogUnreadable, Side: c.Live, Shard: e.Shard, Detail: e.Detail})
	case e.Kind == plan.UnreadableLog:
		c.halt(plan.Halt{Cause: plan.LogUnreadable, Side: standby, Shard: e.Shard, Detail: e.Detail})
	case e.Live && e.Kind == plan.LostHistory:
		c.halt(plan.Halt{Cause: plan.LiveLogLost, Side: c.Live, Shard: e.Shard, Detail: e.Detail})
	case e.Live:
		c.halt(plan.Halt{Cause: plan.LiveDataLost, Side: c.Live, Shard: e.Shard, Detail: e.Detail})
	case e.Kind == plan.LostHistory:
		c.addJobForNewOrders(plan.Job{Kind: plan.Rewatch, Shards: []int{e.Shard}})
		c.Note = fmt.Sprintf("the log of shard %d of the %s was lost before it was checked; sweeping again", e.Shard, standby)
	case standby == side.Target:
		// An earlier copy of this shard alone would read the whole source for nothing.
		c.Jobs = slices.DeleteFunc(c.Jobs, func(j plan.Job) bool { return j.Kind == plan.Copy && slices.Equal(j.Shards, []int{e.Shard}) })
		c.addJobForNewOrders(plan.Job{Kind: plan.Reset, Shards: []int{e.Shard}})
		c.Note = fmt.Sprintf("shard %d of the target lost data (%s); copying it again", e.Shard, e.Detail)
	default:
		c.halt(plan.Halt{Cause: plan.SourceDataLost, Side: standby, Shard: e.Shard, Detail: e.Detail})
	}
	return nil
}

// covered reports whether a later job already deals with the standby's shard.
func (e ShardFaulted) covered(state *plan.State) bool {
	return state.Resetting(e.Shard) || e.Job != 0 && slices.ContainsFunc(state.Jobs, func(j plan.Job) bool {
		return j.ID > e.Job && j.Kind == plan.Copy && j.Tables == nil && j.HasShard(e.Shard)
	})
}

// SourceReopened says how a source that stands by came to be open, before it is closed again and no longer shows that.
type SourceReopened struct{ ByHand bool }

func (e SourceReopened) apply(c *Change) error {
	if !c.Halt.Is(plan.SourceDataLost) || c.Halt.ByHand == e.ByHand {
		return errNoChange
	}
	halt := *c.Halt
	halt.ByHand, c.Halt = e.ByHand, &halt
	return nil
}

// AttemptsSkipped raises the attempt as if two had been given up, so that a live side which has lost data can be closed
// under the first and opened under the second. Attempt is the one that it was seen under.
type AttemptsSkipped struct{ Attempt uint64 }

func (e AttemptsSkipped) apply(c *Change) error {
	if c.Attempt != e.Attempt || c.Switch != nil || !c.Halt.Is(plan.LiveDataLost) {
		return errNoChange
	}
	c.Attempt += 2
	c.Note = fmt.Sprintf("closing the %s, which may have gone back to before fields were renamed or removed", c.Live)
	return nil
}

// FencesAhead says what the sides' latest fence shows. If the state lacks that, it has been put back to a backup.
// Its generations and jobs are then stale too, so it takes the live side from the fences and can only be ended.
type FencesAhead struct {
	Attempt uint64
	Live    side.Role
	// Decided says that the fence is past its attempt's decision, and Retired that a side has left the migration.
	Decided, Retired bool
}

func (e FencesAhead) apply(c *Change) error {
	if e.Retired { // a row store's fence may have the attempt of a later wave, which counts anew
		e.Attempt = max(e.Attempt, c.Attempt)
	}
	contradicts := e.Attempt == c.Attempt && c.Switch == nil && (e.Decided && e.Live != c.Live || e.Retired && !c.Halt.Is(plan.RecordBehind))
	if e.Attempt <= c.Attempt && !contradicts {
		return errNoChange
	}
	c.Attempt, c.Epoch, c.Live, c.Switch, c.Jobs, c.Rescue = e.Attempt, e.Attempt, e.Live, nil, nil, nil
	c.halt(plan.Halt{Cause: plan.RecordBehind, Side: e.Live})
	return nil
}

// PlanAhead says that the target has had a revision of the plan. If the state lacks that, it has been put back to a backup, as for FencesAhead.
type PlanAhead struct{ Revision uint64 }

func (e PlanAhead) apply(c *Change) error {
	if e.Revision <= max(c.PlanRevision, c.MissedRevision()) || c.Switch != nil {
		return errNoChange
	}
	c.Jobs = nil
	c.halt(plan.Halt{Cause: plan.RecordBehind, Side: c.Live, Revision: e.Revision})
	return nil
}

// Halted stops the whole migration for something that was seen under a generation.
type Halted struct {
	Halt       plan.Halt
	Generation uint64
}

func (e Halted) apply(c *Change) error {
	// An attempt that was given up stays open for as long as the standby is down, and the log grows meanwhile.
	if c.Generation != e.Generation || c.Halt != nil || c.Switch != nil && c.Switch.Decision != plan.Abort {
		return errNoChange
	}
	c.halt(e.Halt)
	return nil
}

func (c *Change) halt(halt plan.Halt) {
	c.Generation++
	c.Halt, c.Note = &halt, "halted: "+halt.String()
}

// Reclosing begins or ends the closing of moved tables that a restore has opened, so that a new leader goes on with it.
type Reclosing struct {
	Migration string
	Done      bool
}

func (e Reclosing) apply(c *Change) error {
	if c.Migration != e.Migration {
		return ErrOvertaken
	} else if c.Reclosing != e.Done {
		return errNoChange
	}
	if c.Reclosing = !e.Done; e.Done {
		c.Note = "closed the source again, which had gone back into an ended migration; what its moved tables took meanwhile is not on the target"
	}
	return nil
}
