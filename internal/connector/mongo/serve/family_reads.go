package serve

import (
	"context"
	"math"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// The gateway deals in rows. So a group finds the documents that hold the rows which it names, takes them apart, and puts together those that it has changed.

// memberRow names a row of a family.
type memberRow struct {
	member *record.Member
	key    string
}

func (r memberRow) place() place { return placeOf(r.member.Own, record.Key(r.key)) }

// families is what a group knows of them beside their rows. It only grows, so a transaction that fails need not undo it.
type families struct {
	// sought has the rows that are known to be absent unless the group has them.
	sought map[memberRow]bool
	// under has each row that has been a child of another. Its link says whether it still is.
	under map[memberRow]map[memberRow]bool
}

func (f families) adopt(child memberRow, row record.Row) (parent memberRow) {
	parent = memberRow{child.member.Parent, string(child.member.ParentKey(row))}
	if f.under[parent] == nil {
		f.under[parent] = map[memberRow]bool{}
	}
	f.under[parent][child] = true
	return parent
}

// readFamilies reads the families of the transactions' rows, and of the parents that those name.
// It reports whether a link is set in part, or added to. Only a rehearsal finds such a parent.
func (g *Group) readFamilies(ctx context.Context, txns []side.Txn) (relinks bool, _ error) {
	var wanted []memberRow
	for _, op := range slices.Concat(txns...) {
		m := op.Table.Member
		if m == nil {
			continue
		}
		if wanted = append(wanted, memberRow{m, string(op.Key)}); !m.IsChild() || op.Row == nil {
			continue
		}
		if parent := m.ParentKey(op.Row); parent != nil && op.Kind != record.Add {
			wanted = append(wanted, memberRow{m.Parent, string(parent)})
		} else if slices.ContainsFunc(m.Embedding.Link, func(i int) bool { return op.Row.At(i).State == record.Present }) {
			relinks = true
		}
	}
	return relinks, g.seek(ctx, wanted)
}

// seek reads the documents that hold some rows: by _id where a key leads to the root's, and otherwise by an index, on every shard.
func (g *Group) seek(ctx context.Context, rows []memberRow) error {
	ids := map[*record.Member][]record.Key{}
	var scattered []memberRow
	for _, r := range rows {
		for !g.sought[r] {
			g.sought[r] = true
			if m := r.member; !m.IsChild() {
				ids[m] = append(ids[m], record.Key(r.key))
			} else if parent := m.ParentKey(m.Own.RowOfKey(record.Key(r.key))); parent != nil {
				r = memberRow{m.Parent, string(parent)}
			} else {
				scattered = append(scattered, r)
			}
		}
	}
	for root, keys := range ids {
		c := g.collectionOf(root.Whole)
		if _, err := g.takeApart(ctx, root, func(ctx context.Context, visit documents.Visitor) error { return c.FindKeys(ctx, keys, nil, visit) }); err != nil {
			return err
		}
	}
	byTable := map[*record.Member][]memberRow{}
	for _, r := range scattered {
		if g.stored[r.place()].Row == nil {
			byTable[r.member] = append(byTable[r.member], r)
		}
	}
	for _, children := range byTable {
		if err := g.seekChildren(ctx, children); err != nil {
			return err
		}
	}
	for _, r := range rows {
		g.inheritProblem(r)
	}
	return nil
}

// inheritProblem keeps a row from passing for absent if its key leads to a document that could not be taken apart.
func (g *Group) inheritProblem(r memberRow) side.Entry {
	entry, m := g.stored[r.place()], r.member
	if entry.Row != nil || entry.Problem != "" || !m.IsChild() {
		return entry
	}
	if parent := m.ParentKey(m.Own.RowOfKey(record.Key(r.key))); parent != nil {
		if above := g.inheritProblem(memberRow{m.Parent, string(parent)}); above.Row == nil && above.Problem != "" {
			entry, g.stored[r.place()] = above, above
		}
	}
	return entry
}

// seekChildren reads the documents that hold some rows of one table.
func (g *Group) seekChildren(ctx context.Context, rows []memberRow) error {
	m := rows[0].member
	c := g.collectionOf(m.Root().Whole)
	var filters bson.A
	for _, r := range rows {
		if filter := c.Codec.Holding(m.Whole, record.Key(r.key)); filter != nil {
			filters = append(filters, filter)
		}
	}
	if filters == nil {
		return nil
	}
	problem, err := g.takeApart(ctx, m.Root(), func(ctx context.Context, visit documents.Visitor) error {
		_, err := c.Visit(ctx, store.Doc("$or", filters), math.MaxInt32-1, nil, visit)
		return err
	})
	if problem != "" && len(rows) == 1 {
		g.stored[rows[0].place()] = side.Entry{Row: g.stored[rows[0].place()].Row, Problem: problem}
		return err
	}
	for i := 0; i < len(rows) && problem != "" && err == nil; i++ { // find which of them it holds
		err = g.seekChildren(ctx, rows[i:i+1])
	}
	return err
}

// takeApart stores the rows of the documents that find visits. It returns the problem of one that is no family, if any.
func (g *Group) takeApart(ctx context.Context, m *record.Member, find func(context.Context, documents.Visitor) error) (problem string, err error) {
	err = g.load(ctx, g.collectionOf(m.Whole), find, func(at place, family side.Entry) {
		root := memberRow{m, at.key}
		if family.Problem != "" {
			problem, g.stored[at] = family.Problem, family
		} else if g.stored[at].Row == nil {
			g.store(root, root, family.Row.Values(nil, len(m.Whole.Columns)))
		}
	})
	return problem, err
}

// store keeps a row and all under it. A driver can give two families the same child, and a write of either would then drop one of the two.
func (g *Group) store(root, r memberRow, values []record.Value) {
	m, own := r.member, len(r.member.Own.Columns)
	row := record.NewRow(values[:own]...)
	if other, twice := (&draft{Group: g}).rootOf(r); twice {
		for _, at := range []place{root.place(), other.place()} {
			g.stored[at] = side.Entry{Row: g.stored[at].Row, Problem: "one of its embedded rows has the key of another"}
		}
		row = g.stored[r.place()].Row
	}
	if g.stored[r.place()], g.sought[r] = (side.Entry{Row: row}), true; m.IsChild() {
		g.adopt(r, row)
	}
	for i, child := range m.Children {
		for values := range m.Whole.Children(values, own+i) {
			g.store(root, memberRow{child, string(child.Own.AppendKeyOf(nil, record.NewRow(values[:slices.Max(child.Own.Key)+1]...)))}, values)
		}
	}
}

// rootsOf returns a read of the root of each embedded row that the transactions name. Its deletion would take the row with it, and lock no other key.
func (g *Group) rootsOf(txns []side.Txn) (reads side.Txn) {
	for _, txn := range txns {
		for _, op := range txn {
			if !op.Table.Member.IsChild() {
				continue
			}
			if root, found := (&draft{Group: g}).rootOf(memberRow{op.Table.Member, string(op.Key)}); found {
				reads = append(reads, record.Op{Table: root.member.Own, Key: record.Key(root.key)})
			}
		}
	}
	return reads
}
