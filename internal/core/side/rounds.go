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
	// BeginRounds takes each of the tables that leaves markers into a round, unless it is in a later one. It may be repeated.
	// From then on Load fails with ErrStaleLoad for the rounds before the previous one, and their markers are gone.
	BeginRounds(ctx context.Context, rounds map[*record.Table]uint64, generation uint64) error
}

// Round is a table's present one.
type Round struct {
	Number uint64
	// Marked says that the table may have markers which later rounds would drop.
	Marked bool
}
