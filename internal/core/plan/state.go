package plan

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Stage is where a migration is in its life.
type Stage string

// The stages. Ending and Ended follow finish if the target is live, and abort
// if the source is.
const (
	None     Stage = ""
	Starting Stage = "starting"
	Running  Stage = "running"
	Ending   Stage = "ending"
	Ended    Stage = "ended"
)

// State is every decision taken about a migration. Only migration.Apply changes it.
type State struct {
	Migration    string    `json:"migration"`
	Name         string    `json:"name"`
	PlanRevision uint64    `json:"plan_revision"`
	Stage        Stage     `json:"stage"`
	Started      time.Time `json:"started"`

	// Request identifies the latest start or committed switch, so that the call
	// can be sent again.
	Request string `json:"request,omitempty"`

	// TargetPlace is the plan's.
	TargetPlace string `json:"target_place,omitempty"`

	Live side.Role `json:"live"`
	// Attempt numbers the latest try at a switch, and Epoch the latest that
	// committed. Switch is set until that attempt has been carried out.
	Attempt uint64  `json:"attempt"`
	Epoch   uint64  `json:"epoch"`
	Switch  *Switch `json:"switch,omitempty"`
	// Rescue is set from the commit of a rollback without the target.
	Rescue *Rescue `json:"rescue,omitempty"`
	// Pause is that of the latest request for a switch.
	Pause Pause `json:"pause,omitzero"`
	// Origin is where replay started when the live side last changed.
	Origin Origin `json:"origin,omitzero"`
	// Bookmark is the live side's at the latest whole recopy, whose new cursors do not show what the standby had from it.
	Bookmark uint64 `json:"bookmark,omitempty"`
	// History is the generation of the latest whole recopy that took the live side as it was. Older cursors are of a history that was given up.
	History uint64 `json:"history,omitempty"`
	// SchemaMark is the bookmark of a source that stands by, from when the plan last took in its tables.
	SchemaMark uint64 `json:"schema_mark,omitempty"`

	// Generation rises whenever lanes must act differently. A lane stamps it on
	// its cursor, which shuts out every owner that has yet to hear of it.
	Generation uint64 `json:"generation"`
	// Settling is the latest generation that differs from the one before it only in that some tables are no longer unsettled.
	Settling uint64 `json:"settling,omitempty"`
	Jobs     []Job  `json:"jobs,omitempty"`
	LastJob  uint64 `json:"last_job"`
	// Tables has an entry for each table that has been halted or copied again.
	Tables map[string]TableState `json:"tables,omitempty"`
	// Halt says why the whole migration has stopped.
	Halt *Halt `json:"halt,omitempty"`
	// Earlier has the target's collections outside the migration that held
	// documents before the latest cutover. Left has the collections and tables
	// from after it that the operator has said to leave where they are.
	Earlier []string `json:"earlier,omitempty"`
	Left    []string `json:"left,omitempty"`
	// Unjoined has the other collections from after it, as last seen. A rollback without the target cannot look for them.
	Unjoined []string `json:"unjoined,omitempty"`
	// OnBothSides has the target's collections that have the name of a table which stays on the source. While there is one, a route needs a table.
	OnBothSides []string `json:"on_both_sides,omitempty"`
	// SourceLeft says that finish does not wait for the source, which has yet to be cleaned up.
	SourceLeft bool `json:"source_left,omitempty"`
	// TargetLeft says the same of abort and the target.
	TargetLeft bool `json:"target_left,omitempty"`
	// CopySpent says that abort has seen to it that the target's copy has nothing which the source lacks.
	CopySpent bool `json:"copy_spent,omitempty"`
	// Reclosing says that a restore has opened tables that finished migrations had closed on the source, and that not all are closed again.
	Reclosing bool `json:"reclosing,omitempty"`
	// Unlisted says that the release which made the latest cutover noted no Earlier.
	Unlisted bool `json:"unlisted,omitempty"`
	// Unindexed has the tables whose indexes have changed or that have new Unfilled columns, until the target has caught up.
	Unindexed []string `json:"unindexed,omitempty"`
	// FieldMoves has, by table and oldest first, what has become of the fields that a backup of the target may still have.
	FieldMoves map[string][]FieldMove `json:"field_moves,omitempty"`
	// Findings are the latest of the scrub, oldest first.
	Findings []Finding `json:"findings,omitempty"`
	// WrongVersions are the latest that the lanes have found, oldest first.
	WrongVersions []WrongVersion `json:"wrong_versions,omitempty"`

	Paused            bool  `json:"paused,omitempty"`
	MaxBytesPerSecond int64 `json:"max_bytes_per_second,omitempty"`
	// MaxSlowdownPercent is how much the throttle lets production's p99 grow. At
	// 0 it does not adapt.
	MaxSlowdownPercent int `json:"max_slowdown_percent,omitempty"`
	// FinishWithin is how long after Started the copy and the sweep are to end, or 0.
	FinishWithin time.Duration `json:"finish_within,omitempty"`
	// HeldUntil is when the operator's latest hold on copy, sweep and scrub ends.
	HeldUntil time.Time `json:"held_until,omitzero"`
}

