package shape

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

// An abort shelves each copy: it renames the collection, and leaves a placeholder under the old name.
// Every rename and drop names the collection's UUID, and no migration uses a shelved collection again, so a late one fails.

// A Shelf is how the names of shelved collections start.
type Shelf string

const (
	// AbortedShelf has the copies that are known to be Tidemark's. The abort drops those that are spent, and only the operator the rest.
	AbortedShelf Shelf = mapping.ReservedPrefix + "_aborted."
	// KeptShelf has the collections that may hold someone else's documents. Only the operator drops them.
	KeptShelf Shelf = mapping.ReservedPrefix + "_kept."

	// shelvedNameBytes leaves room for the rest of a shelved name, within what a mapping allows a collection.
	shelvedNameBytes = 140
	// shelvedIDBytes is how much of a UUID tells apart the collections that have had one name.
	shelvedIDBytes = 4
)

// ShelvingActions are the rights that it takes to put a copy away.
var ShelvingActions = []string{"dropCollection", "renameCollectionSameDB"}

// stem is the name that a collection gets on the shelf, but for its id.
func (on Shelf) stem(name string) string {
	if len(name) > shelvedNameBytes {
		name = fmt.Sprintf("%016x", xxh3.HashString(name))
	}
	return string(on) + name + "."
}

// nameFor is what a collection is called on the shelf, where it is filed under a name.
func (on Shelf) nameFor(name string, c store.CatalogEntry) string {
	return fmt.Sprintf("%s%x", on.stem(name), c.Info.UUID.Data[:shelvedIDBytes])
}

// Holding lists the collections on the shelf that have had a name.
func (on Shelf) Holding(catalog map[string]store.CatalogEntry, name string) (shelved []store.CatalogEntry) {
	stem := on.stem(name)
	for other, entry := range catalog {
		if len(other) == len(stem)+2*shelvedIDBytes && strings.HasPrefix(other, stem) {
			shelved = append(shelved, entry)
		}
	}
	return shelved
}

// copyNamed returns the entry of State.Copies for a collection that had a name at its abort.
func copyNamed(c store.CatalogEntry, name string) string {
	return fmt.Sprintf("%x/%s", c.Info.UUID.Data, name)
}

func nameOfCopy(noted string) string {
	_, name, _ := strings.Cut(noted, "/")
	return name
}

// NoteCopies begins the shelving of this migration's collections. One that is listed and has no table may be the application's.
func (s *Shaper) NoteCopies(st *store.State, catalog map[string]store.CatalogEntry) {
	if st.Shelving {
		return
	}
	st.Shelving = true
	st.Copies = slices.DeleteFunc(st.Copies, func(noted string) bool { return !slices.Contains(st.Left, nameOfCopy(noted)) })
	for _, name := range st.Collections {
		if s.Tables[name] != nil {
			st.Copies = append(st.Copies, copyNamed(catalog[name], name))
		}
	}
}

// Unshelved lists the names under which an abort may have left a copy.
func Unshelved(st *store.State) []string {
	switch {
	case st.Shelved:
		return nil
	case st.Shelving || st.Ended:
		return st.Closed()
	default:
		return st.Left
	}
}

// shelfFor says where the collection that has one of those names belongs, or nothing if it is someone else's and stays.
func shelfFor(st *store.State, catalog map[string]store.CatalogEntry, name string) Shelf {
	noted := slices.IndexFunc(st.Copies, func(noted string) bool { return nameOfCopy(noted) == name })
	same := noted >= 0 && st.Copies[noted] == copyNamed(catalog[name], name)
	// What a fence has kept closed until now is in no application's use. Of an earlier release's abort, only roles show that.
	closed := st.Shelving && !slices.Contains(st.Left, name) || len(st.Users) > 0 && noted < 0
	switch {
	case catalog[name].Type != "collection":
		return ""
	case same && !slices.Contains(st.Departed, name):
		return AbortedShelf
	case same || closed:
		return KeptShelf
	default:
		return ""
	}
}

