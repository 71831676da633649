// Package primary decides which of a URL's hosts is the primary, and keeps every connection on that one.
//
// That a server is not in recovery proves nothing: a former primary says the same when it is merely started again.
// So every host is asked, and a primary is used only if no later one has ever been seen, and no other answers
// that has yet to be ruled out. A Finder is safe for concurrent use.
package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// The other hosts are asked every watchGap, and the primary's own address every thoroughTurns times, since it may come to lead elsewhere.
	watchGap      = 250 * time.Millisecond
	thoroughTurns = 20
	// A process that has not asked for staleTime has been paused, and asks before it uses a connection.
	staleTime = 2 * time.Second
	termKey   = "term"
)

// ErrDisputed says that a server which takes writes may not be the one that the application uses.
var ErrDisputed = errors.New("it is in doubt which PostgreSQL server is the primary")

var errChanged = errors.New("the PostgreSQL primary has changed")

// Finder finds the primary of one URL.
type Finder struct {
	config *pgconn.Config
	hosts  []*host
	// name stands for the hosts. A copy of the database at another URL has reigns of its own.
	name    string
	reigns  side.Reigns
	watches bool
	// closer is reigns if that is one, and former is the address of the former primary that it wants, if any.
	closer side.FormerCloser
	former string

	life    context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu       sync.Mutex
	surveyed time.Time
	// answered is closed and replaced whenever an errand ends.
	answered chan struct{}
	// chosen is nil while there is no primary to use.
	chosen *server
	term   *term
}

// term is the time for which one run of one server is the primary beyond doubt.
type term struct {
	context.Context
	end context.CancelCauseFunc
	of  sighting
}

// NewFinder returns a Finder that connects as config says. It watches a URL of several hosts, and
// any that serves the application, whose busy connections would otherwise never learn of a failover.
func NewFinder(config *pgconn.Config, reigns side.Reigns, serves bool) *Finder {
	f := &Finder{config: config.Copy(), reigns: reigns, answered: make(chan struct{})}
	f.config.ValidateConnect, f.config.AfterConnect = nil, nil
	if f.closer, _ = reigns.(side.FormerCloser); f.closer != nil {
		f.former = f.closer.WantsFormer()
	}
	f.hosts = hostsOf(f.config)
	var names []string
	for _, h := range f.hosts {
		names = append(names, fmt.Sprint(h.ways[0].Host, ":", h.ways[0].Port))
	}
	slices.Sort(names)
	f.name = fmt.Sprint(names)
	f.life, f.stop = context.WithCancel(context.Background())
	if f.watches = serves || len(f.hosts) > 1; f.watches {
		f.running.Go(f.watch)
	}
	return f
}

func (f *Finder) watch() {
	for turn := 1; retry.Sleep(f.life, watchGap) == nil; turn++ {
		_, _ = f.survey(f.life, turn%thoroughTurns == 0) // Whoever needs a connection gets the error.
	}
}

// Close stops watching.
func (f *Finder) Close() {
	f.mu.Lock()
	f.stop()
	f.mu.Unlock()
	f.running.Wait()
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range f.servers() {
		s.hangUp(f.life)
		s.bell.remove(f.life)
	}
}

// latest notes a reign of a server's system, and returns the latest that is known.
func (f *Finder) latest(seen sighting, reign uint64) (latest uint64, informed bool) {
	return f.reigns.Raise(int(xxh3.HashString(fmt.Sprint(f.name, seen.system))>>1), reign)
}

// outlived reports whether a later primary than this one has been seen.
func (f *Finder) outlived(seen sighting) bool {
	latest, _ := f.latest(seen, 0)
	return seen.reign()|followed < latest
}

// disputed notes a reign that began while an earlier primary went on, and returns the latest such. That the earlier one then stops settles nothing.
func (f *Finder) disputed(seen sighting, reign uint64) uint64 {
	latest, _ := f.reigns.Raise(int(xxh3.HashString(fmt.Sprint(f.name, seen.system, " disputed"))>>1), reign)
	return latest
}

// judge returns the primary by what the servers last said. Doubt, or another primary, ends the term.
func (f *Finder) judge() (chosen *server, err error) {
	chosen, err = f.elect()
	if f.chosen = chosen; f.term != nil && errors.Is(err, ErrDisputed) {
		f.term.end(err)
	}
	if err != nil || f.term != nil && f.term.Err() == nil && f.term.of == chosen.seen {
		return chosen, err
	}
	if f.term != nil {
		f.term.end(errChanged)
	}
	f.latest(chosen.seen, chosen.seen.reign()|followed)
	f.term = &term{of: chosen.seen}
	f.term.Context, f.term.end = context.WithCancelCause(context.Background())
	return chosen, nil
}

