package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	// Searches come firstRest after a failure, and then at gaps that double up to longestRest.
	firstRest   = time.Second
	longestRest = time.Minute
	// The log is decoded on the primary for decoderRest after a standby has failed at that.
	decoderRest = 10 * time.Second
)

// Finder knows which standbys are fit.
type Finder struct {
	search *search

	mu    sync.Mutex
	found findings
	// searched is closed when the first search ends, and is nil until that starts.
	searched  chan struct{}
	searching bool
	// The next search is due at rest after since.
	since       time.Time
	rest        time.Duration
	decodeAfter time.Time
	stop        context.CancelFunc
	running     sync.WaitGroup
}

// NewFinder returns a Finder of a primary's standbys, which it connects to as config says. The
// list has their addresses, as host:port,host:port. If it is empty they are looked for, and "none" means none.
func NewFinder(primary *pgxpool.Pool, config *pgxpool.Config, list string) (*Finder, error) {
	s, err := newSearch(primary, config, list)
	return &Finder{search: s, rest: longestRest / 8, stop: func() {}}, err
}

// current returns the latest findings, and begins a search if one is due. Only its first callers wait for that.
func (f *Finder) current(ctx context.Context) findings {
	f.mu.Lock()
	if f.searched == nil {
		f.searched = make(chan struct{})
	}
	if !f.searching && time.Since(f.since) > f.rest {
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
	return f.found
}

func (f *Finder) searchOnce(ctx context.Context) {
	found := f.search.run(ctx)
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range found.fit {
		if !slices.Contains(f.found.fit, s) {
			slog.InfoContext(ctx, "using a standby", "standby", s.Address)
		}
	}
	if f.since.IsZero() {
		close(f.searched)
	}
	f.stop()
	f.found, f.searching, f.since, f.rest = found, false, time.Now(), min(2*f.rest, longestRest)
}

// Read calls read on the least busy standby, and on the next for as long as it fails. It reports whether one call succeeded.
func (f *Finder) Read(ctx context.Context, read func(*Server) error) bool {
	untried := slices.Clone(f.current(ctx).fit)
	rand.Shuffle(len(untried), func(i, j int) { untried[i], untried[j] = untried[j], untried[i] })
	for len(untried) > 0 && ctx.Err() == nil {
		s := slices.MinFunc(untried, func(a, b *Server) int { return cmp.Compare(a.reads.Load(), b.reads.Load()) })
		s.reads.Add(1)
		err := read(s)
		if s.reads.Add(-1); err == nil {
			return true
		}
		f.drop(ctx, s, err)
		untried = without(untried, s)
	}
	return false
}

func without(servers []*Server, s *Server) []*Server {
	return slices.DeleteFunc(slices.Clone(servers), func(other *Server) bool { return other == s })
}

// drop gives a standby no more reads until a search finds it fit again.
func (f *Finder) drop(ctx context.Context, s *Server, why error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if slices.Contains(f.found.fit, s) && ctx.Err() == nil {
		slog.WarnContext(ctx, "a standby failed or lags", "standby", s.Address, "error", why)
		f.found = findings{fit: without(f.found.fit, s), faults: append(slices.Clip(f.found.faults), fmt.Errorf("%s: %w", s.Address, why))}
		f.since, f.rest = time.Now(), firstRest
	}
}

// Fit returns the standbys that the latest search found fit.
func (f *Finder) Fit(ctx context.Context) []*Server { return f.current(ctx).fit }

// Any reports whether some standby is fit.
func (f *Finder) Any(ctx context.Context) bool { return len(f.Fit(ctx)) > 0 }

// Lone reports whether the latest search found nothing even to try.
func (f *Finder) Lone() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.since.IsZero() && len(f.found.fit)+len(f.found.faults) == 0
}

// Decoder returns the standby to decode the log on, or nil.
func (f *Finder) Decoder(ctx context.Context) *Server {
	fit := f.current(ctx).fit
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(fit) == 0 || time.Now().Before(f.decodeAfter) {
		return nil
	}
	return fit[0]
}

// DecoderFailed has the primary decode the log for a while. A lag that is too long for that need not stop the reads.
func (f *Finder) DecoderFailed(ctx context.Context, s *Server, why error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if ctx.Err() == nil {
		slog.WarnContext(ctx, "decoding on the primary, because a standby failed or lags", "standby", s.Address, "error", why)
		f.decodeAfter, f.rest = time.Now().Add(decoderRest), firstRest
	}
}

// Survey searches at once. It returns the fit standbys, and what is wrong with the others.
func (f *Finder) Survey(ctx context.Context) ([]*Server, []error) {
	found := f.search.run(ctx)
	return found.fit, found.faults
}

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
