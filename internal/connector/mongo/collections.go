package mongo

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// catalogEntry is what listCollections says of a collection or a view.
type catalogEntry struct {
	Name    string
	Type    string
	Info    struct{ UUID bson.Binary }
	Options struct {
		ViewOn    string `bson:"viewOn"`
		Capped    bool
		Collation bson.Raw
		Validator bson.Raw
		Images    struct{ Enabled bool } `bson:"changeStreamPreAndPostImages"`
	}
}

func (d *database) catalog(ctx context.Context) (map[string]catalogEntry, error) {
	return d.catalogOf(ctx, doc())
}

func (d *database) catalogOf(ctx context.Context, filter bson.D) (map[string]catalogEntry, error) {
	found, err := d.db.ListCollections(ctx, filter)
	entries, err := all[catalogEntry](ctx, found, err)
	byName := make(map[string]catalogEntry, len(entries))
	for _, entry := range entries {
		byName[entry.Name] = entry
	}
	return byName, err
}

// createCollection makes the collection if need be, and spreads it over the
// shards. MongoDB splits an empty hashed collection between them at once.
func (s *Side) createCollection(ctx context.Context, name string, shardKey bson.D) error {
	if shardKey == nil {
		_, err := durably(ctx, s.db, doc("create", name))
		return ignoring(err, codeNamespaceExists)
	}
	_, err := durably(ctx, s.admin, doc("shardCollection", s.namespace(name), "key", shardKey))
	// One that has rows already is left to refit.
	return ignoring(err, codeAlreadySharded, codeInvalidOptions)
}

// shardKey is nil for a table that stays whole.
func (c *collection) shardKey() (key bson.D) {
	for i, path := range c.place.ShardKey.Paths(c.Codec) {
		if key = append(key, doc(path, 1)...); i == 0 {
			key[0].Value = "hashed"
		}
	}
	return key
}

func (s *Side) createCollections(ctx context.Context, tables []*record.Table) error {
	if err := s.createClaims(ctx); err != nil {
		return err
	}
	return inParallel(ctx, tables, func(ctx context.Context, t *record.Table) error {
		if err := s.createCollection(ctx, t.Collection, s.collectionOf(t).shardKey()); err != nil {
			return fmt.Errorf("table %q: %w", t.Name, err)
		}
		return nil
	})
}

// createMissing makes again the collections that someone has dropped.
func (s *Side) createMissing(ctx context.Context, tables []*record.Table) error {
	names, err := s.db.ListCollectionNames(ctx, doc())
	if err != nil {
		return err
	}
	slices.Sort(names)
	return s.createCollections(ctx, slices.DeleteFunc(slices.Clone(tables), func(t *record.Table) bool {
		_, exists := slices.BinarySearch(names, t.Collection)
		return exists
	}))
}

// setImages turns the collections' post-images on or off. They slow replay, so
// they are off until a switch is in sight. On a sharded cluster they can keep a
// member from starting, so there it only ever turns them off: see imager.
func (d *database) setImages(ctx context.Context, wanted bool) error {
	return d.setImagesOf(ctx, slices.Collect(maps.Keys(d.tables)), wanted)
}

func (d *database) setImagesOf(ctx context.Context, collections []string, wanted bool) error {
	enabled := wanted && !d.sharded()
	catalog, err := d.catalog(ctx)
	if err != nil {
		return err
	}
	var names []string
	for _, name := range collections {
		if entry, exists := catalog[name]; exists && entry.Options.Images.Enabled != enabled {
			names = append(names, name)
		}
	}
	return d.modify(ctx, names, func(ctx context.Context, name string) error {
		if v, err := d.viewOf(ctx, scope{}); err != nil {
			return err
		} else if v.Migration != d.config.Migration {
			return errOtherMigration
		}
		_, err := durably(ctx, d.db, doc("collMod", name, "changeStreamPreAndPostImages", doc("enabled", enabled)))
		return err
	})
}

// collectionProblems lists the collections that are in the way. Those of the migration under way, and aborted copies, may hold documents.
func (s *Side) collectionProblems(ctx context.Context, st *state) ([]side.Problem, error) {
	catalog, err := s.catalog(ctx)
	if err != nil {
		return nil, err
	}
	var problems []side.Problem
	for _, t := range s.config.Tables {
		entry, exists := catalog[t.Collection]
		if !exists {
			continue
		}
		if entry.placeholder() {
			problems = append(problems, s.placeholderProblems(st, t, entry)...)
			continue
		}
		owned := !st.Ended && slices.Contains(st.Collections, t.Collection) ||
			slices.Contains(st.unshelved(), t.Collection) && st.shelfFor(catalog, t.Collection) != ""
		fault := entry.obstacle()
		if fault == "" && !owned {
			if fault, err = s.obstacle(ctx, s.collectionOf(t), entry); err != nil {
				return nil, err
			}
		}
		if fault != "" {
			problems = append(problems, side.Problem{
				Table: t.Name, Text: fmt.Sprintf("collection %q %s", t.Collection, fault),
				Fix: fmt.Sprintf("map the table to another collection. This one may hold live data, as after a finished migration; only if it does not, run %s.getCollection(%q).drop()", s.shellDB(), t.Collection),
			})
		}
	}
	return problems, nil
}

// obstacle says why the collection can never hold a table.
func (e catalogEntry) obstacle() string {
	switch {
	case e.Type != "collection":
		return "is a " + e.Type
	case e.Options.Capped:
		return "is capped"
	case e.Options.Collation != nil:
		return "has a collation, under which different keys can be equal"
	}
	return ""
}

func (c *collection) holdsRows(ctx context.Context) (bool, error) {
	count, err := c.Visit(ctx, doc(), 1, idOnly, func(record.Key, bson.Raw) {})
	return count > 0, err
}

// obstacle says why a collection that someone else made cannot take a copy.
func (s *Side) obstacle(ctx context.Context, c *collection, entry catalogEntry) (string, error) {
	if holdsRows, err := c.holdsRows(ctx); err != nil || holdsRows {
		return "is not empty", err
	}
	if entry.Options.Validator != nil {
		return "has a validator, which could refuse the copy's markers", nil
	}
	if fault, err := s.shardingObstacle(ctx, c); err != nil || fault != "" {
		return fault, err
	}
	indexes, err := c.Indexes().ListSpecifications(ctx)
	for _, index := range indexes {
		if index.Unique != nil && *index.Unique && index.Clustered == nil || index.ExpireAfterSeconds != nil {
			return fmt.Sprintf("has the index %q, which would refuse or expire copied rows", index.Name), nil
		}
	}
	return "", err
}

func (s *Side) shardingObstacle(ctx context.Context, c *collection) (string, error) {
	if !s.sharded() {
		return "", nil
	}
	reports, err := s.shardingReports(ctx, c.Name())
	if err != nil {
		return "", err
	}
	key, err := shardKeyIn(reports[c.Name()])
	if key == nil || c.isShardedAsPlaced(key) {
		return "", err
	}
	return fmt.Sprintf("is sharded on %v, under which MongoDB cannot keep the table's keys or unique values apart", key), nil
}

func (s *Side) shellDB() string { return fmt.Sprintf("db.getSiblingDB(%q)", s.db.Name()) }
