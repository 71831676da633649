package store

import (
	"context"
	"errors"
	"slices"
)

// This file keeps out work under a plan that has been revised since. The first caller
// with a later revision stores it, and waits out the transactions that have not seen it.

var (
	// ErrOldPlan refuses work under an earlier revision of the plan.
	ErrOldPlan = errors.New("the tables have been redefined since this process read the plan")
	// ErrNewPlan asks for announcePlan.
	ErrNewPlan = errors.New("work under an earlier plan may still be under way")
)

// Outdated reports whether someone has worked under a later revision of the caller's plan.
func (s *Store) Outdated(st *State) bool {
	return st.Migration == s.Config.Migration && st.Plan > int64(s.Config.PlanRevision)
}

// PlanOf fails unless the state is at the caller's revision of the plan, and no work under an earlier one can commit.
// Any revision may tidy up after the end, since the control nodes may have gone back to an earlier one.
func (s *Store) PlanOf(st *State) error {
	if err := s.RevisionOf(st); err != nil {
		return err
	}
	return s.Named(st)
}

// RevisionOf is PlanOf for a caller that needs no collection.
func (s *Store) RevisionOf(st *State) error {
	switch {
	case st.In(s.Config.Migration) != nil:
		return nil
	case s.Outdated(st):
		return ErrOldPlan
	case st.PlanAlone < int64(s.Config.PlanRevision):
		return ErrNewPlan
	}
	return nil
}

// AdmitPlanned adds planned to a transaction's own test.
func (s *Store) AdmitPlanned(admit func(*View) error) func(*View) error {
	return func(v *View) error {
		if err := admit(v); err != nil {
			return err
		}
		return s.PlanOf(&v.State)
	}
}

// UnderPlan runs work, and again after announcing the plan if it asks for that.
func (s *Store) UnderPlan(ctx context.Context, work func() error) error {
	for {
		if err := work(); !errors.Is(err, ErrNewPlan) {
			return err
		}
		if err := s.announcePlan(ctx); err != nil {
			return err
		}
	}
}

// findLeft completes a state that v0.3.0 began after an abort, which does not say what the abort left. The upgrade revises such a plan.
// A table that has left this migration has no place in the plan either, but it has a gate.
func (s *Store) findLeft(ctx context.Context, st *State) error {
	begunSince := st.Plan != 0 && s.Config.Placement.Ordered // by a release after v0.4.0
	if begunSince || len(st.Past) == 0 || st.Plan >= int64(s.Config.PlanRevision) {
		return nil
	}
	found, err := s.Control.Find(ctx, Doc("_id", Under(s.ID("gate", ""))))
	type stored struct {
		ID string `bson:"_id"`
	}
	gates, err := All[stored](ctx, found, err)
	if err != nil {
		return err
	}
	for _, name := range st.Collections {
		left := s.Tables[name] == nil && !slices.Contains(gates, stored{s.ID("gate", name)}) && !slices.Contains(st.Left, name) && !slices.Contains(st.Unplanned, name)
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
func (s *Store) isAsAborted(ctx context.Context, name string) (bool, error) {
	catalog, err := s.CatalogOf(ctx, Doc("name", name))
	if title, ours := catalog[name].OwnValidator(); err != nil || title != "" || !ours || catalog[name].Type != "collection" {
		return false, err
	}
	empty, err := s.IsEmpty(ctx, name)
	return !empty, err
}

func (s *Store) announcePlan(ctx context.Context) error {
	if err := s.announcing.Acquire(ctx); err != nil {
		return err
	}
	defer s.announcing.Release()
	if v, err := s.refresh(ctx); err != nil || !errors.Is(s.PlanOf(&v.State), ErrNewPlan) {
		return err
	}
	raise := func(field func(*State) *int64) error {
		_, err := s.ChangeState(ctx, func(st *State) error {
			if err := s.findLeft(ctx, st); err != nil {
				return err
			}
			if st.Plan < int64(s.Config.PlanRevision) {
				st.Unplanned = slices.DeleteFunc(slices.Clone(st.Collections), func(name string) bool { return s.Tables[name] != nil })
			}
			*field(st) = max(*field(st), int64(s.Config.PlanRevision))
			return st.In(s.Config.Migration)
		})
		return err
	}
	if err := raise(func(st *State) *int64 { return &st.Plan }); err != nil {
		return err
	}
	if err := s.Barrier(ctx, AbandonedAfter); err != nil {
		return err
	}
	return raise(func(st *State) *int64 { return &st.PlanAlone })
}
