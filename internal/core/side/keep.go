package side

import "context"

// Keeper is a side whose database knows nothing of migrations, so that the leader has chores to do for it.
type Keeper interface {
	// KeepFence brings under the stored fence every user who was made, or granted something, after it was set. The leader calls it
	// while the migration runs, whatever the fence. After the end it goes on with the target, opened with no migration.
	KeepFence(ctx context.Context) error
	// EndAbandoned ends the transactions of Tidemark's processes that its calls have
	// found waiting for their clients for a second. The leader calls it on each side that serves tables.
	EndAbandoned(ctx context.Context) error
	// TendLog says how safe the log is. It also removes what the migration has left on a server that no longer needs it.
	TendLog(ctx context.Context) (LogOutlook, error)
	// NoteHorizon lets a log that reads the present much later give a horizon there. The leader calls it on a live target while replay stands still.
	NoteHorizon(ctx context.Context) error
}

// Readier is a side that has work to do before a switch, which would do harm
// if it were done long before. MoveFence does whatever is left.
type Readier interface {
	// ReadyToSeal is called on the standby just before a switch begins, outside its pause.
	ReadyToSeal(ctx context.Context) error
	// ReadyToFreeze is the same for the live side.
	ReadyToFreeze(ctx context.Context) error

	// PostLookout is called on the live side after those, since a freeze that rests on them can miss a
	// writer who has come meanwhile, and whose writes would be left behind. The lookout outlasts ctx. It is nil if none is needed.
	PostLookout(ctx context.Context) (Lookout, error)
}

// Lookout watches a side of one shard through one attempt at a switch.
type Lookout interface {
	// Report fails if the side has taken a write past the position of its freeze, or has a writer whom the freeze missed.
	Report(ctx context.Context, frozen Position) error
	Close()
}
