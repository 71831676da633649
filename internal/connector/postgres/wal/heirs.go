package wal

import (
	"context"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
)

// The server gives a failover slot's reader only what its heirs have: the standbys in synchronized_standby_slots. A query
// sees more, which a promotion takes back with nothing in the log to say so. So no query's answer is used before Kept.

// Kept ends a read that was begun within a primary's term. It returns a position after every
// commit that the read may have seen, once the heirs have that too, and fails if one is gone that the log waits for.
func Kept(ctx, term context.Context, pool *pgxpool.Pool) (side.Position, error) {
	end, failsOver, err := logEnd(ctx, pool)
	if err == nil && failsOver {
		err = state.Poll(ctx, visibilityPollGap, func() (bool, error) { return Slot{Pool: pool}.inherited(ctx, end) })
	}
	if err == nil { // Another primary's position says nothing of the read.
		err = context.Cause(term)
	}
	return Before(end), err
}

// inherited reports whether the heirs have the log up to a place, but for those that the slot's reader passes.
func (s Slot) inherited(ctx context.Context, end pglogrepl.LSN) (bool, error) {
	var gone, behind int
	err := s.Pool.QueryRow(ctx, "SELECT count(*) FILTER (WHERE gone), count(*) FROM "+awaitedStandbys+" WHERE coalesce(restart_lsn, '0/0') < $1::text::pg_lsn",
		end.String()).Scan(&gone, &behind)
	if err != nil || gone == 0 {
		return behind == 0, err
	}
	passing, err := s.passing(ctx)
	if err == nil && passing == passesNone {
		return false, s.heldBack(ctx)
	}
	return gone == behind, err
}
