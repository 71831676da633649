package mongo

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

var errNoShards = errors.New("MongoDB names no shard")

// shardingReport is what $listClusterCatalog says of a collection.
type shardingReport struct {
	Namespace string `bson:"ns"`
	Sharded   *bool
	Key       bson.D `bson:"shardKey"`
	Info      struct{ UUID bson.Binary }
}

// shardingReports returns the reports of some collections, by name.
func (s *Side) shardingReports(ctx context.Context, names ...string) (map[string][]shardingReport, error) {
	prefix, spaces := s.db.Name()+".", bson.A{}
	for _, name := range names {
		spaces = append(spaces, prefix+name)
	}
	found, err := s.db.Aggregate(ctx, bson.A{doc("$listClusterCatalog", doc()), doc("$match", doc("ns", doc("$in", spaces)))})
	reports, err := all[shardingReport](ctx, found, err)
	byName := map[string][]shardingReport{}
	for _, report := range reports {
		name := report.Namespace[len(prefix):]
		byName[name] = append(byName[name], report)
	}
	return byName, err
}

// shardKeyIn returns nil for a collection that is not sharded. MongoDB does not
// promise to keep the report's form, so silence must not pass for that answer.
func shardKeyIn(reports []shardingReport) (bson.D, error) {
	if len(reports) != 1 || reports[0].Sharded == nil || *reports[0].Sharded != (reports[0].Key != nil) {
		return nil, errors.New("$listClusterCatalog does not say whether an empty collection is sharded; drop the collection, and Tidemark will make it")
	}
	return reports[0].Key, nil
}

func (c *collection) isShardedAsPlaced(key bson.D) bool {
	return slices.EqualFunc(key, c.shardKey(), func(a, b bson.E) bool { return a.Key == b.Key })
}

// Fits implements side.Indexer. Where a new copy would have the same shard key, it would not help.
func (s *Side) Fits(was, now *record.Table) bool {
	key := s.collectionOf(was).place.ShardKey
	holds := !slices.ContainsFunc(now.Indexes, func(index record.Index) bool { return index.Unique && !index.HoldsUnder(key) })
	return !mapping.NeedsNewReceipts(was, now) && (holds || slices.Equal(key, s.collectionOf(now).place.ShardKey))
}

// refit replaces the collections that are about to be wiped and are sharded otherwise
// than their tables now need, as after a new unique index or an aborted migration.
func (s *Side) refit(ctx context.Context, tables []*record.Table, step gate) error {
	var names []string
	for _, t := range tables {
		names = append(names, t.Collection)
	}
	reports, err := s.shardingReports(ctx, names...)
	if err != nil {
		return ignoring(err, codeUnknownStage) // before 8.0.10, a misfit halts at its indexes
	}
	for _, t := range tables {
		key, err := shardKeyIn(reports[t.Collection])
		if c := s.collectionOf(t); err == nil && !c.isShardedAsPlaced(key) {
			err = s.replace(ctx, c, reports[t.Collection][0].Info.UUID, step)
		}
		if err != nil {
			return fmt.Errorf("table %q: %w", t.Name, err)
		}
	}
	return nil
}

// replace renames a new collection over an old one. The log can tell that from
// someone else's drop, and a late call finds another UUID.
func (s *Side) replace(ctx context.Context, c *collection, old bson.Binary, step gate) error {
	if v, err := s.view(ctx, c.Table); err != nil || s.admitStep(c, step)(v) != nil {
		return err
	}
	spare := s.db.Collection(fmt.Sprintf("%s.%x", s.control.Name(), old.Data))
	if err := s.createCollection(ctx, spare.Name(), c.shardKey()); err != nil {
		return err
	}
	if err := s.callOffBuilds(ctx, c.Name()); err != nil {
		return err
	}
	_, err := durably(ctx, s.admin, doc("renameCollection", s.namespace(spare.Name()), "to", s.namespace(c.Name()), "dropTarget", old))
	if hasCode(err, codeOtherCollection) {
		return spare.Drop(ctx)
	}
	return err
}

func (d *database) namespace(collection string) string { return d.db.Name() + "." + collection }

// moveWhole takes the whole tables that the placement spreads to their shards.
// MongoDB moves one collection at a time.
func (s *Side) moveWhole(ctx context.Context, tables []*record.Table) error {
	for _, t := range tables {
		shard, moved := s.config.Placement.Moved[t.Name]
		if c := s.collectionOf(t); !moved || c.place.ShardKey != nil {
			continue
		}
		guards, filter := s.guards.On(shard)
		name, err := shardOf(ctx, guards, filter)
		if err == nil { // this returns at once if the collection is there already
			err = s.admin.RunCommand(ctx, doc("moveCollection", s.namespace(t.Collection), "toShard", name)).Err()
		}
		if err != nil {
			return fmt.Errorf("move table %q to its shard: %w", t.Name, err)
		}
	}
	return nil
}

// shardOf names the shard that a query goes to.
func shardOf(ctx context.Context, c *mongo.Collection, filter bson.D) (string, error) {
	reply, err := c.Database().RunCommand(ctx, doc("explain", doc("find", c.Name(), "filter", filter), "verbosity", "queryPlanner")).Raw()
	name, named := reply.Lookup("queryPlanner", "winningPlan", "shards", "0", "shardName").StringValueOK()
	if err == nil && !named {
		err = errNoShards
	}
	return name, err
}
