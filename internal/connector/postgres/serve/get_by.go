package serve

import (
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/record"
)

// lookUp makes q the statement of a get by a rule. It has the rule's condition, without which a partial index is not used.
func lookUp(q *store.Query, lookup *record.Lookup) error {
	r, terms := q.Returns.Relation, []string{"true"}
	for _, i := range lookup.Rule.Columns {
		v := lookup.Values[i]
		if v.State != record.Present {
			terms = append(terms, store.BaseColumn("t", r.Columns[i])+" IS NULL")
			continue
		}
		parameter, err := q.Bind(r.Columns[i], v)
		if err != nil {
			return err
		}
		if terms = append(terms, comparison(r.Columns[i], "=", parameter)); r.Columns[i].Loose {
			terms = append(terms, store.SameText(store.BaseColumn("t", r.Columns[i]), parameter))
		}
	}
	var cases []string
	for _, tests := range lookup.Rule.Where {
		passed := []string{"true"}
		for _, test := range tests {
			term, err := bindTest(q, test)
			if passed = append(passed, term); err != nil {
				return err
			}
		}
		cases = append(cases, strings.Join(passed, " AND "))
	}
	if lookup.Rule.Where != nil {
		terms = append(terms, "("+strings.Join(append(cases, "false"), " OR ")+")")
	}
	q.SQL = fmt.Sprintf("SELECT %s FROM %s AS t WHERE %s", q.Returns.List(), r.SQL, strings.Join(terms, " AND "))
	return nil
}

// comparison returns one of a column of the table named t, by the server's own operator. A target keeps no rule that needs another.
func comparison(column catalog.Column, operator, value string) string {
	return fmt.Sprintf("%s OPERATOR(pg_catalog.%s) %s", store.BaseColumn("t", column), operator, value)
}

func bindTest(q *store.Query, test record.Test) (string, error) {
	column := q.Returns.Columns[test.Column]
	operator, joint, terms := string(test.Operator), " OR ", []string{"false"}
	switch test.Operator {
	case record.IsNull:
		return store.BaseColumn("t", column) + " IS NULL", nil
	case record.In:
		operator = "="
	case record.NotIn:
		operator, joint, terms = "<>", " AND ", []string{store.BaseColumn("t", column) + " IS NOT NULL"}
	}
	for _, constant := range test.Values {
		parameter, err := q.Bind(column, record.ValueOf(constant))
		if err != nil {
			return "", err
		}
		terms = append(terms, comparison(column, operator, parameter))
	}
	return "(" + strings.Join(terms, joint) + ")", nil
}