// LongestHold keeps a monitor that has died from stopping the work for good.
const LongestHold = time.Hour

// Held reports whether the operator's hold is in force.
func (s *State) Held() bool { return time.Now().Before(s.HeldUntil) }

// OldestCursors is the first generation whose cursors say what the live side must have. A restore of the standby can bring earlier ones back.
func (s *State) OldestCursors() uint64 { return max(s.History, s.Origin.Generation) }

// Origin is the positions noted at a seal, and the generation of the cursors
// that start from them.
type Origin struct {
	Generation uint64         `json:"generation"`
	Positions  side.Positions `json:"positions"`
	// Frozen has the positions of the old side's freeze.
	Frozen side.Positions `json:"frozen,omitempty"`
}

// Decision is the outcome of an attempt.
type Decision string

// An attempt is decided once.
const (
	Undecided Decision = ""
	Commit    Decision = "commit"
	Abort     Decision = "abort"
)

// Switch is an attempt to change the live side.
type Switch struct {
	// Generation is the one that was found ready. Any other aborts the attempt.
	Generation uint64   `json:"generation"`
	Decision   Decision `json:"decision,omitempty"`
	// Yielded has the collections whose tables the attempt has given back to the source. The target closes them before it opens again.
	Yielded []string `json:"yielded,omitempty"`
	// Began is by the clock of the node that began it. It serves only to report the pause.
	Began time.Time `json:"began,omitzero"`
	// Overtime is how much longer than usual the operator lets the attempt take.
	Overtime time.Duration `json:"overtime,omitempty"`
}

// Pause sums up the attempts that have been carried out for one request. A
// request makes another attempt if its control node is lost.
type Pause struct {
	Request string        `json:"request,omitempty"`
	Length  time.Duration `json:"length,omitempty"`
}

// TableState is what sets one table apart from the rest.
type TableState struct {
	// Halt says why the table is no longer replayed.
	Halt *Halt `json:"halt,omitempty"`
	// FirstJob is the job that brought the table in, or over again. No earlier job has it.
	FirstJob uint64 `json:"first_job,omitempty"`
	// Skip has, for each side, the positions up to which the table's changes are
	// passed over, because a later copy stands in for them.
	Skip map[side.Role]side.Positions `json:"skip,omitempty"`
	// Joined has the source's positions when the table joined, if the source was live. Until then the source served it, whatever its fence.
	Joined side.Positions `json:"joined,omitempty"`
}

// Precedes reports whether a change was made to a table that had yet to join the migration.
func (s *State) Precedes(role side.Role, stream int, change *side.Change) bool {
	joined, ok := s.Tables[change.Table.Name].Joined[stream]
	return ok && role == side.Source && !joined.Before(change.Position)
}

