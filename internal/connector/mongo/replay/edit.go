package replay

import (
	"context"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Edit implements side.Editor. What replay has written since the change is in the
// new shape, so no filter matches it, and a hot key causes no conflict.
func (s *Receiver) Edit(ctx context.Context, t *record.Table, edits []side.Edit) error {
	return s.edit(ctx, t, edits, func(v *store.View) error { return v.StandingBy(s.Config.Migration) })
}

// EditLive implements side.Editor. A field that the application has written under its new name keeps that value.
func (s *Receiver) EditLive(ctx context.Context, t *record.Table, edits []side.Edit, upTo side.Fence) error {
	return s.edit(ctx, t, edits, func(v *store.View) error {
		if err := v.In(s.Config.Migration); err != nil || v.Fence().Admits(upTo) {
			return err
		}
		return &side.FencedError{Fence: v.Fence()}
	})
}

func (s *Receiver) edit(ctx context.Context, t *record.Table, edits []side.Edit, admit func(*store.View) error) error {
	updates := shape.UpdatesOf(edits)
	// No document in the old shape can come after this, and so be missed.
	if _, err := s.shaper.CurrentView(ctx, store.Scope{}); err != nil {
		return err
	}
	c := s.CollectionOf(t)
	return s.changeAll(ctx, c, admit, func(ctx context.Context, some bson.D) error {
		for _, u := range updates {
			if err := u.Run(ctx, c, some, c.Bypassed(ctx)); err != nil {
				return err
			}
		}
		return nil
	})
}
