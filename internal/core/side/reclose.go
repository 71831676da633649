package side

import (
	"context"
	"errors"
)

// ErrLeftOpen says that Recloser.CloseForGood has closed the tables that it could, and not all.
// The next call can close the rest even once the store is in a later migration.
var ErrLeftOpen = errors.New("a table that an earlier wave moved is not yet closed again")

// Recloser is a source that applications reach by themselves, so that a restore can open a finished migration's tables to them.
// It goes by the tables' names, whether or not they could be migrated as they are.
type Recloser interface {
	// StillOpen returns those of the named tables that exist, and that no finished migration has closed.
	StillOpen(ctx context.Context, names []string) ([]string, error)
	// CloseForGood closes those, as if Config.Migration had finished with them. It may be called again after any error.
	CloseForGood(ctx context.Context, names []string) error
	// Sight notes how the named tables now are. Under Config.Migration they count as closed. It also reports whether one that
	// was closed at an earlier sighting is open because the store has gone back, and not because somebody reopened it.
	Sight(ctx context.Context, names []string, earlier Sighting) (now Sighting, undone bool, err error)
}

// Sighting is how a Recloser had some tables at one moment, or empty. It may be stored, and stays the same while they do.
type Sighting string
