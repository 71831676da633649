package catalog

import (
	_ "embed" // for the query
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
)

// This file finds, for an index that is more than a B-tree of whole columns, one that serves its queries.

//go:embed sql/searched.sql
var searchedQuery string

// searchedFacts is an index of a table or of one of its partitions, as queries see it.
type searchedFacts struct {
	Table, OID   uint32
	Name, Method string
	IsRule       bool
	Condition    string
	Keys         []keyFacts
	// Reads names the columns that its keys are made of.
	Reads []string
	Names printedNames
}

// Searched is an index that queries may use.
type Searched struct {
	OID          uint32
	Name, Method string
	// IsRule says that it is unique, or an exclusion constraint's.
	IsRule bool
	// As names the table's Indexes that stand for it. It is empty if none does.
	As string
	// OfKey says that it is on the key alone, with a condition of which no part can be kept.
	OfKey bool
	// Reads names the columns that its keys are made of. If only some of its work has a counterpart, it names those of the rest, and As is empty.
	Reads []string
}

// addSearched gives a table a plain index for each that it has no words for so far, where one would serve.
func (f *facts) addSearched(t *tableFacts, r *Relation) {
	table := r.Table
	for _, s := range t.searched {
		if s.Name == table.KeyName {
			continue
		}
		found := Searched{OID: s.OID, Name: s.Name, Method: s.Method, IsRule: s.IsRule, Reads: s.Reads}
		var lists [][]int
		if at := slices.IndexFunc(table.Indexes, func(ix record.Index) bool { return ix.Name == s.Name }); at >= 0 {
			found.As, table.Indexes[at].Forms = s.Name, s.forms(table.Indexes[at].Columns)
		} else {
			lists = s.columnLists(r)
		}
		for _, columns := range lists {
			index := record.Index{Name: s.Name, Columns: columns, Forms: s.forms(columns), Where: f.widerCondition(t, r, s)}
			if found.OfKey = s.Condition != "" && index.Where == nil && slices.Equal(columns, table.Key); found.OfKey {
				continue
			}
			if same := slices.IndexFunc(table.Indexes, index.SameRule); same >= 0 { // as each partition's own is
				index = table.Indexes[same]
			} else {
				table.Indexes = append(table.Indexes, index)
			}
			found.As = index.Name
		}
		if !s.ordered() && !s.IsRule && len(lists) > 0 && len(lists) < len(s.Keys) { // Those that stand for its other columns do not do its real work.
			found.As, found.Reads = "", slices.DeleteFunc(slices.Clone(s.Reads), func(name string) bool {
				return slices.ContainsFunc(lists, func(columns []int) bool { return table.Columns[columns[0]].Name == name })
			})
		}
		r.Searched = append(r.Searched, found)
	}
}

// ordered reports whether it finds rows by its first columns together. Any other kind finds them by each column alone.
func (s searchedFacts) ordered() bool { return s.Method == "btree" || s.Method == "hash" }

// columnLists returns the columns of each B-tree that does some of the index's work.
func (s searchedFacts) columnLists(r *Relation) (lists [][]int) {
	ordered := s.ordered()
	for _, key := range s.Keys {
		switch column := r.Place(key.Column); {
		case column < 0 && ordered:
			return lists
		case ordered && lists != nil:
			lists[0] = append(lists[0], column)
		case ordered, column >= 0 && key.Usual && searchedByValue(r.Table.Columns[column]):
			lists = append(lists, []int{column})
		}
	}
	return lists
}

// forms returns those of its first columns if they go in different directions, since only an index that has those serves a sort by them.
// An index is read backwards as well, so the first ascends. A rule has none.
func (s searchedFacts) forms(columns []int) []record.KeyForm {
	forms := make([]record.KeyForm, len(columns))
	for i := 0; !s.IsRule && i < min(len(forms), len(s.Keys)); i++ {
		forms[i].Descending = s.Keys[i].Descends != s.Keys[0].Descends
	}
	if !slices.Contains(forms, record.KeyForm{Descending: true}) {
		return nil
	}
	return forms
}

// searchedByValue reports whether a column's usual operators look for its value, or an element's, and not for an overlap or a word.
func searchedByValue(c record.Column) bool {
	return c.Type != record.JSON && c.Type != record.JSONB && (!c.HasLiterals() || c.Labels != nil)
}

// widerCondition returns those parts of its condition that every row must meet, and that compare a column with constants. It is nil if there are none.
func (f *facts) widerCondition(t *tableFacts, r *Relation, s searchedFacts) record.Condition {
	parts, _ := s.Names.parse(s.Condition) // One that cannot be read has no such part.
	var tests []record.Test
	for ; len(parts) > 0; parts = parts[1:] {
		if parts[0].Form == "AND" {
			parts = append(parts, parts[0].Operands...)
			continue
		}
		reader := &ruleReader{facts: f, table: t, relation: r}
		rows, err := reader.rowsWhere(parts[0], verdict{is: true})
		if err == nil && len(rows) == 1 && !slices.ContainsFunc(reader.texts, func(c *record.Collation) bool { return c != nil }) {
			tests = append(tests, rows[0]...)
		}
	}
	for i, test := range tests {
		if r.Table.Columns[test.Column].Type == record.Bool && test.Operator == record.NotIn && len(test.Values) == 1 {
			tests[i].Operator, tests[i].Values = record.In, [][]byte{{1 - test.Values[0][0]}}
		}
	}
	if tests == nil {
		return nil
	}
	return record.Condition{tests}
}
