package postgres

import (
	"context"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var _ side.Recounter = (*Side)(nil)

// These have the marks that no lane of replay makes.
var recountLane, deletedLane = side.Lane{Stream: -1}, side.Lane{Stream: -1, Index: 1}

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
	var rows []side.Change
	for _, entry := range chunk.Entries {
		if entry.Row != nil {
			rows = append(rows, side.Change{Kind: side.Put, Table: t, Key: entry.Key, Row: entry.Row})
		}
	}
	oid, err := s.markApart(ctx, t, recountLane, rows)
	if err == nil && chunk.Last {
		_, err = s.pools.control.Exec(ctx, "UPDATE _tidemark.tables SET uncounted = false WHERE root = $1::oid", oid)
	}
	return state.Translate(err)
}

// CountDeleted implements side.Recounter.
func (s *Side) CountDeleted(ctx context.Context, t *record.Table, deletions []side.Change) error {
	_, err := s.markApart(ctx, t, deletedLane, deletions)
	return state.Translate(err)
}

// markApart marks a table's sequences outside any batch, and returns its OID.
func (s *Side) markApart(ctx context.Context, t *record.Table, lane side.Lane, changes []side.Change) (uint32, error) {
	table, err := s.replayedAs(ctx, t)
	if err != nil {
		return 0, err
	}
	if len(table.counters) == 0 || len(changes) == 0 {
		return table.OID, nil
	}
	conn, err := s.pools.replay.Acquire(ctx)
	if err != nil {
		return 0, err
	}
	defer conn.Release()
	// A key that the table cannot hold is passed over, as by replay.
	_, err = bisect(changes, func(some []side.Change) error {
		queries, err := table.markSequences(lane, some)
		if err != nil || len(queries) == 0 {
			return err
		}
		return blamingRows(run(ctx, conn, queries...))
	}, func(side.Change, error) bool { return true })
	return table.OID, err
}
