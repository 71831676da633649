package mongo

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/core/side"
)

// releaseDeparted gives the application the collections of the tables that have left the plan. A standby's were wiped then.
// From a cutover on it can write there, and neither a rollback's fence nor a later copy may take that for Tidemark's.
func (s *Side) releaseDeparted(ctx context.Context) error {
	seen, err := s.readView(ctx)
	if err != nil || seen.Step != side.Standby && seen.Step != side.Live || len(seen.Departed) == 0 {
		return err
	}
	catalog, err := s.catalog(ctx)
	if err != nil {
		return err
	}
	var departed []string
	for _, name := range seen.Departed {
		if s.tables[name] != nil { // the revision that left it out was not stored
			continue
		}
		if seen.Step == side.Standby && !catalog[name].placeholder() {
			if empty, err := s.isEmpty(ctx, name); err != nil {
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
	st, err := s.changeState(ctx, func(st *state) error {
		if s.outdated(st) {
			return errOldPlan
		}
		// One that is no longer among the departed is joining again.
		released := func(name string) bool { return slices.Contains(departed, name) && slices.Contains(st.Departed, name) }
		st.Collections, st.Released = slices.DeleteFunc(st.Collections, released), append(st.Released, departed...)
		st.Departed = slices.DeleteFunc(slices.Clone(st.Departed), released)
		return st.at(s.config.Migration, seen.fence())
	})
	if err != nil {
		return err
	}
	return s.enrol(ctx, st, nil)
}

// tidyDeparted takes Tidemark's settings from the collections of the tables that have left since the last switch, and from those that were yielded.
func (s *Side) tidyDeparted(ctx context.Context, st *state) error {
	departed := slices.DeleteFunc(slices.Clone(st.Departed), func(name string) bool { return s.tables[name] != nil })
	if len(departed)+len(st.Released) == 0 {
		return nil
	}
	catalog, err := s.catalog(ctx)
	if err != nil {
		return err
	}
	for _, name := range slices.Concat(departed, st.Released) {
		for _, kept := range keptShelf.holding(catalog, name) {
			departed = append(departed, kept.Name)
		}
	}
	return errors.Join(s.setImagesOf(ctx, departed, false), s.removeValidators(ctx, departed))
}

// removeValidators takes Tidemark's own from some collections.
func (s *Side) removeValidators(ctx context.Context, collections []string) error {
	catalog, err := s.catalog(ctx)
	if err != nil {
		return err
	}
	guarded := slices.DeleteFunc(slices.Clone(collections), func(name string) bool {
		title, ours := catalog[name].validator()
		return title == "" || !ours
	})
	return s.modify(ctx, guarded, func(ctx context.Context, name string) error {
		_, err := durably(ctx, s.db, rules(name, doc()))
		return err
	})
}
