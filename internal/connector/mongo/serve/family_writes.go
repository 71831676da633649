package serve

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// draft is a transaction that is being run. The group stays as it was unless all of it passes.
type draft struct {
	*Group
	changed map[place]side.Entry
	// rows has those of the ops that have passed, and documents their writes, in order.
	rows      []record.Row
	documents []documentWrite
	// listed has the place among those of each document's latest write.
	listed map[place]int
	// heldBytes is what the rows and the families among the documents take.
	heldBytes int
	// touched has the roots whose families have changed since they were last among the documents.
	touched  []memberRow
	unlisted unlisted
	// deferred has the children whose parents must be there at the end.
	deferred []memberRow
}

func (d *draft) entry(at place) side.Entry {
	if entry, ok := d.changed[at]; ok {
		return entry
	}
	return d.stored[at]
}

func (d *draft) parentOf(r memberRow) memberRow {
	return memberRow{r.member.Parent, string(r.member.ParentKey(d.entry(r.place()).Row))}
}

// rootOf finds none if the row or one of its ancestors is absent.
func (d *draft) rootOf(r memberRow) (_ memberRow, found bool) {
	for ; d.entry(r.place()).Row != nil; r = d.parentOf(r) {
		if !r.member.IsChild() {
			return r, true
		}
	}
	return r, false
}

func (d *draft) childrenOf(r memberRow) (children []memberRow) {
	for child := range d.under[r] {
		if d.entry(child.place()).Row != nil && d.parentOf(child) == r {
			children = append(children, child)
		}
	}
	return children
}

// readable refuses a row whose document has a problem.
func (d *draft) readable(t *record.Table, at place) error {
	if problem := d.entry(at).Problem; problem != "" {
		return fmt.Errorf("%w: the stored document is no row of table %q: %s", side.ErrInvalid, t.Name, problem)
	}
	return nil
}

// touch notes that a row's family is to be written.
func (d *draft) touch(r memberRow) error {
	root, found := d.rootOf(r)
	if found && !slices.Contains(d.touched, root) {
		d.touched = append(d.touched, root)
	}
	return d.readable(root.member.Own, root.place())
}

// writeMember gives a row of a family its new value, or none, and does what the foreign keys between the family's tables would.
func (d *draft) writeMember(r memberRow, row record.Row) error {
	old := d.entry(r.place()).Row
	if d.unlisted.hiddenBy(r, old, row) {
		if err := d.writeTouched(); err != nil {
			return err
		}
	}
	if row != nil && r.member.IsChild() {
		if err := d.requireParent(r, d.adopt(r, row)); err != nil {
			return err
		}
	}
	before := len(d.touched)
	err := d.touch(r)
	if err == nil && row == nil {
		err = d.remove(r)
	} else if err == nil {
		d.changed[r.place()] = side.Entry{Row: row}
		d.unlisted.put(r, old, row)
		err = d.touch(r)
	}
	if err != nil {
		d.touched = d.touched[:before]
	}
	return err
}

func (d *draft) requireParent(child, parent memberRow) error {
	switch {
	case !d.sought[parent]:
		d.unsought = append(d.unsought, parent)
		return side.ErrBlocked
	case d.entry(parent.place()).Row != nil || d.entry(parent.place()).Problem != "":
		return d.readable(parent.member.Own, parent.place())
	}
	return d.orphan(child, child.member.Embedding.Deferred)
}

// orphan refuses a child with no parent, now or at the end.
func (d *draft) orphan(child memberRow, deferred bool) error {
	if deferred {
		d.deferred = append(d.deferred, child)
		return nil
	}
	m := child.member
	return fmt.Errorf("%w: a row of table %q would have no parent in table %q, which breaks the foreign key %q", side.ErrInvalid, m.Own.Name, m.Parent.Own.Name, m.Embedding.Via)
}

func (d *draft) remove(r memberRow) (err error) {
	if d.entry(r.place()).Row == nil {
		return nil
	}
	d.changed[r.place()] = side.Entry{}
	for _, child := range d.childrenOf(r) {
		if e := child.member.Embedding; e.OnDelete == record.Cascade {
			err = d.remove(child)
		} else {
			err = d.orphan(child, e.Deferred && e.OnDelete == record.NoAction)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// settleDeferred fails if a child is still without its parent.
func (d *draft) settleDeferred() error {
	for _, child := range d.deferred {
		if d.entry(child.place()).Row != nil && d.entry(d.parentOf(child).place()).Row == nil {
			return d.orphan(child, false)
		}
	}
	return nil
}

// writeTouched adds the touched families, as they now stand, to the documents.
func (d *draft) writeTouched() error {
	touched, named := d.touched, d.unlisted.named
	d.touched, d.unlisted = nil, unlisted{}
	for _, root := range touched {
		family, err := d.putTogether(root)
		if err == nil {
			err = d.hold(len(family))
		}
		if err == nil {
			err = d.add(documentWrite{record.Op{Table: root.member.Whole, Key: record.Key(root.key), Row: family}, givenTo(root, family, named[root])})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// givenTo returns the columns of a family that the ops since its last write have named.
func givenTo(root memberRow, family, named record.Row) record.Row {
	own, all := len(root.member.Own.Columns), len(root.member.Whole.Columns)
	values := slices.Repeat([]record.Value{{State: record.Unchanged}}, all)
	if named != nil {
		copy(values, named.Values(nil, own))
	} else if family != nil {
		copy(values[own:], family.Values(nil, all)[own:])
	}
	return record.NewRow(values...)
}

func (d *draft) hold(bytes int) error {
	if d.heldBytes += bytes; d.returnedBytes+d.heldBytes > d.roomBytes {
		return side.ErrNoRoom
	}
	return nil
}

// putTogether returns a row with all that are embedded in it.
func (d *draft) putTogether(r memberRow) (record.Row, error) {
	m, row := r.member, d.entry(r.place()).Row
	if row == nil {
		return nil, nil
	}
	values := row.Values(nil, len(m.Own.Columns))
	for i := 0; m.IsChild() && i < len(m.Embedding.Link); i++ {
		values[m.Embedding.Link[i]] = record.Value{}
	}
	rows := make([][]record.Row, len(m.Children))
	for _, child := range d.childrenOf(r) {
		row, err := d.putTogether(child)
		if err != nil {
			return nil, err
		}
		i := slices.Index(m.Children, child.member)
		rows[i] = append(rows[i], row)
	}
	for i, child := range m.Children {
		v, err := child.Embedding.Value(rows[i])
		if err != nil {
			return nil, err
		}
		values = append(values, v)
	}
	return record.NewRow(values...), nil
}
