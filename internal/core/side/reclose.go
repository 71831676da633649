package side

import (
	"context"
	"errors"
)

// ErrLeftOpen says that TableFencer.CloseForGood has closed the tables that it could, and not all.
// The next call can close the rest even once the store is in a later migration.
var ErrLeftOpen = errors.New("a table that an earlier wave moved is not yet closed again")

// ErrBeingAltered says that replay cannot drain before a user's transaction has ended.
var ErrBeingAltered = errors.New("a table is being altered")

// TableFencer is a source whose fence is on each table, where applications meet it by themselves. A restore can open a finished
// migration's tables to them, and a table that has left the plan, or failed to join it, stays fenced until it is released.
// It goes by the tables' names, whether or not they could be migrated as they are.
type TableFencer interface {
	// StillOpen returns those of the named tables that exist, and that no finished migration has closed.
	StillOpen(ctx context.Context, names []string) ([]string, error)
	// CloseForGood closes those, as if Config.Migration had finished with them. It may be called again after any error.
	CloseForGood(ctx context.Context, names []string) error
	// Sight notes how the named tables now are. Under Config.Migration they count as closed. It also reports whether one that
	// was closed at an earlier sighting is open because the store has gone back, and not because somebody reopened it.
	Sight(ctx context.Context, names []string, earlier Sighting) (now Sighting, undone bool, err error)

	// Strays names the tables that are under the fence and not in Config.Tables.
	Strays(ctx context.Context) ([]string, error)
	// CanRelease fails if a transaction that is using one of the named tables would keep Release waiting.
	CanRelease(ctx context.Context, names []string) error
	// Release takes the tables that are not in Config.Tables out of the fence, unless they are in use. If there
	// are any it calls confirm, which must fail if Config.Tables are not the latest, while no table can join.
	Release(ctx context.Context, confirm func(context.Context) error) error

	// Partitions lists the parts of tables that are tables themselves. Such a part is always on its table's side.
	Partitions(ctx context.Context) ([]Partition, error)
	// Bans says, in any role, what the application's users could not do to the migration's tables if the side were live.
	// It names each of those tables and users that exists.
	Bans(ctx context.Context) (Bans, error)
	// ReaderGrants returns the statements without which Config.Readers lose some of the tables when Config.Migration finishes.
	ReaderGrants(ctx context.Context) ([]string, error)

	// Proposals lists those that are waiting. From then until each has ended, its tables are described with its checks.
	Proposals(ctx context.Context) ([]Proposal, error)
	// Answer lets one commit, or fails it.
	Answer(ctx context.Context, p Proposal, verdict Verdict) error
	// EndAlterations gives a moment to the transactions that have altered a table and keep replay out of it, and then ends them.
	// It fails with ErrBeingAltered for one that it may not end, and does nothing unless the side stands by.
	EndAlterations(ctx context.Context) error

	// ConfirmRun has a live side serve again after a restart or a failover, which it cannot tell from the restore of a backup
	// that was taken before a cutover. It calls live only if the side is waiting for that, and does nothing unless that reports true.
	ConfirmRun(ctx context.Context, live func(context.Context) (bool, error)) error
}

// Partition has the Name and the Identity that a part would have as a table, and names the whole Table.
type Partition struct{ Name, Identity, Table string }

// Sighting is how a TableFencer had some tables at one moment, or empty. It may be stored, and stays the same while they do.
type Sighting string
