// Package standby finds a hot standby of the primary that can take work off it.
//
// Nothing is kept on a standby, and nothing depends on one: whoever meets a
// failure there says so, and uses the primary. A Finder is safe for concurrent use.
package standby

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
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
	// Searches come firstRest after a failure, and then at gaps that double up to longestRest.
	firstRest   = 10 * time.Second
	longestRest = 80 * time.Second
)

var errStranger = errors.New("it is not a standby of this primary")

// Server is a standby.
type Server struct {
	Address string
	Pool    *pgxpool.Pool
	// system is the id that it must share with the primary.
	system int64
}

// Await returns once a connection's server has replayed the log up to a place.
func (s *Server) Await(ctx context.Context, conn *pgxpool.Conn, place pglogrepl.LSN) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := state.Poll(ctx, pollGap, func() (reached bool, err error) {
		var follows bool
		err = conn.QueryRow(ctx, `
			SELECT (pg_last_wal_replay_lsn() - '0/0' >= $1::int8::numeric) IS TRUE, pg_is_in_recovery() AND system_identifier = $2 FROM pg_control_system()`,
			int64(place), s.system).Scan(&reached, &follows)
		if err == nil && !follows {
			err = errStranger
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

// Finder keeps one standby chosen, while there is one that is fit.
type Finder struct {
	search *search

	mu     sync.Mutex
	chosen *Server
	lone   bool
	// searched is closed when the first search ends, and is nil until that starts.
	searched  chan struct{}
	searching bool
	due       time.Time
	rest      time.Duration
	stop      context.CancelFunc
	running   sync.WaitGroup
}

// NewFinder returns a Finder of a primary's standbys, which it connects to as config says. The
// list has their addresses, as host:port,host:port. If it is empty they are looked for, and "none" means none.
func NewFinder(primary *pgxpool.Pool, config *pgxpool.Config, list string) (*Finder, error) {
	s, err := newSearch(primary, config, list)
	return &Finder{search: s, rest: firstRest, stop: func() {}}, err
}

// Choose returns the standby to use, or nil. Only its first callers wait for a search.
func (f *Finder) Choose(ctx context.Context) *Server {
	f.mu.Lock()
	if f.searched == nil {
		f.searched = make(chan struct{})
	}
	if f.chosen == nil && !f.searching && time.Now().After(f.due) {
		var background context.Context
		background, f.stop = context.WithCancel(context.WithoutCancel(ctx))
		f.searching = true
		f.running.Go(func() { f.searchOnce(background) })
	}
	searched := f.searched
	f.mu.Unlock()
	select {
	case <-searched:
	case <-ctx.Done():
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.chosen
}

// Lone reports whether the latest search found nothing even to try.
func (f *Finder) Lone() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.lone
}

func (f *Finder) searchOnce(ctx context.Context) {
	found, faults := f.search.run(ctx) // check prints the faults
	if found != nil {
		slog.InfoContext(ctx, "using a standby", "standby", found.Address)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.due.IsZero() {
		close(f.searched)
	}
	f.stop()
	f.lone = found == nil && len(faults) == 0
	f.chosen, f.searching, f.due = found, false, time.Now().Add(f.rest)
	if f.rest = min(2*f.rest, longestRest); found != nil {
		f.rest = firstRest
	}
}

// Failed has the primary do a standby's work for a while.
func (f *Finder) Failed(ctx context.Context, s *Server, why error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.chosen == s && ctx.Err() == nil {
		slog.WarnContext(ctx, "using the primary, because a standby failed or lags", "standby", s.Address, "error", why)
		f.chosen, f.due = nil, time.Now().Add(firstRest)
	}
}

// Survey searches at once. If it finds no standby, it says what was wrong with each that it tried.
func (f *Finder) Survey(ctx context.Context) (*Server, []error) { return f.search.run(ctx) }

// All returns every server that may be a standby, fit or not, and listed or not.
func (f *Finder) All(ctx context.Context) ([]*Server, error) {
	candidates, servers, faults := f.search.tryAll(ctx, true)
	if candidates == nil {
		return nil, errors.Join(faults...)
	}
	return slices.DeleteFunc(servers, func(s *Server) bool { return s == nil }), nil
}

// Known returns, by address, how to connect to each server that is listed as a standby or has been tried as one.
func (f *Finder) Known() map[string]*pgconn.Config { return f.search.known() }

// Close closes the connections to standbys.
func (f *Finder) Close() {
	f.mu.Lock()
	f.stop()
	f.mu.Unlock()
	f.running.Wait()
	f.search.close()
}
