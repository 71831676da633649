package replay

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// heldBytes is about what a reading, a page or a key takes in memory beside its own bytes.
const heldBytes = 64

// heldRows are the rows that a lane has read again and may not write yet.
//
// A read has every change up to the lane's cursor, and none after its high watermark. So once the lane has passed the
// watermark, the read with all the changes that have passed meanwhile is the row at the cursor. Their notes stay stored until then.
//
// The standby passes over a partial change while its key has a note. So a key whose read is needless is still held, to gather those.
type heldRows struct {
	// readings are committed in this order.
	readings []*reading
	// rows has a key's place in each reading that settles a note of it. Only the first has anything to write.
	rows map[heldKey][]heldRow
	// bytes is the sum of the readings' own, and grown the part of that which changes have added.
	bytes, grown int
}

// reading is what one commit writes, and the notes that it removes. It has a write for each of their keys, though it be a needless one.
type reading struct {
	high         side.Position
	taken        []side.Notes
	writes       []side.Change
	bytes, grown int
}

type heldKey struct{ table, key string }

type heldRow struct {
	in *reading
	at int
}

func keyOf(c *side.Change) heldKey { return heldKey{c.Table.Name, string(c.Key)} }

// needless returns a write that only holds the place of a change's key.
func needless(c *side.Change) side.Change {
	return side.Change{Kind: side.Put, Table: c.Table, Key: c.Key}
}

func isNeedless(c side.Change) bool { return c.Kind == side.Put && c.Row == nil }

// patch has a write take in partial changes that the standby has passed over.
func patch(write *side.Change, changes record.Row) {
	if isNeedless(*write) {
		write.Row, write.Existed = slices.Clone(changes), true
	} else {
		write.Row = record.Merge(write.Row, changes)
	}
}

// add copies the rows, which may share their memory with others that were read.
func (h *heldRows) add(writes []side.Change, taken []side.Notes, high side.Position) {
	if h.rows == nil {
		h.rows = map[heldKey][]heldRow{}
	}
	r := &reading{high: high, taken: taken, bytes: heldBytes}
	for _, c := range writes {
		key := keyOf(&c)
		if len(h.rows[key]) > 0 {
			c = needless(&c)
		}
		c.Key, c.Row = slices.Clone(c.Key), slices.Clone(c.Row)
		h.rows[key] = append(h.rows[key], heldRow{r, len(r.writes)})
		r.writes, r.bytes = append(r.writes, c), r.bytes+heldBytes+c.Bytes()
	}
	for i, notes := range taken {
		taken[i].Keys = nil
		for _, key := range notes.Keys {
			taken[i].Keys, r.bytes = append(taken[i].Keys, slices.Clone(key)), r.bytes+heldBytes+len(key)
		}
		for _, page := range notes.Pages {
			r.bytes += heldBytes + len(page)
		}
	}
	h.readings, h.bytes = append(h.readings, r), h.bytes+r.bytes
}

// pass takes in the changes of a batch that has committed. One that leaves nothing of the old row makes the read needless.
func (h *heldRows) pass(changes []side.Change) {
	for i := 0; i < len(changes) && len(h.rows) > 0; i++ {
		c := &changes[i]
		places := h.rows[keyOf(c)]
		if len(places) == 0 {
			continue
		}
		row := places[0]
		write := &row.in.writes[row.at]
		before := len(write.Row)
		if c.Kind != side.Put || !c.Row.Partial() {
			*write = needless(write)
		} else {
			patch(write, c.Row)
		}
		more := len(write.Row) - before
		row.in.bytes, row.in.grown, h.bytes, h.grown = row.in.bytes+more, row.in.grown+more, h.bytes+more, h.grown+more
	}
}

// take returns the first reading, as of a position, if that has reached its watermark.
func (h *heldRows) take(at side.Position) *reading {
	if len(h.readings) == 0 || at.Before(h.readings[0].high) {
		return nil
	}
	r := h.readings[0]
	h.readings, h.bytes, h.grown = slices.Delete(h.readings, 0, 1), h.bytes-r.bytes, h.grown-r.grown
	for i := range r.writes {
		r.writes[i].Position = at
		key := keyOf(&r.writes[i])
		if h.rows[key] = h.rows[key][1:]; len(h.rows[key]) == 0 {
			delete(h.rows, key)
		}
	}
	r.writes = slices.DeleteFunc(r.writes, isNeedless)
	if len(h.readings) == 0 {
		*h = heldRows{}
	}
	return r
}

// lastPage returns the greatest of a table's pages that are held, or "".
func (h *heldRows) lastPage(t *record.Table) string {
	for _, r := range slices.Backward(h.readings) {
		for _, notes := range r.taken {
			if notes.Table == t {
				return slices.Max(notes.Pages)
			}
		}
	}
	return ""
}
