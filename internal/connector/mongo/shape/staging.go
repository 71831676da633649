package shape

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file makes, renames and drops the collections in which tables are staged: see journal/loads-that-replay-never-meets.md.
// Every rename and drop names its collections' UUIDs, so one that comes late fails.

// codeCommandFailed is how MongoDB refuses a rename to a name that has zones.
const codeCommandFailed = 125

// ErrDroppedInCopy says that a staging collection has nothing left to replace.
var ErrDroppedInCopy = errors.New("it has been dropped during its copy")

// CreateStaging makes a staging collection for each of the tables that can have one, and returns their records.
func (s *Shaper) CreateStaging(ctx context.Context, tables []*record.Table, generation int64) ([]store.Staging, error) {
	if may, err := s.mayRename(ctx); err != nil || !may {
		return nil, err
	}
	staged := make([]store.Staging, len(tables)+1)
	numbers := make([]int, len(staged))
	for i := range numbers {
		numbers[i] = i
	}
	err := store.InParallel(ctx, numbers, func(ctx context.Context, i int) (err error) {
		if i > 0 {
			staged[i], err = s.createStaging(ctx, s.CollectionOf(tables[i-1]), generation)
		} else {
			err = s.readyForNotes(ctx, tables)
		}
		return err
	})
	return slices.DeleteFunc(staged, func(g store.Staging) bool { return g.Stage == 0 }), err
}

// CreateNotes makes the collection in which the lanes that have a shard keep their notes, and their lists of marked keys.
func (s *Shaper) CreateNotes(ctx context.Context) error {
	if s.Config.Placement.Shards == 0 {
		return nil
	}
	// Sharding it again would wait behind every other collection that is being made.
	if id, err := call.UUID(ctx, s.DB.Collection(s.NotesName())); err != nil || id != nil {
		return err
	}
	return s.createCollection(ctx, s.NotesName(), store.Doc("place", "hashed"))
}

// readyForNotes makes and indexes the collections in which the lanes of some tables keep their notes.
func (s *Shaper) readyForNotes(ctx context.Context, tables []*record.Table) error {
	var shelves []string
	if s.Config.Placement.Shards > 0 {
		if err := s.CreateNotes(ctx); err != nil {
			return err
		}
		shelves = append(shelves, s.NotesName())
	}
	if shelves == nil || slices.ContainsFunc(tables, func(t *record.Table) bool { return !s.CollectionOf(t).Place.Spread() }) {
		shelves = append(shelves, s.Control.Name())
	}
	index := store.Doc("name", store.NotedField, "key", store.Doc(store.NotedField, 1), "sparse", true)
	return store.InParallel(ctx, shelves, func(ctx context.Context, shelf string) error {
		return s.alterIndexes(ctx, shelf, store.Doc("createIndexes", shelf, "indexes", bson.A{index}, "commitQuorum", "majority"))
	})
}

// mayRename reports whether the login has the rights, and can see that the operator uses no zones. Those belong to a name, and refuse a rename.
func (s *Shaper) mayRename(ctx context.Context) (bool, error) {
	login, err := access.ReadLogin(ctx, s.Admin)
	if err != nil || !login.Allows(s.DB.Name(), "", "renameCollectionSameDB") || !login.Allows(s.DB.Name(), "", "dropCollection") {
		return false, err
	}
	if !s.Sharded() {
		return true, nil
	}
	found, err := s.Client.Database("config").Collection("shards").Find(ctx, store.Doc())
	shards, err := store.All[struct{ Tags []string }](ctx, found, err)
	for _, shard := range shards {
		if slices.ContainsFunc(shard.Tags, func(zone string) bool { return !strings.HasPrefix(zone, zoneRoot) }) {
			return false, nil
		}
	}
	return err == nil, store.Ignoring(err, store.CodeUnauthorized)
}

