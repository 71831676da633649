package mongo

import (
	"context"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var _ side.Editor = (*Side)(nil)

// Edit implements side.Editor. What replay has written since the change is in the
// new shape, so no filter matches it, and a hot key causes no conflict.
func (s *Side) Edit(ctx context.Context, t *record.Table, edits []side.Edit) error {
	return s.edit(ctx, t, edits, func(v *view) error { return v.standingBy(s.config.Migration) })
}

// EditLive implements side.Editor. A field that the application has written under its new name keeps that value.
func (s *Side) EditLive(ctx context.Context, t *record.Table, edits []side.Edit, upTo side.Fence) error {
	return s.edit(ctx, t, edits, func(v *view) error {
		if err := v.in(s.config.Migration); err != nil || v.fence().Admits(upTo) {
			return err
		}
		return &side.FencedError{Fence: v.fence()}
	})
}

// update is one step of an edit.
type update struct {
	where bson.D
	do    any
}

// updatesOf returns the steps that make some edits, in order.
func updatesOf(edits []side.Edit) (updates []update) {
	has := func(field string, exists bool) bson.D { return doc(field, doc("$exists", exists)) }
	for _, e := range edits {
		updates = append(updates, wayTo(e.To)...)
		if e.From == "" {
			updates = append(updates, update{has(e.To, false), doc("$set", bson.Raw(e.Set))})
			continue
		}
		if e.To != "" {
			updates = append(updates, update{append(has(e.From, true), has(e.To, false)...), doc("$rename", doc(e.From, e.To))})
		}
		updates = append(updates, update{has(e.From, true), doc("$unset", doc(e.From, true))})
	}
	return updates
}

// wayTo removes the null sub-documents above a field. They read as absent ones do, but MongoDB creates no field in them.
func wayTo(field string) (updates []update) {
	null := doc("$type", "null", "$not", doc("$type", "array")) // $type alone matches an array that holds a null
	for i, char := range field {
		if char == '.' {
			updates = append(updates, update{doc(field[:i], null), doc("$unset", doc(field[:i], true))})
		}
	}
	return updates
}

func (s *Side) edit(ctx context.Context, t *record.Table, edits []side.Edit, admit func(*view) error) error {
	updates := updatesOf(edits)
	// No document in the old shape can come after this, and so be missed.
	if _, err := s.currentView(ctx, scope{}); err != nil {
		return err
	}
	c := s.collectionOf(t)
	return s.changeAll(ctx, c, admit, func(ctx context.Context, some bson.D) error {
		for _, u := range updates {
			if _, err := c.UpdateMany(ctx, slices.Concat(some, u.where), u.do, options.UpdateMany().SetBypassDocumentValidation(c.Bypassed(ctx))); err != nil {
				return err
			}
		}
		return nil
	})
}
