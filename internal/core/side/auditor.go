package side

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Auditor is a side that finds rows through an index, which can be damaged with
// no error to show for it. The copy and the sweep would then miss the same rows.
type Auditor interface {
	// Audits returns a Reader for each server whose index is in use, first for the one
	// that serves scans. Its Scan and Split go through a table's stored rows without the
	// index, and have it find each. A chunk counts what was read as Omitted. Its only
	// entry, if any, has a Problem that says what is wrong and how to mend it.
	Audits() []Reader

	// Misses lists the tables in which Apply found no row for a change that has Existed.
	// Apply notes that in the batch's own transaction, and Vet fails on a Sealed side while a note remains.
	Misses(ctx context.Context) ([]Miss, error)

	// MissingParents returns those of some keys that hold no row, though rows are embedded under them. No document holds such
	// rows, so no comparison would miss them. The table may be embedded itself. No failover undoes what the answer rests on.
	MissingParents(ctx context.Context, t *record.Table, keys []record.Key) ([]Rejection, error)
}

// MissingParent begins the Reason of each of an Auditor's MissingParents.
const MissingParent = "it is absent, and is the parent of"

// Miss stands for rows that were not there, or that a damaged index hid. Only an audit can tell which.
type Miss struct {
	Table *record.Table
	// Rebuilt returns a problem if an index has been replaced since a note was made, so that an audit that passes proves nothing.
	Rebuilt func(context.Context) (problem string, err error)
	// Forget removes the table's notes, but none that was made after Misses was called.
	Forget func(context.Context) error
}
