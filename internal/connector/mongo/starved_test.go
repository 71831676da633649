package mongo

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestLoadsAndReplayBothGetOnWithAStarvedServer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25, FailPoints: true})).copying()
	slow := func(command string) {
		f.okay(f.cluster.Sets[0].Members[0].Run(f.ctx, store.Doc("configureFailPoint", "failCommand", "mode", "alwaysOn",
			"data", store.Doc("failCommands", bson.A{command}, "appName", "tidemark", "blockConnection", true, "blockTimeMS", 200))))
	}
	lane := f.side.Guards.Lane(side.Lane{})

	// A load outwaits a batch that takes seconds, whether its own queries are quick or slow.
	for _, command := range []string{"insert", "find"} {
		slow(command)
		f.ok(lane.ClaimPriority(f.ctx))
		brief, cancel := context.WithTimeout(f.ctx, 2*time.Second)
		_, err := f.side.Load(brief, f.loadOf(account(0, 0, "")))
		cancel()
		f.require(err != nil, "with a slow %s, the load went ahead of the lane", command)
		f.ok(f.apply())
	}

	// A lane that keeps meeting a load gets to say so.
	slow("update")
	applied, errUndone := make(chan error, 1), errors.New("undone")
	_, err := f.side.Sessions.Transact(f.ctx, store.ForMigration, func(ctx context.Context) error {
		f.okay(f.side.CollectionOf(f.table).InsertOne(ctx, accountDocument(0)))
		batch := f.batch(0, f.put(account(0, 1, "")))
		go func() { applied <- f.side.Apply(f.ctx, batch) }()
		f.ok(retry.Until(f.ctx, func() (bool, error) {
			if err := f.side.Control.FindOne(ctx, store.Doc()).Err(); err != nil { // This keeps the transaction from looking abandoned.
				return true, err
			}
			return f.side.Guards.LaneWaits(f.ctx, lane)
		}))
		return errUndone
	})
	f.require(errors.Is(err, errUndone), "the stand-in for a load ended with %v", err)
	f.ok(<-applied)

	// Each transaction of a load shows that its task is not stuck.
	var moves atomic.Int64
	load := f.loadOf(manyAccounts(3*store.LoadRows, 0)...)
	load.Moved = func() { moves.Add(1) }
	discarded, err := f.side.Load(f.ctx, load)
	f.require(err == nil && discarded == 1 && moves.Load() >= 3, "the load showed %d moves and discarded %d rows: %v", moves.Load(), discarded, err)
}

func TestABatchThatTheCacheHasNoRoomForIsHandedBack(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25, FailPoints: true})).copying().copied()
	const codeNoRoomNow, codeTooLargeForCache = 365, 388
	for _, code := range []int{codeNoRoomNow, codeTooLargeForCache} {
		f.okay(f.cluster.Sets[0].Members[0].Run(f.ctx, store.Doc("configureFailPoint", "failCommand", "mode", store.Doc("times", 1),
			"data", store.Doc("failCommands", bson.A{"bulkWrite"}, "errorCode", code, "errorLabels", bson.A{"TransientTransactionError"}))))
		batch := f.batch(0, f.put(account(1, 1, "")), f.delete(f.key(2)))
		batch.Divisible = true
		err := f.side.Apply(f.ctx, batch)
		f.require(errors.Is(err, side.ErrTooLarge), "after error %d, the batch gave %v", code, err)
		f.require(f.batch(0).From == batch.From, "the cursor has moved")
		f.wantRows()
	}
}
