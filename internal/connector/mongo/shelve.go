package mongo

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

// An abort shelves each copy: it renames the collection, and leaves a placeholder under the old name.
// Every rename and drop names the collection's UUID, and no migration uses a shelved collection again, so a late one fails.

// A shelf is how the names of shelved collections start.
type shelf string

const (
	// abortedShelf has the copies that are known to be Tidemark's. The abort drops those that are spent, and the next copy of their table the rest.
	abortedShelf shelf = mapping.ReservedPrefix + "_aborted."
	// keptShelf has the collections that may hold someone else's documents. Only the operator drops them.
	keptShelf shelf = mapping.ReservedPrefix + "_kept."

	// shelvedNameBytes leaves room for the rest of a shelved name, within what a mapping allows a collection.
	shelvedNameBytes = 140
	// shelvedIDBytes is how much of a UUID tells apart the collections that have had one name.
	shelvedIDBytes = 4
)

var shelvingActions = []string{"dropCollection", "renameCollectionSameDB"}

// stem is the name that a collection gets on the shelf, but for its id.
func (on shelf) stem(name string) string {
	if len(name) > shelvedNameBytes {
		name = fmt.Sprintf("%016x", xxh3.HashString(name))
	}
	return string(on) + name + "."
}

// holding lists the collections on the shelf that have had a name.
func (on shelf) holding(catalog map[string]catalogEntry, name string) (shelved []catalogEntry) {
	stem := on.stem(name)
	for other, entry := range catalog {
		if len(other) == len(stem)+2*shelvedIDBytes && strings.HasPrefix(other, stem) {
			shelved = append(shelved, entry)
		}
	}
	return shelved
}

// copyOf returns the entry of state.Copies for the collection that has a name now.
func copyOf(catalog map[string]catalogEntry, name string) string {
	return fmt.Sprintf("%x/%s", catalog[name].Info.UUID.Data, name)
}

func nameOfCopy(noted string) string {
	_, name, _ := strings.Cut(noted, "/")
	return name
}

// noteCopies begins the shelving of this migration's collections. One that is listed and has no table may be the application's.
func (d *database) noteCopies(st *state, catalog map[string]catalogEntry) {
	if st.Shelving {
		return
	}
	st.Shelving = true
	st.Copies = slices.DeleteFunc(st.Copies, func(noted string) bool { return !slices.Contains(st.Left, nameOfCopy(noted)) })
	for _, name := range st.Collections {
		if d.tables[name] != nil {
			st.Copies = append(st.Copies, copyOf(catalog, name))
		}
	}
}

// unshelved lists the names under which an abort may have left a copy.
func (st *state) unshelved() []string {
	switch {
	case st.Shelved:
		return nil
	case st.Shelving || st.Ended:
		return st.closed()
	default:
		return st.Left
	}
}

// shelfFor says where the collection that has one of those names belongs, or nothing if it is someone else's and stays.
func (st *state) shelfFor(catalog map[string]catalogEntry, name string) shelf {
	noted := slices.IndexFunc(st.Copies, func(noted string) bool { return nameOfCopy(noted) == name })
	same := noted >= 0 && st.Copies[noted] == copyOf(catalog, name)
	// What a fence has kept closed until now is in no application's use. Of an earlier release's abort, only roles show that.
	closed := st.Shelving && !slices.Contains(st.Left, name) || len(st.Users) > 0 && noted < 0
	switch {
	case catalog[name].Type != "collection":
		return ""
	case same && !slices.Contains(st.Departed, name):
		return abortedShelf
	case same || closed:
		return keptShelf
	default:
		return ""
	}
}

// shelve shelves the copies that the stored state has, if it still names the migration that st does.
func (d *database) shelve(ctx context.Context, st *state) error {
	// The state is read second, so no collection in this catalog is a later migration's.
	catalog, err := d.catalog(ctx)
	if err != nil {
		return err
	}
	v, err := d.view(ctx)
	if err != nil {
		return err
	} else if v.Migration != st.Migration {
		return errOtherMigration
	}
	return d.unblocked(ctx, abandonedAfter, func() error {
		return inParallel(ctx, v.unshelved(), func(ctx context.Context, name string) error {
			if on := v.shelfFor(catalog, name); on != "" {
				if err := d.moveTo(ctx, on, catalog[name]); err != nil {
					return err
				}
			} else if catalog[name].Name != "" || !v.hadCopy(catalog, name) {
				return nil
			}
			return d.createPlaceholder(ctx, name, placeholderText)
		})
	})
}

// hadCopy reports whether an abort has closed a name, though it may have dropped the copy since.
func (st *state) hadCopy(catalog map[string]catalogEntry, name string) bool {
	return slices.Contains(st.Displaced, name) || len(abortedShelf.holding(catalog, name))+len(keptShelf.holding(catalog, name)) > 0
}

// moveTo renames a collection onto a shelf.
func (d *database) moveTo(ctx context.Context, on shelf, c catalogEntry) error {
	if err := d.callOffBuilds(ctx, c.Name); err != nil {
		return err
	}
	shelved := fmt.Sprintf("%s%x", on.stem(c.Name), c.Info.UUID.Data[:shelvedIDBytes])
	if _, err := durably(ctx, d.admin, doc("renameCollection", d.namespace(c.Name), "to", d.namespace(shelved), "collectionUUID", c.Info.UUID)); err != nil {
		return fmt.Errorf("put collection %q away, which waits for every open transaction and index build on it: %w", c.Name, err)
	}
	return nil
}

// dropSpentCopies takes an aborted migration's copies by way of the shelf, where a late drop can hit nothing else.
func (s *Side) dropSpentCopies(ctx context.Context, st *state) error {
	if !s.config.CopySpent || st.released() {
		return nil
	}
	if err := s.shelve(ctx, st); err != nil {
		return err
	}
	return s.dropShelvedIf(ctx, s.config.Tables, func() error {
		v, err := s.view(ctx)
		if err == nil && v.Migration != st.Migration {
			return errOtherMigration
		}
		return err
	})
}

// dropShelved drops the aborted copies of tables that are being copied anew.
func (s *Side) dropShelved(ctx context.Context, tables []*record.Table) error {
	return s.dropShelvedIf(ctx, tables, func() error { // This migration's own abort has shelved none of them.
		_, err := s.currentView(ctx, scope{})
		return err
	})
}

// dropShelvedIf asks whether it may once it has listed the copies.
func (s *Side) dropShelvedIf(ctx context.Context, tables []*record.Table, may func() error) error {
	catalog, err := s.catalog(ctx)
	if err != nil {
		return err
	}
	var stale []catalogEntry
	for _, t := range tables {
		stale = append(stale, abortedShelf.holding(catalog, t.Collection)...)
	}
	if len(stale) == 0 {
		return nil
	}
	if err := may(); err != nil {
		return err
	}
	return inParallel(ctx, stale, func(ctx context.Context, c catalogEntry) error {
		_, err := durably(ctx, s.db, doc("drop", c.Name, "collectionUUID", c.Info.UUID))
		return ignoring(err, codeOtherCollection)
	})
}
