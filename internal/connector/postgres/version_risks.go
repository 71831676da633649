package postgres

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/confine"
	"github.com/tidemark/tidemark/internal/connector/postgres/read"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// unloggedColumns names the columns whose value the log may leave out of an update: first those that can be stored out of line,
// and then the generated ones, each with whether the migration's user may call the functions that its expression names.
const unloggedColumns = `
	SELECT ARRAY(SELECT DISTINCT attname::text FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
	             WHERE coalesce(pg_partition_root(c.oid), c.oid)::oid = $1 AND reltoastrelid <> 0 AND relreplident <> 'f'
	               AND attstorage <> 'p' AND attgenerated = ''
	               AND (atttypid <> ALL ('{numeric,varchar,bpchar}'::regtype[]) OR atttypmod < 0 OR CASE WHEN atttypid = 'numeric'::regtype
	                    THEN atttypmod >> 16 > 30 ELSE atttypmod - 4 > 5 END)),
	       (SELECT coalesce(jsonb_object_agg(attname, NOT EXISTS (
	                   SELECT FROM pg_attrdef d JOIN pg_depend ON (classid, objid, refclassid) = (d.tableoid, d.oid, 'pg_proc'::regclass)
	                   WHERE (adrelid, adnum) = (attrelid, attnum) AND CASE WHEN refclassid = 'pg_proc'::regclass THEN NOT has_function_privilege(refobjid, 'EXECUTE') END)), '{}')
	        FROM pg_attribute WHERE attrelid = $1 AND NOT attisdropped AND (attgenerated = 'v' OR attgenerated = 's' AND current_setting('server_version_num')::int < 180000))`

// versionRisks lists the tables with every version whose versions may not all arrive as they were.
func (s *Side) versionRisks(ctx context.Context, tables map[uint32]*catalog.Relation) ([]side.Problem, error) {
	return s.Risked.Get(ctx, s.State, "versions", func() ([]side.Problem, error) { return s.findVersionRisks(ctx, tables) })
}

func (s *Side) findVersionRisks(ctx context.Context, tables map[uint32]*catalog.Relation) (risks []side.Problem, _ error) {
	for _, oid := range slices.Sorted(maps.Keys(tables)) {
		if r := tables[oid]; r.Table.EveryVersion {
			more, err := s.versionRisksOf(ctx, r)
			if err != nil {
				return nil, err
			}
			risks = append(risks, more...)
			if t := r.Table; t.MayCollide() && !s.Config.Placement.OneLane(t, t.Collided()) { // only in a migration that an earlier release began
				risks = append(risks, side.Problem{
					Table: t.Name, Lost: t.Name + ".lanes", Fix: "run `" + human.Command("recopy", t.Name) + "`, which gives it one lane",
					Text: fmt.Sprintf("every_version may skip a version of %s when a unique value passes between its rows, because its first such rule came when it had many lanes", t.Name),
				})
			}
		}
	}
	return risks, nil
}

func (s *Side) versionRisksOf(ctx context.Context, r *catalog.Relation) (risks []side.Problem, _ error) {
	var large []string
	var callable map[string]bool
	if err := s.Pools.Control.QueryRow(ctx, unloggedColumns, r.OID).Scan(&large, &callable); err != nil {
		return nil, err
	}
	t := r.Table
	omitted := func(name string) bool { return r.Place(name) < 0 || t.Columns[r.Place(name)].Excluded }
	large = slices.DeleteFunc(large, func(name string) bool { return omitted(name) || slices.Contains(t.Key, r.Place(name)) })
	if len(large) > 0 {
		risks = append(risks, side.Problem{
			Table: t.Name, Lost: t.Name + ".large_values",
			Text: fmt.Sprintf("every_version may skip a version of a row of %s whose key changes, because the log leaves out a large value of %s", t.Name, store.List(large)),
			Fix:  "give the table and its partitions REPLICA IDENTITY FULL, if it has a primary key and no virtual column",
		})
	}
	if len(callable) == 0 {
		return risks, nil
	}
	rows, _ := s.Pools.Replay.Query(ctx, read.GenerationsQuery, r.OID)
	generations, err := pgx.CollectRows(rows, pgx.RowToStructByPos[read.Generation])
	if err != nil {
		return nil, err
	}
	for _, g := range generations {
		mayCall, unlogged := callable[g.Column]
		if !unlogged || omitted(g.Column) {
			continue
		}
		if mayCall {
			if mayCall, err = s.canCompute(ctx, r, g); err != nil {
				return nil, err
			}
		}
		var cause, fix string
		harm := "give a version a later value of"
		switch {
		case slices.ContainsFunc(g.Inputs, omitted):
			cause, fix = "one of its inputs is excluded", "exclude the column too"
		case !mayCall:
			harm = "halt replay over"
			cause, fix = "the migration's user cannot run its expression", "grant that user EXECUTE on the functions that it calls, and USAGE on their schemas"
		case len(g.Inputs) > 1 && slices.ContainsFunc(g.Inputs, func(name string) bool { return slices.Contains(large, name) }):
			cause, fix = "it leaves out a large input that stays as it was", "exclude the column, or if it is stored, give the table REPLICA IDENTITY FULL"
		default:
			continue
		}
		risks = append(risks, side.Problem{
			Table: t.Name, Lost: t.Name + "." + g.Column + ".versions", Fix: fix,
			Text: fmt.Sprintf("every_version may %s the generated column %s.%s, because the log lacks the column and %s", harm, t.Name, g.Column, cause),
		})
	}
	return risks, nil
}

// canCompute tries an expression on one of the table's rows, or on nulls, since no catalog shows what a function goes on to call.
func (s *Side) canCompute(ctx context.Context, r *catalog.Relation, g read.Generation) (bool, error) {
	err := s.Pools.Replay.AcquireFunc(ctx, func(conn *pgxpool.Conn) (err error) {
		q := store.Query{SQL: fmt.Sprintf("SELECT %s FROM (SELECT) AS one LEFT JOIN (SELECT * FROM %s AS t LIMIT 1) AS t ON true", g.Expression, r.SQL)}
		if q.Within, err = store.ConfinementOf(ctx, conn, r); err != nil {
			return err
		}
		q.Within.Table = r.SQL
		return store.Run(ctx, conn, q)
	})
	if store.IsBadValue(err) || confine.MetFence(ctx, s.Pools.Control, err) {
		return true, nil
	}
	if state.Transient(err) {
		return true, err
	}
	return state.Code(err)[:2] != "42", nil // any other error is that of the values
}
