package side

import "context"

// Keeper is a side whose fence does not by itself cover a user who is made, or
// granted something, after it was set. The leader calls it twice a second while
// the migration runs, whatever the fence. After the end it goes on with the target, opened with no migration.
type Keeper interface {
	// KeepFence brings every user under the stored fence.
	KeepFence(ctx context.Context) error
}

// Releaser is a source whose fence would otherwise go on covering a table that has left the plan, or failed to join it.
type Releaser interface {
	// Strays names the tables that are under the fence and not in Config.Tables.
	Strays(ctx context.Context) ([]string, error)
	// CanRelease fails if a transaction that is using one of the named tables would keep Release waiting.
	CanRelease(ctx context.Context, names []string) error
	// Release takes the tables that are not in Config.Tables out of the fence, unless they are in use. If there
	// are any it calls confirm, which must fail if Config.Tables are not the latest, while no table can join.
	Release(ctx context.Context, confirm func(context.Context) error) error
}

// Partitioned is a source whose tables may have parts that are tables themselves. Such a part is always on its table's side.
type Partitioned interface {
	Partitions(ctx context.Context) ([]Partition, error)
}

// Partition has the Name and the Identity that a part would have as a table, and names the whole Table.
type Partition struct{ Name, Identity, Table string }

// Yielder is a target that can give single tables back to the source while it stays live.
type Yielder interface {
	// CanYield fails if Yield would be refused, or kept waiting. It is called in the pause, before the decision.
	CanYield(ctx context.Context, collections []string) error
	// Yield closes some collections to everybody, for good, and keeps their documents. It is called once
	// the attempt under which the side is Closed has been decided, and does nothing if the fence has moved on.
	Yield(ctx context.Context, attempt uint64, collections []string) error
	// YieldAgain does the same to those of some collections that the side still counts among the migration's, as after a restore.
	YieldAgain(ctx context.Context, collections []string) error
	// Holds reports false for the collection of a table that has left, whatever Config.PlanRevision is.
	Holds(ctx context.Context, collection string) (bool, error)
	// Planned stores Config.PlanRevision, unless the side has had a later one, and returns the collections of the latest.
	Planned(ctx context.Context) ([]string, error)
}

// Evicter is a side whose database lets an open transaction outlive its client.
// The leader calls each side that serves tables four times a second.
type Evicter interface {
	// EndAbandoned ends the transactions of Tidemark's processes that its calls
	// have found waiting for their clients for a second.
	EndAbandoned(ctx context.Context) error
}

// Lister is a target in which the application can make collections by itself.
type Lister interface {
	// Unmigrated lists, in order, the collections that hold documents and belong to
	// none of Config.Tables. One of known is taken to hold some if it exists.
	Unmigrated(ctx context.Context, known []string) ([]string, error)
}

// Readier is a side that has work to do before a switch, which would do harm
// if it were done long before. MoveFence does whatever is left.
type Readier interface {
	// ReadyToSeal is called on the standby just before a switch begins, outside its pause.
	ReadyToSeal(ctx context.Context) error
	// ReadyToFreeze is the same for the live side.
	ReadyToFreeze(ctx context.Context) error
}

// Porous is a side whose freeze can miss a writer, whose writes would then be left behind.
type Porous interface {
	// PostLookout is called on the live side just before a switch begins, outside its pause. The lookout outlasts ctx.
	PostLookout(ctx context.Context) (Lookout, error)
}

// Lookout watches a side of one shard through one attempt at a switch.
type Lookout interface {
	// Report fails if the side has taken a write past the position of its freeze, or has a writer whom the freeze missed.
	Report(ctx context.Context, frozen Position) error
	Close()
}
