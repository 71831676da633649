package schema

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// This file compares the catalog with the plan while the target is away, and nothing can be followed.

// Unjoined lists the tables and collections that were made after the cutover, and have neither joined nor been left behind.
// It cannot know of a collection that has no table, and that the leader has yet to see.
func Unjoined(ctx context.Context, now schedule.Situation) ([]string, error) {
	s, err := readCatalog(ctx, now)
	names := slices.Clone(now.State.Unjoined)
	for _, p := range s.unfitNewcomers(now) {
		names = append(names, p.Table)
	}
	for _, t := range s.newcomers(now) {
		if names = slices.DeleteFunc(names, func(name string) bool { return name == t.Collection }); !slices.Contains(now.State.Left, t.Collection) {
			names = append(names, t.Name)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return slices.Contains(now.State.Left, name) }), err
}

// Altered has the plan's tables that are gone, have lost or renamed a column, or whose rows may have changed with nothing in the log.
func Altered(ctx context.Context, now schedule.Situation) (map[string]bool, error) {
	s, err := readCatalog(ctx, now)
	altered := map[string]bool{}
	for _, old := range now.Sides.Tables {
		t := s.tables[old.Name]
		altered[old.Name] = t == nil || s.varied[old.Name] || !slices.EqualFunc(old.Family(), t.Family(), keepsRows)
	}
	return altered, err
}

func keepsRows(old, t *record.Table) bool {
	if old.Name != t.Name || replaced(old, t) {
		return false
	}
	s := pair(old, copyOf(t))
	renamed := slices.Contains(s.places, gone)
	s.pairs(func(was, now *record.Column) { renamed = renamed || was.Name != now.Name })
	return !renamed && s.storage() == intact && s.values() < rewritten
}
