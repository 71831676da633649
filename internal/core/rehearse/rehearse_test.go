package rehearse

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestSmallTablesLeaveTheirShareToTheOthers(t *testing.T) {
	for want, sizes := range map[int64][]side.Size{45: {{Bytes: 900}, {Bytes: 10}, {Bytes: 50}}, 100: {{Bytes: 900}}, 90: {{Bytes: 10}, {Bytes: 20}}} {
		if got := shareOf(sizes, 100); got != want {
			t.Errorf("the share among %v is %d, not %d", sizes, got, want)
		}
	}
}

func TestOnlyTheTimeOfRowsGrows(t *testing.T) {
	whole, tenth := &sample{rows: 5, size: side.Size{Rows: 50}}, &sample{rows: 5, size: side.Size{Rows: 50}, partial: true}
	works := []work{{took: time.Second, of: whole}, {took: time.Second, of: tenth}, {took: 2 * time.Second, fixed: time.Second, growth: 4}}
	if got := growthOf(works); got != (1+10+5)/4.0 {
		t.Errorf("the step grows %v times", got)
	}
}

func TestLinksFindTheMissingParentsOfACompositeKey(t *testing.T) {
	number := func(name string) record.Column { return record.Column{Name: name, Type: record.Int64} }
	parent := &record.Table{Name: "parent", Columns: []record.Column{number("a"), number("b")}, Key: []int{0, 1}}
	child := &record.Table{Name: "child", Columns: []record.Column{number("id"), number("b"), number("a")}, Key: []int{0}, References: []record.Reference{
		{Name: "swapped", Parent: "parent", Columns: []int{1, 2}, ParentColumns: []string{"b", "a"}},
		{Name: "partial", Parent: "parent", Columns: []int{1}, ParentColumns: []string{"b"}},
		{Name: "outside", Parent: "stays", Columns: []int{1}, ParentColumns: []string{"id"}},
	}}
	l, n := linksOf([]*record.Table{child, parent}), record.IntValue
	for _, values := range [][]record.Value{{n(1), n(20), n(10)}, {n(2), n(21), n(10)}, {n(3), {}, n(10)}} {
		l.note(child, side.Entry{Row: record.NewRow(values...)})
	}
	l.note(parent, side.Entry{Key: parent.AppendKey(nil, n(10), n(20))})
	missing := l.missing(l.all[0])
	if len(missing) != 1 || string(parent.AppendKeyJSON(nil, record.Key(missing[0]))) != "[10,21]" {
		t.Errorf("the missing keys are %q", missing)
	}
	if got := fmt.Sprint(l.broken(), l.others); got != "[swapped of child] [partial of child outside of child]" {
		t.Errorf("broken and not followed are %s", got)
	}
}
