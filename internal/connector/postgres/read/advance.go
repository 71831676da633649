package read

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
)

const (
	// drawsAtOnce take about half a second, after which the sequence's lock is tried again.
	drawsAtOnce = 1_000_000
	// mostDraws take about a minute.
	mostDraws = 100 * drawsAtOnce
	// lockTries is how often the lock is tried of a sequence that is further behind than that.
	lockTries = 5
)

// farSequences leaves to the seal those that it must lock anyway. One that cycles could wrap before the seal, which would take it round again.
const farSequences = `
	SELECT sequence::oid, last, goal FROM _tidemark.sequence_goals WHERE seqcache = 1 AND steps > CASE WHEN seqcycle THEN 1000000 ELSE 2000 END`

type sequenceGoal struct {
	Sequence   uint32
	Last, Goal int64
}

// Advance implements side.Noter.
func (s *Reader) Advance(ctx context.Context) (bool, error) { return s.AdvanceAll(ctx, farSequences) }

// AdvanceAll takes each sequence to the goal that a query gives it, and reports whether there were any.
func (s *Reader) AdvanceAll(ctx context.Context, goalsQuery string, args ...any) (bool, error) {
	rows, _ := s.Pools.Control.Query(ctx, goalsQuery, args...)
	goals, err := pgx.CollectRows(rows, pgx.RowToStructByPos[sequenceGoal])
	for i := 0; i < len(goals) && err == nil; i++ {
		err = s.advance(ctx, goals[i])
	}
	if err != nil {
		return false, fmt.Errorf("move the sequences: %w", state.Translate(err))
	}
	return len(goals) > 0, nil
}

// advance takes each stretch in a transaction of its own, so that a live table which shares the sequence waits for no other.
func (s *Reader) advance(ctx context.Context, g sequenceGoal) (err error) {
	for try, behind := 1, true; behind && err == nil; try++ {
		err = s.Pools.Control.QueryRow(ctx, `
			SELECT steps > 0 FROM _tidemark.raise_sequence($1::oid, $2, $3, $4) AS steps,
			LATERAL _tidemark.require_within($1::oid, $3, CASE WHEN $6 THEN steps END, $5)`,
			g.Sequence, g.Last, g.Goal, drawsAtOnce, mostDraws, try >= lockTries).Scan(&behind)
	}
	return err
}
