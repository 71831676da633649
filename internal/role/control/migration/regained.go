package migration

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Regained says that a side has a deposit which is later than the record, whose disks have therefore been put back.
// The record takes the deposit's place. Its cursors and jobs are stale, so a migration that it has as running can only be ended.
type Regained struct {
	// Seen is what the record was before the deposit was read.
	Seen, Later plan.Deposit
	// Plan is that of Later, with its URLs.
	Plan *plan.Plan
	From side.Role
	// Fences is what that side's fences show beyond Later, which may be from before a switch.
	Fences FencesAhead
}

func (e Regained) apply(c *Change) error {
	own, later := c.State, *e.Later.State
	if !e.Seen.Plan.Matches(own) || own.Stage != e.Seen.State.Stage || own.Switch != nil {
		return ErrOvertaken
	}
	note := fmt.Sprintf("took migration %q, which the record had missed, from the %s", later.Name, e.From)
	if later.Migration == own.Migration {
		behind, revised := own.Halt.Is(plan.RecordBehind), e.Later.Redefines(e.Seen.Plan) || e.Later.Plan.Revision > own.PlanRevision
		switch {
		case revised && (behind || later.Over() || e.Later.Redefines(e.Seen.Plan)):
			c.Plan, note = e.Plan, fmt.Sprintf("took the lost revisions of the plan from the %s", e.From)
		case later.Over() && !own.Over() && (!behind || later.Attempt > own.Attempt):
			note = fmt.Sprintf("the %s shows that the migration has ended", e.From)
		default:
			return errNoChange
		}
		if own.Attempt >= later.Attempt { // the fences may have told the record more
			later.Attempt, later.Epoch, later.Live = own.Attempt, own.Epoch, own.Live
		}
		later.Generation, later.LastJob, later.PlanRevision = max(later.Generation, own.Generation), max(later.LastJob, own.LastJob), own.PlanRevision
	} else {
		c.Plan = e.Plan
	}
	if c.State = &later; c.Plan != nil {
		c.PlanRevision = c.Plan.Revision
	}
	c.Reclosing = own.Reclosing
	switch {
	case own.Over() && later.Migration == own.Migration:
		c.Stage, c.Live, c.SourceLeft, c.TargetLeft, c.CopySpent, c.Note = own.Stage, own.Live, own.SourceLeft, own.TargetLeft, own.CopySpent, note
	case own.Over() && later.Over():
		c.Stage, c.Note = plan.Ended, note
	default:
		c.Stage, c.SourceLeft, c.TargetLeft, c.CopySpent = plan.Running, false, false, false
		c.halt(plan.Halt{Cause: plan.RecordBehind, Side: c.Live})
		_ = e.Fences.apply(c) // They may show nothing new.
		c.Note = note + "; " + c.Note
	}
	return nil
}
