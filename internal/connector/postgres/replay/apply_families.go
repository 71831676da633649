package replay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A change of a family has whole arrays, and does not say which of their rows changed. So replay compares them with the
// stored rows, and writes the difference. Only the batch's own lanes write these families, so they stay as they are until it commits.

const (
	// familiesPerRead bounds what is held of the stored families at one time.
	familiesPerRead = 256
	// maxChildWrites bounds a batch of several changes. The deletion of one root may take thousands.
	maxChildWrites = 500_000
)

// child is an embedded row's own columns, with the change of the family that it is in.
type child struct {
	table *record.Table
	key   record.Key
	row   record.Row
	root  *side.Change
}

func (c child) id() side.RowID { return side.IDOf(c.table, c.key) }

// difference is what a batch does to the tables.
type difference struct {
	writes []side.Change
	// left has the children that their family no longer has, and came those that are new to theirs.
	left, came []child
	// roots has the family of each child that is written.
	roots    map[side.RowID]*side.Change
	rejected side.RejectedError
}

// applyFamilies applies a batch with each family taken apart into rows.
func (s *Receiver) applyFamilies(ctx context.Context, batch side.Batch) (err error) {
	if batch.Passed, err = s.withPassedChildren(ctx, batch); err != nil {
		return err
	}
	if !slices.ContainsFunc(batch.Changes, func(c side.Change) bool { return c.Table.Embeds() }) {
		return s.applyWithUpdates(ctx, batch)
	}
	d := difference{roots: map[side.RowID]*side.Change{}}
	var families []*side.Change
	for i, c := range batch.Changes {
		if _, foreign := c.Key.Foreign(); !foreign && changedArrays(c) != nil {
			families = append(families, &batch.Changes[i])
		}
		if own, changed := ownChange(c); changed {
			d.writes = append(d.writes, own)
		}
	}
	for some := range slices.Chunk(families, familiesPerRead) {
		if len(d.left) > maxChildWrites {
			return side.ErrTooLarge
		}
		stored, err := s.storedFamilies(ctx, some, batch.Room())
		if err != nil {
			return err
		}
		for _, c := range some {
			d.compare(c, stored[side.IDOf(c.Table, c.Key)])
		}
	}
	if d.pairMoves(); len(d.rejected.Rows) > 0 {
		return &d.rejected
	}
	batch.Changes = d.writes
	return d.blameRoots(s.applyWithUpdates(ctx, batch))
}

// changedArrays returns the LookupRequest.Columns for the embedded rows that a change replaces. It is nil if there are none.
func changedArrays(c side.Change) (columns []byte) {
	for i := c.Table.Own(); i < len(c.Table.Columns); i++ {
		if c.Kind == side.Delete || c.Row.At(i).State == record.Present {
			if columns == nil {
				columns = make([]byte, len(c.Table.Columns))
			}
			columns[i] = 1
		}
	}
	return columns
}

// ownChange returns a change without its embedded rows, and whether that leaves anything to write.
func ownChange(c side.Change) (_ side.Change, changed bool) {
	if c.Row == nil || !c.Table.Embeds() {
		return c, true
	}
	values := c.Row.Values(nil, c.Table.Own())
	changed = !c.Row.Partial()
	for i, v := range values {
		changed = changed || v.State != record.Unchanged && !slices.Contains(c.Table.Key, i)
	}
	if c.Row.Partial() { // It must stay so, or it would make a row where there is none.
		values[c.Table.Key[0]] = record.Value{State: record.Unchanged}
	}
	c.Row = record.NewRow(values...)
	return c, changed
}

// storedFamilies reads the embedded rows that some changes replace.
func (s *Receiver) storedFamilies(ctx context.Context, changes []*side.Change, room *side.Room) (map[side.RowID]record.Row, error) {
	var requests []side.LookupRequest
	for _, c := range changes {
		columns := changedArrays(*c)
		i := slices.IndexFunc(requests, func(r side.LookupRequest) bool { return r.Table == c.Table && bytes.Equal(r.Columns, columns) })
		if i < 0 {
			i, requests = len(requests), append(requests, side.LookupRequest{Table: c.Table, Columns: columns, Sample: true, Room: room})
		}
		requests[i].Keys = append(requests[i].Keys, c.Key)
	}
	entries, _, err := s.reader.Gather(ctx, requests)
	if err != nil {
		return nil, err
	}
	stored := make(map[side.RowID]record.Row, len(entries))
	for _, request := range requests {
		for _, key := range request.Keys {
			stored[side.IDOf(request.Table, key)], entries = entries[0].Row, entries[1:]
		}
	}
	return stored, nil
}

