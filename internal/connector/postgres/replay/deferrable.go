package replay

import (
	"context"
	_ "embed"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/record"
)

// PostgreSQL enforces a deferrable unique or exclusion constraint by a trigger, which does not fire in the replica role. So replay checks it.

const checkLockClass = 0x74696467

//go:embed sql/deferrable.sql
var deferrableQuery string

// deferrable is such a constraint. Its SQL names columns with no table.
type deferrable struct {
	Table                uint32
	Name                 string
	Excludes, NullsEqual bool
	Parts                []struct{ Column, SQL, Collation, Operator string }
	Condition            string
}

// loadDeferrable returns those of some tables, by table.
func (s *Receiver) loadDeferrable(ctx context.Context, tables []uint32) (map[uint32][]deferrable, error) {
	batch, byTable := &pgx.Batch{}, map[uint32][]deferrable{}
	batch.Queue("SELECT pg_catalog.set_config('search_path', 'pg_catalog', true)") // so that names are printed with their schemas
	batch.Queue(deferrableQuery, tables).Query(func(rows pgx.Rows) error {
		all, err := pgx.CollectRows(rows, pgx.RowToStructByPos[deferrable])
		for _, d := range all {
			byTable[d.Table] = append(byTable[d.Table], d)
		}
		return err
	})
	return byTable, s.Pools.Control.SendBatch(ctx, batch).Close()
}

// checkDeferrable returns the queries that fail if one of these keys' rows breaks a constraint.
// No lane sees another's rows before they commit, so the lanes take turns from their first check to their commit.
func (t *replayed) checkDeferrable(keys []record.Key) []store.Query {
	if len(t.deferrable) == 0 {
		return nil
	}
	queries := []store.Query{{SQL: fmt.Sprintf("SELECT pg_catalog.pg_advisory_xact_lock(%d, %d)", checkLockClass, int32(t.OID))}}
	for _, d := range t.deferrable {
		q := d.findConflict(t.Relation, keys)
		q.Within = t.within()
		queries = append(queries, q)
	}
	return queries
}

func (d deferrable) findConflict(r *catalog.Relation, keys []record.Key) store.Query {
	code := state.UniqueViolation
	if d.Excludes {
		code = store.ExclusionViolation
	}
	q := store.Query{Table: r.Table.Name, Returns: store.ProjectKey(r).Restyled(), Take: func(record.Row) error {
		return &store.BadValueError{Code: code, Reason: fmt.Sprintf("%s: constraint %q", store.BadValueReasons[code], d.Name)}
	}}
	from, values := q.BindKeys(r, keys)
	var own, conflicts []string
	for i, part := range d.Parts {
		value := "(" + part.SQL + ")"
		if column := r.Place(part.Column); column >= 0 {
			value += "::" + r.Columns[column].BaseSQL
		}
		term := "%[1]s %[2]s own.tidemark_%[3]d"
		if d.NullsEqual {
			term = "(" + term + " OR %[1]s IS NULL AND own.tidemark_%[3]d IS NULL)"
		}
		own = append(own, fmt.Sprintf("%s AS tidemark_%d", value+part.Collation, i))
		conflicts = append(conflicts, fmt.Sprintf(term, value+part.Collation, part.Operator, i))
	}
	// In each subquery, a column with no table is that subquery's. LIMIT keeps the planner from joining them.
	q.SQL = fmt.Sprintf(`
		SELECT %[1]s FROM %[2]s, LATERAL (SELECT %[8]s, t.tableoid, t.ctid, %[3]s FROM %[4]s AS t WHERE %[5]s AND %[6]s LIMIT 1) AS own, LATERAL (SELECT own.*) AS t
		WHERE EXISTS (SELECT FROM %[4]s AS other WHERE %[7]s AND %[6]s AND (other.tableoid, other.ctid) <> (own.tableoid, own.ctid) OFFSET 0) LIMIT 1`,
		q.Returns.List(), from, store.List(own), r.SQL, store.KeyJoins(r, values), d.Condition, strings.Join(conflicts, " AND "), store.ProjectKey(r).List())
	return q
}
