package side

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Stored cursors rest on these numbers.
func TestWidenedKeysKeepTheirLanesAndTheirPart(t *testing.T) {
	table := &record.Table{Name: "accounts", Key: []int{0}, Columns: []record.Column{{Name: "id", Type: record.Int64}}}
	wide, layout := Wide("").With("other").With(table.Name), Layout{Shards: 1, Lanes: 24, Parts: 2, PartLanes: 4}
	if wide != ",539356555381294466,608073233446209594" || wide.Has("third") {
		t.Errorf("the list is %q", wide)
	}
	for placed, want := range map[int][]int{5: {5, 6, 7, 5, 5, 7}, 23: {17, 22, 19, 21, 17, 23}} {
		var lanes []int
		for id := range int64(6) {
			lanes = append(lanes, wide.Lane(layout, placed, table, table.AppendKey(nil, record.IntValue(id))))
		}
		if !slices.Equal(lanes, want) {
			t.Errorf("keys of lane %d go to %v, not %v", placed, lanes, want)
		}
	}
}
