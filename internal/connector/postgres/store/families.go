package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
)

// keptFamilyBytes is the most that is kept of one family. A row may be somewhat larger than its document, which has 16 MiB at most.
const keptFamilyBytes = 24 << 20

// maxChildren of one parent are read. So many would be past keptFamilyBytes, at childBytes each beside their values.
const (
	childBytes  = 8
	maxChildren = keptFamilyBytes / childBytes
)

// Oversized is the problem of a family that fits in no document.
const Oversized = "the row and those embedded in it are over MongoDB's limit of 16 MiB"

var errFamilyOrder = errors.New("the server gave an embedded row apart from its parent")

// Families reads roots with the rows that are embedded in them. One statement does that, so one snapshot has them all, and it is
// taken once the tables are locked. Each row of the result is a row of one member, with nulls in the others' fields,
// and is followed by the rows under it. So only one family is unfinished at a time.
type Families struct {
	// members has the root first, and each table before those under it.
	members []*member
	fields  int
	// open has the members whose latest row may get more children, from the root down.
	open      []*member
	sizeBytes int
}

// member is one table of a family.
type member struct {
	Projection
	// first is its first field in the result.
	first    int
	parent   *member
	children []*member
	// column is the one of its parent's that holds it.
	column int

	// latest is its open row, and rows are the finished ones under its parent's.
	latest []record.Value
	rows   []record.Row
}

func (m *member) embedding() *record.Embedding { return m.parent.Table.Columns[m.column].Embeds }

// FamiliesOf returns nil if none of the wanted columns has embedded rows. Those that are not wanted are null.
func (s *Store) FamiliesOf(ctx context.Context, root Projection, wanted func(column int) bool) (*Families, error) {
	if !root.Table.Embeds() {
		return nil, nil
	}
	f := &Families{}
	if err := f.add(ctx, s, &member{Projection: root}, wanted); err != nil || len(f.members) == 1 {
		return nil, err
	}
	return f, nil
}

func (f *Families) add(ctx context.Context, s *Store, m *member, wanted func(column int) bool) error {
	m.first, f.fields, f.members = f.fields, f.fields+len(m.Chosen), append(f.members, m)
	for i := m.Table.Own(); i < len(m.Table.Columns); i++ {
		if !wanted(i) {
			continue
		}
		r, err := s.Relation(ctx, m.Table.Columns[i].Embeds.Table)
		if err != nil {
			return err
		}
		all := func(int) bool { return true }
		m.children = append(m.children, &member{Projection: Project(r, all), parent: m, column: i})
		if err := f.add(ctx, s, m.children[len(m.children)-1], all); err != nil {
			return err
		}
	}
	return nil
}

// Embedded returns the relations under the root.
func (f *Families) Embedded() (relations []*catalog.Relation) {
	for i := 1; f != nil && i < len(f.members); i++ {
		relations = append(relations, f.members[i].Relation)
	}
	return relations
}

// Extend turns a query of roots into one of their families.
func (f *Families) Extend(q *Query) {
	if f != nil {
		q.families, q.SQL = f, f.selectUnder(f.members[0], q.SQL)
	}
}

// selectUnder returns the query of some rows of a member, each followed by those under it. Every LIMIT keeps the planner from turning a join around.
func (f *Families) selectUnder(m *member, rows string) string {
	name := fmt.Sprint("t", m.first)
	var fields []string
	for _, other := range f.members {
		if other == m {
			fields = append(fields, name+".*")
			continue
		}
		for _, i := range other.Chosen {
			fields = append(fields, "NULL::"+other.Columns[i].BaseSQL)
		}
	}
	branches := []string{"SELECT " + List(fields)}
	if len(m.children) == 0 {
		return fmt.Sprintf("%s FROM (%s) AS %s", branches[0], rows, name)
	}
	for _, child := range m.children {
		linked := EqualColumns(BaseColumns(child.Relation, "t", child.embedding().Link), BaseColumns(m.Relation, name, m.Table.Key))
		branches = append(branches, f.selectUnder(child, fmt.Sprintf("SELECT %s FROM %s AS t WHERE %s LIMIT %d", child.List(), child.SQL, linked, maxChildren)))
	}
	return fmt.Sprintf("SELECT f.* FROM (%s) AS %s, LATERAL (%s OFFSET 0) AS f", rows, name, strings.Join(branches, " UNION ALL "))
}

