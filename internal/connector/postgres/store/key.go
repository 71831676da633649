package store

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/record"
)

// Every statement compares keys as their index does, with that one's own operators and collations.

// KeyColumns returns the key's columns of a table, as their base types.
func KeyColumns(r *catalog.Relation, table string) []string {
	return BaseColumns(r, table, r.Table.Key)
}

// BaseColumns is BaseColumn for the columns at some places.
func BaseColumns(r *catalog.Relation, table string, places []int) (columns []string) {
	for _, i := range places {
		columns = append(columns, BaseColumn(table, r.Columns[i]))
	}
	return columns
}

// BaseColumn returns the SQL for a column as its base type.
func BaseColumn(table string, column catalog.Column) string {
	if column.TypeOID == column.BaseOID {
		return table + "." + column.SQL
	}
	return table + "." + column.SQL + "::" + column.BaseSQL // a domain over an enum has no operators of its own
}

// AsIndexed returns a key's values as its index compares them.
func AsIndexed(r *catalog.Relation, values []string) (compared []string) {
	for i, part := range r.Key {
		compared = append(compared, values[i]+part.Cast+part.Collate)
	}
	return compared
}

// KeyEquals returns the condition that the table named t has exactly this key. Text may come to ignore case at any moment.
func KeyEquals(r *catalog.Relation, values []string) string {
	var terms []string
	columns := KeyColumns(r, "t")
	stored, given := AsIndexed(r, columns), AsIndexed(r, values)
	for i, part := range r.Key {
		terms = append(terms, stored[i]+" "+part.Operator(catalog.Equal)+" "+given[i])
		if c := r.Columns[r.Table.Key[i]]; c.Loose || c.Codec.Type == record.Text {
			terms = append(terms, SameText(columns[i], values[i]))
		}
	}
	return strings.Join(terms, " AND ")
}

// SameText returns the condition that two values print alike.
func SameText(left, right string) string {
	return fmt.Sprintf(`pg_catalog.texteq(pg_catalog.concat(%s) COLLATE pg_catalog."C", pg_catalog.concat(%s))`, left, right)
}

// KeyOrder returns what sorts the table named t as its key's index is.
func KeyOrder(r *catalog.Relation) string { return keyOrder(r, catalog.Less) }

// ReverseKeyOrder is KeyOrder from the index's other end.
func ReverseKeyOrder(r *catalog.Relation) string { return keyOrder(r, catalog.Greater) }

func keyOrder(r *catalog.Relation, first catalog.Comparison) string {
	terms := AsIndexed(r, KeyColumns(r, "t"))
	for i, part := range r.Key {
		nulls := " NULLS LAST"
		if part.NullsFirst == (first == catalog.Less) {
			nulls = " NULLS FIRST"
		}
		terms[i] += " USING " + part.Operator(inOrder(part, first)) + nulls
	}
	return List(terms)
}

func inOrder(part catalog.KeyPart, c catalog.Comparison) catalog.Comparison {
	if part.Descending {
		return catalog.Greater - c
	}
	return c
}

// KeyBound returns the condition that the key of the table named t is Greater than some values in keyOrder, or AtMost those.
func KeyBound(r *catalog.Relation, c catalog.Comparison, values []string) string {
	return bound(r.Key, c, AsIndexed(r, KeyColumns(r, "t")), AsIndexed(r, values))
}

// bound also takes AtLeast. It compares as one row the leading columns that share an operator, since an index is searched only by such a row.
func bound(parts []catalog.KeyPart, c catalog.Comparison, columns, values []string) string {
	first, n := parts[0], 1
	for n < len(parts) && parts[n].Descending == first.Descending && slices.Equal(parts[n].Names, first.Names) {
		n++
	}
	compare := func(c catalog.Comparison) string {
		c = inOrder(first, c)
		operator := first.Operator(c)
		// A row's operator has one name. Its operands' exact types then find the index's own, and the server takes none that is in no index's class.
		if slices.ContainsFunc(parts[:n], func(p catalog.KeyPart) bool { return p.Schemas[c] != first.Schemas[c] }) {
			operator = first.Names[c]
		}
		return fmt.Sprintf("(%s) %s (%s)", List(columns[:n]), operator, List(values[:n]))
	}
	if n == len(parts) {
		return compare(c)
	}
	loosely, strictly := catalog.AtLeast, catalog.Greater
	if c == catalog.AtMost {
		loosely, strictly = catalog.AtMost, catalog.Less
	}
	return fmt.Sprintf("%s AND (%s OR %s)", compare(loosely), compare(strictly), bound(parts[n:], c, columns[n:], values[n:]))
}

