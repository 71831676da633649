package fence

import (
	"context"
	_ "embed"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/reach"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
)

//go:embed sql/reaching_triggers.sql
var reachingTriggersQuery string

// part is something of a table's that runs when the table is used.
type part struct {
	Schema, Table, Kind, Name string
	reach.Object
}

// ReachingTriggers finds the triggers, and all other parts of tables that stay, that would fail once the migration's tables are closed.
func (s *Keeper) ReachingTriggers(ctx context.Context, tables map[uint32]*catalog.Relation) ([]side.Problem, error) {
	return s.Risked.Get(ctx, s.State, "triggers", func() (risks []side.Problem, _ error) {
		moving := slices.Collect(maps.Keys(tables))
		rows, _ := s.Pools.Control.Query(ctx, fmt.Sprintf(reachingTriggersQuery, state.MovedTables), moving)
		parts, err := pgx.CollectRows(rows, pgx.RowToStructByPos[part])
		if len(parts) == 0 {
			return nil, err
		}
		graph, err := reach.Load(ctx, s.Pools.Control, moving)
		if err != nil {
			return nil, err
		}
		for _, p := range parts {
			for _, used := range graph.Used(p.Object, p.Schema) {
				risks = append(risks, p.risk(catalog.Name(used.Schema, used.Name)))
			}
		}
		return slices.Compact(risks), nil // each partition has its own copy of a part
	})
}

func (p part) risk(used string) side.Problem {
	table, harmed := catalog.Name(p.Schema, p.Table), "writes to"
	if p.Kind == "policy" {
		harmed = "reads and writes of"
	}
	return side.Problem{
		Text: fmt.Sprintf("the %s %q on %s uses %s, so %s %[3]s in PostgreSQL would fail while %[4]s is closed there", p.Kind, p.Name, table, used, harmed),
		Fix:  "migrate both tables, or change the " + p.Kind, Lacks: table, Lost: table + "." + p.Name + ".crossing",
	}
}
