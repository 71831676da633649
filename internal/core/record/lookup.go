package record

import (
	"fmt"
	"slices"
)

// Lookup asks for the row that holds a value under a uniqueness rule.
type Lookup struct {
	Rule Index
	// Values has one for each column of the table. Only those of the rule's columns count.
	Values []Value
}

// LookupRule returns the named uniqueness rule, if a row can be looked up by its columns alike on any side.
func (t *Table) LookupRule(name string) (Index, error) {
	named := slices.DeleteFunc(slices.Clone(t.Indexes), func(ix Index) bool { return !ix.Unique || ix.Declared || ix.Name != name })
	switch {
	case t.Loses(name):
		return Index{}, fmt.Errorf("the target does not keep the rule %q, so it finds no row", name)
	case len(named) == 0:
		return Index{}, fmt.Errorf("table %q has no uniqueness rule %.128q beside its primary key", t.Name, name)
	case t.Member.IsChild():
		return Index{}, fmt.Errorf("table %q is embedded, so only its key finds a row", t.Name)
	case len(named) > 1 || named[0].Collation != nil:
		return Index{}, fmt.Errorf("the rule %q has a collation or is on an expression, so it finds no row", name)
	}
	return named[0], nil
}

// NameUnder is equal for two rows just when they agree in an index's columns, taking nulls as equal.
func (t *Table) NameUnder(ix Index, values []Value) string {
	var name []byte
	for _, column := range ix.Columns {
		v := values[column]
		if name = append(name, byte(v.State)); v.State == Present {
			name = appendKeyPart(name, t.Columns[column].Type, v)
		}
	}
	return string(name)
}
