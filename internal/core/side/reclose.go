package side

import (
	"context"
	"errors"
)

// ErrLeftOpen says that TableFencer.CloseForGood has closed the tables that it could, and not all.
// The next call can close the rest even once the store is in a later migration.
var ErrLeftOpen = errors.New("a table that an earlier wave moved is not yet closed again")

// TableFencer is a source whose fence is on each table, where applications meet it by themselves. A restore can open a finished
// migration's tables to them, and a table that has left the plan, or failed to join it, stays fenced until it is released.
// It goes by the tables' names, whether or not they could be migrated as they are.
type TableFencer interface {
	// StillOpen returns those of the named tables that exist, and that no finished migration has closed.
	StillOpen(ctx context.Context, names []string) ([]string, error)
	// CloseForGood closes those, as if Config.Migration had finished with them. It may be called again after any error.
	CloseForGood(ctx context.Context, names []string) error
	// Sight notes how the named tables now are.
	Sight(ctx context.Context, names []string) (Sighting, error)

	// Release takes the tables that are not in Config.Tables out of the fence, unless they are in use. If there
	// are any it calls confirm, which must fail if Config.Tables are not the latest, while no table can join.
	Release(ctx context.Context, confirm func(context.Context) error) error
}

// Sighting is how a TableFencer had some tables at one moment.
type Sighting interface {
	// Undoes reports whether a table that was closed at an earlier one is open because the store has gone back, and not because somebody reopened it.
	Undoes(earlier Sighting) bool
}
