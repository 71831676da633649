package side

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Schemaless is a target whose application can write what no row can hold, and make collections that no table has.
type Schemaless interface {
	CounterStore

	// SetAside moves what some keys hold to a place that outlasts the migration, and names that place.
	// Each key then holds its entry of those that instead returns, as if the application had
	// written it. Nothing changes unless the side is live, and the keys were not written while instead ran.
	SetAside(ctx context.Context, t *record.Table, keys []record.Key, instead func(context.Context) ([]Entry, error)) (place string, err error)

	// Unmigrated lists, in order, the collections that hold documents and belong to
	// none of Config.Tables, and are not Config.Declared. One of known is taken to hold some if it exists.
	Unmigrated(ctx context.Context, known []string) ([]string, error)
}
