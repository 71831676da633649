package mongo

import (
	"errors"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestShardWithAnArbiterIsRefusedByName(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 2, Members: 2, CacheGiB: 0.25})
	f, unstarted := newFixture(t, c).copying(), newFixture(t, c)
	f.ok(f.side.Rehearse(f.ctx))

	f.ok(c.Admin.Database("admin").RunCommand(f.ctx, doc("setDefaultRWConcern", 1, "defaultWriteConcern", doc("w", 1))).Err())
	primary, err := c.Sets[1].Primary(f.ctx)
	f.ok(err)
	reconfigure := func(change func(members bson.A) bson.A) {
		f.ok(persist(f.ctx, func() error {
			reply, err := primary.Run(f.ctx, doc("replSetGetConfig", 1))
			if err != nil {
				return err
			}
			var config bson.M
			f.ok(reply.Lookup("config").Unmarshal(&config))
			config["members"], config["version"] = change(config["members"].(bson.A)), reply.Lookup("config", "version").AsInt64()+1
			_, err = primary.Run(f.ctx, doc("replSetReconfig", config))
			return err
		}))
	}
	arbiter := c.Sets[1].Members[1].Addr
	reconfigure(func(members bson.A) bson.A { return members[:1] })
	reconfigure(func(members bson.A) bson.A {
		return append(members, doc("_id", 9, "host", arbiter, "arbiterOnly", true))
	})

	f.wantText(f.side.Rehearse(f.ctx), "has the arbiter "+arbiter)
	unstarted.wantRefused(func(*side.Config) {}, "has the arbiter "+arbiter)

	cursors := side.Cursors{}
	for index := range f.side.Layout().Lanes {
		cursors[side.Lane{Index: index}] = side.Cursor{Generation: 2}
	}
	err = f.side.SetCursors(f.ctx, 0, cursors)
	halt, lasting := errors.AsType[*side.MigrationError](err)
	f.require(lasting && strings.Contains(halt.Cause, "arbiter"), "a transaction across the shards gave %v", err)
}
