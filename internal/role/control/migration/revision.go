package migration

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Revision is a change to the plan's tables and to what is done with them.
type Revision struct {
	// Define has new definitions, and nil for a table that leaves the plan.
	Define map[string]*record.Table
	Recopy []string
	// Resweep has redefined tables that a repairing sweep must go over.
	Resweep []string
	// Unscaled has those that it may mend although the target is live, since replay has padded numbers that their columns no longer pad.
	Unscaled []string
	// Only has what the sweeps that follow may mend in each table.
	Only map[string]plan.Columns
	// Reindex has tables whose indexes the target has to build.
	Reindex []string
	// Edits has what makes the documents of redefined tables fit them.
	Edits map[string][]side.Edit
	// Followed says what has changed in each table that is redefined and not brought over again, or why one leaves.
	Followed map[string]string
	// Waivers has the words for each name that the operator has accepted.
	Waivers []string
	Halt    map[string]*plan.Halt
	// Exclude has the tables that leave for good, so that the source serves them.
	Exclude []string
	// Dropped has those of them that the source no longer has.
	Dropped []string
	// Left has the collections that stay on a live target, of tables that leave.
	Left []string
	// Joining says that the tables in Recopy are new to the migration, and that the source has served them so far.
	Joining bool
	// Asked says that the operator has asked for it, and AsItIs that any loss on the live side is accepted.
	Asked, AsItIs bool
	// Spare is that of the job which brings the tables over.
	Spare map[string]plan.Scrutiny
	// Numbers is for a Restart.
	Numbers plan.Numbers
	// Restart starts everything again from the head of the log.
	Restart  bool
	Excluded plan.ExcludedChoice
}

// Unchanged is what is followed of a table that is redefined only so that the plan is stored.
const Unchanged = "no change"

// NewRevision returns a revision that changes nothing yet.
func NewRevision() Revision {
	return Revision{Spare: map[string]plan.Scrutiny{}, Define: map[string]*record.Table{}, Edits: map[string][]side.Edit{}, Only: map[string]plan.Columns{}, Followed: map[string]string{}, Halt: map[string]*plan.Halt{}}
}

// Names lists the tables that the revision touches.
func (r Revision) Names() []string {
	names := slices.Concat(slices.Collect(maps.Keys(r.Define)), slices.Collect(maps.Keys(r.Halt)), r.Recopy)
	slices.Sort(names)
	return slices.Compact(names)
}

// Revised says that both sides are ready for a revision that was decided under a generation.
type Revised struct {
	Revision
	Generation uint64
	// Plan has the new definitions, if there are any.
	Plan *plan.Plan
	// Heads are both sides' positions, if any table is to be copied, edited or swept.
	Heads map[side.Role]side.Positions
	// Bookmark is the live side's, for a Restart. SchemaMark is the state's next.
	Bookmark, SchemaMark uint64
	// Moves is the state's next FieldMoves, if there is a Plan.
	Moves map[string][]plan.FieldMove
}

func (e Revised) apply(c *Change) error {
	if c.Rescue.LeftTarget() { // The target's log is still to be read under this plan.
		return RefuseDuringRescue(c.State, "change the tables")
	}
	if c.Generation != e.Generation || c.Switch != nil {
		return ErrOvertaken
	}
	e.revise(c)
	return nil
}

func (e Revised) revise(c *Change) {
	c.Generation++
	if e.Plan != nil {
		c.Plan, c.PlanRevision, c.FieldMoves = e.Plan, e.Plan.Revision, e.Moves
	}
	if e.Plan != nil || e.Restart {
		c.SchemaMark = e.SchemaMark
	}
	if c.Tables == nil || e.Restart {
		c.Tables = map[string]plan.TableState{}
	}
	if slices.Contains(slices.Collect(maps.Values(e.Define)), nil) {
		c.LastJob++ // the wipe of a table that leaves has had this number
	}
	var notes []string
	for _, name := range e.Names() {
		joined := c.Tables[name].Joined
		if e.Joining {
			joined = e.Heads[side.Source]
		}
		switch t, redefined := e.Define[name]; {
		case e.Halt[name] != nil:
			c.Tables[name] = plan.TableState{Halt: e.Halt[name], Joined: joined}
			notes = append(notes, fmt.Sprintf("halted table %q: %s", name, e.Halt[name]))
		case redefined && t == nil:
			delete(c.Tables, name)
			notes = append(notes, fmt.Sprintf("left out table %q, %s", name, cmp.Or(e.Followed[name], "which no longer exists, and removed its documents")))
		case slices.Contains(e.Recopy, name):
			c.Tables[name] = plan.TableState{Skip: e.Heads, FirstJob: c.LastJob + 1, Joined: joined}
			notes = append(notes, fmt.Sprintf("bringing table %q over again", name))
		case !e.Restart && e.Followed[name] != Unchanged:
			notes = append(notes, fmt.Sprintf("followed %s of table %q", e.Followed[name], name))
		}
		// A copy builds the indexes itself, but a live target is not copied, and its collection may have been made anew.
		if (e.Define[name] != nil && e.Followed[name] == "" || slices.Contains(e.Recopy, name)) && c.Live == side.Target {
			c.reindex(name)
		}
	}
	for _, waiver := range e.Waivers {
		notes = append(notes, "followed "+waiver)
	}
	if len(e.Left) > 0 {
		c.Left = slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Left, e.Left))))
	}
	for _, name := range e.Reindex {
		c.reindex(name)
	}
	if e.Asked {
		c.limitSpare(e.Recopy, e.Spare)
	}
	if len(e.Recopy) > 0 {
		c.bringOver(plan.Job{Tables: e.Recopy, After: e.Heads[c.Live], Spare: e.Spare})
	}
	if rest := slices.DeleteFunc(slices.Clone(e.Resweep), func(name string) bool { return slices.Contains(e.Unscaled, name) }); len(rest) > 0 {
		c.addJobForNewOrders(plan.Job{Kind: plan.Sweep, Tables: rest, After: e.Heads[c.Live], Repair: c.Live == side.Source, Only: e.Only})
	}
	if len(e.Unscaled) > 0 {
		c.addJobForNewOrders(plan.Job{Kind: plan.Sweep, Tables: e.Unscaled, After: e.Heads[c.Live], Repair: true, Only: e.Only})
	}
	for _, name := range slices.Sorted(maps.Keys(e.Edits)) {
		c.addEdits(name, e.Edits[name], e.Only[name], e.Heads[c.Live])
	}
	if e.Restart {
		c.Halt, c.Jobs, c.Bookmark = nil, nil, e.Bookmark
		c.addJobForNewOrders(plan.Job{Kind: plan.Reset, Numbers: e.Numbers, Spare: e.Spare, Excluded: e.Excluded})
		if e.AsItIs {
			c.History = c.Generation
		}
		notes = append(notes, "bringing everything over again")
	}
	c.Note = strings.Join(notes, "; ")
}

// limitSpare has the job that follows a reset keep no more of some tables than the operator has asked for since.
func (c *Change) limitSpare(tables []string, spare map[string]plan.Scrutiny) {
	for _, job := range c.Jobs {
		for _, name := range tables {
			switch {
			case job.Kind != plan.Reset || job.Spare[name] <= spare[name]:
			case spare[name] == plan.NoScrutiny:
				delete(job.Spare, name)
			default:
				job.Spare[name] = spare[name]
			}
		}
	}
}

func (c *Change) reindex(table string) {
	if !slices.Contains(c.Unindexed, table) {
		c.Unindexed = append(slices.Clip(c.Unindexed), table)
	}
}
