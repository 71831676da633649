// Package standby finds the hot standbys of the primary that can take work off it.
//
// Nothing is kept on a standby: whoever meets a failure there says so, and uses
// another server. A Finder is safe for concurrent use.
package standby

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
)

const (
	// patience is how long a standby gets to connect, and to catch up.
	patience = 2 * time.Second
	pollGap  = 10 * time.Millisecond
	// A beat has only just been written, so the first look seldom finds it.
	beatPollGap = 2 * time.Millisecond
)

var errStranger = errors.New("it is not a standby of this primary")

// Server is a standby.
type Server struct {
	Address string
	Pool    *pgxpool.Pool
	// system is the id that it must share with the primary.
	system int64
	// reads counts this process's reads that are under way or waiting there.
	reads atomic.Int64
}

// Await returns once a connection's server has replayed the log up to a place.
func (s *Server) Await(ctx context.Context, conn *pgxpool.Conn, place pglogrepl.LSN) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := state.Poll(ctx, pollGap, func() (reached bool, err error) {
		var recovers, related bool
		err = conn.QueryRow(ctx, `
			SELECT (pg_last_wal_replay_lsn() - '0/0' >= $1::int8::numeric) IS TRUE, pg_is_in_recovery(), system_identifier = $2 FROM pg_control_system()`,
			int64(place), s.system).Scan(&reached, &recovers, &related)
		if err == nil && !related {
			err = errStranger
		} else if err == nil && !recovers {
			err = pgconn.ErrPrimaryConnection
		}
		return reached, err
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return errors.New("it lags by over 2 s")
	}
	return err
}

// Ask runs a query with one argument and one result, unless the server is slow to answer or is of another system.
func (s *Server) Ask(ctx context.Context, query string, argument, result any) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return s.Pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		if err := s.Await(ctx, conn, 0); err != nil {
			return err
		}
		return conn.QueryRow(ctx, query, argument).Scan(result)
	})
}

// Follows returns once a connection's server has replayed something that the primary writes now, which proves that all that has
// been read there came from the primary. A place in the log does not: one that has forked off has other commits in the same places.
func (s *Server) Follows(ctx context.Context, conn *pgxpool.Conn, primary state.State) error {
	beat, err := primary.Beat(ctx)
	if err != nil {
		return err
	}
	var seen int64
	waitCtx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err = state.Poll(waitCtx, beatPollGap, func() (bool, error) {
		err := conn.QueryRow(waitCtx, state.LatestBeat).Scan(&seen)
		return seen >= beat, err
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return errors.New("it lags by over 2 s, or follows another server")
	}
	// A later beat is another process's, or else that of a former primary whose clock was ahead.
	if err == nil && seen > beat {
		err = primary.Pool.QueryRow(ctx, state.LatestBeat).Scan(&beat)
	}
	if err == nil && seen > beat {
		return errStranger
	}
	return err
}
