package migration

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// RescueStops lists why the source cannot be opened without the target: it then holds no prefix of the target's history.
// A pause, a halt that is the target's, and an attempt that the target has kept from being carried out are no such reasons.
// Nor is the trouble of a table in acceptLoss.
func RescueStops(state *plan.State, acceptLoss []string) (stops []string) {
	switch {
	case state.Stage != plan.Running:
		return []string{NotRunning(state).Error()}
	case state.Live == side.Source:
		return []string{"the source is already live"}
	case state.Halt.Is(plan.SourceDataLost), state.Halt.Is(plan.RecordBehind), state.Halt.Is(plan.Untyped):
		return []string{state.Halt.String()}
	}
	for _, job := range state.Jobs {
		if mendsSource(job) && job.Tables == nil {
			stops = append(stops, job.Name()+" is not finished, and the source is not whole until it is")
		}
	}
	lagging := laggingTables(state)
	for _, name := range slices.Sorted(maps.Keys(lagging)) {
		if !slices.Contains(acceptLoss, name) {
			stops = append(stops, lagging[name]+"; "+WithoutWritesTo(name))
		}
	}
	return stops
}

// WithoutWritesTo is the way on from a table or collection of which the source may lack some writes.
func WithoutWritesTo(name string) string {
	return fmt.Sprintf("to open the source without its writes, which leaves parts of transactions there, add `--accept-loss %s`", human.Word(name))
}

func mendsSource(job plan.Job) bool {
	return job.Repair || job.Kind != plan.Sweep && job.Kind != plan.Rewatch
}

// laggingTables says, by table, why the source may lack writes that replay has passed.
func laggingTables(state *plan.State) map[string]string {
	why := map[string]string{}
	for _, job := range state.Jobs {
		for _, name := range job.Tables {
			if mendsSource(job) {
				why[name] = fmt.Sprintf("the %s of table %q is not finished, and the source is not whole until it is", job.Kind, name)
			}
		}
	}
	for name, table := range state.Tables {
		if table.Halt != nil {
			why[name] = fmt.Sprintf("table %q is halted: %s", name, table.Halt)
		}
	}
	return why
}

// RefuseDuringRescue fails while a command could lose a stranded write that the operator has yet to see.
func RefuseDuringRescue(state *plan.State, command string) error {
	if state.Rescue == nil {
		return nil
	}
	return &api.Refusal{Message: fmt.Sprintf("cannot %s until the stranded writes are dismissed", command), Reasons: []string{state.Rescue.WayOn()}}
}

// leaveTarget begins the commit of an attempt that has done without the target, while the jobs are still there.
func (c *Change) leaveTarget(rescue plan.Rescue) {
	rescue.Lagging = slices.Sorted(maps.Keys(laggingTables(c.State)))
	c.Rescue, c.Halt = &rescue, &plan.Halt{Cause: plan.TargetLeft}
}

// rescue returns the rescue that an attempt has begun, if it lasts.
func (a Attempt) rescue(c *Change) *plan.Rescue {
	if !a.Committed(c.State) {
		return nil
	}
	return c.Rescue
}

// TargetClosed says that a target which was left behind has stopped at some positions. Stranded is as in Change.
type TargetClosed struct {
	Attempt  Attempt
	At       side.Positions
	Stranded []string
}

func (e TargetClosed) apply(c *Change) error {
	r := e.Attempt.rescue(c)
	if r == nil || r.Closed {
		return errNoChange
	}
	r.Closed, c.Origin.Frozen, c.Stranded = true, e.At, e.Stranded
	c.Note = "closed the target, which the rollback had left behind"
	return nil
}

// StrandedListed puts on record the list that follows the stamp Passed.
type StrandedListed struct {
	Attempt Attempt
	Passed  side.Stamp
	List    plan.StrandedList
}

func (e StrandedListed) apply(c *Change) error {
	r := e.Attempt.rescue(c)
	if r == nil || !r.Closed || r.List != nil || r.Passed != e.Passed {
		return errNoChange
	}
	r.List, r.Dismissed = &e.List, e.List.Transactions == 0 && !e.List.Lacks()
	if c.Note = r.WayOn(); r.Dismissed {
		c.Note = "found no stranded write on the target"
	}
	return nil
}

// StrandedDismissed says that the operator has seen a list. It makes room for the next one, if that follows.
type StrandedDismissed struct{ List string }

func (e StrandedDismissed) apply(c *Change) error {
	list := c.Rescue.Awaiting()
	if list == nil || list.Name != e.List {
		return errNoChange
	}
	if c.Note = "dismissed " + human.Plural(list.Transactions, "stranded transaction"); list.Lacks() {
		c.Note += ", and any that could not be listed: " + list.Lack()
	}
	if list.Through != 0 {
		c.Rescue.Passed, c.Rescue.List = list.Through, nil
	} else if c.Rescue.Dismissed = true; c.Rescue.Rejoined {
		c.Rescue = nil
	}
	return nil
}

// TargetRejoined says that the target stands by. What it has been through is not known, so it is swept.
type TargetRejoined struct{ Attempt Attempt }

func (e TargetRejoined) apply(c *Change) error {
	r := e.Attempt.rescue(c)
	if !r.LeftTarget() || !r.MayRejoin() {
		return errNoChange
	}
	if r.Rejoined = true; r.Dismissed {
		c.Rescue = nil
	}
	if c.Halt.Is(plan.TargetLeft) {
		c.Halt, c.Note = nil, "the target is closed again; replaying to it, and sweeping"
		if damaged := r.List.Damaged; len(damaged) > 0 {
			c.addJobForNewOrders(plan.Job{Kind: plan.Reset, Shards: slices.Clone(damaged)})
			c.Note = fmt.Sprintf("the target is closed again; copying shards %v again, which have lost data", damaged)
		} else {
			c.addJobForNewOrders(plan.Job{Kind: plan.Sweep})
		}
	}
	return nil
}
