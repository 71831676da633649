package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/primary"
	"github.com/tidemark/tidemark/internal/connector/postgres/standby"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/wal"
	"github.com/tidemark/tidemark/internal/core/side"
)

// OnScanServer runs scan on a standby, if there is one that keeps up, and otherwise on the primary.
// It sees every commit up to asOf or, without that, every commit so far.
func (s *Store) OnScanServer(ctx context.Context, asOf side.Positions, scan func(*pgxpool.Conn) error) error {
	if done, err := s.onStandby(ctx, asOf, scan); done || err != nil {
		return err
	}
	return s.Pools.primaryTurns.run(ctx, scan)
}

// onStandby reports whether some standby has run scan.
func (s *Store) onStandby(ctx context.Context, asOf side.Positions, scan func(*pgxpool.Conn) error) (done bool, err error) {
	if !s.Pools.Standbys.Any(ctx) {
		return false, nil
	}
	if len(asOf) == 0 {
		head, err := wal.Head(ctx, s.Pools.Read)
		if err != nil {
			return false, err
		}
		asOf = side.Positions{0: head}
	}
	refused := false
	done = s.Pools.Standbys.Read(ctx, func(server *standby.Server) error {
		var hungUp bool
		failure := s.Pools.turnsOn(server).run(ctx, func(conn *pgxpool.Conn) error {
			err := server.Await(ctx, conn, pglogrepl.LSN(asOf[0].Commit+1))
			if err == nil {
				err = scan(conn)
			}
			if refused = aboutTheTable(err); refused {
				return nil
			}
			if hungUp = conn.Conn().IsClosed(); err != nil || hungUp {
				return err
			}
			return s.vouch(ctx, server, conn)
		})
		if failure == nil && hungUp {
			return server.Pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return s.vouch(ctx, server, conn) })
		}
		return failure
	})
	if refused { // only the primary's word may halt a table
		return true, s.Pools.primaryTurns.run(ctx, scan)
	}
	return done, ctx.Err()
}

// aboutTheTable reports whether any server would have failed a read so.
func aboutTheTable(err error) bool {
	return err != nil && (errors.Is(err, catalog.ErrChanged) || strings.HasPrefix(state.Code(err), "42") || side.Classify(ReadFailure("", err)) != side.Passing)
}

// vouch fails unless all that has been read on a standby is the primary's. Outside a migration, only estimates are read.
func (s *Store) vouch(ctx context.Context, server *standby.Server, conn *pgxpool.Conn) error {
	if s.Config.Migration == "" {
		return nil
	}
	return server.Follows(ctx, conn, state.State{Pool: s.Pools.Read})
}

// CheckStandby says what the primary will have to do itself.
func (s *Store) CheckStandby(ctx context.Context) []side.Problem {
	fit, faults := s.Pools.Standbys.Survey(ctx)
	if len(fit) > 0 {
		server := fit[0]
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
		problem.Fix = "GRANT pg_read_all_stats TO " + catalog.Quote(s.Pools.Control.Config().ConnConfig.User)
	}
	return []side.Problem{problem}
}

// What a primary pays, as measured in journal/figures-postgresql-to-mongodb.md.
const (
	scanningCost = "about 6 s of a core for each million rows"
	decodingCost = "about 8% of a core for each 1,000 commits a second"
)

// WriteKept calls write. If the server has failover standbys and write reports that something may be stored, it then waits until those have it.
func (s *Store) WriteKept(ctx context.Context, write func() (stored bool)) error {
	term, err := primary.Term(ctx, s.Pools.Replay)
	if err != nil || !write() {
		return err
	}
	var heirs string
	err = s.Pools.Replay.QueryRow(ctx, "SELECT pg_catalog.concat(pg_catalog.current_setting('synchronized_standby_slots', true))").Scan(&heirs)
	if err == nil && heirs != "" {
		_, err = wal.Kept(ctx, term, s.Pools.Read)
	}
	return cmp.Or(err, context.Cause(term))
}

// ReadKept implements side.Bookmarker, and always takes a watermark.
// It uses a connection of the reads, which may be many and must not hold up a switch.
func (s *Store) ReadKept(ctx context.Context, read func() error) (side.Positions, error) {
	term, err := primary.Term(ctx, s.Pools.Read)
	if err == nil {
		err = read()
	}
	if err != nil {
		return nil, err
	}
	high, err := wal.Kept(ctx, term, s.Pools.Read)
	return side.Positions{0: high}, err
}
