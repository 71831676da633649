package shape

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

var errNoShards = errors.New("MongoDB names no shard")

// ShardingReport is what $listClusterCatalog says of a collection.
type ShardingReport struct {
	Namespace string `bson:"ns"`
	Sharded   *bool
	Key       bson.D `bson:"shardKey"`
	Info      struct{ UUID bson.Binary }
}

// ShardingReports returns the reports of some collections, by name.
func (s *Shaper) ShardingReports(ctx context.Context, names ...string) (map[string][]ShardingReport, error) {
	prefix, spaces := s.DB.Name()+".", bson.A{}
	for _, name := range names {
		spaces = append(spaces, prefix+name)
	}
	found, err := s.DB.Aggregate(ctx, bson.A{store.Doc("$listClusterCatalog", store.Doc()), store.Doc("$match", store.Doc("ns", store.Doc("$in", spaces)))})
	reports, err := store.All[ShardingReport](ctx, found, err)
	byName := map[string][]ShardingReport{}
	for _, report := range reports {
		name := report.Namespace[len(prefix):]
		byName[name] = append(byName[name], report)
	}
	return byName, err
}

// ShardKeyIn returns nil for a collection that is not sharded. MongoDB does not
// promise to keep the report's form, so silence must not pass for that answer.
func ShardKeyIn(reports []ShardingReport) (bson.D, error) {
	if len(reports) != 1 || reports[0].Sharded == nil || *reports[0].Sharded != (reports[0].Key != nil) {
		return nil, errors.New("$listClusterCatalog does not say whether an empty collection is sharded; drop the collection, and Tidemark will make it")
	}
	return reports[0].Key, nil
}

func isShardedAsPlaced(c *store.Collection, key bson.D) bool {
	return slices.EqualFunc(key, shardKeyFor(c), func(a, b bson.E) bool { return a.Key == b.Key })
}

// Fits implements side.Indexer. Where a new copy would have the same shard key, it would not help.
func (s *Shaper) Fits(was, now *record.Table) bool {
	key := s.CollectionOf(was).Place.ShardKey
	holds := !slices.ContainsFunc(now.Indexes, func(index record.Index) bool { return index.Unique && !index.HoldsUnder(key) })
	return !mapping.NeedsNewReceipts(was, now) && (holds || slices.Equal(key, s.CollectionOf(now).Place.ShardKey))
}

// Refit replaces the collections that are about to be wiped and are sharded otherwise
// than their tables now need, as after a new unique index or an aborted migration.
func (s *Shaper) Refit(ctx context.Context, tables []*record.Table, step store.Gate) error {
	var names []string
	for _, t := range tables {
		names = append(names, t.Collection)
	}
	reports, err := s.ShardingReports(ctx, names...)
	if err != nil {
		return store.Ignoring(err, store.CodeUnknownStage) // before 8.0.10, a misfit halts at its indexes
	}
	for _, t := range tables {
		if err := s.refit(ctx, s.CollectionOf(t), reports[t.Collection], step); err != nil {
			return fmt.Errorf("table %q: %w", t.Name, err)
		}
	}
	return nil
}

func (s *Shaper) refit(ctx context.Context, c *store.Collection, report []ShardingReport, step store.Gate) error {
	key, err := ShardKeyIn(report)
	if err != nil || isShardedAsPlaced(c, key) {
		return err
	}
	// An earlier leader may have made this one, and still be sharding it. That keeps its UUID, so nothing would stop a replacement that came after the copy.
	if _, small := s.Config.Placement.Small[c.Table.Name]; small && key == nil {
		if err := s.createCollection(ctx, c.Name(), shardKeyFor(c)); err != nil {
			return err
		}
		reports, err := s.ShardingReports(ctx, c.Name())
		if err != nil {
			return err
		}
		report = reports[c.Name()]
		if key, err = ShardKeyIn(report); err != nil || isShardedAsPlaced(c, key) {
			return err
		}
	}
	return s.replace(ctx, c, report[0].Info.UUID, key, step)
}

// replace renames a new collection over an old one. The log can tell that from
// someone else's drop, and a late call finds another UUID.
func (s *Shaper) replace(ctx context.Context, c *store.Collection, old bson.Binary, oldKey bson.D, step store.Gate) error {
	if v, err := s.View(ctx, c.Table); err != nil || s.AdmitStep(c, step)(v) != nil {
		return err
	}
	spare := s.DB.Collection(fmt.Sprintf("%s.%x", s.Control.Name(), old.Data))
	if err := s.createPlaced(ctx, []*record.Table{c.Table}, func(*record.Table) string { return spare.Name() }); err != nil {
		return err
	}
	if err := s.CallOffBuilds(ctx, c.Name()); err != nil {
		return err
	}
	if err := s.carryIndexes(ctx, c, oldKey, spare.Name()); err != nil {
		return err
	}
	_, err := store.Durably(ctx, s.Admin, store.Doc("renameCollection", s.Namespace(spare.Name()), "to", s.Namespace(c.Name()), "dropTarget", old))
	if store.HasCode(err, store.CodeOtherCollection) {
		return spare.Drop(ctx)
	}
	return err
}

// MoveWhole takes the whole tables that the placement spreads to their shards.
// MongoDB moves one collection at a time.
func (s *Shaper) MoveWhole(ctx context.Context, tables []*record.Table) error {
	for _, t := range tables {
		shard, moved := s.Config.Placement.Moved[t.Name]
		if c := s.CollectionOf(t); !moved || c.Place.ShardKey != nil {
			continue
		}
		guards, filter := s.Guards.On(shard)
		name, err := ShardOf(ctx, guards, filter)
		if err == nil { // this returns at once if the collection is there already
			err = s.Admin.RunCommand(ctx, store.Doc("moveCollection", s.Namespace(t.Collection), "toShard", name)).Err()
		}
		if err != nil {
			return fmt.Errorf("move table %q to its shard: %w", t.Name, err)
		}
	}
	return nil
}

// ShardOf names the shard that a query goes to.
func ShardOf(ctx context.Context, c *mongo.Collection, filter bson.D) (string, error) {
	reply, err := c.Database().RunCommand(ctx, store.Doc("explain", store.Doc("find", c.Name(), "filter", filter), "verbosity", "queryPlanner")).Raw()
	name, named := reply.Lookup("queryPlanner", "winningPlan", "shards", "0", "shardName").StringValueOK()
	if err == nil && !named {
		err = errNoShards
	}
	return name, err
}
