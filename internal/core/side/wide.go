package side

import (
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Wide lists the tables of Placement.Quiet that have turned busy, and whose keys a part now deals to all its lanes.
//
// Each cursor of the part stores it, and so says itself which keys it stands for. It only grows, by a Batch with no changes that
// moves all those cursors while they are at one position. There every lane has the same changes behind it, whichever keys are its own.
//
// For each table it has a comma and a hash of the name, in 18 digits.
type Wide string

func appendLabel(to []byte, table string) []byte {
	const least = 1e17
	return strconv.AppendUint(append(to, ','), least+xxh3.HashString(table)%(9*least), 10)
}

// Has reports whether a table is listed.
func (w Wide) Has(table string) bool {
	var space [19]byte
	return w != "" && strings.Contains(string(w), string(appendLabel(space[:0], table)))
}

// With returns the list with one more table.
func (w Wide) With(table string) Wide { return Wide(appendLabel([]byte(w), table)) }

// Lane returns the index of a key's lane, given the one that Receiver.LaneOf places it in. Both are in one part.
func (w Wide) Lane(l Layout, placed int, t *record.Table, key record.Key) int {
	if t.EveryVersion || !w.Has(t.Name) {
		return placed
	}
	first, count := l.LanesBeside(placed)
	return first + int(xxh3.Hash(key)%uint64(count))
}

// LanesBeside returns the first index and the number of the lanes in a lane's part.
func (l Layout) LanesBeside(laneIndex int) (first, count int) {
	part := l.PartOf(laneIndex)
	if count = l.PartLanes; count == 0 {
		count = l.Lanes / l.Shards
	} else if part == l.Parts {
		return part * count, l.Lanes - part*count
	}
	return part * count, count
}

// Of returns the cursor that stands for a key of a stream. They must have been read from the standby in one step.
func (c Cursors) Of(standby Side, stream int, t *record.Table, key record.Key) Cursor {
	placed := standby.LaneOf(t, key)
	return c[Lane{stream, c[Lane{stream, placed}].Wide.Lane(standby.Layout(), placed, t, key)}]
}
