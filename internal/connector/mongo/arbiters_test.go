package mongo

import (
	"errors"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// reconfigure changes a replica set's configuration.
func (f *fixture) reconfigure(set *mongotest.ReplicaSet, change func(config bson.M)) {
	f.Helper()
	f.ok(persist(f.ctx, func() error {
		primary, err := set.Primary(f.ctx)
		if err != nil {
			return err
		}
		reply, err := primary.Run(f.ctx, store.Doc("replSetGetConfig", 1))
		if err != nil {
			return err
		}
		var config bson.M
		f.ok(reply.Lookup("config").Unmarshal(&config))
		change(config)
		config["version"] = reply.Lookup("config", "version").AsInt64() + 1
		_, err = primary.Run(f.ctx, store.Doc("replSetReconfig", config))
		return err
	}))
}

// makeLastAnArbiter returns that member's address.
func (f *fixture) makeLastAnArbiter(set *mongotest.ReplicaSet) string {
	f.Helper()
	last := len(set.Members) - 1
	f.reconfigure(set, func(config bson.M) { config["members"] = config["members"].(bson.A)[:last] })
	f.reconfigure(set, func(config bson.M) {
		config["members"] = append(config["members"].(bson.A), store.Doc("_id", 9, "host", set.Members[last].Addr, "arbiterOnly", true))
	})
	return set.Members[last].Addr
}

func TestShardWithAnArbiterIsRefusedByName(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 2, Members: 2, CacheGiB: 0.25})
	f, unstarted := newFixture(t, c).copying(), newFixture(t, c)
	f.ok(f.side.Rehearse(f.ctx))

	f.ok(c.Admin.Database("admin").RunCommand(f.ctx, store.Doc("setDefaultRWConcern", 1, "defaultWriteConcern", store.Doc("w", 1))).Err())
	arbiter := f.makeLastAnArbiter(c.Sets[1])

	f.wantText(f.side.Rehearse(f.ctx), "has the arbiter "+arbiter)
	unstarted.wantRefused(func(*side.Config) {}, "has the arbiter "+arbiter)

	cursors := side.Cursors{}
	for index := range f.side.Layout().Lanes {
		cursors[side.Lane{Index: index}] = side.Cursor{Generation: 2}
	}
	err := f.side.SetCursors(f.ctx, 0, cursors)
	halt, lasting := errors.AsType[*side.MigrationError](err)
	f.require(lasting && strings.Contains(halt.Cause, "arbiter"), "a transaction across the shards gave %v", err)
}
