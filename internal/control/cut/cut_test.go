package cut

import (
	"reflect"
	"testing"

	"github.com/tidemark/tidemark/internal/side"
)

func TestSmallExtentsJoinTheirNeighbours(t *testing.T) {
	extent := func(from, to string, node int, bytes int64) side.Extent {
		return side.Extent{Range: side.Range{From: []byte(from), To: []byte(to)}, Node: node, Size: side.Size{Bytes: bytes}}
	}
	got := gather([]side.Extent{
		extent("", "a", 0, 0), extent("a", "b", 1, 100), extent("b", "c", 2, 100), extent("c", "d", 3, 0),
		extent("d", "e", 4, 20), extent("e", "f", 5, 40), extent("f", "g", 6, 10), extent("g", "", 7, 0),
	}, 50)
	want := []side.Extent{extent("", "b", 1, 100), extent("b", "d", 2, 100), extent("d", "f", 5, 60), extent("f", "", 6, 10)}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