// FirstAt returns the clauses of a query for the row t that has a key, or else for none or one that does not meet keyEquals.
//
// With plain equality the planner may take another index, on a part of the key, where a popular value has each search read
// all of its rows. So the search asks for the key's order, which under byKeySettings only an index on the whole key
// gives, and uses no equality that would make a part of that order needless. The planner cannot see the limit.
func FirstAt(r *catalog.Relation, values []string) string {
	stored, given := AsIndexed(r, KeyColumns(r, "t")), AsIndexed(r, values)
	var terms []string
	first := 0 // of the columns that are searched as a range
	if len(r.Key) > 1 && r.Table.Columns[r.Table.Key[0]].Type != record.Array {
		first = 1
	}
	// Before PostgreSQL 17 an ordered search takes a list only in its first column. A later list only filters,
	// so the columns before it must be equal, or the search for a missing key would read all rows that share them.
	for i, part := range r.Key {
		if part.Partitions && !r.SearchesLists && i > 1 {
			first = i
		}
	}
	for i, part := range r.Key {
		listable := r.Table.Columns[r.Table.Key[i]].Type != record.Array
		switch {
		case i < first && (i > 0 || !listable):
			terms = append(terms, stored[i]+" "+part.Operator(catalog.Equal)+" "+given[i])
		case listable && (i < first || part.Partitions || r.Partitioned && r.SearchesLists): // a range rules out no partition by hash
			terms = append(terms, fmt.Sprintf("%s %s ANY (ARRAY[%s, %[3]s])", stored[i], part.Operator(catalog.Equal), given[i]))
		}
	}
	terms = append(terms, bound(r.Key[first:], catalog.AtLeast, stored[first:], given[first:]),
		bound(r.Key[first:first+1], catalog.AtMost, stored[first:first+1], given[first:first+1]))
	return fmt.Sprintf("FROM %s AS t WHERE %s ORDER BY %s LIMIT (SELECT 1)", r.SQL, strings.Join(terms, " AND "), KeyOrder(r))
}

// RowOf returns a lateral FROM item, named t, with some columns of the row that has a key. They must include the key's.
func RowOf(r *catalog.Relation, columns string, values []string) string {
	if len(r.Key) == 1 { // LIMIT keeps the planner from turning the join around.
		return fmt.Sprintf("LATERAL (SELECT %s FROM %s AS t WHERE %s LIMIT 1) AS t", columns, r.SQL, KeyEquals(r, values))
	}
	return fmt.Sprintf("LATERAL (SELECT * FROM (SELECT %s %s) AS t WHERE %s) AS t", columns, FirstAt(r, values), KeyEquals(r, values))
}

// KeyJoins is keyEquals for a statement of replay's that has many keys. It finds each by firstAt, and the row by its place.
func KeyJoins(r *catalog.Relation, values []string) string {
	if len(r.Key) == 1 {
		return KeyEquals(r, values)
	}
	equal := "(" + KeyEquals(r, values) + ") IS TRUE"
	if r.Partitioned { // An OR rules out the other partitions too, and only a bitmap scan could search an index by it. Its arms must be spelled apart.
		again := make([]string, len(values))
		for i, v := range values {
			again[i] = fmt.Sprintf("COALESCE(%s, %[1]s)", v)
		}
		equal = fmt.Sprintf("(%s OR %s)", KeyEquals(r, values), KeyEquals(r, again))
	}
	return fmt.Sprintf("t.ctid OPERATOR(pg_catalog.=) (SELECT t.ctid %s) AND %s", FirstAt(r, values), equal)
}
