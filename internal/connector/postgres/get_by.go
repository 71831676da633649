package postgres

import (
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/record"
)

// lookUp makes q the statement of a get by a rule. It has the rule's condition, without which a partial index is not used.
func (q *query) lookUp(lookup *record.Lookup) error {
	r, terms := q.returns.Relation, []string{"true"}
	for _, i := range lookup.Rule.Columns {
		v := lookup.Values[i]
		if v.State != record.Present {
			terms = append(terms, baseColumn("t", r.Columns[i])+" IS NULL")
			continue
		}
		parameter, err := q.bind(r.Columns[i], v)
		if err != nil {
			return err
		}
		terms = append(terms, equals(r, i, parameter))
	}
	var cases []string
	for _, tests := range lookup.Rule.Where {
		passed := []string{"true"}
		for _, test := range tests {
			term, err := q.bindTest(test)
			if passed = append(passed, term); err != nil {
				return err
			}
		}
		cases = append(cases, strings.Join(passed, " AND "))
	}
	if lookup.Rule.Where != nil {
		terms = append(terms, "("+strings.Join(append(cases, "false"), " OR ")+")")
	}
	q.sql = fmt.Sprintf("SELECT %s FROM %s AS t WHERE %s", q.returns.list(), r.SQL, strings.Join(terms, " AND "))
	return nil
}

// equals returns the condition that the table named t has exactly this value in a column.
func equals(r *catalog.Relation, i int, value string) string {
	column := baseColumn("t", r.Columns[i])
	if r.Columns[i].Loose {
		return fmt.Sprintf(`%[1]s = %[2]s AND pg_catalog.concat(%[1]s) COLLATE "C" = pg_catalog.concat(%[2]s)`, column, value)
	}
	return column + " = " + value
}

func (q *query) bindTest(test record.Test) (string, error) {
	r := q.returns.Relation
	column, constants := baseColumn("t", r.Columns[test.Column]), make([]string, len(test.Values))
	for i, constant := range test.Values {
		var err error
		if constants[i], err = q.bind(r.Columns[test.Column], record.ValueOf(constant)); err != nil {
			return "", err
		}
	}
	switch {
	case test.Operator == record.IsNull:
		return column + " IS NULL", nil
	case len(constants) > 0:
		return fmt.Sprintf("%s %s (%s)", column, test.Operator, list(constants)), nil
	case test.Operator == record.NotIn:
		return column + " IS NOT NULL", nil
	}
	return "false", nil
}
