package mongo

import (
	"context"
	"errors"
	"slices"
)

// This file keeps out work under a plan that has been revised since. The first caller
// with a later revision stores it, and waits out the transactions that have not seen it.

var (
	errOldPlan = errors.New("the tables have been redefined since this process read the plan")
	// errNewPlan asks for announcePlan.
	errNewPlan = errors.New("work under an earlier plan may still be under way")
)

// Planned implements side.Yielder.
func (s *Side) Planned(ctx context.Context) ([]string, error) {
	v, err := s.currentView(ctx, scope{lists: true})
	if err = ignoringErr(err, errOldPlan); err != nil {
		return nil, err
	}
	unplanned := slices.Concat(v.Unplanned, v.Left)
	return slices.DeleteFunc(v.Collections, func(name string) bool { return slices.Contains(unplanned, name) }), nil
}

// outdated reports whether someone has worked under a later revision of the caller's plan.
func (s *Side) outdated(st *state) bool {
	return st.Migration == s.config.Migration && st.Plan > int64(s.config.PlanRevision)
}

// planned fails unless the state is at the caller's revision of the plan, and no work under an earlier one can commit.
// Any revision may tidy up after the end, since the control nodes may have gone back to an earlier one.
func (s *Side) planned(st *state) error {
	switch {
	case st.in(s.config.Migration) != nil:
		return nil
	case s.outdated(st):
		return errOldPlan
	case st.PlanAlone < int64(s.config.PlanRevision):
		return errNewPlan
	}
	return nil
}

// admitPlanned adds planned to a transaction's own test.
func (s *Side) admitPlanned(admit func(*view) error) func(*view) error {
	return func(v *view) error {
		if err := admit(v); err != nil {
			return err
		}
		return s.planned(&v.state)
	}
}

// underPlan runs work, and again after announcing the plan if it asks for that.
func (s *Side) underPlan(ctx context.Context, work func() error) error {
	for {
		if err := work(); !errors.Is(err, errNewPlan) {
			return err
		}
		if err := s.announcePlan(ctx); err != nil {
			return err
		}
	}
}

// currentView is view, for work outside a transaction. It fails unless the migration is under way with the caller's plan.
func (s *Side) currentView(ctx context.Context, of scope) (v *view, err error) {
	admit := s.admitPlanned(func(v *view) error { return v.in(s.config.Migration) })
	err = s.underPlan(ctx, func() error {
		if v, err = s.viewOf(ctx, of); err != nil {
			return err
		}
		return admit(v)
	})
	return v, err
}

// findLeft completes a state that v0.3.0 began after an abort, which does not say what the abort left. The upgrade revises such a plan.
// A table that has left this migration has no place in the plan either, but it has a gate.
func (s *Side) findLeft(ctx context.Context, st *state) error {
	begunSince := st.Plan != 0 && s.config.Placement.Ordered // by a release after v0.4.0
	if begunSince || len(st.Past) == 0 || st.Plan >= int64(s.config.PlanRevision) {
		return nil
	}
	found, err := s.control.Find(ctx, doc("_id", under(s.id("gate", ""))))
	type stored struct {
		ID string `bson:"_id"`
	}
	gates, err := all[stored](ctx, found, err)
	if err != nil {
		return err
	}
	for _, name := range st.Collections {
		left := s.tables[name] == nil && !slices.Contains(gates, stored{s.id("gate", name)}) && !slices.Contains(st.Left, name) && !slices.Contains(st.Unplanned, name)
		if left && st.Plan != 0 { // v0.4.0 has run the migration since
			if left, err = s.isAsAborted(ctx, name); err != nil {
				return err
			}
		}
		if left {
			st.Left = append(slices.Clip(st.Left), name)
		}
	}
	return nil
}

// isAsAborted reports whether a collection has documents and no validator, as an abort of v0.3.0 left it.
// One that joins a standby is empty until it has a gate, and one that joins a live side is given a validator.
func (s *Side) isAsAborted(ctx context.Context, name string) (bool, error) {
	catalog, err := s.catalogOf(ctx, doc("name", name))
	if title, ours := catalog[name].validator(); err != nil || title != "" || !ours || catalog[name].Type != "collection" {
		return false, err
	}
	empty, err := s.isEmpty(ctx, name)
	return !empty, err
}

func (s *Side) announcePlan(ctx context.Context) error {
	if err := s.announcing.Acquire(ctx); err != nil {
		return err
	}
	defer s.announcing.Release()
	if v, err := s.refresh(ctx); err != nil || !errors.Is(s.planned(&v.state), errNewPlan) {
		return err
	}
	raise := func(field func(*state) *int64) error {
		_, err := s.changeState(ctx, func(st *state) error {
			if err := s.findLeft(ctx, st); err != nil {
				return err
			}
			if st.Plan < int64(s.config.PlanRevision) {
				st.Unplanned = slices.DeleteFunc(slices.Clone(st.Collections), func(name string) bool { return s.tables[name] != nil })
			}
			*field(st) = max(*field(st), int64(s.config.PlanRevision))
			return st.in(s.config.Migration)
		})
		return err
	}
	if err := raise(func(st *state) *int64 { return &st.Plan }); err != nil {
		return err
	}
	if err := s.barrier(ctx, abandonedAfter); err != nil {
		return err
	}
	return raise(func(st *state) *int64 { return &st.PlanAlone })
}
