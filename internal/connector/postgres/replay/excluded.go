package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/confine"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Scans, lookups and the log give null for an excluded column. Replay fills it in
// again before it writes a row, so that no statement of its has to tell it from the others.

func excludedColumns(t *record.Table) (columns []int) {
	for i, c := range t.Columns {
		if c.Excluded && !c.Generated {
			columns = append(columns, i)
		}
	}
	return columns
}

// withExcluded gives each whole row what its excluded columns now hold, or their defaults if it is new.
// Only the batch's own lane writes these keys, so they stay as they are until it commits.
func (s *Receiver) withExcluded(ctx context.Context, changes []side.Change) ([]side.Change, error) {
	byTable := map[*record.Table][]int{}
	for _, t := range s.Config.Tables {
		if len(excludedColumns(t)) > 0 {
			byTable[t] = nil
		}
	}
	if len(byTable) == 0 {
		return changes, nil
	}
	changes = slices.Clone(changes)
	deleted := map[side.RowID]bool{} // a table with every version has its deletes in the batch
	for i, change := range changes {
		switch places, excludes := byTable[change.Table]; {
		case !excludes:
		case change.Kind == side.Delete:
			deleted[side.IDOf(change.Table, change.Key)] = true
		case change.Kind == side.Put && change.Row != nil:
			changes[i].Anew = change.Anew || deleted[side.IDOf(change.Table, change.Key)]
			byTable[change.Table] = append(places, i)
		}
	}
	var rejected side.RejectedError
	for t, places := range byTable {
		if len(places) == 0 { // the table may be halted, and no longer fit
			continue
		}
		r, err := s.Relation(ctx, t)
		if err == nil {
			r, err = r.Refreshed(ctx, s.Pools.Replay)
		}
		if err == nil {
			_, err = store.Bisect(places, func(places []int) error { return s.fillExcluded(ctx, r, changes, places) }, func(i int, err error) bool {
				rejected.Rows = append(rejected.Rows, side.Rejection{Table: t, Key: changes[i].Key, Reason: err.Error()})
				return len(rejected.Rows) < maxRejections
			})
		}
		if err != nil {
			return nil, err
		}
	}
	if len(rejected.Rows) > 0 {
		return nil, &rejected
	}
	return changes, nil
}

func (s *Receiver) fillExcluded(ctx context.Context, r *catalog.Relation, changes []side.Change, places []int) error {
	columns, next := excludedColumns(r.Table), 0
	q := store.Query{Table: r.Table.Name, Returns: store.Projection{Relation: r, Chosen: columns}.Restyled(), Take: func(stored record.Row) error {
		change := &changes[places[next]]
		values, kept := change.Row.Values(nil, len(r.Columns)), stored.Values(nil, len(r.Columns))
		for _, i := range columns {
			values[i] = kept[i]
		}
		change.Row, next = record.NewRow(values...), next+1
		return nil
	}}
	keys := make([]record.Key, len(places))
	var order, anew value.Vector
	for n, i := range places {
		keys[n] = changes[i].Key
		anew, _ = anew.Append(value.Codec{Type: record.Bool}, record.BoolValue(changes[i].Anew))
		order, _ = order.Append(value.Codec{Type: record.Int64}, record.IntValue(int64(n)))
	}
	from, given := q.BindVectors(r, append(slices.Clone(r.Table.Key), r.Table.Key[0], r.Table.Key[0]), append(store.KeyVectors(r, keys), order, anew))
	var filled []string
	for _, i := range columns {
		c := r.Columns[i]
		filled = append(filled, fmt.Sprintf("CASE WHEN t.ctid IS NULL THEN (%s)::%s::%s ELSE t.%s::%[3]s END AS %[4]s", cmp.Or(c.Default, "NULL"), r.Table.Columns[i].Native, c.BaseSQL, c.SQL))
	}
	q.SQL = fmt.Sprintf("SELECT %s FROM (SELECT %s AS tidemark_place, %s FROM %s LEFT JOIN %s AS t ON %s AND NOT %s OFFSET 0) AS t ORDER BY tidemark_place",
		q.Returns.List(), value.FromText(fmt.Sprint("u.c", len(r.Key)), "bigint"), store.List(filled), from, r.SQL, store.KeyJoins(r, given),
		value.FromText(fmt.Sprint("u.c", len(r.Key)+1), "boolean"))
	conn, err := s.Pools.Replay.Acquire(ctx)
	if err != nil {
		return err
	}
	defer conn.Release()
	q.Within.Table = r.SQL
	if q.Within.Owner, err = confine.Owner(ctx, conn, r.OID, true); err != nil {
		return err
	} else if !s.Confines(r.Table) {
		q.Within = store.Confinement{}
	}
	return store.Run(ctx, conn, q)
}

// ExcludedProblems refuses a column that no row from the target could be given a value for.
func ExcludedProblems(relations map[string]*catalog.Relation) (problems []side.Problem) {
	for name, r := range relations {
		for _, i := range excludedColumns(r.Table) {
			if c := r.Columns[i]; c.ToAllowNull != "" && c.Default == "" {
				problems = append(problems, side.Problem{
					Table: name, Text: fmt.Sprintf("column %q is excluded, NOT NULL and has no default, so no row made on the target could come back", r.Table.Columns[i].Name),
					Fix: fmt.Sprintf("ALTER TABLE %s ALTER %s %s; -- or give it a default", r.SQL, c.SQL, c.ToAllowNull),
				})
			}
		}
	}
	return problems
}
