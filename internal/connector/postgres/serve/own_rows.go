package serve

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var errOtherRows = fmt.Errorf("%w: a foreign key's action would change or delete rows that the transaction does not name, or track_counts is off and that cannot be ruled out", side.ErrInvalid)

// rowsChanged counts the rows that the session has updated or deleted and has yet to report, which it never does within a transaction.
// Unlike a query for the referring rows, it needs no right to their tables, and no policy hides one from it.
const rowsChanged = `(SELECT pg_catalog.sum(pg_catalog.pg_stat_get_xact_tuples_updated(oid) OPERATOR(pg_catalog.+) pg_catalog.pg_stat_get_xact_tuples_deleted(oid))
	FROM pg_catalog.pg_class WHERE relkind OPERATOR(pg_catalog.=) 'r' AND relnamespace::pg_catalog.regnamespace::pg_catalog.text OPERATOR(pg_catalog.<>) ALL ('{pg_catalog,` + state.Schema + `}'))`

// keepToOwnRows has the statements of a transaction that expects its rows fail if they change any other.
func (t *transaction) keepToOwnRows(ops []store.Query) []store.Query {
	own := 0
	for _, op := range t.Txn {
		if op.Kind != record.Insert && !onlyReads(op) {
			own++
		}
	}
	if own == 0 || !slices.ContainsFunc(t.Txn, func(op record.Op) bool { return op.Kind == record.Expect }) {
		return ops
	}
	const noted = "tidemark.rows_changed"
	before := store.Query{SQL: fmt.Sprintf("SELECT pg_catalog.set_config('%s', (%s OPERATOR(pg_catalog.+) %d)::pg_catalog.text, true)", noted, rowsChanged, own)}
	after := store.Query{IfAny: errOtherRows, SQL: fmt.Sprintf(
		"SELECT WHERE %s OPERATOR(pg_catalog.>) pg_catalog.current_setting('%s')::bigint OR NOT pg_catalog.current_setting('track_counts')::boolean", rowsChanged, noted)}
	return slices.Concat([]store.Query{before}, ops, []store.Query{after})
}
