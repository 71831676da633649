package shape

import (
	"context"
	"reflect"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file does away with the indexes of earlier plans. On a live side a unique one refuses what the
// source now allows, so it goes as soon as it can, but not before the rules that take its place are built.

// DropIndexes implements side.Indexer. The revision may yet fail, and the source may then make
// an index again with no change to the plan. A dropped column cannot come back so,
// but its index may keep a part of a rule that has yet to be built.
func (s *Shaper) DropIndexes(ctx context.Context, was, now *record.Table) error {
	c := s.CollectionOf(was)
	had, kept := IndexPlan(c).Indexes, IndexPlan(s.CollectionOf(now)).Indexes
	// A standby must take the versions that broke a rule while it was away.
	unbroken := *now
	unbroken.Indexes = slices.DeleteFunc(slices.Clone(now.Indexes), now.MadeSince(was))
	stood := mapping.NewCodec(&unbroken).PlanIndexes(s.CollectionOf(now).Place.ShardKey...).Indexes
	if reflect.DeepEqual(had, kept) && reflect.DeepEqual(had, stood) {
		return nil
	}
	ofDroppedColumn := func(l listing) bool {
		return slices.ContainsFunc(had, func(index mapping.Index) bool {
			return l.is(index) && slices.ContainsFunc(keyOf(index), func(field bson.E) bool { return slices.Contains(now.Retired, field.Key) }) &&
				!slices.ContainsFunc(kept, func(rule mapping.Index) bool { return rule.Unique && BuiltIndex{Key: keyOf(index)}.precedes(rule) })
		})
	}
	namesakes, err := s.namesakes(ctx, c, kept)
	if err != nil {
		return err
	}
	return s.changeRoster(ctx, c, func(r *roster, st *store.State) {
		r.enter(had)
		r.enterBuilt(namesakes, true) // No plan has asked for one that is not listed by now.
		r.giveUp(kept, func(l listing) bool { return st.Step != side.Standby && !ofDroppedColumn(l) })
		r.giveUp(stood, func(l listing) bool { return st.Step != side.Standby || !l.Unique })
	})
}

// RelaxRules implements side.Indexer.
func (s *Shaper) RelaxRules(ctx context.Context, t *record.Table) (stricter bool, err error) {
	awaited, err := s.relax(ctx, s.CollectionOf(t))
	return len(awaited) > 0, err
}

// relax returns the rules that an old one is waiting for.
func (s *Shaper) relax(ctx context.Context, c *store.Collection) (awaited []mapping.Index, err error) {
	if err = s.enterStrayRules(ctx, c); err == nil {
		_, awaited, err = s.makeWay(ctx, c)
	}
	return awaited, err
}

// relaxBeforeFilling replaces the old rules whose successors read no field that has yet to be filled in.
func (s *Shaper) relaxBeforeFilling(ctx context.Context, c *store.Collection, step store.Gate) error {
	awaited, err := s.relax(ctx, c)
	if err != nil {
		return err
	}
	edits, err := c.Codec.Unfilled()
	if err != nil || len(edits) == 0 {
		return err
	}
	filled := *c.Table
	for i := range filled.Columns {
		if slices.ContainsFunc(edits, func(e side.Edit) bool { return slices.Contains(c.Codec.Fields(i), e.To) }) {
			filled.Indexes = slices.DeleteFunc(slices.Clone(filled.Indexes), func(index record.Index) bool { return index.Uses(i) })
		}
	}
	ready := mapping.NewCodec(&filled).PlanIndexes(c.Place.ShardKey...).Indexes
	return s.build(ctx, c, step, slices.DeleteFunc(awaited, func(rule mapping.Index) bool {
		return !slices.ContainsFunc(ready, func(index mapping.Index) bool { return formOf(index) == formOf(rule) })
	}))
}

// makeWay returns a table's indexes under the names that they are to have, and drops those of earlier plans.
// Where the application may write, a unique one stays until those that take its place are built. Those are awaited.
func (s *Shaper) makeWay(ctx context.Context, c *store.Collection) (named, awaited []mapping.Index, err error) {
	indexes := IndexPlan(c).Indexes
	if r, err := s.readRoster(ctx, c); err != nil || len(r.Indexes) == 0 {
		return indexes, nil, err
	}
	built, err := s.BuiltIndexes(ctx, c)
	if err != nil {
		return nil, nil, err
	}
	err = s.changeRoster(ctx, c, func(r *roster, st *store.State) {
		named = r.enter(indexes)
		holds := func(l listing, rule mapping.Index) bool {
			return l.Unique && !l.GivenUp && st.Step != side.Standby && !slices.ContainsFunc(indexes, l.is) &&
				slices.ContainsFunc(built, func(b BuiltIndex) bool { return l.names(b.Name) && b.precedes(rule) })
		}
		awaited = slices.DeleteFunc(built.lackedRules(named), func(rule mapping.Index) bool {
			return !slices.ContainsFunc(r.Indexes, func(l listing) bool { return holds(l, rule) })
		})
		r.giveUp(indexes, func(l listing) bool {
			return slices.ContainsFunc(awaited, func(rule mapping.Index) bool { return holds(l, rule) })
		})
	})
	return named, awaited, err
}

// precedes reports whether the index shares a field with another, and so may keep a part of its rule.
func (b BuiltIndex) precedes(other mapping.Index) bool {
	return slices.ContainsFunc(keyOf(other), func(field bson.E) bool {
		return slices.ContainsFunc(b.Key, func(own bson.E) bool { return own.Key == field.Key })
	})
}

func keyOf(index mapping.Index) bson.D {
	key, _ := index.Options[0].Value.(bson.D)
	return key
}
