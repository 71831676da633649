// Package side is all that the migration core knows of a database.
//
// A side has one or more shards. Each shard has one stream (its ordered log),
// one fence, and the cursors of the lanes that replay into it. A database that
// is atomic across its own partitions and has one log, as MongoDB is through
// mongos, is one shard here.
//
// Every method may be called from many goroutines and many processes, late or
// more than once: the store decides whether a call counts. A method that
// returns nil has made its effect durable, and every read is linearizable. An
// error that this package does not name means "unknown; try again" (see
// Classify). Methods return soon after their context ends, and their errors
// hold no row values and no passwords.
//
// A connector implements SourceStore or TargetStore, and any of the optional interfaces
// in Capabilities. Those are found once, when it is opened as a Side. Work that
// needs little takes little: a walk has only a Scanner, and a queue of the gateway an Executor.
package side

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Role is a side's place in the migration, whichever side is live.
type Role string

// The roles.
const (
	Source Role = "source"
	Target Role = "target"
)

// Other returns the opposite role.
func (r Role) Other() Role {
	if r == Source {
		return Target
	}
	return Source
}

// Config opens a side.
type Config struct {
	URL string
	// AppUsers are the database users that the application logs in as.
	AppUsers []string
	// MovedUsers has, by collection, the GatewayUsers of the earlier migration that moved it.
	MovedUsers map[string][]string
	// Readers are the database users that may read the side while it is not
	// live. None of them is among AppUsers.
	Readers []string
	// GatewayFence says that the database allows no change to its users' rights, so
	// that the fence applies to Execute alone.
	GatewayFence bool
	// Accepted has the names of what the operator accepts, among them any of the side's Risks.
	Accepted []string
	// Migration identifies one run of start: up to 32 lower-case letters and
	// digits. Every write names it, and a shard that has no record of it
	// refuses with ErrNotPrepared. It is empty outside a migration.
	Migration string
	// Tables are the migration's tables, mapped. The fence and the log cover
	// these alone. The side is opened again when they change.
	Tables []*record.Table
	// Declared names collections that only the target has. The fence covers them, and nothing else concerns them.
	Declared []string
	// Excluded names tables that are not in the migration. Retire leaves them open, though they may still be under its fence.
	Excluded []string
	// PlanRevision rises whenever Tables change. A side may refuse for good a lower one
	// than it has worked under, so it must be one that the control plane has stored.
	PlanRevision uint64
	// Placement is the same for both sides.
	Placement Placement
	// Witness, if set, makes what has a Witnessed side refuse the application on any
	// shard that has gone back in time.
	Witness func(Witnessed) Witness
	// Reigns, if set, is shared by all the sides that the process opens, and traded with the other processes.
	Reigns Reigns
	// Place is the one that the store fills for the witnesses, in which they
	// refuse any other. It stays the same when a migration has ended.
	Place string
	// Confirm, if set, fails once the migration has been told to end, which is
	// before any Retire. A side that calls it in Prepare, holding a lock that
	// Retire takes, refuses a late Prepare and needs no trace of the migration.
	Confirm func(context.Context) error
	// StandsBy, if set, tells a source's Prepare whether the target is live.
	StandsBy func(context.Context) (bool, error)
	// ServeOnly says that the side is opened for the application's calls alone. It then leaves stored state of an earlier format as it is.
	ServeOnly bool
	// Worker says that the side is opened by one of many workers, which move no fence, so that it can do with fewer connections.
	Worker bool
	// DescribeMoved has a Catalog describe the tables that a finished migration has left closed, as it does any other.
	DescribeMoved bool
	// NeverRan tells Retire that the migration did not get past its start, so that a target may lift its fence.
	NeverRan bool
	// CopySpent tells Retire that nobody needs a standby's rows, so that a target which cannot keep them closed drops them.
	CopySpent bool
	// Aborted tells KeepFence that the migration has been aborted, whatever the store says, so that a target may close its copy for good.
	Aborted bool
	// Finished tells KeepFence that the migration has finished, whatever the store says, so that it only keeps users out.
	Finished bool
	// Restored tells Prepare that the store stood by in this migration and has lost its record of that, so that a target may put aside what it would refuse.
	Restored bool
	// Processes is how many processes will open the side, if Check is to allow for them.
	Processes int
}

// GatewayUsers lists the users whose rights bound Execute on the migration's tables. With none, nothing does.
func (c Config) GatewayUsers() []string {
	if c.GatewayFence {
		return nil
	}
	return c.AppUsers
}

// Pinger is a side of many nodes, which connects to each when it is first used.
type Pinger interface {
	// Ping returns once every part of the side has answered.
	Ping(ctx context.Context) error
	// Silent names the parts that have not answered by the end of ctx.
	Silent(ctx context.Context) []Part
}

// Opener opens a side. It changes nothing in the database.
type Opener func(context.Context, Config) (Side, error)

// Store is what a database must do in either role, since a cutover turns replay round.
type Store interface {
	Lifecycle
	Streamer
	Reader
	Receiver
	Fencer
	Executor
	Layout() Layout
	Close()
}

// SourceStore is a database that can be migrated from.
type SourceStore interface {
	Store
	Catalog
}

// TargetStore is a database that can be migrated to.
type TargetStore interface {
	Store
	Loader
}

