package session

import (
	"context"
	"errors"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

func TestCommitUnderWayIsAnsweredThoughOthersAreEvicted(t *testing.T) {
	t.Parallel()
	h, ctx := holdCommit(t), t.Context()
	p, coordinator := NewPool(h.halves[0], true), h.cluster.Sets[0].Members[0]
	for name, disturb := range map[string]func(prepared call.Operation) error{
		"evictions": func(call.Operation) error { return errors.Join(p.Evict(ctx, 0), p.Evict(ctx, 0), p.Evict(ctx, 0)) },
		"a kill that was decided before the commit came": func(op call.Operation) error {
			return call.Kill(ctx, p.admin, call.Doc("killSessions", bson.A{call.Doc("id", op.Session.ID)}))
		},
	} {
		h.ok(coordinator.Run(ctx, call.Doc("configureFailPoint", "hangBeforeSendingCommit", "mode", "alwaysOn")))
		answer := make(chan error, 1)
		go func() {
			_, err := p.Transact(ctx, ForMigration, func(ctx context.Context) error {
				_, first := h.halves[0].InsertOne(ctx, bson.M{"_id": name})
				_, second := h.halves[1].InsertOne(ctx, bson.M{"_id": name})
				return errors.Join(first, second)
			})
			answer <- err
		}()
		var prepared []call.Operation
		h.ok(nil, retry.Pace{First: time.Millisecond, Longest: EvictInterval}.Until(ctx, func() (_ bool, err error) {
			prepared, err = call.Operations(ctx, p.admin, false, append(p.Open(), call.Prepared...))
			return len(prepared) == 2 || len(answer) > 0, err
		}))
		if len(answer) > 0 {
			t.Fatalf("the commit was not held: %v", <-answer)
		}
		h.ok(nil, disturb(prepared[0]))
		h.ok(coordinator.Run(ctx, call.Doc("configureFailPoint", "hangBeforeSendingCommit", "mode", "off")))
		if err := <-answer; err != nil {
			t.Errorf("after %s the commit gave %v", name, err)
		}
	}
}
