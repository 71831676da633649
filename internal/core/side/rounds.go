package side

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/core/record"
)

// ErrStaleLoad refuses a load whose rows may be older than a marker that is gone. They must be read again.
var ErrStaleLoad = errors.New("the rows were read too long ago to be loaded")

// Pruner is a Loader that drops markers while a table's gate is still open.
//
// A marker stops only the rows that were read before its deletion. So the copy of a table goes in rounds, from 0.
// A marker belongs to the round in which it is written. A Load may name a round only if its rows were read from a
// low watermark that was taken, after Settle, once that round had begun. It then needs no marker of an earlier round.
type Pruner interface {
	// Rounds returns how each of the tables stands that leaves markers in this generation.
	Rounds(ctx context.Context, tables []*record.Table, generation uint64) (map[string]Round, error)
	// NextRound begins a round for each of the tables that leaves markers, and returns its number.
	// From then on Load fails with ErrStaleLoad unless it names that round or the one before, and the markers of all earlier ones are gone.
	NextRound(ctx context.Context, tables []*record.Table, generation uint64) (map[string]uint64, error)
}

// Round is a table's present one.
type Round struct {
	Number uint64
	// Marked says that the table may have markers which later rounds would drop.
	Marked bool
}
