// Package sidetest is the conformance suite that every connector runs. Each
// subtest checks one promise of package side, on a database of its own.
//
// A source and a target pass the same tests: the suite moves the fence to make
// either one live or standby, as a cutover would. Only the copy (for targets)
// and the catalog (for sources) differ.
package sidetest

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Harness is what a connector's test supplies.
type Harness struct {
	// Role is the role that the connector plays. A source's side must be a
	// side.Catalog, and a target's a side.Loader.
	Role side.Role
	// Open opens a side, unless the Database has an opener of its own.
	Open side.Opener
	// New makes an empty database, and removes it through t.Cleanup.
	New func(t *testing.T) Database
	// Parallel is how many databases may be in use at once. Zero means one.
	Parallel int
}

// Database is one empty database.
type Database struct {
	URL      string
	AppUsers []string
	// UnreadableOnceRetired says that a side which Retire left closed cannot even be scanned.
	UnreadableOnceRetired bool
	// Open, if set, takes the place of Harness.Open.
	Open side.Opener

	// Create makes a source's table, which is not yet mapped. Its columns have
	// only a Name and one of the gateway's types. If Create is nil, the side
	// must be a side.TableCreator.
	Create func(ctx context.Context, t *record.Table) error
	// Write stores a whole row, or deletes the key if row is nil, as an
	// administrator would: past the fence, and with an entry in the log.
	Write func(ctx context.Context, t *record.Table, key record.Key, row record.Row) error

	// Corrupt is Write with no log entry and no update of any checksum. A
	// side.Scrubber must have it.
	Corrupt func(ctx context.Context, t *record.Table, key record.Key, row record.Row) error
	// Truncate empties or drops a table, if the database can.
	Truncate func(ctx context.Context, t *record.Table) error
	// AddColumn appends a column to a source's table, if the database can.
	AddColumn func(ctx context.Context, t *record.Table, column record.Column) error
	// UniqueIndexes says that the side enforces Table.Indexes marked Unique:
	// Create builds them on a source, and GateClean on a target.
	UniqueIndexes bool
	// Embeds says that the side takes embedded tables. Create then makes Table.References.
	Embeds bool
}
