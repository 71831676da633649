package shape

import (
	"context"
	"fmt"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Update is one step of an edit.
type Update struct {
	where bson.D
	do    any
	// elements has the array filters that do names.
	elements []any
}

// Run makes the update in the documents that among selects.
func (u Update) Run(ctx context.Context, c *store.Collection, among bson.D, bypass bool) error {
	settings := options.UpdateMany().SetBypassDocumentValidation(bypass)
	if u.elements != nil {
		settings.SetArrayFilters(u.elements)
	}
	_, err := c.UpdateMany(ctx, slices.Concat(among, u.where), u.do, settings)
	return err
}

// UpdatesOf returns the steps that make some edits, in order.
func UpdatesOf(edits []side.Edit) (updates []Update) {
	has := func(field string, exists bool) bson.D { return store.Doc(field, store.Doc("$exists", exists)) }
	null := store.Doc("$type", "null", "$not", store.Doc("$type", "array")) // $type alone matches an array that holds a null
	for _, e := range edits {
		add := func(where bson.D, operator string, fields bson.D) {
			updates = append(updates, updateWithin(e.Within, where, operator, fields))
		}
		for i, char := range e.To {
			if char == '.' { // A null sub-document reads as an absent one does, but MongoDB creates no field in it.
				add(store.Doc(e.To[:i], null), "$unset", store.Doc(e.To[:i], true))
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
			add(append(has(e.From, true), has(e.To, false)...), "$rename", store.Doc(e.From, e.To))
		}
		add(has(e.From, true), "$unset", store.Doc(e.From, true))
	}
	return updates
}

// updateWithin applies an operator to the documents that meet a condition, or to the rows that do so at the end of some levels.
// Each level has a filter of its own, since MongoDB fails on a path through an array that is missing.
func updateWithin(levels []side.Level, where bson.D, operator string, fields bson.D) (u Update) {
	for i, level := range slices.Backward(levels) {
		if level.One {
			where, fields = append(store.Doc(level.Field, store.Doc("$type", "object")), prefixed(level.Field, where)...), prefixed(level.Field, fields)
			continue
		}
		name := fmt.Sprint("e", i)
		u.elements = append(u.elements, prefixed(name, where))
		where, fields = store.Doc(level.Field, store.Doc("$elemMatch", where)), prefixed(level.Field+".$["+name+"]", fields)
	}
	u.where, u.do = where, store.Doc(operator, fields)
	return u
}

func prefixed(path string, fields bson.D) (under bson.D) {
	for _, field := range fields {
		under = append(under, bson.E{Key: path + "." + field.Key, Value: field.Value})
	}
	return under
}
