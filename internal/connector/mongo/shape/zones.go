package shape

import (
	"context"
	"fmt"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/hook"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// An empty collection whose whole range is in a zone is sharded as one chunk, on that zone's shard. The zone
// is then taken away, so that the balancer can split a collection that grows: see journal/placing-many-tables.md.

// zoneRoot starts the names of the zones of every migration.
const zoneRoot = "tidemark/"

func (s *Shaper) zonePrefix() string { return zoneRoot + s.DB.Name() + "/" }

// zoneNeeds are the rights to make zones, and to find those that are left.
var zoneNeeds = []store.Need{
	{Actions: []string{"enableSharding"}},
	{DB: "config", Collection: "tags", Actions: []string{"find"}},
	{DB: "config", Collection: "shards", Actions: []string{"find"}},
}

// gather places the small tables, or warns that the login may not use zones. A collection that exists stays as it lies.
func (s *Shaper) gather(ctx context.Context, p *side.Placement, sizes []side.Size) ([]side.Problem, error) {
	if p.Shards == 0 || p.Quiet == nil {
		return nil, nil
	}
	catalog, err := s.Catalog(ctx)
	if err != nil {
		return nil, err
	}
	placement.Gather(p, s.Config.Tables, sizes, func(t *record.Table) bool {
		entry := catalog[t.Collection]
		return entry.Name == "" || isBar(entry) || Placeholder(entry)
	})
	login, err := access.ReadLogin(ctx, s.Admin)
	if err != nil || p.Small == nil {
		return nil, err
	}
	problems := s.RightsProblems(login, zoneNeeds...)
	if problems != nil {
		problems[0].Text = fmt.Sprintf("%d small tables will each span the shards, which makes replay dearer, since %s", len(p.Small), problems[0].Text)
		problems[0].Warning, p.Small = true, nil
	}
	return problems, nil
}

// createPlaced makes the tables' collections under the given names. The last of several calls removes the zones that they share.
func (s *Shaper) createPlaced(ctx context.Context, tables []*record.Table, nameOf func(*record.Table) string) error {
	if len(tables) == 0 { // The zones may be a copy's, which is still making collections.
		return nil
	}
	if err := s.zoning.Acquire(ctx); err != nil {
		return err
	}
	s.makers.Add(1)
	s.zoning.Release()
	err := s.createInZones(ctx, tables, nameOf)
	if s.makers.Add(-1); err != nil {
		return err
	}
	if err := s.zoning.Acquire(ctx); err != nil {
		return err
	}
	defer s.zoning.Release()
	if s.makers.Load() > 0 {
		return nil
	}
	return s.DropZones(ctx)
}

func (s *Shaper) createInZones(ctx context.Context, tables []*record.Table, nameOf func(*record.Table) string) error {
	validators, err := s.firstValidators(ctx, tables)
	if err != nil {
		return err
	}
	zones, err := s.openZones(ctx, tables, nameOf)
	if err != nil {
		return fmt.Errorf("make zones for the small tables: %w", err)
	}
	return fanout.Each(ctx, tables, fanout.NoLimit, func(ctx context.Context, t *record.Table) error {
		if err := s.making.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.making.Release(1)
		if err := s.createInZone(ctx, t, nameOf(t), zones[t], validators[t]); err != nil {
			return fmt.Errorf("table %q: %w", t.Name, err)
		}
		return nil
	})
}

// createInZone takes an empty zone or a nil validator for none. It frees the range at once, while the primary shard makes other collections.
func (s *Shaper) createInZone(ctx context.Context, t *record.Table, name, zone string, validator bson.D) error {
	key := shardKeyFor(s.CollectionOf(t))
	from, to := bound(key, bson.MinKey{}), bound(key, bson.MaxKey{})
	if zone != "" {
		if err := s.setZone(ctx, s.Namespace(name), from, to, zone); store.HasCode(err, store.CodeRangeOverlap, store.CodeNoZone) {
			zone = "" // The range is in somebody else's zone, which decides. Or another call has made the collection, and removed ours.
		} else if err != nil {
			return err
		}
	}
	if validator != nil && name == t.Collection {
		if err := s.createValidated(ctx, name, validator); err != nil {
			return err
		}
	}
	if _, small := s.Config.Placement.Small[t.Name]; small {
		hook.At(ctx, "making")
	}
	if err := s.createCollection(ctx, name, key); err != nil || zone == "" {
		return err
	}
	return s.setZone(ctx, s.Namespace(name), from, to, nil)
}

// DropZones removes the zones of the small tables, including those that a dead process has left.
func (s *Shaper) DropZones(ctx context.Context) error {
	if len(s.Config.Placement.Small) == 0 {
		return nil
	}
	// A login that has lost its rights makes collections that span the shards, which only costs speed.
	if err := store.Ignoring(s.dropZones(ctx), store.CodeUnauthorized); err != nil {
		return fmt.Errorf("remove the zones of the small tables: %w", err)
	}
	return nil
}

// openZones returns the zone of each small table that has no collection yet.
func (s *Shaper) openZones(ctx context.Context, tables []*record.Table, nameOf func(*record.Table) string) (map[*record.Table]string, error) {
	small := slices.DeleteFunc(slices.Clone(tables), func(t *record.Table) bool {
		_, listed := s.Config.Placement.Small[t.Name]
		place := s.CollectionOf(t).Place
		return !listed || place.ShardKey == nil || place.Loose
	})
	if len(small) == 0 {
		return nil, nil
	}
	existing, err := s.DB.ListCollectionNames(ctx, store.Doc())
	if err != nil {
		return nil, err
	}
	slices.Sort(existing)
	zones, ofShard := map[*record.Table]string{}, map[int]string{}
	for _, t := range small {
		if _, exists := slices.BinarySearch(existing, nameOf(t)); exists {
			continue
		}
		shard := s.Config.Placement.Small[t.Name]
		if ofShard[shard] == "" {
			guards, filter := s.Guards.On(shard)
			name, err := ShardOf(ctx, guards, filter)
			if err != nil {
				return nil, err
			}
			ofShard[shard] = s.zonePrefix() + name
			if err := s.changeZones(ctx, store.Doc("addShardToZone", name, "zone", ofShard[shard])); err != nil {
				return nil, store.Ignoring(err, store.CodeUnauthorized)
			}
		}
		zones[t] = ofShard[shard]
	}
	return zones, nil
}

func bound(key bson.D, value any) (fields bson.D) {
	for _, field := range key {
		fields = append(fields, bson.E{Key: field.Key, Value: value})
	}
	return fields
}

// setZone frees the range if zone is nil.
func (s *Shaper) setZone(ctx context.Context, namespace string, from, to, zone any) error {
	return s.changeZones(ctx, store.Doc("updateZoneKeyRange", namespace, "min", from, "max", to, "zone", zone))
}

// changeZones sends no write concern, which these commands refuse. The router asks for a majority.
func (s *Shaper) changeZones(ctx context.Context, command bson.D) error {
	return call.Limited(ctx, func(ctx context.Context) error { return s.Admin.RunCommand(ctx, command).Err() })
}

func (s *Shaper) dropZones(ctx context.Context) error {
	type zoned struct {
		Namespace string `bson:"ns"`
		Min, Max  bson.Raw
	}
	type tagged struct {
		Name string `bson:"_id"`
		Tags []string
	}
	config := s.DB.Client().Database("config")
	found, err := config.Collection("shards").Find(ctx, store.Doc())
	shards, err := store.All[tagged](ctx, found, err)
	if err != nil {
		return err
	}
	return store.InParallel(ctx, shards, func(ctx context.Context, shard tagged) error {
		zone := s.zonePrefix() + shard.Name
		if !slices.Contains(shard.Tags, zone) {
			return nil
		}
		found, err := config.Collection("tags").Find(ctx, store.Doc("tag", zone))
		ranges, err := store.All[zoned](ctx, found, err)
		if err == nil {
			err = store.InParallel(ctx, ranges, func(ctx context.Context, r zoned) error { return s.setZone(ctx, r.Namespace, r.Min, r.Max, nil) })
		}
		if err == nil {
			err = s.changeZones(ctx, store.Doc("removeShardFromZone", shard.Name, "zone", zone))
		}
		return store.Ignoring(err, store.CodeZoneInUse) // by another call, which will come here too
	})
}
