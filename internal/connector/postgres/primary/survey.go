package primary

import (
	"cmp"
	"context"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
)

const (
	// patience is how long a host may keep a survey waiting once another has answered as the primary.
	patience = 500 * time.Millisecond
	// lookTimeout is how long a host may be silent before it counts as down, unless the URL says.
	lookTimeout = 5 * time.Second
	pollGap     = 5 * time.Millisecond

	tooManyConnections = "53300"
	queryCanceled      = "57014"
	adminShutdown      = "57P01"
	cannotConnectNow   = "57P03"
)

// errand is a question of which one at a time is under way. The Finder's mutex guards it.
type errand struct {
	// asked is when the survey that is waiting for the answer began, or zero.
	asked time.Time
	// err is the last failure, and silent says that it was long in coming.
	err    error
	silent bool
}

// host is one host and port of the URL.
type host struct {
	errand
	// ways has a configuration for each way of trying TLS.
	ways    []*pgconn.FallbackConfig
	servers []*server
}

// server is one address of a host.
type server struct {
	errand
	host        *host
	ip, address string
	// seen is zero unless it answers.
	seen sighting
	// It has been so from since, and was so at some time after latest.
	since, latest time.Time
	// kept is a connection to a standby, which saves making one for every look.
	kept *pgconn.PgConn
	// stopped says that it has told of its shutdown as a standby, and taken no connection at any look since.
	stopped bool
	// fixed says that the address is known not to be one that a proxy may move to a standby.
	fixed bool
	// bell saves a login for each look at one that is not. looked is when the last login was made.
	// heard says that the last ring got through. Until one does, trial makes them, and unheard is when it last did.
	bell            bell
	heard           bool
	trial           errand
	looked, unheard time.Time
}

func hostsOf(config *pgconn.Config) (hosts []*host) {
	for _, way := range append([]*pgconn.FallbackConfig{{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}}, config.Fallbacks...) {
		i := slices.IndexFunc(hosts, func(h *host) bool { return h.ways[0].Host == way.Host && h.ways[0].Port == way.Port })
		if i < 0 {
			i, hosts = len(hosts), append(hosts, &host{})
		}
		hosts[i].ways = append(hosts[i].ways, way)
	}
	return hosts
}

func (s *server) aim(config *pgconn.Config) {
	first := s.host.ways[0]
	config.Host, config.Port, config.TLSConfig, config.Fallbacks = first.Host, first.Port, first.TLSConfig, s.host.ways[1:]
	config.LookupFunc = func(context.Context, string) ([]string, error) { return []string{s.ip}, nil }
}

func (f *Finder) servers() (all []*server) {
	for _, h := range f.hosts {
		all = append(all, h.servers...)
	}
	return all
}

// survey asks the servers who they are, and returns the primary. Unless it is thorough, it leaves out
// the one that it expects to return, which each new connection asks anyway.
func (f *Finder) survey(ctx context.Context, thorough bool) (chosen *server, verdict error) {
	began := time.Now()
	f.mu.Lock()
	for _, h := range f.hosts {
		f.resolve(h, began, thorough)
	}
	f.mu.Unlock()
	err := state.Poll(ctx, pollGap, func() (bool, error) {
		f.mu.Lock()
		defer f.mu.Unlock()
		awaited, underWay := f.errands(began)
		if !awaited {
			chosen, verdict = f.judge()
			f.surveyed = time.Now()
		}
		return !awaited && (verdict == nil || !underWay), nil
	})
	return chosen, cmp.Or(verdict, err)
}

// errands reports whether an answer that a survey needs is still worth waiting for, and whether one may yet come.
func (f *Finder) errands(began time.Time) (awaited, underWay bool) {
	count := func(e *errand) {
		if !e.asked.IsZero() && !e.asked.After(began) {
			awaited, underWay = awaited || !e.silent && time.Since(e.asked) < patience, true
		}
	}
	for _, h := range f.hosts {
		count(&h.errand)
		for _, s := range h.servers {
			count(&s.errand)
		}
	}
	return awaited, underWay
}

