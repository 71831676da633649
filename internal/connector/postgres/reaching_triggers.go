package postgres

import (
	"context"
	_ "embed" // for the query
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
)

//go:embed sql/reaching_triggers.sql
var reachingTriggersQuery string

// reachingTriggers finds those that would fail every write of a table that stays, once the migration's tables are closed.
func (s *Side) reachingTriggers(ctx context.Context, tables map[uint32]*catalog.Relation) ([]side.Problem, error) {
	return s.risked.get(ctx, s.state, "triggers", func() ([]side.Problem, error) {
		rows, _ := s.pools.control.Query(ctx, fmt.Sprintf(reachingTriggersQuery, state.MovedTables), slices.Collect(maps.Keys(tables)))
		return pgx.CollectRows(rows, func(row pgx.CollectableRow) (side.Problem, error) {
			var schema, table, trigger, used string
			err := row.Scan(&schema, &table, &trigger, &used)
			table = catalog.Name(schema, table)
			return side.Problem{
				Text: fmt.Sprintf("the trigger or rule %q on %s uses %s, so writes to %[2]s in PostgreSQL would fail while %[3]s is closed there", trigger, table, inPublic.ReplaceAllString(used, "")),
				Fix:  "migrate both tables, or change the trigger", Lacks: table, Lost: table + "." + trigger + ".crossing",
			}, err
		})
	})
}
