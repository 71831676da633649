package side

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/record"
)

// FenceStep says who may use a shard.
type FenceStep uint8

// The steps. Their numbers are stored. Within an attempt the old side goes
// through Frozen and Closed, the new side through Sealed, and then each becomes
// Live or Standby, as the attempt's one decision says.
const (
	Frozen  FenceStep = iota + 1 // the application may read
	Sealed                       // nobody may write; the application may not read
	Closed                       // the same, on the old side
	Live                         // the application may read and write
	Standby                      // replay and loads may write
	Retired                      // nobody may write, and the application may not read, for good
)

func (s FenceStep) String() string {
	names := [...]string{"unset", "frozen", "sealed", "closed", "live", "standby", "retired"}
	if int(s) < len(names) {
		return names[s]
	}
	return fmt.Sprintf("step %d", uint8(s))
}

// Fence is a shard's durable, store-enforced answer to who may use it.
type Fence struct {
	Attempt uint64    `json:"attempt"`
	Step    FenceStep `json:"step"`
}

// Admits reports whether a stored fence may be set to next: forward, or again.
func (f Fence) Admits(next Fence) bool {
	if f == next {
		return true
	}
	order := cmp.Or(cmp.Compare(f.Attempt, next.Attempt), cmp.Compare(min(f.Step, Live), min(next.Step, Live)))
	return f.Step != Retired && order < 0
}

// Serves reports whether the fence lets an application's transaction through.
// A caller that has heard of a later attempt is never served: this shard has
// yet to hear of it, or has forgotten.
func (f Fence) Serves(writes bool, knownAttempt uint64) bool {
	return f.Attempt >= knownAttempt && (f.Step == Live || f.Step == Frozen && !writes)
}

// FirstStep returns the step at which Prepare records a source. One that has lost its record while the
// target is live must not be open for a moment: a gateway that has heard of no switch would write to it.
func (c Config) FirstStep(ctx context.Context) (FenceStep, error) {
	if c.StandsBy != nil {
		if standsBy, err := c.StandsBy(ctx); standsBy || err != nil {
			return Closed, err
		}
	}
	return Live, nil
}

// Fencer moves a side's fences.
type Fencer interface {
	// Fence returns a shard's fence.
	Fence(ctx context.Context, shard int) (Fence, error)

	// Standing is Fence with all else that the shard says of its place. It does not fail for want of a record of the migration.
	// It is called every few seconds, and makes a few calls however many tables there are.
	Standing(ctx context.Context, shard int) (Standing, error)

	// MoveFence sets a shard's fence if the stored one Admits it, and otherwise
	// fails with a *FencedError. When it returns, whatever the step forbids has
	// ended and cannot start, for any client of the database. Setting the same
	// fence again finishes any work that was left. Live also makes the side fit
	// to serve, such as by moving sequences past replayed keys.
	//
	// For Frozen and Sealed it returns a position after every write that the
	// shard has taken and before any that it takes later, which an open log
	// reaches at once, with Urgent set.
	MoveFence(ctx context.Context, shard int, to Fence) (Position, error)
}

// Sealer is a side whose shards can wait for replay themselves, which saves a
// switch two rounds of calls to all of them.
type Sealer interface {
	// SealAt waits until each of these lanes has a stored cursor of at least the
	// generation and the position given, and is then MoveFence to Sealed. No shard
	// that holds the seal lacks those cursors' batches.
	SealAt(ctx context.Context, shard int, attempt uint64, least Cursors) (Position, error)
	SealedOpener
}

// SealedOpener is a side that can look for a seal as it opens. That saves a call, which just after an election takes seconds.
type SealedOpener interface {
	// OpenSealed is MoveFence to Live, and also refuses if the fence has not reached the attempt.
	OpenSealed(ctx context.Context, shard int, attempt uint64) error
}

// Txn is an application's transaction.
type Txn []record.Op

// Writes reports whether the transaction does more than read.
func (t Txn) Writes() bool {
	for _, op := range t {
		if op.Kind != record.Get {
			return true
		}
	}
	return false
}

// Outcome is what became of a transaction.
type Outcome struct {
	// Rows has each op's row as it stands after the op.
	Rows     []record.Row
	Position Position
	// Err, if Refused says so, means that nothing was applied. After any other
	// error the transaction may or may not have been.
	Err error
}

// Executor serves the application, under the fence.
type Executor interface {
	// Execute runs each transaction atomically, in no promised order, and never
	// twice. A migrated table is served only if the fence Serves the
	// transaction. The ops' tables may be any that the side has. It runs
	// with the rights of one of Config.AppUsers, and within RoomFor(ctx).
	Execute(ctx context.Context, knownAttempt uint64, txns []Txn) []Outcome
}