// Layout is how a side is divided. It stays the same throughout a migration.
type Layout struct {
	Shards int `json:"shards"`
	// Lanes is the number of lanes that each stream of the other side is cut
	// into on its way here. It is a multiple of Shards. Wherever Shards is above 1,
	// a key's lane is record.PartOf(slot, Lanes).
	Lanes int `json:"lanes"`
	// Parts, if set, is how many shards of its own the side cuts each load over.
	Parts int `json:"parts,omitempty"`
	// PartLanes, if set, is how many lanes each of those has. The lanes after them, of which there are some, make one more part.
	PartLanes int `json:"part_lanes,omitempty"`
	// Nodes is how many nodes, or groups of copies, store its rows, if the connector calls each of them itself.
	Nodes int `json:"nodes,omitempty"`
	// Direct says that applications can reach the side by themselves, so that only its own fence keeps them out.
	Direct bool `json:"-"`
	// BacklogOps, if set, is how many ops to give at once to a side that gains little from more. No more wait for it until its speed is known.
	BacklogOps int `json:"-"`
	// MostVersions, if set, is how often one batch may write a key or a unique value, as Versions counts them.
	MostVersions int `json:"-"`
	// Sliced says that any number of logs may be open on one stream, and that
	// each costs only its slice.
	Sliced bool `json:"sliced"`
	// Keyed says that a range's bounds are record.Keys, and that a chunk has the
	// first keys of its range, in the order of their bytes.
	Keyed bool `json:"keyed,omitempty"`
	// KeyBounds says that a range is the keys after the record.Key From and up to To,
	// in an order that for integers and UUIDs is that of their values.
	KeyBounds bool `json:"key_bounds,omitempty"`
	// Stamped says that its logs can give stamps and horizons.
	Stamped bool `json:"-"`
	// Projects says that a lookup of some Columns costs only those.
	Projects bool `json:"-"`
}

// ShardOf returns the shard that a lane index lands on.
func (l Layout) ShardOf(laneIndex int) int { return laneIndex / (l.Lanes / l.Shards) }

// PartOf returns the part that a lane index lands on: its shard, or a shard within that. A part can
// fail while the others go on. Rows that can collide are in one part, whatever tables join later.
func (l Layout) PartOf(laneIndex int) int {
	if l.PartLanes > 0 {
		return min(laneIndex/l.PartLanes, l.Parts)
	}
	return l.ShardOf(laneIndex)
}

// AllParts returns how many parts PartOf tells apart.
func (l Layout) AllParts() int {
	if l.PartLanes > 0 {
		return l.Parts + 1
	}
	return l.Shards
}

// Problem is something that stands in a migration's way, with its remedy.
type Problem struct {
	Table string `json:"table,omitempty"`
	Text  string `json:"problem"`
	// Fix is the statement or step that removes the problem.
	Fix string `json:"fix"`
	// Warning marks something to know that does not stop the migration. A risk with it still blocks a cutover.
	Warning bool `json:"warning,omitempty"`
	// Lacks, if set, names one of the tables that would have to join the migration to remove the problem.
	Lacks string `json:"-" db:"-"`
	// Lost, if set, is the name by which accept_lost removes the problem.
	Lost string `json:"-" db:"-"`
	// Takeover, if set, makes a risk a duty of the application's, which init accepts. It is never set for a lost write or a leak.
	Takeover record.TakeoverKind `json:"-" db:"-"`
	// OfQueries marks a risk to the speed of queries. It counts only for a target with indexes, and until the application has first run there.
	OfQueries bool `json:"-" db:"-"`
	// Missing says that the table does not exist.
	Missing bool `json:"-" db:"-"`
	// Moved says that a finished migration has closed the table, under whatever name.
	Moved bool `json:"-" db:"-"`
}

// Lifecycle takes a side into a migration and out of it.
type Lifecycle interface {
	// Check changes nothing, and lists every reason why Config.Tables cannot
	// be migrated from or to this side and back.
	Check(ctx context.Context) ([]Problem, error)

	// Risks changes nothing, and lists what this setup could lose, get wrong or leak once the side has been
	// switched, though nothing stops the migration. The operator must accept each by its Lost name,
	// before a cutover and, unless it is a Warning, before a start. It is called every few seconds while the source is live.
	Risks(ctx context.Context) ([]Problem, error)

	// Prepare records the migration on every shard that has no record of it,
	// with the fence at attempt 0: FirstStep on a source, Standby on a target. From
	// then on the log is kept until it is released. Prepare refuses a shard
	// that is in another migration or has left this one, and a target shard
	// that holds rows, unless an aborted migration left them.
	Prepare(ctx context.Context) error

	// Reshape brings a prepared side up to Config.Tables, which has gained
	// tables or changed columns.
	Reshape(ctx context.Context) error

	// Rehearse proves, changing no row, that this side could now be fenced,
	// take replay for every table, and have its log read.
	Rehearse(ctx context.Context) error

	// Retire ends the migration on every shard and removes what it made. A
	// live side is left open to the application. The other stays closed, under
	// a Retired fence. No write of this migration counts afterwards. Retiring a
	// side that is not in this migration only sees that it never will be: a
	// Prepare that is still on its way is refused.
	Retire(ctx context.Context, live bool) error

	// RetainedBytes is how much log the migration keeps from being removed.
	RetainedBytes(ctx context.Context) (int64, error)
}

// Catalog is a side that can be a source: one that knows its tables.
type Catalog interface {
	// Describe returns the named tables, or all when names is empty, unmapped
	// and sorted by name. A table that is absent, or that cannot be described
	// without loss, is left out and has a Problem that names it.
	Describe(ctx context.Context, names []string) ([]*record.Table, []Problem, error)
}

// Versioned is a Catalog that can tell in one short call that nothing has changed.
type Versioned interface {
	// CatalogVersion rises with each change to what Describe returns.
	CatalogVersion(ctx context.Context) (uint64, error)
}

// TableCreator is a source that makes tables for the gateway.
type TableCreator interface {
	// CreateTable does nothing if the same table exists, and fails with
	// ErrTableExists if another of that name does.
	CreateTable(ctx context.Context, t *record.Table) error
}
