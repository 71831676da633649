package mongo

import (
	"context"
	"errors"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestNoRefusalRestsOnAWriteThatAMajorityLacks(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Members: 3, CacheGiB: 0.25})
	f := newFixture(t, c, accountsWithUniqueNotes(true)).live()
	f.ok(f.execute(f.op(record.Put, 1, account(1, 0, "x"))).Err)
	primary, err := c.Sets[0].Primary(f.ctx)
	f.ok(err)
	onSecondaries := func(command bson.D) {
		for _, member := range c.Sets[0].Members {
			if member != primary {
				f.okay(member.Run(f.ctx, command))
			}
		}
	}
	onSecondaries(store.Doc("fsync", 1, "lock", true))
	alone := f.admin.Collection("accounts", options.Collection().SetWriteConcern(writeconcern.W1()))
	f.okay(alone.UpdateByID(f.ctx, 1, store.Doc("$set", store.Doc("note", "taken"))))
	ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
	defer cancel()
	rival := f.op(record.Insert, 2, account(2, 0, "taken"))
	err = f.side.Execute(ctx, f.attempt, []side.Txn{{rival}})[0].Err
	onSecondaries(store.Doc("fsyncUnlock", 1))
	f.require(errors.Is(err, side.ErrUnavailable), "a value that a failover would free gave %v", err)
	err = f.execute(rival).Err
	f.require(errors.Is(err, side.ErrInvalid), "a value that a majority has gave %v", err)
}
