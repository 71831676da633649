package mapping_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

func TestCopyOfATableAsItOnceWasGetsItsExclusions(t *testing.T) {
	t.Parallel()
	table := func(name, columns string) *record.Table {
		made := &record.Table{Name: name, Identity: name, Key: []int{0}}
		for i, column := range strings.Fields(columns) {
			made.Columns = append(made.Columns, record.Column{Name: column, Number: i + 1, Type: record.Text})
		}
		return made
	}
	cards := table("cards", "id owner number brand")
	cards.Columns[2].Excluded, cards.Columns[2].Named, cards.Former = true, "pan", map[string]int{"holder": 2}
	mapping.MarkAdded([]*record.Table{cards}, []*record.Table{table("cards", "id holder pan")})
	rules := mapping.Rules{"cards": {Columns: map[string]mapping.ColumnRule{"pan": {Exclude: true}}}}
	for columns, want := range map[string]bool{
		"id owner number brand":    true,
		"id owner number":          true,
		"id holder pan":            true,
		"id holder pan saved_at":   true,
		"id number":                false,
		"id number street":         false,
		"id brand number quantity": false,
		"id owner brand":           false,
	} {
		got := rules.Inherit([]*record.Table{cards}, []*record.Table{cards, table("new", columns)})["new"].Columns
		if excluded := got["number"].Exclude || got["pan"].Exclude; excluded != want || len(got) > 1 {
			t.Errorf("a table of %s has the rules %v", columns, got)
		}
	}
}
