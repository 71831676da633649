package mongo

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/session"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// To the server, a large command that is on its way over a slow link is a client that says nothing.
func TestWriteThatIsLongOnItsWayGetsThrough(t *testing.T) {
	t.Parallel()
	rows := mongotest.New(t, mongotest.Options{CacheGiB: 0.25}).Admin.Database("slow").Collection("rows")
	if _, err := rows.InsertOne(t.Context(), doc("_id", 0)); err != nil {
		t.Fatal(err)
	}
	gateway, leader := &Side{database: &database{sessions: session.NewPool(rows, false)}}, &Side{database: &database{sessions: session.NewPool(rows, false)}}
	_, err := gateway.transact(t.Context(), forApplication, func(ctx context.Context, _ int) error {
		err := errors.Join(rows.FindOne(ctx, doc()).Err(), leader.EndAbandoned(t.Context()))
		time.Sleep(abandonedAfter)
		if err = errors.Join(err, leader.EndAbandoned(t.Context())); err == nil {
			_, err = rows.InsertOne(ctx, doc("_id", 1))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
