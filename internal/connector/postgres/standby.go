package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/standby"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/wal"
	"github.com/tidemark/tidemark/internal/core/side"
)

// onScanServer runs scan on a standby, if there is one that keeps up, and otherwise on the primary.
// It sees every commit up to asOf or, without that, every commit so far.
func (s *Side) onScanServer(ctx context.Context, asOf side.Positions, scan func(*pgxpool.Conn) error) error {
	server := s.pools.standbys.Choose(ctx)
	if server == nil {
		return s.pools.read.AcquireFunc(ctx, scan)
	}
	if len(asOf) == 0 {
		var err error
		if asOf, err = s.highWatermark(ctx); err != nil {
			return err
		}
	}
	var hungUp bool
	failure := server.Pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		err := server.Await(ctx, conn, pglogrepl.LSN(asOf[0].Commit+1))
		if err == nil {
			err = scan(conn)
		}
		if hungUp = conn.Conn().IsClosed(); err != nil || hungUp {
			return err
		}
		return s.vouch(ctx, server, conn)
	})
	if failure == nil && hungUp {
		failure = server.Pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return s.vouch(ctx, server, conn) })
	}
	if failure == nil || ctx.Err() != nil {
		return failure
	}
	s.pools.standbys.Failed(ctx, server, failure)
	return s.pools.read.AcquireFunc(ctx, scan)
}

// vouch fails unless all that has been read on a standby is the primary's. Outside a migration, only estimates are read.
func (s *Side) vouch(ctx context.Context, server *standby.Server, conn *pgxpool.Conn) error {
	if s.config.Migration == "" {
		return nil
	}
	return server.Follows(ctx, conn, state.State{Pool: s.pools.read})
}

// checkStandby says what the primary will have to do itself.
func (s *Side) checkStandby(ctx context.Context) []side.Problem {
	server, faults := s.pools.standbys.Survey(ctx)
	if server != nil {
		if err := wal.CanDecode(ctx, server); err != nil {
			return []side.Problem{{
				Text: fmt.Sprintf("the standby %s will serve the copy and the proof, but the primary will decode the log, at %s: %v", server.Address, decodingCost, err),
				Fix:  "from PostgreSQL 16 on, give the standby the primary's wal_level, a free replication slot and two free WAL senders", Warning: true,
			}}
		}
		return nil
	}
	problem := side.Problem{
		Text: fmt.Sprintf("there is no standby to use, so the primary will serve the copy and the proof, at %s, and decode the log, at %s", scanningCost, decodingCost),
		Fix:  "add a hot standby, which takes nearly all of that; if it has another port or is cascaded, name it in the URL as " + standby.Parameter + "=host:port", Warning: true,
	}
	for _, fault := range faults {
		problem.Text += "; " + fault.Error()
	}
	if slices.ContainsFunc(faults, func(err error) bool { return errors.Is(err, standby.ErrHidden) }) {
		problem.Fix = "GRANT pg_read_all_stats TO " + catalog.Quote(s.pools.control.Config().ConnConfig.User)
	}
	return []side.Problem{problem}
}

// What a primary pays, as docs/postgres.md has measured it.
const (
	scanningCost = "about 6 s of a core for each million rows"
	decodingCost = "about 8% of a core for each 1,000 commits a second"
)
