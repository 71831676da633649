// Package stranded takes back a target that a rollback has left behind, and keeps the list of the writes that were stranded on it.
//
// The target is closed first, so that the list is final. The list is on record before anything is replayed
// to the target, since that overwrites what may be the only copy. Each step can be repeated by the next leader.
//
//	stranded   the steps
//	gather     the stranded changes, as whole transactions
//	states     which of their keys the source has written since
//	list       the stored list, and its dismissal
//	taken      which of their unique values other rows have
//	apply      making its transactions on the source
//	edits      a transaction as ops on the source's own rows
//	torn       the transactions of the rows that the source has refused
package stranded

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/switchover"
	"github.com/tidemark/tidemark/internal/role/control/drift"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/warden"
)

const (
	// closeTime bounds one try at moving the target's fences.
	closeTime = 20 * time.Second
	// listBytes bounds the changes of one list, in the leader's memory and so in the store.
	listBytes = 256 << 20
)

// Keeper belongs to one leader's term, and is safe for concurrent use.
type Keeper struct {
	term      *duty.Term
	drift     *drift.Keeper
	warden    *warden.Warden
	listBytes int

	// lock guards tries, which is nil until it has been read, and after a write whose outcome is unknown.
	lock  chansync.Lock
	tries *tries
}

// New returns a term's keeper.
func New(term *duty.Term, keeper *drift.Keeper, sides *warden.Warden) *Keeper {
	return &Keeper{term: term, drift: keeper, warden: sides, listBytes: listBytes, lock: chansync.NewLock()}
}

// TakeBack returns once the target stands by again.
func (k *Keeper) TakeBack(ctx context.Context, steps *duty.Steps) error {
	for {
		steps.Delegate() // The status says what a rescue waits for, and each step has its own deadlines.
		now, err := k.term.Running(ctx)
		switch rescue := k.term.Latest().Rescue; {
		case err != nil || !rescue.LeftTarget():
			return err
		case rescue != now.State.Rescue:
		case !rescue.Closed:
			err = k.close(ctx, now)
		case rescue.List == nil:
			err = k.list(ctx, now)
		case rescue.MayRejoin():
			err = k.rejoin(ctx, now)
		default:
			err = retry.Until(ctx, func() (bool, error) { return k.term.Latest().Revision != now.Revision, nil })
		}
		if err != nil {
			return err
		}
	}
}

func (k *Keeper) close(ctx context.Context, now schedule.Situation) (err error) {
	closed := migration.TargetClosed{Attempt: migration.AttemptOf(now.State)}
	if closed.At, err = stop(ctx, now.Sides.Target, now.State.Attempt); err != nil {
		return fmt.Errorf("close the target: %w", err)
	}
	settling, cancel := context.WithTimeout(ctx, retry.Patience+duty.LookTimeout)
	defer cancel()
	refused, err := k.drift.SettleLate(settling, now)
	if closed.Stranded = refused.Batches; err == nil {
		err = k.keepTornLate(ctx, now, closed.At, refused)
	}
	if err != nil && side.Classify(err) != side.AboutMigration { // The list tells of a target that has lost its rows.
		return fmt.Errorf("keep the target's rows of the mismatched keys: %w", err)
	}
	ctx, cancel = context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	_, err = k.term.Apply(ctx, closed)
	return err
}

// stop closes the target, and returns where its streams end. A shard that has forgotten the migration has none of its log.
func stop(ctx context.Context, target side.Side, attempt uint64) (side.Positions, error) {
	ctx, cancel := context.WithTimeout(ctx, closeTime)
	defer cancel()
	if err := switchover.CloseLeft(ctx, target, attempt); err != nil {
		return nil, err
	}
	return side.ShardPositions(ctx, target, func(ctx context.Context, shard int) (side.Position, error) {
		if standing, err := target.Standing(ctx, shard); err != nil || !standing.Prepared() {
			return side.Position{}, err
		}
		return target.Head(ctx, shard)
	})
}

func (k *Keeper) rejoin(ctx context.Context, now schedule.Situation) error {
	ctx, cancel := context.WithTimeout(ctx, closeTime)
	defer cancel()
	if err := switchover.StandBy(ctx, now.Direction, now.State, true); err != nil {
		return fmt.Errorf("let replay write to the target: %w", err)
	}
	if err := now.Sides.Source.As.Spooler.DropSpool(ctx, now.State.Rescue.Epoch); err != nil && side.Classify(err) == side.Passing {
		return fmt.Errorf("drop the spool: %w", err)
	}
	// The next leader could not lay the feeds out once the rescue has ended.
	if err := k.term.Save(ctx); err != nil {
		return err
	}
	_, err := k.term.Apply(ctx, migration.TargetRejoined{Attempt: migration.AttemptOf(now.State)})
	return err
}
