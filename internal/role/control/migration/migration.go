// Package migration is the state machine of a migration. Apply takes a state and
// an event, and gives the next state. It does no I/O, reads no clock, and is the
// only code that changes a plan.State.
//
// An event says what somebody saw or asked for, along with the generation, job
// or attempt under which they saw it. It may arrive late or twice, so each one
// first tests whether it still applies. Package records stores the result by
// compare-and-set, and applies the event afresh if another came first.
package migration

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/plan"
)

// Event is something that may change a migration's state.
type Event interface {
	apply(*Change) error
}

// These are the events, by file.
var _ = []Event{
	During{}, Noted{},
	Started{}, Prepared{}, Adjusted{}, PasswordsChanged{}, Finished{}, Aborted{}, Retired{},
	PastFound{},
	JobDone{}, CopyWiped{}, TablesCopied{}, SweepAsked{}, Swept{},
	ShardFaulted{}, SourceReopened{}, FencesAhead{}, Halted{},
	Revised{}, CollectionsSeen{}, CollectionsUnjoined{}, NamesShared{}, LeftBehind{},
	SwitchBegun{}, SwitchFenced{}, SwitchGivenUp{}, SwitchCarriedOut{},
	TargetClosed{}, StrandedListed{}, StrandedDismissed{}, TargetRejoined{},
	DamageFound{}, SidesEqual{}, LostRowsAccepted{}, LostRowsAcceptedAfterEnd{}, LossAccepted{}, WrongVersionsFound{},
}

// Change is the next state, and what is stored in the same step.
type Change struct {
	*plan.State
	// Plan, if set, replaces the plan.
	Plan *plan.Plan
	// Note, if set, goes in the history. By names its author, if that is not the caller.
	Note, By string
	// IfProven says that the change holds only if there is no drift and no suspect.
	IfProven bool
	// Stranded names the batches of kept rows that the change leaves behind.
	Stranded []string
}

// ErrOvertaken refuses an event that was prepared for an earlier state.
var ErrOvertaken = errors.New("the migration changed meanwhile; try again")

// errNoChange is what an event returns if it is out of date or has been applied.
var errNoChange = errors.New("no change")

// Apply returns what an event makes of a state, nil if it changes nothing, or
// the reason why it is refused. The state that it is given stays as it is.
func Apply(state *plan.State, event Event) (*Change, error) {
	// Going through the stored form copies every field, those added later too.
	change := &Change{}
	stored, err := json.Marshal(state)
	if err == nil {
		err = json.Unmarshal(stored, &change.State)
	}
	if err == nil {
		err = event.apply(change)
	}
	switch {
	case err == nil && change.Plan != nil && change.Migration == state.Migration && change.Plan.Revision <= state.PlanRevision:
		return nil, ErrOvertaken // The plan was made from one that has been replaced since.
	case err == nil:
		return change, nil
	case errors.Is(err, errNoChange):
		return nil, nil
	}
	return nil, err
}

// During is an event that is refused unless one migration is still running.
type During struct {
	Migration string
	Event     Event
}

func (e During) apply(c *Change) error {
	if c.Migration != e.Migration || c.Stage != plan.Running {
		return NotRunning(c.State)
	}
	return e.Event.apply(c)
}

// NotRunning is the refusal of something that needs a running migration.
func NotRunning(state *plan.State) error {
	return fmt.Errorf("no migration is running (the phase is %s)", Phase(state))
}

// Noted only adds an entry to the history.
type Noted struct{ By, Text string }

func (e Noted) apply(c *Change) error {
	c.By, c.Note = e.By, e.Text
	return nil
}
