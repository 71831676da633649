package shape

import (
	"context"
	"fmt"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file is about the indexes that an operator has made on a collection.

// carryIndexes gives them to the collection that is to replace it. The old one is sharded on a key, or on nil.
func (s *Shaper) carryIndexes(ctx context.Context, c *store.Collection, oldKey bson.D, to string, options ...bson.E) error {
	r, err := s.readRoster(ctx, c)
	if err != nil {
		return err
	}
	found, err := s.DB.RunCommandCursor(ctx, store.Doc("listIndexes", c.Name()))
	listed, err := store.All[bson.Raw](ctx, found, err)
	if err != nil {
		return err
	}
	planned := IndexPlan(c).Indexes
	for _, spec := range listed {
		var b BuiltIndex
		if err := bson.Unmarshal(spec, &b); err != nil {
			return err
		}
		ours := slices.ContainsFunc(planned, func(index mapping.Index) bool { return standsFor(b.Name, index) })
		if at := slices.IndexFunc(r.Indexes, func(l listing) bool { return l.names(b.Name) }); at >= 0 {
			ours = !r.Indexes[at].Foreign
		}
		if ours || b.Name == "_id_" || uniqueName.MatchString(b.Name) || fmt.Sprint(b.Key) == fmt.Sprint(oldKey) {
			continue
		}
		_, err := store.Durably(ctx, s.DB, append(store.Doc("createIndexes", to, "indexes", bson.A{spec}, "commitQuorum", "majority"), options...))
		if indexFault(err) != "" {
			return &side.MigrationError{
				Table: c.Table.Name, Cause: fmt.Sprintf("the collection must be replaced, and MongoDB refuses your index %q on the new one", b.Name),
				WayOn: "drop that index on the target", Err: err,
			}
		} else if err = store.Ignoring(err, store.CodeIndexConflict); err != nil {
			return err
		}
	}
	return nil
}

// hasNamesake reports whether the operator has made an index under a plain one's name, and on its fields.
func (s *Shaper) hasNamesake(ctx context.Context, c *store.Collection, index mapping.Index) bool {
	built, _ := s.BuiltIndexes(ctx, c) // The caller has an error of its own to report.
	return !index.Unique && slices.ContainsFunc(built, func(b BuiltIndex) bool {
		return b.Name == index.Name && slices.EqualFunc(keyOf(index), b.Key, func(want, has bson.E) bool { return want.Key == has.Key })
	})
}
