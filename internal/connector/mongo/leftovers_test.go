package mongo

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestNoTransactionIsLeft(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"ByAnAbort":             abortEndsEveryTransaction,
		"ByACallThatIsCanceled": canceledCallsEndTheirTransactions,
		"ByASideThatIsClosed":   closeEndsTransactions,
	})
}

func (f *fixture) wantNoTransaction() {
	f.Helper()
	open, err := call.Operations(f.ctx, f.cluster.Admin.Database("admin"), false, f.side.Sessions.Open())
	f.require(err == nil && len(open) == 0, "%d transactions are open (%v)", len(open), err)
}

// A transaction that has only read holds no guard, and so is in no barrier's way.
func abortEndsEveryTransaction(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying()
	for round := range 5 { // a slow barrier evicts it too, by chance
		wake := f.abandon(func(ctx context.Context) error {
			_, err := f.side.ReadView(ctx)
			if err == nil && round == 0 { // and it is in the way of the copy's rename
				_, err = f.side.CollectionOf(f.table).Entries(ctx, []record.Key{f.key(1)})
			}
			return err
		})
		defer func() { _ = wake() }()
		f.ok(f.side.Retire(f.ctx, false))
		f.wantNoTransaction()
	}
}

func canceledCallsEndTheirTransactions(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying()
	ctx, cancel := context.WithCancel(f.ctx)
	_, err := f.side.Sessions.Transact(ctx, store.ForMigration, func(ctx context.Context) error {
		defer cancel()
		_, err := f.side.ReadView(ctx)
		return err
	})
	f.require(err != nil, "a canceled transaction committed")
	f.wantNoTransaction()
	for range 200 {
		ctx, cancel := context.WithCancel(f.ctx)
		time.AfterFunc(rand.N(2*time.Millisecond), cancel)
		_, _ = f.side.Cursors(ctx, 0)
		f.wantNoTransaction()
	}
}

// A worker closes its sides as soon as it has canceled its work.
func closeEndsTransactions(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying()
	worker := f.open()
	ctx, cancel := context.WithCancel(f.ctx)
	var calls sync.WaitGroup
	begun := make(chan error)
	calls.Go(func() {
		_, _ = worker.Sessions.Transact(ctx, store.ForMigration, func(inside context.Context) error {
			_, err := worker.ReadView(inside)
			begun <- err
			<-ctx.Done()
			time.Sleep(50 * time.Millisecond)
			return ctx.Err()
		})
	})
	f.ok(<-begun)
	cancel()
	worker.Close()
	calls.Wait()
	f.wantNoTransaction()
}
