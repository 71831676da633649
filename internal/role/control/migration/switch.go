package migration

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Attempt names one try at a switch. Each migration numbers its own.
type Attempt struct {
	Migration string
	Number    uint64
}

// AttemptOf returns a state's latest attempt.
func AttemptOf(state *plan.State) Attempt { return Attempt{state.Migration, state.Attempt} }

// Committed reports whether this is the latest attempt that committed.
func (a Attempt) Committed(state *plan.State) bool {
	return a == Attempt{state.Migration, state.Epoch}
}

// Decided reports whether this attempt is decided, and has yet to be carried out.
func (a Attempt) Decided(state *plan.State) bool {
	return state.Switch != nil && a == AttemptOf(state) && state.Switch.Decision != plan.Undecided
}

func (a Attempt) undecided(state *plan.State) bool {
	return state.Switch != nil && a == AttemptOf(state) && state.Switch.Decision == plan.Undecided
}

// SwitchBegun records an attempt, before anything is frozen. The migration was
// found ready under Generation.
type SwitchBegun struct {
	Number, Generation uint64
	Request            string
	At                 time.Time
	Overtime           time.Duration
	// WithoutTarget takes the place of an attempt that the target keeps from being carried out, and of any sweep.
	// AcceptLoss is as in RescueStops.
	WithoutTarget bool
	AcceptLoss    []string
}

func (e SwitchBegun) apply(c *Change) error {
	ready := c.Steady(e.Generation) && len(c.Jobs) == 0 && c.Working() && (c.Live == side.Target || len(c.Unindexed) == 0)
	if e.WithoutTarget {
		ready = c.Generation == e.Generation && len(RescueStops(c.State, e.AcceptLoss)) == 0 && !AttemptOf(c.State).undecided(c.State)
	}
	if c.Attempt+1 != e.Number || !ready || c.Rescue != nil {
		return ErrOvertaken
	}
	begun := &plan.Switch{Generation: c.Generation, Began: e.At.UTC(), Overtime: e.Overtime}
	if c.Switch != nil { // If this one is given up, the target must not open with them.
		begun.Yielded = c.Switch.Yielded
	}
	c.Attempt, c.Switch = e.Number, begun
	if e.Request == "" || c.Pause.Request != e.Request {
		c.Pause = plan.Pause{Request: e.Request}
	}
	return nil
}

// SwitchFenced decides an attempt in favour, unless it is decided already, or
// something has since come up that the switch must not pass.
type SwitchFenced struct {
	Attempt Attempt
	// Frozen has the positions of the old side's freezes, and Noted those of the new side's seals.
	Frozen, Noted side.Positions
	// Stale has, by table, the columns in which documents lack what the new side has computed for their rows.
	Stale map[string]plan.Columns
	By    string
	// Leaving, if set, takes out the only tables that go back, whose collections are Yielded. The target stays live for the rest.
	Leaving *Revised
	Yielded []string
	// Judged says that the attempt has judged the doubted keys itself, as a rollback does.
	Judged bool
	// Waivers are a rollback's flags, and Stranded is as in Change.
	Waivers  string
	Stranded []string
	// Rescue is set if the attempt has done without the target, and so has no Frozen.
	Rescue *plan.Rescue
}

func (e SwitchFenced) apply(c *Change) error {
	switch {
	case e.Attempt.Committed(c.State):
		return errNoChange
	case !e.Attempt.undecided(c.State):
		return errors.New("another control node gave the attempt up")
	case c.Generation != c.Switch.Generation || e.Rescue == nil && (c.Halt != nil || len(c.Jobs) > 0):
		return errors.New("the migration changed during the attempt")
	}
	if c.IfProven, c.By = !e.Judged, e.By; e.Leaving != nil {
		c.Switch.Decision, c.Switch.Yielded = plan.Abort, e.Yielded
		e.Leaving.revise(c)
		return nil
	}
	if e.Rescue != nil {
		c.leaveTarget(*e.Rescue)
	} else if e.Waivers == "" { // It commits only between equal sides.
		c.closeFindings()
	}
	c.Jobs, c.Switch.Yielded, c.Unjoined = nil, nil, nil
	c.noteMovesDone(0) // those that needed no job, or were made on a live target
	c.Generation++
	c.Switch.Decision, c.Live, c.Epoch, c.Request = plan.Commit, c.Live.Other(), e.Attempt.Number, c.Pause.Request
	c.Origin, c.Bookmark = plan.Origin{Generation: c.Generation, Positions: e.Noted, Frozen: e.Frozen}, 0
	if c.SchemaMark = 0; c.Live == side.Target {
		c.SchemaMark = e.Frozen[0].Commit // replay has come this far, and so has the bookmark
	}
	c.limitSkips(c.Live, e.Noted)
	if len(e.Stale) > 0 {
		c.addJob(plan.Job{Kind: plan.Sweep, Tables: slices.Sorted(maps.Keys(e.Stale)), Repair: true, Only: e.Stale, Generation: c.Generation})
	}
	c.Stranded, c.Note = e.Stranded, fmt.Sprintf("switched to the %s (attempt %d)", c.Live, e.Attempt.Number)
	if e.Waivers != "" {
		c.Note += " with " + e.Waivers
	}
	if len(e.Stranded) > 0 {
		c.Note += "; list the writes that it left behind with `tidemark stranded`"
	}
	if e.Rescue != nil {
		c.Note += "; " + e.Rescue.Span() + " are stranded"
	}
	return nil
}

// SwitchGivenUp decides an attempt against, unless it is decided already.
type SwitchGivenUp struct {
	Attempt Attempt
	Why     error
}

func (e SwitchGivenUp) apply(c *Change) error {
	if !e.Attempt.undecided(c.State) {
		return errNoChange
	}
	c.Switch.Decision = plan.Abort
	c.Note = fmt.Sprintf("gave up attempt %d to switch to the %s: %v", e.Attempt.Number, c.Live.Other(), e.Why)
	return nil
}

// SwitchCarriedOut says that every fence has moved past a decided attempt, and
// that the live side has served since Opened at the latest.
type SwitchCarriedOut struct {
	Attempt Attempt
	Opened  time.Time
}

func (e SwitchCarriedOut) apply(c *Change) error {
	if !e.Attempt.Decided(c.State) {
		return errNoChange
	}
	if !c.Switch.Began.IsZero() {
		c.Pause.Length += max(e.Opened.Sub(c.Switch.Began), 0)
	}
	c.Switch = nil
	return nil
}
