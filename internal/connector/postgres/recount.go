package postgres

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var _ side.Recounter = (*Side)(nil)

// recountLane has the marks of a recount, apart from those of replay's lanes.
var recountLane = side.Lane{Stream: -1}

// Uncounted implements side.Recounter.
func (s *Side) Uncounted(ctx context.Context, t *record.Table) (uncounted bool, err error) {
	r, err := s.relation(ctx, t)
	if err != nil {
		return false, err
	}
	err = s.pools.control.QueryRow(ctx, "SELECT EXISTS (SELECT FROM _tidemark.tables WHERE root = $1::oid AND uncounted)", r.OID).Scan(&uncounted)
	if err != nil || !uncounted {
		return false, state.Translate(err)
	}
	table, err := s.replayedAs(ctx, t)
	return err == nil && len(table.counters) > 0, err
}

// Recount implements side.Recounter.
func (s *Side) Recount(ctx context.Context, t *record.Table, chunk side.Chunk) error {
	table, err := s.replayedAs(ctx, t)
	if err != nil {
		return err
	}
	var rows []side.Change
	for _, entry := range chunk.Entries {
		if entry.Row != nil {
			rows = append(rows, side.Change{Kind: side.Put, Table: t, Key: entry.Key, Row: entry.Row})
		}
	}
	queries, err := table.markSequences(recountLane, rows)
	if err != nil {
		return err
	}
	if chunk.Last {
		queries = append(queries, query{table: t.Name, sql: fmt.Sprintf("UPDATE _tidemark.tables SET uncounted = false WHERE root = %d::oid", table.OID)})
	} else if len(queries) == 0 {
		return nil
	}
	conn, err := s.pools.replay.Acquire(ctx)
	if err != nil {
		return err
	}
	defer conn.Release()
	return state.Translate(run(ctx, conn, queries...))
}
