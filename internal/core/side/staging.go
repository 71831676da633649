package side

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Stager is the part of an Arranger that loads the tables of Placement.Staged where replay does not meet them.
//
// From GateOpen on, Load may put such a table's rows in a place of their own, and Apply then only notes the keys that
// change. The table lands when that place takes the table's: no earlier load is stored after that, and Apply and Load work
// as for any table, except that a partial change of a key that has a note is left to the Batch that settles the note. Each lane then reads its noted keys again. GateClosed lands the table, and waits until no note is left
// and every cursor has passed its Seen.
type Stager interface {
	// Landed returns the tables whose notes are due, as far as Apply has seen. It does no I/O.
	Landed() []*record.Table
	// Notes returns some of a lane's notes of a table that has landed, with about most keys, from the pages whose names are greater than after.
	// It has no Pages if none are left there.
	Notes(ctx context.Context, lane Lane, t *record.Table, after string, most int) (Notes, error)
	// Stage readies wiped tables for their loads, which the opening of their gates would otherwise do.
	Stage(ctx context.Context, tables []*record.Table, generation uint64) error
	// BoundNotes lands those of the tables that have more notes than their placement allows. Their copy goes on.
	BoundNotes(ctx context.Context, tables []*record.Table) error
	// NotesDue counts the notes of a table that has landed.
	NotesDue(ctx context.Context, t *record.Table) (int64, error)
	// Land lands each of the tables that still can.
	Land(ctx context.Context, tables []*record.Table) error
}

// Land has the side's scans show all that has been loaded of some tables. Whoever may destroy their rows reads them only after it.
func (s Side) Land(ctx context.Context, tables ...*record.Table) error {
	if s.As.Arranger == nil {
		return nil
	}
	return s.As.Arranger.Land(ctx, tables)
}

// Notes are keys of one table and lane whose stored rows may be out of date.
type Notes struct {
	Table *record.Table
	// Pages name the stored notes, and Keys are all different.
	Pages []string
	Keys  []record.Key
}