// Skips reports whether readers of a side's stream pass over a change.
func (s *State) Skips(role side.Role, stream int, change *side.Change) bool {
	table, ok := s.Tables[change.Table.Name]
	if !ok {
		return false
	}
	through, ok := table.Skip[role][stream]
	return table.Halt != nil || ok && !through.Before(change.Position) && (role != side.Source || change.Kind != side.Delete || !s.spares(change.Table.Name))
}

// spares reports whether a table's copy will first keep the documents whose rows are gone. Those that the application has deleted must be gone by then.
func (s *State) spares(table string) bool {
	return slices.ContainsFunc(s.Jobs, func(job Job) bool { return job.Kind == Copy && s.Covers(job, table) && job.Spare[table] != NoScrutiny })
}

// Unsettled returns a test of whether a table's two copies are not yet meant to
// be equal, because it is halted, being edited, or its copy is still to close.
func (s *State) Unsettled() func(table string) bool {
	var whole []Job
	unsettled := map[string]bool{}
	for name, table := range s.Tables {
		unsettled[name] = table.Halt != nil
	}
	for _, job := range s.Jobs {
		if job.Kind != Copy && job.Kind != Reset && job.Kind != Edit {
			continue
		}
		if job.Tables == nil {
			whole = append(whole, job)
		}
		for _, name := range job.Tables {
			unsettled[name] = true
		}
	}
	return func(table string) bool {
		return unsettled[table] || slices.ContainsFunc(whole, func(j Job) bool { return !j.leavesOut(table) })
	}
}

// OnlySettles reports whether lanes that run under an earlier state can take up this one's generation without starting again.
func (s *State) OnlySettles(earlier *State) bool {
	return s.Migration == earlier.Migration && s.Generation == earlier.Generation+1 && s.Settling == s.Generation
}

// Covers reports whether a job has a table. A job's tables are pinned when it is
// queued: one may drop out, but none joins, since it would miss the earlier steps.
func (s *State) Covers(job Job, table string) bool {
	t := s.Tables[table]
	return t.Halt == nil && t.FirstJob <= job.ID && !job.leavesOut(table) && (job.Tables == nil || slices.Contains(job.Tables, table))
}

// Steady reports whether the lanes still have a generation's orders, with no switch and no halt.
func (s *State) Steady(generation uint64) bool {
	return s.Generation == generation && s.Switch == nil && s.Halt == nil
}

// Over reports whether the migration has been told to end.
func (s *State) Over() bool { return s.Stage == Ending || s.Stage == Ended }

// StandbyLeft reports whether the end does not wait for the side that is not live, which has yet to be cleaned up.
func (s *State) StandbyLeft() bool { return s.SourceLeft || s.TargetLeft }

// Resetting reports whether a job is about to move the cursors or the watch of
// a standby shard.
func (s *State) Resetting(shard int) bool {
	return slices.ContainsFunc(s.Jobs, func(j Job) bool { return (j.Kind == Reset || j.Kind == Rewatch) && j.HasShard(shard) })
}

// StartingOver reports whether a start or a full recopy has yet to reset every
// shard. Whatever drift is recorded is then from before, and is being forgotten.
func (s *State) StartingOver() bool {
	return slices.ContainsFunc(s.Jobs, func(j Job) bool { return j.Kind == Reset && j.Shards == nil })
}

// Copying reports whether a copy is under way, or about to be.
func (s *State) Copying() bool {
	return slices.ContainsFunc(s.Jobs, func(j Job) bool { return j.Kind == Reset || j.Kind == Copy })
}

// Working reports whether workers should be reading and writing.
func (s *State) Working() bool {
	return s.Stage == Running && s.Halt == nil && !s.Paused && (s.Switch == nil || s.Switch.Decision != Commit)
}

// Job returns the job with an id, if it is still to be done.
func (s *State) Job(id uint64) (Job, bool) {
	if i := slices.IndexFunc(s.Jobs, func(j Job) bool { return j.ID == id }); i >= 0 {
		return s.Jobs[i], true
	}
	return Job{}, false
}
