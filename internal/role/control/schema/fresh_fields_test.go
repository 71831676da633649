package schema

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
)

// keyed returns a table that has only its key. Each letter names a column, whose number is its place. A blank is a dropped one.
func keyed(t *testing.T, identity, letters string) *record.Table {
	table := &record.Table{Name: "t", Identity: identity}
	for i, letter := range letters {
		if letter != ' ' {
			table.Key = append(table.Key, len(table.Columns))
			table.Columns = append(table.Columns, record.Column{Name: string(letter), Type: record.Int64, Number: i + 1})
		}
	}
	tables, problems := mapping.Apply([]*record.Table{table}, nil)
	if len(problems) > 0 {
		t.Fatal(problems)
	}
	return tables[0]
}

func TestNoPlaceInAnIDPassesToAnotherColumn(t *testing.T) {
	for name, c := range map[string]struct {
		old, now string
		restored bool
		earlier  []plan.FieldMove
		taker    string
	}{
		"the same key":                     {old: "ab", now: "ab"},
		"a sole column's new name":         {old: "a", now: "b"},
		"a sole column's namesake":         {old: "a", now: " a", taker: "a"},
		"another sole column":              {old: "a", now: " b", taker: "b"},
		"a longer key":                     {old: "a", now: "ab"},
		"a part's namesake":                {old: "ab", now: "a b", taker: "b"},
		"a fresh part":                     {old: "ab", now: "a c"},
		"a swap":                           {old: "ab", now: "ba", taker: "a"},
		"a restored table":                 {old: " ab", now: "ab", restored: true},
		"a restored table's other key":     {old: "a", now: "b", restored: true, taker: "b"},
		"a part that was dropped earlier":  {old: "a c", now: "a b", earlier: []plan.FieldMove{{From: "_id.b", Column: gone}}, taker: "b"},
		"one from before the first switch": {old: "a c", now: "a b", earlier: []plan.FieldMove{{From: "_id.b", Column: gone, Early: true}}},
		"a column that gets its own back":  {old: "ab", now: "a", earlier: []plan.FieldMove{{From: "_id", Column: 1}}},
		"by way of a longer key":           {old: "ab", now: " b", earlier: []plan.FieldMove{{From: "_id", Column: 1}}, taker: "b"},
		"a taker that has been accepted":   {old: " b", now: " b", earlier: []plan.FieldMove{{From: "_id", Column: gone}}},
	} {
		old, now := keyed(t, "1", c.old), keyed(t, map[bool]string{false: "1", true: "2"}[c.restored], c.now)
		var taker string
		if i := kinOf(old, now)[0].keyTaker(old, c.earlier); i != gone {
			taker = now.Columns[i].Name
		}
		if taker != c.taker {
			t.Errorf("%s: the taker is %q, want %q", name, taker, c.taker)
		}
	}
}
