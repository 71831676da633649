package shape

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/private"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A unique index's name ends with the generation that built it, so that a late
// wipe leaves it alone.
var uniqueName = regexp.MustCompile(`(?s)^(.*)\.unique(\d+)$`)

var errCopying = errors.New("its indexes wait for the end of its copy")

// IndexPlan returns the indexes that a collection should have.
func IndexPlan(c *store.Collection) mapping.IndexPlan {
	return c.Codec.PlanIndexes(c.Place.ShardKey...)
}

// BuildIndexes implements side.Indexer.
func (s *Shaper) BuildIndexes(ctx context.Context, t *record.Table) error {
	v, err := s.CurrentView(ctx, store.Scope{Tables: []*record.Table{t}})
	if err != nil {
		return err
	}
	c, step := s.CollectionOf(t), v.Gates[t.Name]
	if step != (store.Gate{}) && (step.Step != side.GateClean || !step.Done) {
		return fmt.Errorf("table %q: %w", t.Name, errCopying)
	}
	at := side.Standby
	if v.Step != side.Standby {
		if err := s.relaxBeforeFilling(ctx, c, step); err != nil {
			return err
		}
		at = side.Live
	}
	if err := s.Fill(ctx, c, at); err != nil {
		return err
	}
	return s.BuildIndexesOf(ctx, c, step)
}

// RestoreRules implements side.Indexer.
func (s *Shaper) RestoreRules(ctx context.Context) error {
	if err := s.DropGivenUp(ctx); err != nil {
		return err
	}
	ruled := slices.DeleteFunc(slices.Clone(s.Config.Tables), func(t *record.Table) bool { return !t.HasUniqueIndex() })
	return store.InParallel(ctx, ruled, func(ctx context.Context, t *record.Table) error {
		c := s.CollectionOf(t)
		r, err := s.readRoster(ctx, c)
		if err != nil {
			return err
		}
		built, err := s.BuiltIndexes(ctx, c)
		if err != nil {
			return err
		}
		if missing := built.lackedRules(r.enter(IndexPlan(c).Indexes)); len(missing) > 0 {
			if err := s.BuildIndexes(ctx, t); err != nil {
				return fmt.Errorf("the unique index %q of collection %q has been dropped, and is not built again yet: %w", missing[0].Name, c.Name(), err)
			}
		}
		return nil
	})
}

// BuiltIndex is an index that MongoDB has finished building.
type BuiltIndex struct {
	Name string
	Key  bson.D
}

// BuiltIndexes are those of one collection.
type BuiltIndexes []BuiltIndex

// BuiltIndexes lists a collection's finished indexes.
func (s *Shaper) BuiltIndexes(ctx context.Context, c *store.Collection) (BuiltIndexes, error) {
	found, err := s.DB.RunCommandCursor(ctx, store.Doc("listIndexes", c.Name(), "includeBuildUUIDs", true))
	// One that is still being built has its name under "spec", and so counts as missing.
	built, err := store.All[BuiltIndex](ctx, found, err)
	return built, store.Ignoring(err, store.CodeNamespaceNotFound)
}

// lackedRules returns the unique ones of some indexes that are not among the built.
func (built BuiltIndexes) lackedRules(indexes []mapping.Index) []mapping.Index {
	return slices.DeleteFunc(slices.Clone(indexes), func(index mapping.Index) bool {
		return !index.Unique || slices.ContainsFunc(built, func(b BuiltIndex) bool { return standsFor(b.Name, index) })
	})
}

// standsFor reports whether a collection's index of this name is the planned one.
func standsFor(name string, planned mapping.Index) bool {
	if match := uniqueName.FindStringSubmatch(name); planned.Unique {
		return match != nil && match[1] == planned.Name
	}
	return name == planned.Name
}

// BuildIndexesOf is BuildAll, with replay in lockstep if the indexes need that.
func (s *Shaper) BuildIndexesOf(ctx context.Context, c *store.Collection, step store.Gate) error {
	return s.inLockstepIfNeeded(ctx, c, func() error { return s.BuildAll(ctx, c, step) })
}

// build builds indexes together, or else one by one to find which fails. Their predecessors then go.
func (s *Shaper) build(ctx context.Context, c *store.Collection, step store.Gate, indexes []mapping.Index) error {
	if len(indexes) == 0 {
		return nil
	}
	err := s.CreateInGroups(ctx, c, step, indexes)
	if store.HasCode(err, store.CodeIndexConflict) || indexFault(err) != "" {
		for _, index := range indexes {
			// In a conflict, someone has built it under another name.
			err = store.Ignoring(s.CreateIndexes(ctx, c, step.Generation, index), store.CodeIndexConflict)
			if store.HasCode(err, codeIndexNameTaken) && s.hasNamesake(ctx, c, index) {
				err = nil
			} else if err != nil {
				return haltOver(ctx, c, index, err)
			}
		}
	}
	if err == nil {
		_, _, err = s.makeWay(ctx, c)
	}
	return err
}

