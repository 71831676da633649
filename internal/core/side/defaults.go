package side

import "github.com/tidemark/tidemark/internal/core/record"

// Default is how the source fills in a column that an insert leaves out.
type Default struct {
	Kind DefaultKind
	// Sequence is that of a DefaultNumber.
	Sequence string
	// Zone, if set, is the one in which a DefaultNow reads the clock on the wall. Empty is UTC.
	Zone string
	// Constant, if set, has the one value that it always gives. A mapped table may not have that.
	Constant record.Row
}

// DefaultKind says what an application can do in a default's place.
type DefaultKind string

// The kinds.
const (
	DefaultNumber DefaultKind = "number" // a sequence's next, as it is
	DefaultNow    DefaultKind = "now"
	DefaultUUID   DefaultKind = "uuid" // a random one
	DefaultOther  DefaultKind = "other"
)

// Filling is what a client must know to insert into one of the source's tables, or in its place.
type Filling struct {
	// SQL names the table in a statement.
	SQL string
	// Defaults has an entry for each column that has one, constants too.
	Defaults map[string]Default
}
