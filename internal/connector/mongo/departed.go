package mongo

import (
	"context"
	"errors"
	"github.com/tidemark/tidemark/internal/base/knob"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// releaseDeparted gives the application the collections of the tables that have left the plan. A standby's were wiped then.
// From a cutover on it can write there, and neither a rollback's fence nor a later copy may take that for Tidemark's.
func (s *Side) releaseDeparted(ctx context.Context) error {
	defer knob.Span("mongo/mongo.releaseDeparted")()
	seen, err := s.ReadView(ctx)
	if err != nil || seen.Step != side.Standby && seen.Step != side.Live || len(seen.Departed) == 0 {
		return err
	}
	catalog, err := s.Catalog(ctx)
	if err != nil {
		return err
	}
	var departed []string
	for _, name := range seen.Departed {
		if s.Tables[name] != nil { // the revision that left it out was not stored
			continue
		}
		if seen.Step == side.Standby && !shape.Placeholder(catalog[name]) {
			if empty, err := s.IsEmpty(ctx, name); err != nil {
				return err
			} else if !empty {
				continue
			}
		}
		departed = append(departed, name)
	}
	if len(departed) == 0 {
		return nil
	}
	if err := s.removeValidators(ctx, departed); err != nil {
		return err
	}
	st, err := s.ChangeState(ctx, func(st *store.State) error {
		if s.Outdated(st) {
			return store.ErrOldPlan
		}
		// One that is no longer among the departed is joining again.
		released := func(name string) bool { return slices.Contains(departed, name) && slices.Contains(st.Departed, name) }
		st.Collections, st.Released = slices.DeleteFunc(st.Collections, released), append(st.Released, departed...)
		st.Departed = slices.DeleteFunc(slices.Clone(st.Departed), released)
		return st.At(s.Config.Migration, seen.Fence())
	})
	if err != nil {
		return err
	}
	return s.enrol(ctx, st, nil)
}

// tidyDeparted takes Tidemark's settings from the collections of the tables that have left since the last switch, and from those that were yielded.
func (s *Side) tidyDeparted(ctx context.Context, st *store.State) error {
	departed := slices.DeleteFunc(slices.Clone(st.Departed), func(name string) bool { return s.Tables[name] != nil })
	if len(departed)+len(st.Released) == 0 {
		return nil
	}
	catalog, err := s.Catalog(ctx)
	if err != nil {
		return err
	}
	for _, name := range slices.Concat(departed, st.Released) {
		for _, kept := range shape.KeptShelf.Holding(catalog, name) {
			departed = append(departed, kept.Name)
		}
	}
	return errors.Join(s.SetImagesOf(ctx, departed, false), s.removeValidators(ctx, departed))
}

// removeValidators takes Tidemark's own from some collections.
func (s *Side) removeValidators(ctx context.Context, collections []string) error {
	catalog, err := s.Catalog(ctx)
	if err != nil {
		return err
	}
	guarded := slices.DeleteFunc(slices.Clone(collections), func(name string) bool {
		title, ours := catalog[name].OwnValidator()
		return title == "" || !ours
	})
	return s.Modify(ctx, guarded, func(ctx context.Context, name string) error {
		_, err := store.Durably(ctx, s.DB, shape.Rules(name, store.Doc()))
		return err
	})
}