// Shelve shelves the copies that the stored state has, if it still names the migration that st does.
// If a rival has moved one first, it begins again from what is there now.
func (s *Shaper) Shelve(ctx context.Context, st *store.State) (lost error) {
	var before map[string]store.CatalogEntry
	for {
		catalog, err := s.Catalog(ctx)
		if err != nil {
			return err
		}
		if lost != nil && maps.EqualFunc(before, catalog, func(a, b store.CatalogEntry) bool { return a.Type == b.Type }) {
			return lost
		}
		if before, lost = catalog, s.shelveFrom(ctx, st, catalog); !store.HasCode(lost, store.CodeOtherCollection, store.CodeNamespaceExists) {
			return lost
		}
	}
}

// shelveFrom reads the state after the catalog, so no collection in that is a later migration's.
func (s *Shaper) shelveFrom(ctx context.Context, st *store.State, catalog map[string]store.CatalogEntry) error {
	v, err := s.View(ctx)
	if err != nil {
		return err
	} else if v.Migration != st.Migration {
		return store.ErrOtherMigration
	}
	return s.Unblocked(ctx, store.AbandonedAfter, func() error {
		return store.InParallel(ctx, Unshelved(&v.State), func(ctx context.Context, name string) error {
			if on := shelfFor(&v.State, catalog, name); on != "" {
				if err := s.MoveTo(ctx, on, catalog[name]); err != nil {
					return err
				}
			} else if catalog[name].Name != "" || !HadCopy(&v.State, catalog, name) && !s.neverMade(&v.State, name) {
				return nil
			}
			return s.CreatePlaceholder(ctx, name, PlaceholderText)
		})
	})
}

// HadCopy reports whether an abort has closed a name, though it may have dropped the copy since.
func HadCopy(st *store.State, catalog map[string]store.CatalogEntry, name string) bool {
	return slices.Contains(st.Displaced, name) || len(AbortedShelf.Holding(catalog, name))+len(KeptShelf.Holding(catalog, name)) > 0
}

// MoveTo renames a collection onto a shelf.
func (s *Shaper) MoveTo(ctx context.Context, on Shelf, c store.CatalogEntry) error {
	return s.putAway(ctx, c, on.nameFor(c.Name, c))
}

func (s *Shaper) putAway(ctx context.Context, c store.CatalogEntry, shelved string) error {
	if err := s.CallOffBuilds(ctx, c.Name); err != nil {
		return err
	}
	if _, err := store.Durably(ctx, s.Admin, store.Doc("renameCollection", s.Namespace(c.Name), "to", s.Namespace(shelved), "collectionUUID", c.Info.UUID)); err != nil {
		return fmt.Errorf("put collection %q away, which waits for every open transaction and index build on it: %w", c.Name, err)
	}
	return nil
}

// DropSpentCopies takes an aborted migration's copies by way of the shelf, where a late drop can hit nothing else.
func (s *Shaper) DropSpentCopies(ctx context.Context, st *store.State) error {
	if !s.Config.CopySpent || st.HasReleased() {
		return nil
	}
	if err := s.Shelve(ctx, st); err != nil {
		return err
	}
	catalog, err := s.Catalog(ctx)
	if err != nil {
		return err
	}
	return store.InParallel(ctx, s.Config.Tables, func(ctx context.Context, t *record.Table) error {
		for _, c := range AbortedShelf.Holding(catalog, t.Collection) {
			if !slices.Contains(st.Copies, copyNamed(c, t.Collection)) {
				continue // Another abort has kept it.
			}
			if _, err := store.Durably(ctx, s.DB, store.Doc("drop", c.Name, "collectionUUID", c.Info.UUID)); store.Ignoring(err, store.CodeOtherCollection) != nil {
				return err
			}
		}
		return nil
	})
}
