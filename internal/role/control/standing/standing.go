package standing

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// Record is what the control nodes have stored.
type Record struct {
	State *plan.State
	Plan  *plan.Plan
}

// Question says what is to be judged.
type Question struct {
	// Of, if set, is the side whose fences are held to the record, and whose history is checked.
	Of side.Role
	// Past asks instead whether that side has gone back into a migration that has ended.
	Past bool
	// Also has further evidence to judge. The Fences of a side that is named only here can show only that the record is behind.
	Also []Probe
}

// Standings is what is known of the sides so far, for one question.
type Standings struct {
	Question
	Readings map[Probe]Reading
}

// Detector is one kind of evidence.
type Detector string

// The detectors.
const (
	// Fences reads each shard's side.Standing, which has its fence, its occupant and its revision of the plan.
	Fences Detector = "fences"
	// Marks has each shard of a built-in engine show the latest commit that anyone has seen on it.
	Marks Detector = "marks"
	// Bookmark has the live side show that it has been read as far as the standby's cursors and the checkpoints say.
	Bookmark Detector = "bookmark"
	// Checkpoints is Bookmark without the cursors, for when those are about to be replaced.
	Checkpoints Detector = "checkpoints"
	// SchemaMark has a source that stands by show that it has the changes to its tables which the plan has followed.
	SchemaMark Detector = "schema mark"
	// Roll calls the parts of the target that hold no cursor and no bookmark.
	Roll Detector = "roll"
	// Age dates a target's documents by its oldest cursor.
	Age Detector = "age"
	// Tables looks whether the source still has closed the tables that a target serves, and stores how they are while it has.
	Tables Detector = "tables"
)

// Probe is one detector on one side.
type Probe struct {
	Detector Detector
	Role     side.Role
	// Wave, if set, is the ended migration as whose side it is read.
	Wave string
}

// Reading is what a probe has found. A side that lacks the detector gives the zero Reading.
type Reading struct {
	// Err is a loss if plan.Blame takes it for one. Otherwise it says why nothing is known.
	Err error
	// Shards is for Fences, and has at least one.
	Shards []Shard
	// Unseen is for Bookmark, and says why the standby's cursors were left out.
	Unseen error
	// Generation is for Age: every document has been through the moves of fields that were done by it.
	Generation uint64
	// Undone is for Tables: a restore has opened one since the stored sighting.
	Undone bool
}

// Verdict is what follows from the standings.
type Verdict struct {
	// Needs, if there are any, must be read before more can be said, and nothing else is set.
	Needs []Probe
	// Actions are to be done in order. One that changes a store holds only while the record is as it was.
	Actions []Action
	// Lost has what shows that a side has gone back, and Unknown what keeps a side from showing that it has not.
	Lost, Unknown map[side.Role]error
	// Shut, from a question of the live side, says that it has gone back to a time when it was closed.
	// It then lacks writes, so it is not opened until the operator has accepted that.
	Shut string
}

// Doubt fails unless a side has shown all that was asked of it.
func (v Verdict) Doubt(role side.Role) error { return cmp.Or(v.Lost[role], v.Unknown[role]) }

// Act is a kind of Action.
type Act string

// The acts.
const (
	// Note applies the Event to the record.
	Note Act = "note"
	// Close moves the fence of the Shards To one that is closed. No verdict opens a side.
	Close Act = "close"
	// TakeBack prepares a standby that has lost its record of the migration.
	TakeBack Act = "take back"
	// Keep has the target of an aborted Wave bring every user under its fence, and close its copy for good.
	Keep Act = "keep"
	// KeepOut makes the closed fence of a finished Wave hold on a target that has it back. A dump has the fence's record, and not the users' roles.
	KeepOut Act = "keep out"
	// Yield closes once more the collections of the tables that left a finished Wave.
	Yield Act = "yield"
	// CloseMoved closes the tables of earlier waves on the source.
	CloseMoved Act = "close moved"
	// FinishReclosing goes on with the closing of those that is on record, and ends it.
	FinishReclosing Act = "finish reclosing"
)

// Action is something to do about the side that the question is Of, or to the record.
type Action struct {
	Act    Act
	Event  migration.Event
	Wave   string
	Shards []int
	To     side.Fence
}

// Decide says what to do, or what it needs to know first.
func Decide(record Record, standings Standings) Verdict {
	d := &decision{Record: record, seen: standings}
	d.Verdict = Verdict{Lost: map[side.Role]error{}, Unknown: map[side.Role]error{}}
	switch {
	case !standings.Past:
		d.present()
	case standings.Of == side.Source:
		d.pastOfSource()
	default:
		d.pastOfTarget()
	}
	if d.Needs != nil {
		return Verdict{Needs: d.Needs}
	}
	for role, loss := range d.Lost { // A halt or a job tells the operator of it, except during a whole recopy.
		if delete(d.Unknown, role); d.State.StartingOver() && role == d.State.Live {
			d.Unknown[role] = loss
		}
	}
	return d.Verdict
}

type decision struct {
	Record
	Verdict
	seen Standings
}

// read returns a probe's reading, or asks for it.
func (d *decision) read(p Probe) (Reading, bool) {
	reading, ok := d.seen.Readings[p]
	if !ok && !slices.Contains(d.Needs, p) {
		d.Needs = append(d.Needs, p)
	}
	return reading, ok
}

// fences returns a side's shards, or asks for them and returns none.
func (d *decision) fences(role side.Role, wave string) []Shard {
	reading, _ := d.read(Probe{Fences, role, wave})
	return reading.Shards
}

func (d *decision) do(action Action) { d.Actions = append(d.Actions, action) }

func (d *decision) note(event migration.Event) { d.do(Action{Act: Note, Event: event}) }

// unknown notes an error, unless that is nil or the side has one already, and reports whether it is one.
func (d *decision) unknown(role side.Role, err error) bool {
	if err != nil && d.Unknown[role] == nil {
		d.Unknown[role] = err
	}
	return err != nil
}
