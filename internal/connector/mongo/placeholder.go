package mongo

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A placeholder is a view under the name of an aborted copy, or of a collection whose table has gone back. No view takes a write, and this one fails every read, whoever asks.
//
// A view has no UUID, so a drop that came late would hit the next migration's collection. Each placeholder is therefore
// the view of a random name, which has no collection. Whoever is to send its drop first puts that name in the state, and nobody else sends one.

const (
	placeholderSource = string(abortedShelf) + "view-"
	placeholderText   = "tidemark: closed. The migration of this collection was aborted"
)

func (e catalogEntry) placeholder() bool {
	return strings.HasPrefix(e.Options.ViewOn, placeholderSource)
}

func (d *database) createPlaceholder(ctx context.Context, name, text string) error {
	refusing := bson.A{doc("$match", doc("$expr", doc("$toInt", text)))}
	_, err := durably(ctx, d.db, doc("create", name, "viewOn", placeholderSource+rand.Text(), "pipeline", refusing))
	return err
}

// dropPlaceholders makes room for the collections of a side that stands by.
func (s *Side) dropPlaceholders(ctx context.Context) error {
	catalog, err := s.catalog(ctx)
	if err != nil {
		return err
	}
	for _, t := range s.config.Tables {
		if catalog[t.Collection].placeholder() {
			if err := s.dropPlaceholder(ctx, t); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Side) dropPlaceholder(ctx context.Context, t *record.Table) error {
	name := t.Collection
	if err := ctx.Err(); err != nil {
		return err
	}
	// A caller that is told to stop must not leave its drop in doubt.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*call.Limit)
	defer cancel()
	var source string
	_, err := s.changeState(ctx, func(st *state) error {
		if err := st.standingBy(s.config.Migration); err != nil {
			return err
		}
		catalog, err := s.catalogOf(ctx, doc("name", name))
		if source = ""; err != nil || !catalog[name].placeholder() {
			return err
		}
		if err := refusal(s.placeholderProblems(st, t, catalog[name])); err != nil {
			return err
		}
		source = catalog[name].Options.ViewOn
		st.Dropping, st.Displaced = append(st.Dropping, source), append(st.Displaced, name)
		return nil
	})
	if err != nil || source == "" {
		return err
	}
	err = s.unblocked(ctx, abandonedAfter, func() error {
		_, err := durably(ctx, s.db, doc("drop", name))
		return err
	})
	if _, answered := errors.AsType[mongo.ServerError](err); err != nil && (!answered || mongo.IsNetworkError(err)) {
		return err
	}
	_, failure := s.changeState(ctx, func(st *state) error {
		if !slices.Contains(st.Dropping, source) {
			return errOtherMigration
		}
		st.Dropping = slices.DeleteFunc(st.Dropping, func(other string) bool { return other == source })
		return nil
	})
	return errors.Join(err, failure)
}

// placeholderProblems says why a table cannot take a placeholder's name, if it cannot.
func (s *Side) placeholderProblems(st *state, t *record.Table, view catalogEntry) []side.Problem {
	drop := fmt.Sprintf("run %s.getCollection(%q).drop()", s.shellDB(), view.Name)
	switch {
	case slices.Contains(st.Dropping, view.Options.ViewOn):
		return []side.Problem{{
			Table: t.Name, Text: fmt.Sprintf("a drop of the view %q, which an abort left, has had no answer, and if it came late it would hit the new collection", view.Name),
			Fix: "restart any control node or router that is frozen or cut off, and then " + drop,
		}}
	case !st.Ended && st.Revision > 0 && st.Step != side.Standby:
		return []side.Problem{{
			Table: t.Name, Text: fmt.Sprintf("%q is the view that an aborted migration has left, and nothing copies a table to a side that is live", view.Name), Fix: drop,
		}}
	}
	return nil
}
