// Package catalog describes PostgreSQL tables from the system catalogs.
//
// Load takes a fixed number of queries however many tables it describes, and one for each distinct default that the server has to compute. It locks
// only very wide ones, and partitions with a rule of their own. A Relation is never changed once it is returned.
package catalog

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// ErrChanged says that a table is gone, or no longer has the columns that were asked for.
var ErrChanged = side.ErrAltered

// Relation is a table with all that it takes to read and write it.
type Relation struct {
	Table *record.Table
	OID   uint32
	// SQL is the table's quoted and qualified name.
	SQL         string
	Partitioned bool
	// SearchesLists says that the server can search any column of an index for a list of values, in the index's order.
	SearchesLists bool
	Columns       []Column
	// Key has a part for each of Table.Key.
	Key []KeyPart
	// Searched has its indexes but the key's, and those that its partitions have of their own.
	Searched []Searched
	// ConfinedTo is its owner, if writes have to run as that. Only Refreshed sets it.
	ConfinedTo string
	// HoldsMoney says that some column is made of the type money.
	HoldsMoney bool
}

// Column is the PostgreSQL side of a record.Column.
type Column struct {
	Codec value.Codec
	// SQL is the column's quoted name.
	SQL string
	// TypeOID is as declared, and as the log gives it.
	TypeOID uint32
	// BaseOID and BaseSQL are the type beneath any domains, with no modifier.
	BaseOID uint32
	BaseSQL string
	// Alters says that the server may take a value and store another.
	Alters bool
	// Styled says that its text may depend on value.Styles.
	Styled bool
	// Loose says that values with different bytes may compare equal.
	Loose bool
	// Default is the SQL for a new row's value, or empty.
	Default string
	// ToAllowNull is the clause of ALTER COLUMN after which it takes a null. It is empty if it takes one already.
	ToAllowNull string
	// AlwaysIdentity marks a column that no UPDATE may set.
	AlwaysIdentity bool
}

// Load describes the named tables, or all when names is empty, sorted by name.
// A table that cannot be migrated is left out and has at least one problem.
func Load(ctx context.Context, pool *pgxpool.Pool, names []string) ([]*Relation, []side.Problem, error) {
	facts, err := readFacts(ctx, pool, names)
	if err != nil {
		return nil, nil, err
	}
	var relations []*Relation
	var problems []side.Problem
	found := map[string]bool{}
	for _, t := range facts.tables {
		found[Name(t.Schema, t.Name)] = true
		if refusals := facts.refusals(t); len(refusals) > 0 {
			problems = append(problems, refusals...)
		} else {
			relations = append(relations, facts.relation(t))
		}
	}
	for _, name := range names {
		if !found[Name(splitName(name))] {
			problems = append(problems, side.Problem{
				Table: name, Text: "there is no such table", Missing: true,
				Fix: "name it as table or schema.table, in its own upper and lower case",
			})
		}
	}
	slices.SortFunc(relations, func(a, b *Relation) int { return strings.Compare(a.Table.Name, b.Table.Name) })
	slices.SortStableFunc(problems, func(a, b side.Problem) int { return strings.Compare(a.Table, b.Table) })
	return relations, problems, nil
}

// As returns the relation as t sees it, or nil if t no longer fits. It fits
// while the relation has at most gained columns at its end. It has none for embedded rows.
func (r *Relation) As(t *record.Table) *Relation {
	sameColumn := func(a, b record.Column) bool {
		return a.Name == b.Name && a.Type == b.Type && a.Element == b.Element &&
			a.Generated == b.Generated && (a.Native == b.Native || a.Native == "")
	}
	n := t.Own()
	if n > len(r.Columns) || !slices.Equal(t.Key, r.Table.Key) || !slices.EqualFunc(t.Columns[:n], r.Table.Columns[:n], sameColumn) {
		return nil
	}
	view := *r
	view.Table, view.Columns = t, r.Columns[:n]
	return &view
}

// Identity returns the record.Table.Identity of the table with an OID.
func Identity(oid uint32) string { return strconv.FormatUint(uint64(oid), 10) }

// Place returns the index of the named column, or -1.
func (r *Relation) Place(column string) int {
	return slices.IndexFunc(r.Table.Columns, func(c record.Column) bool { return c.Name == column })
}

func (f *facts) relation(t *tableFacts) *Relation {
	table := &record.Table{Name: Name(t.Schema, t.Name), Identity: Identity(t.OID)}
	r := &Relation{Table: table, OID: t.OID, SQL: t.sql(), Key: f.keyParts(t), Partitioned: t.Kind == "p", SearchesLists: f.version >= 170000}
	positions := map[int16]int{}
	for _, a := range t.attributes {
		if !a.Dropped {
			positions[a.Number] = len(r.Columns)
			described, column := f.column(a)
			described.Default = f.defaultOf(a, described, column)
			if text, filled := t.fill(a.Name); filled {
				described.Fill = column.Codec.ParseSole(text)
			}
			table.Columns, r.Columns = append(table.Columns, described), append(r.Columns, column)
			f.visitTypes(a.Type, func(part typeFacts) { r.HoldsMoney = r.HoldsMoney || part.SQL == "money" })
		}
	}
	columnsOf := func(ix indexFacts) (columns []int) {
		for _, number := range ix.Attributes {
			columns = append(columns, positions[number])
		}
		return columns
	}
	key := t.keyIndex()
	table.Key, table.KeyName = columnsOf(*key), key.Name
	for i, column := range r.Columns {
		table.Columns[i].AlwaysIdentity = column.AlwaysIdentity && !slices.Contains(table.Key, i)
	}
	if f.encoding != "UTF8" {
		table.Encoding = f.encoding
	}
	collides := slices.ContainsFunc(table.Key, func(i int) bool { return r.Columns[i].Loose }) ||
		slices.ContainsFunc(t.members, func(m memberFacts) bool { return m.OwnConstraints })
	for _, ix := range t.indexes {
		switch {
		case ix.Name == key.Name:
		case ix.Plain:
			// A deferrable constraint need not hold within a transaction, where a batch may end.
			table.Indexes = append(table.Indexes, record.Index{Name: ix.Name, Columns: columnsOf(ix), Unique: ix.Unique && !ix.Deferrable})
			collides = collides || ix.Deferrable
		case ix.Unique || ix.Exclusion:
			collides = true
		}
	}
	f.addRules(t, r)
	f.addSearched(t, r)
	f.addTakeovers(t, r)
	t.addReferences(r)
	f.setRevisions(t, table, collides)
	return r
}
