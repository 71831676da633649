package plan

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/side"
)

// JobKind is what a job does. A job that ends may queue the next: Reset leads
// to Copy (or, where the standby takes no copy, to a Sweep that repairs), and
// Copy, Edit and Rewatch lead to Sweep.
type JobKind string

// The kinds of job.
const (
	// Reset starts the lanes of some standby shards from the head of the log.
	Reset JobKind = "reset"
	// Rewatch starts the watches of some standby shards from the head of the log.
	Rewatch JobKind = "rewatch"
	// Copy wipes tables on the target and loads them.
	Copy JobKind = "copy"
	// Edit changes the documents of one table where they are, after a change to its columns.
	Edit JobKind = "edit"
	// Sweep reads both sides afresh and compares them.
	Sweep JobKind = "sweep"
)

// Job is a piece of bulk work that the control plane sees through to its end.
type Job struct {
	// ID is also the generation of a Copy's gates.
	ID   uint64  `json:"id"`
	Kind JobKind `json:"kind"`
	// Tables and Shards (of the standby side) are nil to mean all that there
	// were when the job was queued: see State.Covers.
	Tables []string `json:"tables,omitempty"`
	Shards []int    `json:"shards,omitempty"`
	// Without has, in order, the tables that a Copy has finished ahead of the rest. Its Sweep leaves them out too, since they have their own.
	Without []string `json:"without,omitempty"`
	// The job starts once every lane has this generation, and has passed After.
	Generation uint64         `json:"generation"`
	After      side.Positions `json:"after,omitempty"`
	// Edits are an Edit's.
	Edits []side.Edit `json:"edits,omitempty"`
	// LateEdits has a Copy's edits for each table whose columns have changed under it.
	// They wait for its last load, since until then one may come in the old shape.
	LateEdits map[string][]side.Edit `json:"late_edits,omitempty"`
	// Repair has a Sweep mend what it finds.
	Repair bool `json:"repair,omitempty"`
	// Only limits the repairs of a Sweep, or of the one that follows an Edit, by table.
	Only map[string]Columns `json:"only,omitempty"`
	// Spare has the tables whose rows on the standby are kept, before the job overwrites them, if the live side has others.
	// A Reset passes it on.
	Spare map[string]Scrutiny `json:"spare,omitempty"`
	// Wiped says that a Copy has emptied its tables, so that all they have now came from the live side as it is defined now.
	Wiped bool `json:"wiped,omitempty"`
	// Excluded is a Reset's.
	Excluded ExcludedChoice `json:"excluded,omitzero"`
	// Numbers is a Reset's.
	Numbers Numbers `json:"numbers,omitzero"`
	// AfterCopy says that a Sweep follows the copy of its tables, which has just read every row.
	AfterCopy bool `json:"after_copy,omitempty"`
	// Repeated marks the Sweep that stands in for a scrub, which is never in a state.
	Repeated bool `json:"-"`
	// Damage narrows a Sweep to the search for the keys of some damage.
	Damage *Damage `json:"damage,omitempty"`
	// Request identifies the operator's call, if one asked for this Sweep.
	Request string `json:"request,omitempty"`
}

// Scrutiny is how much of a table's two copies can be compared. Its number is stored.
type Scrutiny int

// Each compares more than the one before.
const (
	NoScrutiny Scrutiny = iota
	KeyScrutiny
	RowScrutiny
)

// Name is what the operator calls the job.
func (j Job) Name() string {
	switch {
	case j.Kind == Reset || j.Kind == Rewatch:
		return "the setting up of replay"
	case len(j.Tables) == 1:
		return fmt.Sprintf("the %s of table %q", j.Kind, j.Tables[0])
	case len(j.Tables) > 1:
		return fmt.Sprintf("the %s of table %q and %d more", j.Kind, j.Tables[0], len(j.Tables)-1)
	}
	return "the " + string(j.Kind)
}

// leavesOut reports whether a table is among the job's Without.
func (j Job) leavesOut(table string) bool {
	_, found := slices.BinarySearch(j.Without, table)
	return found
}

// HasShard reports whether the job covers a standby shard.
func (j Job) HasShard(shard int) bool { return j.Shards == nil || slices.Contains(j.Shards, shard) }

// TaskKind is what a worker does with a range.
type TaskKind string

// The kinds of task.
const (
	// CopyRows loads a range of the source into the target.
	CopyRows TaskKind = "copy"
	// SweepRows looks for a range of one side's rows on the other.
	SweepRows TaskKind = "rows"
	// SweepRange compares a range of the live side's rows with all that the standby has in it.
	SweepRange TaskKind = "range"
	// SweepKeys looks for a range of one side's keys on the other.
	SweepKeys TaskKind = "keys"
)

// KeyCostBytes is what a key that is read without its row takes of the budget.
const KeyCostBytes = 128

// Task is what remains of one range of one job.
type Task struct {
	ID    uint64   `json:"id"`
	Job   uint64   `json:"job"`
	Kind  TaskKind `json:"kind"`
	Table string   `json:"table"`
	// Side is the one that is scanned, and that made Range.
	Side  side.Role  `json:"side"`
	Range side.Range `json:"range"`
	// Low, on the source, is its head once it had settled for the job. No chunk need hold a later commit.
	Low side.Positions `json:"low,omitempty"`
	// Round is that of a copy: see side.Pruner. Low goes with it.
	Round uint64 `json:"round,omitempty"`
	// Small says that the table is about one chunk, so that the task mostly waits.
	Small bool `json:"small,omitempty"`
	// Held says that no worker may have the task yet, since its table's gate is still to be opened.
	Held bool `json:"held,omitempty"`
	// Node, counting from 1, stores most of the range, which had about Bytes when it was cut.
	Node  int   `json:"node,omitempty"`
	Bytes int64 `json:"bytes,omitempty"`
	// Parts, if set, are those of a Debt that the task pays. It loads no other.
	Parts []int `json:"parts,omitempty"`
}

// Debt is a range that a copy has passed without loading all of its rows into some parts of the target, as side.Layout.PartOf numbers them.
type Debt struct {
	Range side.Range `json:"range"`
	Parts []int      `json:"parts"`
}

// Name is what the operator calls the task.
func (t Task) Name() string {
	if t.Kind == CopyRows {
		return fmt.Sprintf("the copy of table %q", t.Table)
	}
	return fmt.Sprintf("the sweep of table %q", t.Table)
}

// Tally counts what has been done with a range.
type Tally struct {
	Rows      int64 `json:"rows"`
	Bytes     int64 `json:"bytes"`
	Discarded int64 `json:"discarded"`
	// Keys are those that a SweepRange met on the standby.
	Keys int64 `json:"keys,omitempty"`
}

// Add adds to the tally.
func (t *Tally) Add(u Tally) {
	t.Rows += u.Rows
	t.Bytes += u.Bytes
	t.Discarded += u.Discarded
	t.Keys += u.Keys
}

// Checkpoint is how far a lane is known to have come.
type Checkpoint struct {
	Cursor side.Cursor `json:"cursor"`
	// Proven is the position up to which every change has been read back. The
	// stream is kept from here, and a new owner reads it from here.
	Proven side.Position `json:"proven"`
}

// LeastProven returns the position up to which all of some lanes are proven.
func LeastProven(lanes []Checkpoint) side.Position {
	return slices.MinFunc(lanes, func(a, b Checkpoint) int { return a.Proven.Compare(b.Proven) }).Proven
}

// Front is how far every lane has come: each has stored a cursor of at least
// this generation, at or after its stream's position.
type Front struct {
	Generation uint64         `json:"generation"`
	Positions  side.Positions `json:"positions"`
}