// send starts an errand unless it is under way. It calls take, under the mutex, once ask has returned.
func (f *Finder) send(e *errand, asked time.Time, ask func(context.Context) error, take func()) {
	if !e.asked.IsZero() || f.life.Err() != nil {
		return
	}
	e.asked = asked
	f.running.Go(func() {
		ctx, cancel := context.WithTimeout(f.life, cmp.Or(f.config.ConnectTimeout, lookTimeout))
		defer cancel()
		err := ask(ctx)
		f.mu.Lock()
		defer f.mu.Unlock()
		*e = errand{err: err, silent: err != nil && time.Since(asked) > patience}
		take()
		close(f.answered)
		f.answered = make(chan struct{})
	})
}

// resolve looks a host's addresses up, and then looks at each. While that fails, the host keeps those that it had.
func (f *Finder) resolve(h *host, asked time.Time, thorough bool) {
	name, port := h.ways[0].Host, strconv.Itoa(int(h.ways[0].Port))
	take := func(ips []string) {
		h.servers = slices.DeleteFunc(h.servers, func(s *server) bool { return ips != nil && !slices.Contains(ips, s.ip) })
		for _, ip := range ips {
			if !slices.ContainsFunc(h.servers, func(s *server) bool { return s.ip == ip }) {
				h.servers = append(h.servers, &server{host: h, ip: ip, address: net.JoinHostPort(ip, port)})
			}
		}
		for _, s := range h.servers {
			if thorough || s != f.chosen && s != f.lone() {
				f.look(s, asked)
			}
		}
	}
	if net.ParseIP(name) != nil || strings.HasPrefix(name, "/") {
		take([]string{name})
		return
	}
	var ips []string
	f.send(&h.errand, asked, func(ctx context.Context) (err error) {
		ips, err = f.config.LookupFunc(ctx, name)
		return err
	}, func() { take(ips) })
}

// lone returns the server of a URL that leaves no choice.
func (f *Finder) lone() *server {
	if len(f.hosts) == 1 && len(f.hosts[0].servers) == 1 {
		return f.hosts[0].servers[0]
	}
	return nil
}

func (f *Finder) look(s *server, asked time.Time) {
	var seen sighting
	var at place
	var farewell bool
	f.send(&s.errand, asked, func(ctx context.Context) (err error) {
		kept := s.kept != nil
		if seen, at, err = s.ask(ctx, f.config); err != nil && kept { // it may only have restarted
			farewell = state.Code(err) == adminShutdown
			seen, at, err = s.ask(ctx, f.config)
		}
		return err
	}, func() {
		s.stopped = (farewell || s.stopped) && takesNoConnection(s.err) && time.Since(s.latest) < wordLife
		if seen.primary {
			s.fixed = !at.relayed || !f.hasHadStandby(seen, at.copied)
			s.looked = asked
		}
		if state.Code(s.err) != tooManyConnections { // one that is only full is still what it was
			s.note(seen, asked)
		}
	})
}

func (s *server) note(seen sighting, asked time.Time) {
	if seen != s.seen {
		s.since = time.Now()
	}
	s.seen, s.latest = seen, asked
}

func (s *server) ask(ctx context.Context, config *pgconn.Config) (seen sighting, at place, err error) {
	if s.kept == nil {
		config = config.Copy()
		s.aim(config)
		if s.kept, err = pgconn.ConnectConfig(ctx, config); err != nil {
			return seen, at, err
		}
	}
	if seen, err = sight(ctx, s.kept); err == nil && seen.primary {
		at = locate(ctx, s.kept)
	}
	if err != nil || seen.primary {
		s.hangUp(ctx)
	}
	return seen, at, err
}

func (s *server) hangUp(ctx context.Context) {
	if s.kept != nil {
		_ = s.kept.Close(ctx) // It is closed either way.
		s.kept = nil
	}
}
