package mongo

import (
	"context"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/sidetest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

var topologies = map[string]mongotest.Options{"ReplicaSet": {}, "Sharded": {Shards: 2}}

// onEachTopology runs a test on a replica set and on a sharded cluster.
func onEachTopology(t *testing.T, test func(*testing.T, *mongotest.Cluster)) {
	t.Parallel()
	for name, o := range topologies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, mongotest.New(t, o))
		})
	}
}

func TestConformance(t *testing.T) {
	onEachTopology(t, func(t *testing.T, c *mongotest.Cluster) {
		sidetest.Run(t, sidetest.Harness{
			Role: side.Target, Parallel: 4,
			Open: func(ctx context.Context, config side.Config) (side.Side, error) {
				return side.Opened(Open(ctx, placed(config, c)))
			},
			New: func(t *testing.T) sidetest.Database { return conformanceDatabase(t, c) },
		})
	})
}

// placed gives the configuration the lanes of a migration that has both whole and sharded tables.
func placed(config side.Config, c *mongotest.Cluster) side.Config {
	config.Placement = side.Placement{ByKey: true}
	if len(c.Routers) > 0 {
		config.Placement = side.Placement{ByKey: true, Shards: len(c.Sets), ShardLanes: lanes / len(c.Sets), HomeLanes: 2}
	}
	return config
}

func conformanceDatabase(t *testing.T, c *mongotest.Cluster) sidetest.Database {
	d := c.SharedDatabase(t)
	db := c.Admin.Database(d.Name)
	return sidetest.Database{
		URL: d.MigratorURL, AppUsers: []string{mongotest.AppUser}, UniqueIndexes: true, Embeds: true, UnreadableOnceRetired: true,
		Truncate: func(ctx context.Context, t *record.Table) error { return db.Collection(t.Collection).Drop(ctx) },
		Write: func(ctx context.Context, t *record.Table, key record.Key, row record.Row) error {
			codec := mapping.NewCodec(t)
			id, err := codec.AppendIDDocument(nil, key)
			if err != nil {
				return err
			}
			if row == nil {
				_, err = db.Collection(t.Collection).DeleteOne(ctx, bson.Raw(id))
				return err
			}
			document, err := codec.AppendDocument(nil, row)
			if err == nil {
				_, err = db.Collection(t.Collection).ReplaceOne(ctx, bson.Raw(id), bson.Raw(document), options.Replace().SetUpsert(true))
			}
			return err
		},
	}
}
