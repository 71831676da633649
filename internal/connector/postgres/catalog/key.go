package catalog

import (
	_ "embed" // for the query
	"fmt"
	"slices"
)

//go:embed sql/key_parts.sql
var keyPartsQuery string

// Comparison is one of the five operators of a B-tree.
type Comparison int

// The comparisons, in the order of their strategy numbers.
const (
	Less Comparison = iota
	AtMost
	Equal
	AtLeast
	Greater
)

// KeyPart says how the key's index compares one of its columns. A bare operator could be any that the database has been given.
type KeyPart struct {
	// Cast and Collate, which are mostly empty, turn a value of the column's base type into what the operators take.
	Cast, Collate string
	// Descending and NullsFirst hold when the index is read so that its first column ascends.
	Descending, NullsFirst bool
	// Partitions says that the table, or a partition of it, is divided by this column.
	Partitions bool
	// Schemas and Names have each Comparison's operator.
	Schemas, Names []string
}

// Operator returns the SQL for a comparison.
func (p KeyPart) Operator(c Comparison) string {
	return "OPERATOR(" + p.Schemas[c] + "." + p.Names[c] + ")"
}

type keyPartFacts struct {
	Table uint32
	Index string
	// Type is what the operators take, unless they take many. Collation is 0 if it is the column's.
	Type                   string
	Collation              uint32
	Descending, NullsFirst bool
	Schemas, Names         []string
}

func (f *facts) keyParts(t *tableFacts) (parts []KeyPart) {
	key, backwards := t.keyIndex(), false
	for _, p := range t.keyParts {
		if p.Index != key.Name {
			continue
		}
		if parts == nil {
			backwards = p.Descending
		}
		part := KeyPart{Descending: p.Descending != backwards, NullsFirst: p.NullsFirst != backwards, Schemas: p.Schemas, Names: p.Names}
		column := t.attributes[key.Attributes[len(parts)]-1]
		part.Partitions = slices.ContainsFunc(t.members, func(m memberFacts) bool { return slices.Contains(m.PartitionedBy, column.Name) })
		if base, _ := f.base(column.Type, -1); p.Type != "" && p.Type != base.SQL {
			part.Cast = "::" + p.Type
		}
		if p.Collation != 0 {
			part.Collate = " COLLATE " + f.collations[p.Collation].SQL
		}
		parts = append(parts, part)
	}
	return parts
}

// ownOrder describes the ways in which the key's index is in another order than its columns.
func (f *facts) ownOrder(t *tableFacts) (marks []string) {
	for i, p := range f.keyParts(t) {
		if p.Collate != "" || p.Descending || p.Names[Less] != "<" {
			marks = append(marks, fmt.Sprint(i, p.Collate, p.Descending, p.Names[Less]))
		}
	}
	return marks
}
