package mongo

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/fence"
	"github.com/tidemark/tidemark/internal/connector/mongo/session"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// To the server, a large command that is on its way over a slow link is a client that says nothing.
func TestWriteThatIsLongOnItsWayGetsThrough(t *testing.T) {
	t.Parallel()
	rows := mongotest.New(t, mongotest.Options{CacheGiB: 0.25}).Admin.Database("slow").Collection("rows")
	if _, err := rows.InsertOne(t.Context(), store.Doc("_id", 0)); err != nil {
		t.Fatal(err)
	}
	gateway, leader := &store.Store{Sessions: session.NewPool(rows, false)}, fence.New(&store.Store{Sessions: session.NewPool(rows, false)}, nil)
	_, err := gateway.Transact(t.Context(), store.ForApplication, func(ctx context.Context, _ int) error {
		err := errors.Join(rows.FindOne(ctx, store.Doc()).Err(), leader.EndAbandoned(t.Context()))
		time.Sleep(store.AbandonedAfter)
		if err = errors.Join(err, leader.EndAbandoned(t.Context())); err == nil {
			_, err = rows.InsertOne(ctx, store.Doc("_id", 1))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
