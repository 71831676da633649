package shape

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
)

// This file keeps a closed copy under a private name, behind a screen: a view that refuses every write, and every read but root's.
//
// A collection keeps its UUID, so that cannot stop a late rename to the private name. Such a rename therefore
// replaces an empty collection by that one's UUID. A view has none, so all are dropped at once, by the UUID of the collection that defines them.

const (
	viewDefinitions = "system.views"
	screenText      = "tidemark: closed. The source serves this table"
)

func isScreen(e store.CatalogEntry) bool {
	return strings.HasPrefix(e.Options.ViewOn, changestream.PrivatePrefix)
}

// Trade gives the collections the names that the plan asks for, once no work under an earlier plan can commit.
func (s *Shaper) Trade(ctx context.Context) error {
	v, err := s.ReadScope(ctx, store.Scope{})
	if err != nil || s.Named(&v.State) == nil {
		return err
	}
	note := func(trading bool) error {
		return s.UnderPlan(ctx, func() error {
			_, err := s.ChangeState(ctx, func(st *store.State) error {
				st.Trading, st.Private = trading, s.Config.Private
				return errors.Join(st.StandingBy(s.Config.Migration), s.RevisionOf(st))
			})
			return err
		})
	}
	if err := note(true); err != nil {
		return err
	}
	if s.Config.Private {
		err = s.Screen(ctx)
	} else {
		err = s.Unscreen(ctx)
	}
	if err != nil {
		return err
	}
	return note(false)
}

// Screen does nothing under a plan with public names.
func (s *Shaper) Screen(ctx context.Context) error {
	if !s.Config.Private {
		return nil
	}
	catalog, err := s.Listing(ctx, store.Doc())
	if err != nil {
		return err
	}
	return s.Unblocked(ctx, store.AbandonedAfter, func() error {
		return store.InParallel(ctx, s.Config.Tables, func(ctx context.Context, t *record.Table) error {
			name, private := t.Collection, s.NameOf(t.Collection)
			if isScreen(catalog[name]) {
				return nil
			} else if catalog[name].Type == "collection" {
				if err := s.hide(ctx, name, private); err != nil {
					return err
				}
			}
			byRole := store.Doc("$cond", bson.A{store.Doc("$in", bson.A{"root", "$$USER_ROLES.role"}), "1", screenText})
			_, err := store.Durably(ctx, s.DB, store.Doc("create", name, "viewOn", private, "pipeline", bson.A{store.Doc("$match", store.Doc("$expr", store.Doc("$toInt", byRole)))}))
			return err
		})
	})
}

func (s *Shaper) hide(ctx context.Context, name, private string) error {
	if err := errors.Join(s.CallOffBuilds(ctx, name), s.createCollection(ctx, private, nil)); err != nil {
		return err
	}
	decoys, err := s.Listing(ctx, store.Doc("name", private))
	if err != nil {
		return err
	}
	if empty, err := s.IsEmpty(ctx, private); err != nil {
		return err
	} else if !empty {
		return fmt.Errorf("someone has made the collection %q anew beside its copy", name)
	}
	// This comes last, so that whoever takes the names back later finds the decoy.
	if v, err := s.View(ctx); err != nil {
		return err
	} else if err := errors.Join(v.StandingBy(s.Config.Migration), s.RevisionOf(&v.State)); err != nil {
		return err
	}
	prefix := s.DB.Name() + "."
	_, err = store.Durably(ctx, s.Admin, store.Doc("renameCollection", prefix+name, "to", prefix+private, "dropTarget", decoys[private].Info.UUID))
	return err
}

// Unscreen gives each copy its public name back.
func (s *Shaper) Unscreen(ctx context.Context) error {
	catalog, err := s.Listing(ctx, store.Doc())
	if err != nil {
		return err
	}
	var screens int
	var others, copies []store.CatalogEntry
	for name, entry := range catalog {
		switch {
		case isScreen(entry):
			screens++
		case entry.Type != "collection":
			others = append(others, entry)
		case name != store.PublicName(name):
			copies = append(copies, entry)
		}
	}
	if screens > 0 {
		if _, err := store.Durably(ctx, s.DB, store.Doc("drop", viewDefinitions, "collectionUUID", catalog[viewDefinitions].Info.UUID)); err != nil {
			return err
		}
		for _, view := range others { // A crash here loses their definitions.
			if _, err := store.Durably(ctx, s.DB, store.Doc("create", view.Name, "viewOn", view.Options.ViewOn, "pipeline", view.Options.Pipeline)); err != nil {
				return err
			}
		}
	}
	prefix := s.DB.Name() + "."
	return s.Unblocked(ctx, store.AbandonedAfter, func() error {
		return store.InParallel(ctx, copies, func(ctx context.Context, c store.CatalogEntry) error {
			name := store.PublicName(c.Name)
			if err := s.CallOffBuilds(ctx, c.Name); err != nil {
				return err
			}
			if catalog[name].Type != "collection" {
				_, err := store.Durably(ctx, s.Admin, store.Doc("renameCollection", prefix+c.Name, "to", prefix+name, "collectionUUID", c.Info.UUID))
				return err
			}
			if empty, err := s.IsEmpty(ctx, c.Name); err != nil {
				return err
			} else if !empty {
				return fmt.Errorf("someone has made the collection %q anew beside its copy", name)
			}
			_, err := store.Durably(ctx, s.DB, store.Doc("drop", c.Name, "collectionUUID", c.Info.UUID))
			return err
		})
	})
}