// createStaging returns the zero Staging if the table's collection has any option or index that a new one would lack.
func (s *Shaper) createStaging(ctx context.Context, c *store.Collection, generation int64) (none store.Staging, _ error) {
	if !placement.MayStage(c.Table) || c.Place.Loose || len(c.Misspellings()) > 0 {
		return none, nil
	}
	own, _, others, err := s.optionsOf(ctx, c)
	if err != nil || own == nil || others {
		return none, err
	}
	if judged, err := s.judgesLoads(ctx, c); judged || err != nil {
		return none, err
	}
	built, err := s.BuiltIndexes(ctx, c)
	if err != nil || slices.ContainsFunc(built, func(b BuiltIndex) bool { return b.Name != "_id_" && (b.Name == "" || b.Name != shardIndexName(c)) }) {
		return none, err
	}
	g := store.Staging{Table: c.Table.Name, Generation: generation, Stage: store.Loading, Replaces: *own, Indexed: true}
	name := s.StagingPrefix() + g.Label()
	if err := s.createAligned(ctx, c, name); err != nil {
		return none, fmt.Errorf("table %q: %w", g.Table, err)
	}
	if err := s.dropShardIndexOf(ctx, c, name); err != nil {
		return none, err
	}
	id, err := call.UUID(ctx, s.DB.Collection(name))
	if id == nil { // a later copy has dropped it
		return none, err
	}
	g.UUID = *id
	return g, nil
}

// judgesLoads reports whether a collection has a validator that loads do not bypass.
func (s *Shaper) judgesLoads(ctx context.Context, c *store.Collection) (bool, error) {
	catalog, err := s.CatalogOf(ctx, store.Doc("name", c.Name()))
	if title, ours := catalog[c.Name()].OwnValidator(); err != nil || ours && title == "" {
		return false, err
	}
	v, err := s.ViewOf(ctx, store.Scope{})
	return err == nil && !c.Bypassed(v.Bypassing(ctx)), err
}

// HasRenamed reports whether a staging collection has the table's name. It fails if that can no longer come about.
func (s *Shaper) HasRenamed(ctx context.Context, c *store.Collection, g store.Staging) (bool, error) {
	// One that is renamed between the two looks is found by the second.
	staging, err := call.UUID(ctx, s.DB.Collection(s.StagingPrefix()+g.Label()))
	if err != nil {
		return false, err
	}
	own, err := call.UUID(ctx, c.Collection.Collection)
	switch {
	case err != nil:
		return false, err
	case own != nil && own.Equal(g.UUID):
		// An election could still undo what one primary shows. This deletes nothing, and is answered only once a majority has the rename.
		nothing := store.Doc("q", store.Doc("_id", bson.MinKey{}, documents.MarkField, false), "limit", 0)
		_, err := store.Durably(ctx, s.DB, store.Doc("delete", c.Name(), "deletes", bson.A{nothing}, "collectionUUID", g.UUID))
		return err == nil, err
	case own == nil: // the log shows that, and the table is copied again
		return false, fmt.Errorf("collection %q: %w", c.Name(), ErrDroppedInCopy)
	case own.Equal(g.Replaces) && staging != nil && staging.Equal(g.UUID):
		return false, nil
	}
	if v, err := s.View(ctx, c.Table); err != nil {
		return false, err
	} else if v.StandingBy(s.Config.Migration) != nil || v.Gates[g.Table].Generation != g.Generation {
		return false, store.ErrGateMoved
	}
	cause := fmt.Sprintf("the collection %q, which held its copy so far, has been dropped or replaced", s.StagingPrefix()+g.Label())
	if !own.Equal(g.Replaces) { // No change event need tell of that.
		cause = fmt.Sprintf("the collection %q has been resharded, moved or replaced during its copy", c.Name())
	}
	return false, &side.MigrationError{Table: g.Table, Cause: cause, WayOn: fmt.Sprintf("run `tidemark recopy %s`", g.Table)}
}

// RenameStaging gives a staging collection the table's name, in one step, and what the table's collection has been given meanwhile.
func (s *Shaper) RenameStaging(ctx context.Context, c *store.Collection, g store.Staging) error {
	if done, err := s.HasRenamed(ctx, c, g); done || err != nil {
		return err
	}
	name := s.StagingPrefix() + g.Label()
	err := s.carryOver(ctx, c, name, g.UUID)
	if err == nil {
		err = s.Unblocked(ctx, store.AbandonedAfter, func() error {
			_, err := store.Durably(ctx, s.Admin, store.Doc("renameCollection", s.Namespace(name), "to", s.Namespace(c.Name()), "collectionUUID", g.UUID, "dropTarget", g.Replaces))
			return err
		})
	}
	if err == nil {
		return nil
	}
	if done, failure := s.HasRenamed(ctx, c, g); done || failure != nil {
		return failure
	}
	if store.HasCode(err, codeCommandFailed, store.CodeUnauthorized) {
		return &side.MigrationError{
			Table: g.Table, Cause: fmt.Sprintf("MongoDB refuses to give its copy the name %q, which may have been put in a zone: %s", c.Name(), err.Error()),
			WayOn: fmt.Sprintf("take that name out of its zones until the table is copied, or run `tidemark recopy %s`, which loads it under that name", g.Table), Err: err,
		}
	}
	return err
}

