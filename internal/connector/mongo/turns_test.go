package mongo

import (
	"context"
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/session"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// A row that is taken for held is written in many calls at once, which would make the wait for a turn longer.
func TestGroupThatMeetsAnotherGatewaysLockTakesNoRowForHeld(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25})).live()
	put := func(id int64) side.Txn { return side.Txn{f.op(record.Put, id, account(id, 0, ""))} }
	f.ok(f.execute(put(1)...).Err)
	// Its own outcome does not matter, since a slow machine may have it evicted.
	_, _ = f.side.Sessions.Transact(f.ctx, session.ForSlowApplication, func(ctx context.Context) error {
		v, err := f.side.ReadView(ctx)
		f.ok(err)
		f.ok(f.side.NewGroup(&v.State, 1<<20).Execute(ctx, []side.Txn{put(1)}, make([]side.Outcome, 1), false))
		err = f.side.Execute(side.Deferring(side.Promptly(f.ctx)), f.attempt, []side.Txn{put(1)})[0].Err
		f.require(!errors.Is(err, side.ErrHeld), "among other keys it got %v", err)
		f.require(f.side.WaitForTurn() == 0, "that counts as a wait for a turn")
		outcomes := f.side.Execute(side.Promptly(f.ctx), f.attempt, []side.Txn{put(1), put(2)})
		err = outcomes[0].Err
		f.require(!errors.Is(err, side.ErrHeld) && outcomes[1].Err == nil && f.side.WaitForTurn() > 0, "in its turn it got %v", outcomes)
		return nil
	})
}