// EqualColumns compares the columns of a link, which are integers, UUIDs or text, and so have the server's own operator.
func EqualColumns(left, right []string) string {
	terms := make([]string, len(left))
	for i := range left {
		terms[i] = left[i] + " OPERATOR(pg_catalog.=) " + right[i]
	}
	return strings.Join(terms, " AND ")
}

func (f *Families) formats() (formats []int16) {
	for _, m := range f.members {
		formats = append(formats, m.formats()...)
	}
	return formats
}

// read gives take each family as one row. One that is too large has null for all its embedded rows.
func (f *Families) read(result *pgconn.ResultReader, arena *value.Arena, take func(record.Row) error) error {
	f.open = nil
	for _, m := range f.members {
		if m.rows = nil; len(result.FieldDescriptions()) > 0 && !m.fits(result.FieldDescriptions()[m.first:]) {
			return catalog.ErrChanged
		}
	}
	var scratch value.Arena // apart, so that a family does not pin its parts
	for result.NextRow() {
		// No key is null.
		field := slices.IndexFunc(result.Values(), func(b []byte) bool { return b != nil })
		m := f.members[max(slices.IndexFunc(f.members, func(m *member) bool { return field < m.first+len(m.Chosen) }), 0)]
		row, err := m.decode(&scratch, result.Values()[m.first:m.first+len(m.Chosen)])
		if err == nil {
			err = f.closeUnder(m.parent, &scratch, arena, take)
		}
		if err == nil {
			err = f.begin(m, row)
		}
		if err != nil {
			return err
		}
	}
	if _, err := result.Close(); err != nil {
		return nil //nolint:nilerr // The last family may be cut short. The caller meets the error when it closes the result.
	}
	return f.closeUnder(nil, &scratch, arena, take)
}

func (f *Families) begin(m *member, row record.Row) error {
	m.latest = row.Values(m.latest[:0], len(m.Table.Columns))
	if f.open = append(f.open, m); m.parent == nil {
		f.sizeBytes = 0
		return nil
	}
	f.sizeBytes += len(row) + childBytes
	for i, link := range m.embedding().Link {
		if len(f.open) == 1 || !bytes.Equal(m.latest[link].Bytes, m.parent.latest[m.parent.Table.Key[i]].Bytes) {
			return errFamilyOrder
		}
		f.sizeBytes -= len(m.latest[link].Bytes)
	}
	return nil
}

// closeUnder finishes the open rows that lie under a member's, or all of them.
func (f *Families) closeUnder(parent *member, scratch, arena *value.Arena, take func(record.Row) error) error {
	for len(f.open) > 0 && f.open[len(f.open)-1] != parent {
		m, fits := f.open[len(f.open)-1], f.sizeBytes <= keptFamilyBytes
		f.open = f.open[:len(f.open)-1]
		for _, child := range m.children {
			if fits {
				packed, err := child.embedding().AppendRows(scratch.Begin(packedBytes(child.rows)), child.rows)
				if err != nil {
					return fmt.Errorf("table %q: %w", child.Table.Name, err)
				}
				m.latest[child.column] = record.ValueOf(scratch.Keep(packed))
			}
			child.rows = slices.Delete(child.rows, 0, len(child.rows))
		}
		if m.parent == nil {
			return take(rowIn(arena, m.latest))
		} else if fits {
			for _, link := range m.embedding().Link {
				m.latest[link] = record.Value{}
			}
			m.rows = append(m.rows, rowIn(scratch, m.latest))
		}
	}
	return nil
}

// tagBytes is enough for the size before a value or a packed row.
const tagBytes = 4

func packedBytes(rows []record.Row) (size int) {
	for _, row := range rows {
		size += tagBytes + len(row)
	}
	return size
}

func rowIn(arena *value.Arena, values []record.Value) record.Row {
	size := 0
	for _, v := range values {
		size += tagBytes + len(v.Bytes)
	}
	row := record.Row(arena.Begin(size))
	for _, v := range values {
		row = row.Append(v)
	}
	return arena.Keep(row)
}

// Dropped reports whether the family that take has just been given was too large.
func (f *Families) Dropped() bool { return f != nil && f.sizeBytes > keptFamilyBytes }
