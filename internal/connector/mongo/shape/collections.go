package shape

import (
	"context"
	"fmt"
	"github.com/tidemark/tidemark/internal/base/knob"
	"maps"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Catalog lists the database's collections and views by name.
func (s *Shaper) Catalog(ctx context.Context) (map[string]store.CatalogEntry, error) {
	return s.CatalogOf(ctx, store.Doc())
}

// createCollection makes the collection if need be, and spreads it over the
// shards. MongoDB splits an empty hashed collection between them at once.
func (s *Shaper) createCollection(ctx context.Context, name string, shardKey bson.D) error {
	if shardKey == nil {
		_, err := store.Durably(ctx, s.DB, store.Doc("create", name))
		return store.Ignoring(err, store.CodeNamespaceExists)
	}
	_, err := store.Durably(ctx, s.Admin, store.Doc("shardCollection", s.Namespace(name), "key", shardKey))
	// One that has rows already is left to refit.
	return store.Ignoring(err, store.CodeAlreadySharded, store.CodeInvalidOptions)
}

// shardKeyFor is nil for a table that stays whole.
func shardKeyFor(c *store.Collection) (key bson.D) {
	for i, path := range c.Place.ShardKey.Paths(c.Codec) {
		if key = append(key, store.Doc(path, 1)...); i == 0 {
			key[0].Value = "hashed"
		}
	}
	return key
}

// CreateCollections makes the tables' collections, sharded as they are placed.
func (s *Shaper) CreateCollections(ctx context.Context, tables []*record.Table) error {
	if err := s.CreateClaims(ctx); err != nil {
		return err
	}
	return s.createPlaced(ctx, tables, func(t *record.Table) string { return t.Collection })
}

// CreateMissing makes again the collections that someone has dropped.
func (s *Shaper) CreateMissing(ctx context.Context, tables []*record.Table) error {
	names, err := s.DB.ListCollectionNames(ctx, store.Doc())
	if err != nil {
		return err
	}
	slices.Sort(names)
	return s.CreateCollections(ctx, slices.DeleteFunc(slices.Clone(tables), func(t *record.Table) bool {
		_, exists := slices.BinarySearch(names, t.Collection)
		return exists
	}))
}

// SetImages turns the collections' post-images on or off. They slow replay, so
// they are off until a switch is in sight. On a sharded cluster they can keep a
// member from starting, so there it only ever turns them off: see imager.
func (s *Shaper) SetImages(ctx context.Context, wanted bool) error {
	defer knob.Span("mongo/shape.SetImages")()
	return s.SetImagesOf(ctx, slices.Collect(maps.Keys(s.Tables)), wanted)
}

// SetImagesOf turns on or off the images that change streams keep of the collections' documents.
func (s *Shaper) SetImagesOf(ctx context.Context, collections []string, wanted bool) error {
	enabled := wanted && !s.Sharded()
	catalog, err := s.Catalog(ctx)
	if err != nil {
		return err
	}
	var names []string
	for _, name := range collections {
		if entry, exists := catalog[name]; exists && entry.Options.Images.Enabled != enabled {
			names = append(names, name)
		}
	}
	return s.Modify(ctx, names, func(ctx context.Context, name string) error {
		if v, err := s.ViewOf(ctx, store.Scope{}); err != nil {
			return err
		} else if v.Migration != s.Config.Migration {
			return store.ErrOtherMigration
		}
		_, err := store.Durably(ctx, s.DB, store.Doc("collMod", name, "changeStreamPreAndPostImages", store.Doc("enabled", enabled)))
		return err
	})
}

// RehearsalMark is the collection that makes a database a rehearsal's, to be dropped whole.
const RehearsalMark = mapping.ReservedPrefix + ".rehearsal"

// CollectionProblems lists the collections that are in the way. Those of the migration under way, and aborted copies, may hold documents.
func (s *Shaper) CollectionProblems(ctx context.Context, st *store.State) ([]side.Problem, error) {
	catalog, err := s.Catalog(ctx)
	if err != nil {
		return nil, err
	}
	if _, scratch := catalog[RehearsalMark]; scratch && (st.Revision == 0 || st.Ended) {
		return []side.Problem{{
			Text: fmt.Sprintf("database %q is a rehearsal's, and a later `rehearse --remove` would drop it with the migrated rows", s.DB.Name()),
			Fix:  "name another database in target.url, or first run `tidemark rehearse --remove` with the file that made this one",
		}}, nil
	}
	var problems []side.Problem
	for _, t := range s.Config.Tables {
		entry, exists := catalog[t.Collection]
		if !exists {
			continue
		}
		if Placeholder(entry) {
			problems = append(problems, s.placeholderProblems(st, t, entry)...)
			continue
		}
		owned := !st.Ended && slices.Contains(st.Collections, t.Collection) ||
			slices.Contains(Unshelved(st), t.Collection) && shelfFor(st, catalog, t.Collection) != ""
		fault := Obstacle(entry)
		if fault == "" && !owned {
			if fault, err = s.Obstacle(ctx, s.CollectionOf(t), entry); err != nil {
				return nil, err
			}
		}
		if fault != "" {
			problems = append(problems, side.Problem{
				Table: t.Name, Text: fmt.Sprintf("collection %q %s", t.Collection, fault),
				Fix: fmt.Sprintf("map the table to another collection. This one may hold live data, as after a finished migration; only if it does not, run %s.getCollection(%q).drop()", s.ShellDB(), t.Collection),
			})
		}
	}
	return problems, nil
}

// Obstacle says why the collection can never hold a table.
func Obstacle(e store.CatalogEntry) string {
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

// HoldsRows reports whether a collection has a row's document.
func HoldsRows(ctx context.Context, c *store.Collection) (bool, error) {
	count, err := c.Visit(ctx, store.Doc(), 1, store.IDOnly, func(record.Key, bson.Raw) {})
	return count > 0, err
}

// Obstacle says why a collection that someone else made cannot take a copy.
func (s *Shaper) Obstacle(ctx context.Context, c *store.Collection, entry store.CatalogEntry) (string, error) {
	if holdsRows, err := HoldsRows(ctx, c); err != nil || holdsRows {
		return "is not empty", err
	}
	if entry.Options.Validator != nil {
		return "has a validator, which could refuse the copy's markers", nil
	}
	if fault, err := s.ShardingObstacle(ctx, c); err != nil || fault != "" {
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

// ShardingObstacle says what keeps a collection from being sharded as it is placed, or nothing.
func (s *Shaper) ShardingObstacle(ctx context.Context, c *store.Collection) (string, error) {
	if !s.Sharded() {
		return "", nil
	}
	reports, err := s.ShardingReports(ctx, c.Name())
	if err != nil {
		return "", err
	}
	key, err := ShardKeyIn(reports[c.Name()])
	if key == nil || isShardedAsPlaced(c, key) {
		return "", err
	}
	return fmt.Sprintf("is sharded on %v, under which MongoDB cannot keep the table's keys or unique values apart", key), nil
}

// ShellDB is the database in the words of MongoDB's shell, for advice.
func (s *Shaper) ShellDB() string { return fmt.Sprintf("db.getSiblingDB(%q)", s.DB.Name()) }
