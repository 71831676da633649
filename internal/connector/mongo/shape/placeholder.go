package shape

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A placeholder is a view under the name of an aborted copy, or of a collection whose table has gone back. No view takes a write, and this one fails every read, whoever asks.
//
// A view has no UUID, so a drop that came late would hit the next migration's collection. Each placeholder is therefore
// the view of a random name, which has no collection. Whoever is to send its drop first puts that name in the state, and nobody else sends one.

const (
	placeholderSource = string(AbortedShelf) + "view-"
	// PlaceholderText is the error that the placeholder of an aborted copy gives.
	PlaceholderText = "tidemark: closed. The migration of this collection was aborted"
)

// Placeholder reports whether an entry is one of Tidemark's views that refuse every read.
func Placeholder(e store.CatalogEntry) bool {
	return strings.HasPrefix(e.Options.ViewOn, placeholderSource)
}

// CreatePlaceholder makes a view that refuses every read with text.
func (s *Shaper) CreatePlaceholder(ctx context.Context, name, text string) error {
	return s.createRefusingView(ctx, name, placeholderSource+rand.Text(), text)
}

func (s *Shaper) createRefusingView(ctx context.Context, name, source, text string) error {
	refusing := bson.A{store.Doc("$match", store.Doc("$expr", store.Doc("$toInt", text)))}
	_, err := store.Durably(ctx, s.DB, store.Doc("create", name, "viewOn", source, "pipeline", refusing))
	return err
}

// DropPlaceholders makes room for the collections of a side that stands by.
func (s *Shaper) DropPlaceholders(ctx context.Context) error {
	catalog, err := s.Catalog(ctx)
	if err != nil {
		return err
	}
	for _, t := range s.Config.Tables {
		if Placeholder(catalog[t.Collection]) {
			if err := s.DropPlaceholder(ctx, t); err != nil {
				return err
			}
		}
	}
	return nil
}

// DropPlaceholder drops the placeholder that has a table's name, if there is one.
func (s *Shaper) DropPlaceholder(ctx context.Context, t *record.Table) error {
	return s.dropView(ctx, t.Collection, func(st *store.State, view store.CatalogEntry) (bool, error) {
		if err := st.StandingBy(s.Config.Migration); err != nil || !Placeholder(view) {
			return false, err
		}
		st.Displaced = append(st.Displaced, view.Name)
		return true, store.Refusal(s.placeholderProblems(st, t, view))
	})
}

// dropView sends the one drop of the placeholder that has a name, if may says so of the state and of what has that name then.
func (s *Shaper) dropView(ctx context.Context, name string, may func(*store.State, store.CatalogEntry) (bool, error)) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	// A caller that is told to stop must not leave its drop in doubt.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*call.Limit)
	defer cancel()
	var source string
	_, err := s.ChangeState(ctx, func(st *store.State) error {
		catalog, err := s.CatalogOf(ctx, store.Doc("name", name))
		if source = ""; err != nil {
			return err
		}
		if wanted, err := may(st, catalog[name]); err != nil || !wanted {
			return err
		}
		source = catalog[name].Options.ViewOn
		st.Dropping = append(st.Dropping, source)
		return nil
	})
	if err != nil || source == "" {
		return err
	}
	err = s.Unblocked(ctx, store.AbandonedAfter, func() error {
		_, err := store.Durably(ctx, s.DB, store.Doc("drop", name))
		return err
	})
	if call.MayYetCome(err) {
		return err
	}
	_, failure := s.ChangeState(ctx, func(st *store.State) error {
		if !slices.Contains(st.Dropping, source) {
			return store.ErrOtherMigration
		}
		st.Dropping = slices.DeleteFunc(st.Dropping, func(other string) bool { return other == source })
		return nil
	})
	return errors.Join(err, failure)
}

// placeholderProblems says why a table cannot take a placeholder's name, if it cannot.
func (s *Shaper) placeholderProblems(st *store.State, t *record.Table, view store.CatalogEntry) []side.Problem {
	if problems := s.doubtedDrop(st, t.Name, view); problems != nil || st.Ended || st.Revision == 0 || st.Step == side.Standby {
		return problems
	}
	return []side.Problem{{
		Table: t.Name, Text: fmt.Sprintf("%q is the view that an aborted migration has left, and nothing copies a table to a side that is live", view.Name), Fix: s.dropByHand(view),
	}}
}

// doubtedDrop has a problem if a placeholder's drop may be on its way.
func (s *Shaper) doubtedDrop(st *store.State, table string, view store.CatalogEntry) []side.Problem {
	if !slices.Contains(st.Dropping, view.Options.ViewOn) {
		return nil
	}
	return []side.Problem{{
		Table: table, Text: fmt.Sprintf("a drop of Tidemark's view %q has had no answer, and if it came late it would hit the new collection", view.Name),
		Fix: "restart any control node or router that is frozen or cut off, and then " + s.dropByHand(view),
	}}
}

func (s *Shaper) dropByHand(view store.CatalogEntry) string {
	return fmt.Sprintf("run %s.getCollection(%q).drop()", s.ShellDB(), view.Name)
}
