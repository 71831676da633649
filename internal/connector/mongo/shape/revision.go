package shape

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
)

// Planned implements side.Yielder.
func (s *Shaper) Planned(ctx context.Context) ([]string, error) {
	v, err := s.CurrentView(ctx, store.Scope{Lists: true})
	if err = store.IgnoringErr(err, store.ErrOldPlan); err != nil {
		return nil, err
	}
	unplanned := slices.Concat(v.Unplanned, v.Left)
	return slices.DeleteFunc(v.Collections, func(name string) bool { return slices.Contains(unplanned, name) }), nil
}

// CurrentView is view, for work outside a transaction. It fails unless the migration is under way with the caller's plan.
func (s *Shaper) CurrentView(ctx context.Context, of store.Scope) (v *store.View, err error) {
	admit := s.AdmitPlanned(func(v *store.View) error { return v.In(s.Config.Migration) })
	err = s.UnderPlan(ctx, func() error {
		if v, err = s.ViewOf(ctx, of); err != nil {
			return err
		}
		return admit(v)
	})
	return v, err
}
