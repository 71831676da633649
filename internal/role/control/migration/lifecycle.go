package migration

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// Started begins a migration whose plan has passed its check.
type Started struct {
	Plan *plan.Plan
	// After is the migration that was the latest during the check, and whose waves the plan has taken over.
	After   string
	Request string
	At      time.Time
}

func (e Started) apply(c *Change) error {
	p := e.Plan
	if c.Migration == p.Migration {
		return errNoChange
	}
	if err := RefuseSecond(c.State); err != nil {
		return err
	}
	if c.Migration != e.After {
		return ErrOvertaken
	}
	c.State = &plan.State{
		Migration: p.Migration, Name: p.File.Name, PlanRevision: p.Revision, Stage: plan.Starting, Started: e.At.UTC(),
		Request: e.Request, Live: side.Source, Reclosing: c.Reclosing, TargetPlace: p.TargetPlace, MaxBytesPerSecond: p.File.MaxBytesPerSecond,
		MaxSlowdownPercent: *cmp.Or(p.File.MaxSlowdownPercent, new(plan.DefaultSlowdownPercent)), FinishWithin: p.File.FinishWithin,
	}
	c.Plan, c.Note = p, fmt.Sprintf("started %q", p.File.Name)
	return nil
}

// RefuseSecond fails unless a new migration may start.
func RefuseSecond(state *plan.State) error {
	if state.Stage == plan.None || state.Stage == plan.Ended {
		return nil
	}
	return fmt.Errorf("a migration is under way (the phase is %s); finish or abort it first", Phase(state))
}

// Prepared says that both sides are in the migration, or why they are not.
type Prepared struct {
	Migration string
	Failure   error
	// TargetHeads are where the target began to stand by.
	TargetHeads side.Positions
}

func (e Prepared) apply(c *Change) error {
	switch {
	case c.Migration != e.Migration || c.Stage != plan.Starting:
		return errNoChange
	case e.Failure != nil:
		c.Stage, c.Halt = plan.Ending, &plan.Halt{Cause: plan.NotStarted, Detail: e.Failure.Error()}
		c.Note = "could not start: " + e.Failure.Error()
	default:
		c.Stage, c.Origin.Frozen = plan.Running, e.TargetHeads
		c.addJobForNewOrders(plan.Job{Kind: plan.Reset})
	}
	return nil
}

// Finished ends a migration whose target is live.
type Finished struct {
	// Unchecked says which checks could not be made.
	Unchecked []string
	// LeaveSource lets the migration end without the source, which may be gone for good.
	LeaveSource bool
	// Opened is an attempt that has opened the target, and that need not be carried out on the source.
	Opened Attempt
}

func (e Finished) apply(c *Change) error {
	if err := RefuseDuringRescue(c.State, "finish"); err != nil {
		return err
	}
	if c.Live == side.Target && c.Halt.Is(plan.LiveDataLost) {
		return RefuseFinish(c.Halt.String())
	}
	if e.LeaveSource && c.Live == side.Target && c.Stage == plan.Ending {
		c.SourceLeft = true
		return nil
	}
	c.SourceLeft = e.LeaveSource
	note := "finished"
	if len(e.Unchecked) > 0 {
		note += ", although " + strings.Join(e.Unchecked, "; ")
	}
	return c.end(side.Target, e.Opened, note, "the source is live; cut over first, or abort")
}

// AsChecked is an event that rests on checks, which no longer hold after new orders or a new job.
type AsChecked struct {
	Generation, LastJob uint64
	Event               Event
}

func (e AsChecked) apply(c *Change) error {
	if c.Generation != e.Generation || c.LastJob != e.LastJob {
		return ErrOvertaken
	}
	return e.Event.apply(c)
}

// RefuseFinish is the refusal to let go of a source that may hold the only copy.
func RefuseFinish(why string) error {
	return &api.Refusal{Message: "cannot finish while the target may have lost data", Reasons: []string{why}}
}

// Aborted ends a migration whose source is live.
type Aborted struct {
	// LeaveTarget lets the migration end without the target, which may be gone for good. Unless a rescue has left it behind, it is closed already.
	LeaveTarget bool
	// CopySpent lets the target drop its copy.
	CopySpent bool
	// Opened is an attempt that has opened the source, and that need not be carried out on the target.
	Opened Attempt
}

func (e Aborted) apply(c *Change) error {
	note := "aborted"
	if r := c.Rescue; r != nil && e.LeaveTarget && r.List == nil {
		note += ", and gave up " + r.Span() + " as lost"
	} else if r != nil && !r.Dismissed {
		return RefuseDuringRescue(c.State, "abort")
	}
	c.Rescue = nil
	if c.TargetLeft = e.LeaveTarget; e.LeaveTarget && c.Live == side.Source && c.Stage == plan.Ending {
		return nil
	}
	c.CopySpent = e.CopySpent
	return c.end(side.Source, e.Opened, note, "the target is live; roll back first, or finish")
}

