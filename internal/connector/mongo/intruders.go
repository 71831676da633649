package mongo

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file keeps from the copy's wipe what others have written under a table's name while no fence stood there:
// between the check of a start and its fence, or around a restore to before the start.

// keepIntruders moves to the kept shelf the collections in a copy's way, and leaves placeholders, unless the migration has been prepared here.
func (s *Side) keepIntruders(ctx context.Context) error {
	catalog, err := s.Catalog(ctx)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var intruders []store.CatalogEntry
	if err := store.InParallel(ctx, s.Config.Tables, func(ctx context.Context, t *record.Table) error {
		found, err := s.intrudes(ctx, s.CollectionOf(t), catalog[t.Collection])
		mu.Lock()
		defer mu.Unlock()
		if found {
			intruders = append(intruders, catalog[t.Collection])
		}
		return err
	}); err != nil || len(intruders) == 0 {
		return err
	}
	// These come last, so what was found is from before any copy. After a finish there may be no state to say so.
	v, err := s.View(ctx)
	if err != nil || v.Migration == s.Config.Migration && (v.Prepared || v.Ended) || slices.Contains(v.Past, s.Config.Migration) {
		return err
	}
	if s.Config.Confirm != nil {
		if err := s.Config.Confirm(ctx); err != nil {
			return err
		}
	}
	return store.InParallel(ctx, intruders, func(ctx context.Context, c store.CatalogEntry) error {
		if v.Migration != s.Config.Migration && slices.Contains(v.Closed(), c.Name) {
			return nil // another migration's fence covers it
		}
		if err := s.MoveTo(ctx, shape.KeptShelf, c); err != nil {
			return err
		}
		return s.CreatePlaceholder(ctx, c.Name, shape.PlaceholderText)
	})
}

// intrudes looks only for documents at a start, whose check has refused the rest.
func (s *Side) intrudes(ctx context.Context, c *store.Collection, entry store.CatalogEntry) (bool, error) {
	if entry.Type != "collection" {
		return false, nil
	} else if !s.Config.Restored {
		return shape.HoldsRows(ctx, c)
	}
	fault, err := s.Obstacle(ctx, c, entry)
	return fault != "" || shape.Obstacle(entry) != "", err
}

// keptWarnings tells of the collections that only the operator drops.
func (s *Side) keptWarnings(ctx context.Context) ([]side.Problem, error) {
	catalog, err := s.Catalog(ctx)
	var warnings []side.Problem
	for _, name := range slices.Sorted(maps.Keys(catalog)) {
		var what string
		switch {
		case strings.HasPrefix(name, string(shape.KeptShelf)):
			what = "was renamed to make room for a copy or as its table left a migration"
		case strings.HasPrefix(name, string(shape.AbortedShelf)):
			what = "is a copy that an abort has kept, can be read by any user with rights to the whole database"
		default:
			continue
		}
		warnings = append(warnings, side.Problem{
			Text: fmt.Sprintf("collection %q %s, and may hold documents that exist nowhere else", name, what),
			Fix:  fmt.Sprintf("take from it what you need, and run %s.getCollection(%q).drop()", s.ShellDB(), name), Warning: true,
		})
	}
	return warnings, err
}
