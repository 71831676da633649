package replay

import (
	"testing"

	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestQuietTableHasOneLaneOnTheWayBack(t *testing.T) {
	s := New(&store.Store{Config: side.Config{Placement: side.Placement{ByKey: true, Quiet: map[string]int{"quiet": store.Lanes + 1}}}}, nil)
	for name, want := range map[string]int{"quiet": 1, "busy": store.Lanes} {
		table, lanes := &record.Table{Name: name, Key: []int{0}, Columns: []record.Column{{Name: "id", Type: record.Int64}}}, map[int]bool{}
		for id := range int64(300) {
			lanes[s.LaneOf(table, table.AppendKey(nil, record.IntValue(id)))] = true
		}
		if len(lanes) != want || !lanes[1] {
			t.Errorf("table %s has the lanes %v, want %d with lane 1 among them", name, lanes, want)
		}
	}
}