// childrenOf lists the rows at every level under those arrays of a family that a change replaces.
func childrenOf(root *side.Change, family record.Row) (children []child) {
	t := root.Table
	key, foreign := t.KeyValues(nil, root.Key)
	if family == nil || foreign != nil {
		return nil
	}
	values := make([]record.Value, len(t.Columns))
	for i, changed := range changedArrays(*root) {
		if changed != 0 {
			values[i] = family.At(i)
		}
	}
	for i, column := range t.Key {
		values[column] = key[i]
	}
	t.VisitEmbedded(values, func(table *record.Table, row record.Row) {
		children = append(children, child{table, table.AppendKeyOf(nil, row), row, root})
	})
	return children
}

// compare adds what a change does to the children of one stored family.
func (d *difference) compare(root *side.Change, stored record.Row) {
	if stored == nil && root.Row.Partial() {
		return
	}
	stored, wanted := withoutAlike(root.Table, stored, root.Row)
	had := childrenOf(root, stored)
	unmatched := make(map[side.RowID]record.Row, len(had))
	for _, c := range had {
		unmatched[c.id()] = c.row
	}
	for _, c := range childrenOf(root, wanted) {
		if old, stays := unmatched[c.id()]; !stays {
			d.came = append(d.came, c)
		} else if delete(unmatched, c.id()); !bytes.Equal(old, c.row) {
			d.write(c, side.Change{Kind: side.Put, Row: c.row})
		}
	}
	for _, c := range had {
		if c.row = nil; unmatched[c.id()] != nil {
			d.left = append(d.left, c)
		}
	}
}

// withoutAlike takes from two versions of a family the children that are the same in both, with all that lies under those.
func withoutAlike(t *record.Table, stored, wanted record.Row) (_, _ record.Row) {
	if stored == nil || wanted == nil {
		return stored, wanted
	}
	versions := [2][]record.Value{stored.Values(nil, len(t.Columns)), wanted.Values(nil, len(t.Columns))}
	for i := t.Own(); i < len(t.Columns); i++ {
		counts := map[side.RowID]int{}
		for _, values := range versions {
			for row := range values[i].Rows() {
				counts[side.IDOf(t, record.Key(row))]++
			}
		}
		for _, values := range versions {
			var rest record.Pack
			for row := range values[i].Rows() {
				if counts[side.IDOf(t, record.Key(row))] == 1 {
					rest = rest.Append(row)
				}
			}
			values[i].Bytes = rest
		}
	}
	return record.NewRow(versions[0]...), record.NewRow(versions[1]...)
}

// pairMoves updates each child that has left one family of the batch for another, and deletes or inserts the rest.
// An insert is refused if the key has a row, so no child is taken from a family that still has it.
func (d *difference) pairMoves() {
	left := make(map[side.RowID]bool, len(d.left))
	for _, c := range d.left {
		left[c.id()] = true
	}
	for _, c := range d.came {
		if d.roots[c.id()] != nil {
			d.reject(c.root, side.Rejection{Table: c.table, Reason: "another embedded row has its key", Collides: true})
		} else {
			d.write(c, side.Change{Kind: side.Put, Row: c.row, Inserted: !left[c.id()]})
		}
	}
	for _, c := range d.left {
		if d.roots[c.id()] == nil {
			d.write(c, side.Change{Kind: side.Delete})
		}
	}
}

func (d *difference) write(c child, change side.Change) {
	change.Table, change.Key, change.Repair = c.table, c.key, c.root.Repair
	d.writes, d.roots[c.id()] = append(d.writes, change), c.root
}

// reject names a family, once, for one of its rows.
func (d *difference) reject(root *side.Change, row side.Rejection) {
	if row.Table != root.Table {
		row.Reason = fmt.Sprintf("a row of table %q in it: %s", row.Table.Name, row.Reason)
	}
	row.Table, row.Key = root.Table, root.Key
	if !slices.ContainsFunc(d.rejected.Rows, func(r side.Rejection) bool { return r.Table == row.Table && bytes.Equal(r.Key, row.Key) }) {
		d.rejected.Rows = append(d.rejected.Rows, row)
	}
}

// blameRoots has a rejection name families in place of their rows.
func (d *difference) blameRoots(err error) error {
	rejected, ok := errors.AsType[*side.RejectedError](err)
	if !ok {
		return err
	}
	for _, row := range rejected.Rows {
		root := d.roots[side.IDOf(row.Table, row.Key)]
		if root == nil {
			root = &side.Change{Table: row.Table, Key: row.Key}
		}
		d.reject(root, row)
	}
	return &d.rejected
}

// withChildren adds to some changes a Put of each row that is embedded in them.
func withChildren(changes []side.Change) []side.Change {
	all := slices.Clip(changes)
	for i, root := range changes {
		if root.Table.Embeds() {
			for _, c := range childrenOf(&changes[i], root.Row) {
				all = append(all, side.Change{Kind: side.Put, Table: c.table, Key: c.key, Row: c.row, Inserted: root.Inserted})
			}
		}
	}
	return all
}