func (f *Finder) elect() (*server, error) {
	var primaries []*server
	var failures []error
	var claim uint64
	allAnswer := true
	for _, h := range f.hosts {
		failures, allAnswer = append(failures, h.err), allAnswer && len(h.servers) > 0
	}
	for _, s := range f.servers() {
		if s.seen == (sighting{}) {
			failures, allAnswer = append(failures, s.err), false
		} else if f.latest(s.seen, s.seen.reign()); s.seen.primary {
			primaries, claim = append(primaries, s), max(claim, s.seen.claim)
		} else {
			failures = append(failures, fmt.Errorf("%s is a standby", s.address))
		}
	}
	for _, s := range primaries {
		switch {
		case f.closer == nil || !f.outlived(s.seen):
		case f.former == "":
			f.closer.MetFormer(s.address)
		case f.former == s.address:
			return s, nil
		}
	}
	switch {
	case f.former != "":
		return nil, side.ErrNoFormer
	case len(primaries) == 0:
		return nil, errors.Join(errors.New("no host in the PostgreSQL URL answers as a primary"), errors.Join(failures...))
	}
	contenders := slices.DeleteFunc(slices.Clone(primaries), func(s *server) bool {
		latest, _ := f.latest(s.seen, 0)
		return s.seen.claim < claim || latest&followed != 0 && f.disputed(s.seen, 0) < latest && s.seen.reign()|followed < latest
	})
	first := append(contenders, primaries...)[0]
	latest, informed := f.latest(first.seen, 0)
	rival := slices.IndexFunc(contenders, func(s *server) bool { return s.seen != first.seen })
	switch {
	case rival >= 0:
		if other := contenders[rival]; first.latest.After(other.since) && other.latest.After(first.since) {
			f.disputed(first.seen, max(first.seen.reign(), other.seen.reign())|followed)
		}
		return nil, twoPrimaries(first, contenders[rival], latest)
	case f.outlived(first.seen):
		return nil, deposed(first, latest)
	case !informed && !allAnswer:
		return nil, fmt.Errorf("%w: a host in the URL does not answer, and no control node has yet said whether it has taken over", ErrDisputed)
	}
	return first, nil
}

// Bind has a pool connect only to the primary, and drop its connections when that one's term ends.
func (f *Finder) Bind(config *pgxpool.Config) {
	config.BeforeConnect = f.aim
	config.PrepareConn = func(ctx context.Context, conn *pgx.Conn) (bool, error) {
		f.mu.Lock()
		stale := f.watches && time.Since(f.surveyed) > staleTime
		f.mu.Unlock()
		if stale {
			_, _ = f.survey(ctx, false) // Doubt ends the term.
		}
		t, _ := conn.PgConn().CustomData()[termKey].(*term)
		if f.former == "" && f.outlived(t.of) { // another process has seen further
			t.end(errChanged)
		}
		return t.Err() == nil, nil
	}
}

func (f *Finder) aim(ctx context.Context, config *pgx.ConnConfig) error {
	s, err := f.survey(ctx, false)
	f.mu.Lock()
	lone := f.lone()
	f.mu.Unlock()
	if lone != nil {
		s = lone
	} else if err != nil { // the server that was left out may be the one that has changed
		if s, err = f.survey(ctx, true); err != nil {
			return err
		}
	}
	s.aim(&config.Config)
	config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error { return f.admit(ctx, s, conn) }
	return nil
}

// admit fails unless a new connection has reached the primary.
func (f *Finder) admit(ctx context.Context, s *server, conn *pgconn.PgConn) error {
	asked := time.Now()
	seen, err := sight(ctx, conn)
	if err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	s.note(seen, asked)
	if chosen, err := f.judge(); err != nil {
		return err
	} else if chosen.seen != seen {
		return errChanged
	}
	conn.CustomData()[termKey] = f.term
	return nil
}

// Connect opens a connection such as a pool has, for the caller to keep. It lets adjust change the configuration first.
func Connect(ctx context.Context, pool *pgxpool.Pool, adjust func(*pgx.ConnConfig)) (*pgx.Conn, error) {
	config := pool.Config()
	if config.BeforeConnect != nil {
		if err := config.BeforeConnect(ctx, config.ConnConfig); err != nil {
			return nil, err
		}
	}
	adjust(config.ConnConfig)
	return pgx.ConnectConfig(ctx, config.ConnConfig)
}

// Term returns a context that ends, with the cause, once the server that a bound pool now reaches is no longer the primary beyond doubt.
func Term(ctx context.Context, pool *pgxpool.Pool) (t context.Context, err error) {
	err = pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		t, _ = conn.Conn().PgConn().CustomData()[termKey].(*term)
		return nil
	})
	return t, err
}

// Confirm asks the other hosts now, and fails if the primary is in doubt. The standbys are servers that the URL
// need not list. Tidemark never follows those, but the application may have.
func (f *Finder) Confirm(ctx context.Context, standbys map[string]*pgconn.Config) error {
	f.mu.Lock()
	unsettled := f.chosen == nil
	f.mu.Unlock()
	chosen, err := f.survey(ctx, unsettled || standbys != nil)
	if err != nil {
		return err
	}
	f.mu.Lock()
	own := &server{address: chosen.address, seen: f.term.of}
	// One that has been ruled out may have been down for only a moment, with the application still on it.
	for _, s := range f.servers() {
		if s.seen.primary && s.seen != own.seen && s.seen.claim >= own.seen.claim {
			err = twoPrimaries(s, own, 0)
		}
	}
	var others []*server
	for address := range standbys {
		if !slices.ContainsFunc(f.servers(), func(s *server) bool { return s.address == address }) {
			others = append(others, &server{address: address})
		}
	}
	f.mu.Unlock()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return errors.Join(fanout.All(len(others), fanout.NoLimit, func(i int) error {
		other, config := others[i], standbys[others[i].address]
		config.ValidateConnect = nil
		if conn, err := pgconn.ConnectConfig(ctx, config); err == nil {
			defer conn.Close(ctx)
			other.seen, _ = sight(ctx, conn) // One that does not answer is no rival.
		}
		if other.seen.primary && other.seen.system == own.seen.system && other.seen.reign() > own.seen.reign() {
			return twoPrimaries(own, other, 0)
		}
		return nil
	})...)
}
