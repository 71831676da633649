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
		if terms = append(terms, comparison(r.Columns[i], "=", parameter)); r.Columns[i].Loose {
			terms = append(terms, sameText(baseColumn("t", r.Columns[i]), parameter))
		}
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

// comparison returns one of a column of the table named t, by the server's own operator. A target keeps no rule that needs another.
func comparison(column catalog.Column, operator, value string) string {
	return fmt.Sprintf("%s OPERATOR(pg_catalog.%s) %s", baseColumn("t", column), operator, value)
}

func (q *query) bindTest(test record.Test) (string, error) {
	column := q.returns.Columns[test.Column]
	operator, joint, terms := string(test.Operator), " OR ", []string{"false"}
	switch test.Operator {
	case record.IsNull:
		return baseColumn("t", column) + " IS NULL", nil
	case record.In:
		operator = "="
	case record.NotIn:
		operator, joint, terms = "<>", " AND ", []string{baseColumn("t", column) + " IS NOT NULL"}
	}
	for _, constant := range test.Values {
		parameter, err := q.bind(column, record.ValueOf(constant))
		if err != nil {
			return "", err
		}
		terms = append(terms, comparison(column, operator, parameter))
	}
	return "(" + strings.Join(terms, joint) + ")", nil
}