// BuildAll builds the planned indexes that a collection lacks.
func (s *Shaper) BuildAll(ctx context.Context, c *store.Collection, step store.Gate) error {
	indexes, _, err := s.makeWay(ctx, c)
	if indexes = slices.Concat(indexes, s.lateShardIndex(c, step)); err != nil {
		return err
	}
	err = s.build(ctx, c, step, indexes)
	if err != nil || !c.Table.HasClaims() && (len(indexes) == 0 || !indexes[0].Unique) && len(c.Spellings(store.RefusesSourceSpellings)) == 0 {
		return err
	}
	// If this call was late, it has put unique indexes in the way of a new copy.
	v, err := s.View(ctx, c.Table)
	if err != nil {
		return err
	}
	switch stored := v.Gates[c.Table.Name].Generation; {
	case stored == step.Generation:
		return s.requireSpellings(ctx, c, &v.State)
	case stored == 0 || v.Step != side.Standby: // nothing copies it, and the application may rest on them
		return nil
	}
	return s.DropUniqueIndexes(ctx, c, func(generation int64) bool { return generation == step.Generation })
}

// CreateIndexes waits for a majority of members. The default is all, so that one that is down would hold up the copy.
func (s *Shaper) CreateIndexes(ctx context.Context, c *store.Collection, generation int64, indexes ...mapping.Index) error {
	var specs bson.A
	var names []string
	for _, index := range indexes {
		name, unique := index.Name, store.Doc()
		if index.Unique {
			name, unique = fmt.Sprint(name, ".unique", generation), store.Doc("unique", true)
		}
		names, specs = append(names, name), append(specs, slices.Concat(store.Doc("name", name), unique, index.Options))
	}
	defer s.leaveGaps(ctx, c.Name())()
	defer s.YieldToCollMods(ctx, c.Name())()
	err := s.AwaitBuilds(ctx, c.Name(), names)
	if err == nil && s.Sharded() {
		err = call.Await(ctx, s.Admin, store.CollMods(s.Namespace(c.Name())))
	}
	if err != nil {
		return err
	}
	return s.alterIndexes(ctx, c.Name(), store.Doc("createIndexes", c.Name(), "indexes", specs, "commitQuorum", "majority", "comment", store.BuildComment))
}

func (s *Shaper) alterIndexes(ctx context.Context, collection string, command bson.D) error {
	return s.Alter(ctx, []string{collection}, func() error {
		_, err := store.Durably(ctx, s.DB, command)
		return err
	})
}

// The codes with which MongoDB refuses an index whenever it is asked for.
const (
	codeCannotCreateIndex = 67
	codeIndexNameTaken    = 86
)

// indexFault says why a build will fail every time, or is empty.
func indexFault(err error) string {
	switch {
	case store.HasCode(err, store.CodeDuplicateKey):
		return "some rows break it, although the source's catalog says that it holds"
	case store.HasCode(err, codeIndexNameTaken):
		return "the collection has another index of that name"
	case store.HasCode(err, codeCannotCreateIndex):
		return "MongoDB refuses it on this collection, which may be sharded on other fields or have too many indexes"
	}
	return ""
}

func haltOver(ctx context.Context, c *store.Collection, index mapping.Index, err error) error {
	fault := indexFault(err)
	if fault == "" {
		return err
	}
	halt := &side.MigrationError{
		Table: c.Table.Name, Cause: fmt.Sprintf("the index %q cannot be built: %s", index.Name, fault),
		WayOn: "drop what is in its way on the target, or drop the index on the source", Err: err,
	}
	if !store.HasCode(err, store.CodeDuplicateKey) {
		return halt
	}
	halt.WayOn = "mend the rows that share its values and REINDEX it, or do without it by `tidemark waive`"
	// The rows may have been mended meanwhile, and the halt stands without their names.
	if keys, _ := c.Duplicates(ctx, index); len(keys) > 0 {
		named := private.Errorf("such as the keys %s and %s", private.Data(c.Table.AppendKeyJSON(nil, keys[0])), private.Data(c.Table.AppendKeyJSON(nil, keys[1])))
		halt.Cause, halt.Err = halt.Cause+", "+named.Error(), errors.Join(err, named)
	}
	return halt
}

// DropUniqueIndexes drops Tidemark's unique indexes of the generations that are stale.
func (s *Shaper) DropUniqueIndexes(ctx context.Context, c *store.Collection, stale func(generation int64) bool) error {
	return s.dropIndexes(ctx, c.Name(), func(name string) bool {
		match := uniqueName.FindStringSubmatch(name)
		if match == nil {
			return false
		}
		generation, _ := strconv.ParseInt(match[2], 10, 64)
		return stale(generation)
	})
}

func (s *Shaper) dropIndexes(ctx context.Context, collection string, unwanted func(name string) bool) error {
	indexes, err := s.DB.Collection(collection).Indexes().ListSpecifications(ctx)
	if err != nil {
		return store.Ignoring(err, store.CodeNamespaceNotFound)
	}
	if indexes = slices.DeleteFunc(indexes, func(index mongo.IndexSpecification) bool { return !unwanted(index.Name) }); len(indexes) == 0 {
		return nil
	}
	// MongoDB drops no index out of a build of several.
	building, err := s.BuildsUnderWay(ctx, collection)
	if err == nil && slices.ContainsFunc(building, unwanted) {
		err = s.CallOffBuilds(ctx, collection)
	}
	if err != nil {
		return err
	}
	for _, index := range indexes {
		if err := s.alterIndexes(ctx, collection, store.Doc("dropIndexes", collection, "index", index.Name)); store.Ignoring(err, store.CodeIndexNotFound) != nil {
			return err
		}
	}
	return nil
}