// carryOver gives a staging collection the indexes and the options of the table's own.
func (s *Shaper) carryOver(ctx context.Context, c *store.Collection, name string, id bson.Binary) error {
	if err := s.CallOffBuilds(ctx, c.Name()); err != nil {
		return err
	}
	if err := s.carryIndexes(ctx, c, shardKeyFor(c), name, store.Doc("collectionUUID", id)...); err != nil {
		return err
	}
	_, options, _, err := s.optionsOf(ctx, c)
	if err == nil && options != nil {
		_, err = store.Durably(ctx, s.DB, append(store.Doc("collMod", name, "collectionUUID", id), options...))
	}
	return err
}

// optionsOf returns a collection's UUID, or nil if there is none, and the options that can be given to another later. It says whether it has others.
func (s *Shaper) optionsOf(ctx context.Context, c *store.Collection) (id *bson.Binary, carried bson.D, others bool, _ error) {
	listed, err := s.DB.ListCollectionSpecifications(ctx, store.Doc("name", c.Name()))
	if err != nil || len(listed) == 0 {
		return nil, nil, false, err
	}
	options, err := listed[0].Options.Elements()
	for _, option := range options {
		switch option.Key() {
		case "validator", "validationLevel", "validationAction", "changeStreamPreAndPostImages":
			carried = append(carried, bson.E{Key: option.Key(), Value: option.Value()})
		default:
			others = true
		}
	}
	return listed[0].UUID, carried, others, err
}

// KeepStaged implements side.Arranger. It shelves the tables' staging collections that hold rows, under the tables' own names.
func (s *Shaper) KeepStaged(ctx context.Context, tables []*record.Table, aborting bool) (kept []string, _ error) {
	if !slices.ContainsFunc(tables, func(t *record.Table) bool { return s.Config.Placement.Staged[t.Name] > 0 }) {
		return nil, nil
	}
	catalog, err := s.stagingCatalog(ctx)
	if err != nil {
		return nil, err
	}
	on := KeptShelf
	if aborting {
		on = AbortedShelf
	}
	for name, c := range catalog {
		at := slices.IndexFunc(tables, func(t *record.Table) bool { return strings.HasPrefix(name, s.StagingPrefix()+store.TableLabel(t.Name)) })
		if at < 0 {
			continue
		}
		if empty, err := s.IsEmpty(ctx, name); err != nil {
			return nil, err
		} else if empty {
			continue
		}
		shelved := on.nameFor(tables[at].Collection, c)
		if err := s.Unblocked(ctx, store.AbandonedAfter, func() error { return s.putAway(ctx, c, shelved) }); err != nil {
			return nil, err
		}
		kept = append(kept, shelved)
	}
	return kept, nil
}

func (s *Shaper) stagingCatalog(ctx context.Context) (map[string]store.CatalogEntry, error) {
	return s.CatalogOf(ctx, store.Doc("name", bson.Regex{Pattern: "^" + regexp.QuoteMeta(s.StagingPrefix())}))
}

// DropStagingBefore drops the staging collections that some tables have from earlier generations.
func (s *Shaper) DropStagingBefore(ctx context.Context, tables []*record.Table, generation int64) error {
	return s.dropStaging(ctx, func(label string) bool {
		return slices.ContainsFunc(tables, func(t *record.Table) bool {
			number, ofTable := strings.CutPrefix(label, store.TableLabel(t.Name))
			earlier, _ := strconv.ParseInt(number, 10, 64)
			return ofTable && earlier < generation
		})
	})
}

// DropAllStaging drops every staging collection of the migration.
func (s *Shaper) DropAllStaging(ctx context.Context) error {
	if len(s.Config.Placement.Staged) == 0 {
		return nil
	}
	return s.dropStaging(ctx, func(string) bool { return true })
}

func (s *Shaper) dropStaging(ctx context.Context, unwanted func(label string) bool) error {
	prefix := s.StagingPrefix()
	catalog, err := s.stagingCatalog(ctx)
	if err != nil {
		return err
	}
	return store.InParallel(ctx, slices.Collect(maps.Values(catalog)), func(ctx context.Context, c store.CatalogEntry) error {
		if !unwanted(c.Name[len(prefix):]) {
			return nil
		}
		_, err := store.Durably(ctx, s.DB, store.Doc("drop", c.Name, "collectionUUID", c.Info.UUID))
		return store.Ignoring(err, store.CodeOtherCollection)
	})
}
