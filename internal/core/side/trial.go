package side

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Trial asks what the source would store for a row that is about to be written to the target.
type Trial struct {
	Table *record.Table
	// Row has the key. The answer takes its place. Only a whole row is tried against the limits of the indexes.
	Row record.Row
	// Generate asks for the generated columns of a whole row. Otherwise they stay as they are.
	Generate bool
	// Err has ErrInvalid if the source would refuse the row, and ErrUnavailable if it cannot say.
	Err error
}

// Trier is a source that can say what it would store, in any role.
type Trier interface {
	// Try answers each trial, and stores nothing. It fails if the source could not be reached, even with no trials.
	Try(ctx context.Context, trials []*Trial) error
}

type trierKey struct{}

// WithTrier returns the context for a target's call of Execute in which try answers its trials.
func WithTrier(ctx context.Context, try func(context.Context, []*Trial)) context.Context {
	return context.WithValue(ctx, trierKey{}, try)
}

// TrierFor returns what WithTrier gave a call, or nil.
func TrierFor(ctx context.Context) func(context.Context, []*Trial) {
	try, _ := ctx.Value(trierKey{}).(func(context.Context, []*Trial))
	return try
}
