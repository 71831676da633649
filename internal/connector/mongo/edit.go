package mongo

import (
	"context"
	"fmt"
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
	// elements has the array filters that do names.
	elements []any
}

func (u update) run(ctx context.Context, c *collection, among bson.D, bypass bool) error {
	settings := options.UpdateMany().SetBypassDocumentValidation(bypass)
	if u.elements != nil {
		settings.SetArrayFilters(u.elements)
	}
	_, err := c.UpdateMany(ctx, slices.Concat(among, u.where), u.do, settings)
	return err
}

// updatesOf returns the steps that make some edits, in order.
func updatesOf(edits []side.Edit) (updates []update) {
	has := func(field string, exists bool) bson.D { return doc(field, doc("$exists", exists)) }
	null := doc("$type", "null", "$not", doc("$type", "array")) // $type alone matches an array that holds a null
	for _, e := range edits {
		add := func(where bson.D, operator string, fields bson.D) {
			updates = append(updates, updateWithin(e.Within, where, operator, fields))
		}
		for i, char := range e.To {
			if char == '.' { // A null sub-document reads as an absent one does, but MongoDB creates no field in it.
				add(doc(e.To[:i], null), "$unset", doc(e.To[:i], true))
			}
		}
		if e.From == "" {
			var fields bson.D
			set, _ := bson.Raw(e.Set).Elements() // a codec has made it
			for _, field := range set {
				fields = append(fields, bson.E{Key: field.Key(), Value: field.Value()})
			}
			add(has(e.To, false), "$set", fields)
			continue
		}
		if e.To != "" {
			add(append(has(e.From, true), has(e.To, false)...), "$rename", doc(e.From, e.To))
		}
		add(has(e.From, true), "$unset", doc(e.From, true))
	}
	return updates
}

// updateWithin applies an operator to the documents that meet a condition, or to the rows that do so at the end of some levels.
// Each level has a filter of its own, since MongoDB fails on a path through an array that is missing.
func updateWithin(levels []side.Level, where bson.D, operator string, fields bson.D) (u update) {
	for i, level := range slices.Backward(levels) {
		if level.One {
			where, fields = append(doc(level.Field, doc("$type", "object")), prefixed(level.Field, where)...), prefixed(level.Field, fields)
			continue
		}
		name := fmt.Sprint("e", i)
		u.elements = append(u.elements, prefixed(name, where))
		where, fields = doc(level.Field, doc("$elemMatch", where)), prefixed(level.Field+".$["+name+"]", fields)
	}
	u.where, u.do = where, doc(operator, fields)
	return u
}

func prefixed(path string, fields bson.D) (under bson.D) {
	for _, field := range fields {
		under = append(under, bson.E{Key: path + "." + field.Key, Value: field.Value})
	}
	return under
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
			if err := u.run(ctx, c, some, c.Bypassed(ctx)); err != nil {
				return err
			}
		}
		return nil
	})
}
