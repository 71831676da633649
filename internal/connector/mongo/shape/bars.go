package shape

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
)

// A bar is a placeholder under the name of a table that is outside the migration, and that the source serves.
// No copy has had that name, so a bar may be dropped while the side is live.

const (
	barSource = placeholderSource + "bar-"
	// BarText is in the error of each read.
	BarText = "tidemark: closed. The table of this name is not in the migration, and the source serves it"
)

func isBar(e store.CatalogEntry) bool { return strings.HasPrefix(e.Options.ViewOn, barSource) }

// Bar implements side.Yielder.
func (s *Shaper) Bar(ctx context.Context, collections []string) (taken []string, _ error) {
	if len(collections) == 0 && s.barsNone.Load() {
		return nil, nil
	}
	s.barsNone.Store(false)
	catalog, err := s.Catalog(ctx)
	if err == nil {
		err = s.dropBars(ctx, catalog, func(name string) bool { return !slices.Contains(collections, name) })
	}
	if err != nil {
		return nil, err
	}
	s.barsNone.Store(len(collections) == 0)
	var free []string
	for _, name := range slices.Compact(slices.Sorted(slices.Values(collections))) {
		switch {
		case s.Tables[name] != nil || strings.HasPrefix(name, mapping.ReservedPrefix) || strings.HasPrefix(name, "system."):
		case catalog[name].Name == "":
			free = append(free, name)
		case !Placeholder(catalog[name]):
			taken = append(taken, name)
		}
	}
	if len(free) == 0 {
		return taken, nil
	} else if _, err := s.CurrentView(ctx, store.Scope{}); err != nil {
		return nil, err
	}
	return taken, store.InParallel(ctx, free, func(ctx context.Context, name string) error {
		// The application may have just taken the name, and nobody can use one that MongoDB refuses.
		return store.Ignoring(s.createRefusingView(ctx, name, barSource+rand.Text(), BarText), store.CodeNamespaceExists, store.CodeInvalidNamespace)
	})
}

// Barred reports whether a bar has a name.
func (s *Shaper) Barred(ctx context.Context, name string) bool {
	catalog, _ := s.CatalogOf(ctx, store.Doc("name", name))
	return isBar(catalog[name])
}

// DropOwnBars frees the names of Config.Tables.
func (s *Shaper) DropOwnBars(ctx context.Context) error {
	views, err := s.CatalogOf(ctx, store.Doc("type", "view"))
	if err != nil {
		return err
	}
	return s.dropBars(ctx, views, func(name string) bool { return s.Tables[name] != nil })
}

func (s *Shaper) dropBars(ctx context.Context, catalog map[string]store.CatalogEntry, unwanted func(name string) bool) error {
	for name, entry := range catalog {
		if !isBar(entry) || !unwanted(name) {
			continue
		}
		if err := s.dropView(ctx, name, func(st *store.State, view store.CatalogEntry) (bool, error) {
			if s.Outdated(st) {
				return false, store.ErrOldPlan
			} else if err := st.In(s.Config.Migration); err != nil || !isBar(view) {
				return false, err
			}
			return true, store.Refusal(s.doubtedDrop(st, "", view))
		}); err != nil {
			return err
		}
	}
	return nil
}