func (c *Change) end(live side.Role, opened Attempt, note, wrongSide string) error {
	switch {
	case c.Stage == plan.None:
		return NotRunning(c.State)
	case c.Switch != nil && !opened.Decided(c.State):
		return ErrSwitching
	case c.Live != live:
		return errors.New(wrongSide)
	case c.Over():
		return errNoChange
	}
	c.Generation++
	c.Stage, c.Switch, c.Jobs, c.Tables, c.Halt, c.Paused, c.Note = plan.Ending, nil, nil, nil, nil, false, note
	return nil
}

// Retired says that both sides have left the migration, or the live one alone if the other has failed to.
type Retired struct {
	Migration      string
	StandbyFailure error
}

func (e Retired) apply(c *Change) error {
	standby, left := c.Live.Other(), e.StandbyFailure != nil
	switch {
	case c.Migration != e.Migration || c.Stage != plan.Ending && !c.StandbyLeft():
		return errNoChange
	case left:
		c.Note = fmt.Sprintf("ended without cleaning up the %s: %v", standby, e.StandbyFailure)
	case c.Stage == plan.Ended:
		c.Note = fmt.Sprintf("cleaned up the %s", standby)
	}
	c.Stage, c.SourceLeft, c.TargetLeft = plan.Ended, left && standby == side.Source, left && standby == side.Target
	return nil
}

// PasswordsChanged has a plan that differs from the stored one only in the passwords of its URLs.
// It closes every node's connections, so it waits for a switch to be decided. After that the switch may need it.
type PasswordsChanged struct {
	Plan *plan.Plan
}

// ErrSwitching refuses an event that would disturb a switch.
var ErrSwitching = errors.New("a switch is under way")

func (e PasswordsChanged) apply(c *Change) error {
	if c.Migration != e.Plan.Migration {
		return ErrOvertaken
	}
	if c.Switch != nil && c.Switch.Decision == plan.Undecided {
		return ErrSwitching
	}
	if c.Stage == plan.Running && c.Switch == nil {
		c.Generation++
	}
	c.Plan, c.PlanRevision, c.Note = e.Plan, e.Plan.Revision, "changed the databases' passwords"
	return nil
}

// Adjusted pauses, resumes, holds or caps a migration.
type Adjusted struct {
	api.Adjustment
	At time.Time
}

func (e Adjusted) apply(c *Change) error {
	if c.Stage != plan.Running {
		return NotRunning(c.State)
	}
	var notes []string
	if rate := e.MaxBytesPerSecond; rate != nil {
		note := "lifted the cap"
		if *rate != 0 {
			note = "set the cap to " + human.Size(*rate) + "/s"
		}
		c.MaxBytesPerSecond, notes = *rate, append(notes, note)
	}
	if percent := e.MaxSlowdownPercent; percent != nil {
		c.MaxSlowdownPercent, notes = *percent, append(notes, "set the allowed slowdown to "+spec.FormatSlowdown(*percent))
	}
	if within := e.FinishWithin; within != nil {
		note := "lifted the time to finish"
		if c.FinishWithin = *within; *within > 0 {
			c.FinishWithin += e.At.Sub(c.Started)
			note = "set the time to finish to " + c.Started.Add(c.FinishWithin).Format(time.DateTime+" MST")
		}
		notes = append(notes, note)
	}
	if hold := e.Hold; hold != nil {
		// A monitor renews its hold every few seconds, which is no news.
		switch held := c.HeldUntil.After(e.At); {
		case *hold < 0 || *hold > plan.LongestHold:
			return errors.New("a hold lasts an hour at most; renew it to hold for longer")
		case *hold > 0 && !held:
			notes = append(notes, "held the copy and the proof")
		case *hold == 0 && held:
			notes = append(notes, "lifted the hold")
		}
		c.HeldUntil = e.At.Add(*hold).UTC()
	}
	if c.MaxBytesPerSecond < 0 || c.MaxSlowdownPercent < 0 || c.FinishWithin < 0 {
		return errors.New("the rate, the slowdown and the time to finish cannot be negative")
	}
	if paused := e.Paused; paused != nil && *paused != c.Paused {
		note := "resumed"
		if *paused {
			note = "paused"
		}
		c.Paused, notes = *paused, append(notes, note)
	}
	c.Note = strings.Join(notes, "; ")
	return nil
}
