package placement

import (
	"maps"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestOnlyLargeTablesThatNeedNoHistoryAreStaged(t *testing.T) {
	large, wide := side.Size{Rows: 1e6, Bytes: 1e8}, side.Size{Rows: 1e4, Bytes: 2e9}
	tables := []*record.Table{{Name: "narrow"}, {Name: "wide"}, {Name: "small"}, {Name: "versions", EveryVersion: true}, {Name: "claimed", Claimed: true}, {Name: "moved"}}
	p := side.Placement{Moved: map[string]int{"moved": 1}}
	Stage(&p, tables, []side.Size{large, wide, {Rows: 1e5, Bytes: 1e8}, large, large, large})
	if want := map[string]int64{"narrow": 2e6, "wide": leastNotes}; !maps.Equal(p.Staged, want) {
		t.Errorf("got %v, want %v", p.Staged, want)
	}
}
