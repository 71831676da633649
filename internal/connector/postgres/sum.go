package postgres

import (
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/record"
)

// overflowMark is read as a number when an add's sum is out of range, which fails. The server's own
// error for that sum is the one that it gives for an overflow in a check, an index or a trigger.
const overflowMark = "tidemark: the sum overflows"

// bindSum adds an add's amount, and returns the SQL for the column's new value.
// The mark is joined to the column so that the planner cannot evaluate it early.
func (q *query) bindSum(column catalog.Column, typ record.Type, delta record.Value) (string, error) {
	column.BaseSQL = "int8"
	amount, err := q.bind(column, delta)
	old := fmt.Sprintf("coalesce(t.%s, 0)::numeric", column.SQL)
	least, most := typ.IntRange()
	return fmt.Sprintf("CASE WHEN %[1]s + %[2]s BETWEEN %[3]d AND %[4]d THEN (%[1]s + %[2]s)::int8 ELSE ('%[5]s' || pg_catalog.left(%[1]s::text, 0))::int8 END",
		old, amount, least, most, overflowMark), err
}

func isOverflow(err error) bool {
	return state.Code(err) == state.InvalidText && strings.Contains(err.Error(), overflowMark)
}
