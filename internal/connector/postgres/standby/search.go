package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/silence"
)

// Parameter is the URL parameter that lists standbys.
const Parameter = "tidemark_standbys"

// A standby that nobody listed is passed over if it is this much further away than the primary: it is in another region.
const farther = 10 * time.Millisecond

// ErrHidden says that the primary has a standby and will not say where.
var ErrHidden = errors.New("the migration's user may not see the addresses of the standbys")

// followers lists the standbys that stream from the primary. Their ports are not known, so its own is tried. An address on its
// loopback interface means the same to us only if we reach it by its own address, $1, which rules out a proxy or a tunnel.
const followers = `
	SELECT coalesce(r.client_hostname, host(r.client_addr), ''), inet_server_port(), (sync_state <> 'async') IS TRUE
	FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid)
	WHERE a.datid IS NULL AND inet_server_port() IS NOT NULL AND (r.state IS NULL OR r.replay_lsn IS NOT NULL AND r.client_addr <> inet_server_addr() AND (
		NOT r.client_addr <<= ANY ('{127.0.0.0/8, ::1}') OR inet_server_addr() <<= ANY ('{127.0.0.0/8, ::1}') AND host(inet_server_addr()) = $1))`

type candidate struct {
	Host string
	Port uint16
	// Synchronous standbys come last, since commits wait for them.
	Synchronous bool
	// reported says that the address came from the primary, and not from the URL.
	reported bool
}

func (c candidate) address() string { return net.JoinHostPort(c.Host, strconv.Itoa(int(c.Port))) }

type search struct {
	primary *pgxpool.Pool
	config  *pgxpool.Config
	// listed are the only ones to give work to, unless it is nil.
	listed []candidate

	mu      sync.Mutex
	servers map[string]*Server
}

func newSearch(primary *pgxpool.Pool, config *pgxpool.Config, list string) (*search, error) {
	s := &search{primary: primary, config: config, servers: map[string]*Server{}}
	if list == "none" {
		s.listed = []candidate{}
	} else if list != "" {
		for address := range strings.SplitSeq(list, ",") {
			host, digits, err := net.SplitHostPort(address)
			port, portErr := strconv.ParseUint(digits, 10, 16)
			if err != nil || portErr != nil {
				return s, fmt.Errorf("%s: %q is not host:port", Parameter, address)
			}
			s.listed = append(s.listed, candidate{Host: host, Port: uint16(port)})
		}
	}
	return s, nil
}

// primaryFacts are what a standby is measured against.
type primaryFacts struct {
	system     int64
	flushed    pglogrepl.LSN
	roundTrip  time.Duration
	candidates []candidate
}

func (s *search) askPrimary(ctx context.Context, conn *pgxpool.Conn, unlisted bool) (p primaryFacts, err error) {
	if unlisted {
		dialled, _, _ := net.SplitHostPort(conn.Conn().PgConn().Conn().RemoteAddr().String())
		rows, _ := conn.Query(ctx, followers, dialled)
		p.candidates, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (c candidate, err error) {
			c.reported = true
			return c, row.Scan(&c.Host, &c.Port, &c.Synchronous)
		})
		p.candidates = append(p.candidates, hostsOf(s.config.ConnConfig)...)
	}
	// One that is both reported and listed counts as listed, and so is trusted with the password.
	p.candidates = slices.DeleteFunc(p.candidates, func(c candidate) bool { return slices.Contains(s.listed, candidate{Host: c.Host, Port: c.Port}) })
	if p.candidates = append(p.candidates, s.listed...); err != nil || len(p.candidates) == 0 {
		return p, err
	}
	if p.roundTrip, err = roundTrip(ctx, conn); err != nil {
		return p, err
	}
	// The log may be flushed to the middle of a record, which no standby can reach.
	err = conn.QueryRow(ctx, "SELECT system_identifier, (pg_current_wal_flush_lsn() - 65536)::text FROM pg_control_system()").Scan(&p.system, &p.flushed)
	return p, err
}

// hostsOf returns a URL's hosts, if it has several.
func hostsOf(config *pgx.ConnConfig) []candidate {
	hosts := []candidate{{Host: config.Host, Port: config.Port}}
	for _, fallback := range config.Fallbacks {
		hosts = append(hosts, candidate{Host: fallback.Host, Port: fallback.Port})
	}
	if hosts = slices.Compact(hosts); len(hosts) == 1 {
		return nil
	}
	return hosts
}

func roundTrip(ctx context.Context, conn *pgxpool.Conn) (least time.Duration, err error) {
	least = patience
	for i := 0; i < 5 && err == nil; i++ {
		started := time.Now()
		err = conn.Ping(ctx)
		least = min(least, time.Since(started))
	}
	return least, err
}

// findings are what a search has found.
type findings struct {
	// fit has the synchronous standbys only if no other is fit.
	fit    []*Server
	faults []error
}

func (s *search) run(ctx context.Context) (found findings) {
	candidates, servers, faults := s.tryAll(ctx, s.listed == nil)
	var synchronous []*Server
	for i, c := range candidates {
		switch {
		case faults[i] != nil:
		case c.Synchronous:
			synchronous = append(without(synchronous, servers[i]), servers[i])
		default:
			found.fit = append(without(found.fit, servers[i]), servers[i])
		}
	}
	// One that is both reported and among the URL's hosts is a candidate twice.
	if found.fit = slices.DeleteFunc(found.fit, func(s *Server) bool { return slices.Contains(synchronous, s) }); len(found.fit) == 0 {
		found.fit = synchronous
	}
	found.faults = slices.DeleteFunc(faults, func(err error) bool { return err == nil })
	return found
}

// tryAll returns the candidates in a random order, each with its server and what is wrong with that.
func (s *search) tryAll(ctx context.Context, unlisted bool) ([]candidate, []*Server, []error) {
	var p primaryFacts
	err := s.primary.AcquireFunc(ctx, func(conn *pgxpool.Conn) (err error) {
		p, err = s.askPrimary(ctx, conn, unlisted)
		return err
	})
	if err != nil {
		return nil, nil, []error{err}
	}
	rand.Shuffle(len(p.candidates), func(i, j int) { p.candidates[i], p.candidates[j] = p.candidates[j], p.candidates[i] })
	servers, faults := make([]*Server, len(p.candidates)), make([]error, len(p.candidates))
	var trying sync.WaitGroup
	for i, c := range p.candidates {
		trying.Go(func() {
			if servers[i], faults[i] = s.try(ctx, c, p); faults[i] != nil && c.Host != "" {
				faults[i] = fmt.Errorf("%s: %w", c.address(), faults[i])
			}
		})
	}
	trying.Wait()
	return p.candidates, servers, faults
}

func (s *search) try(ctx context.Context, c candidate, p primaryFacts) (*Server, error) {
	if c.Host == "" {
		return nil, ErrHidden
	}
	server, err := s.server(ctx, c, p.system)
	if err != nil {
		return nil, err
	}
	return server, server.Pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		if distance, err := roundTrip(ctx, conn); err == nil && s.listed == nil && distance > p.roundTrip+farther {
			return fmt.Errorf("it is %v away", distance.Round(time.Millisecond))
		}
		return server.Await(ctx, conn, p.flushed)
	})
}

// server returns the pool for an address. One that nobody uses holds no connection.
func (s *search) server(ctx context.Context, c candidate, system int64) (*Server, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if known := s.servers[c.address()]; known != nil {
		return known, nil
	}
	config := s.config.Copy()
	aim(&config.ConnConfig.Config, c)
	pool, err := pgxpool.NewWithConfig(context.WithoutCancel(ctx), config)
	if err != nil {
		return nil, err
	}
	s.servers[c.address()] = &Server{Address: c.address(), Pool: pool, system: system}
	return s.servers[c.address()], nil
}

func (s *search) known() map[string]*pgconn.Config {
	s.mu.Lock()
	defer s.mu.Unlock()
	configs := map[string]*pgconn.Config{}
	for address, server := range s.servers {
		configs[address] = &server.Pool.Config().ConnConfig.Config
	}
	for _, c := range s.listed {
		configs[c.address()] = s.config.ConnConfig.Config.Copy()
		aim(configs[c.address()], c)
	}
	return configs
}

// aim points a configuration at one standby, and keeps its ways of trying TLS.
func aim(config *pgconn.Config, c candidate) {
	config.Fallbacks = slices.DeleteFunc(config.Fallbacks, func(f *pgconn.FallbackConfig) bool { return f.Host != config.Host || f.Port != config.Port })
	config.Host, config.Port = c.Host, c.Port
	if config.TLSConfig != nil {
		config.TLSConfig.ServerName = c.Host
	}
	for _, fallback := range config.Fallbacks {
		fallback.Host, fallback.Port = c.Host, c.Port
	}
	config.ValidateConnect, config.ConnectTimeout = pgconn.ValidateConnectTargetSessionAttrsStandby, patience
	config.RuntimeParams["tcp_user_timeout"] = "3s" // the snapshot of a paused scan would hold up the standby's replay
	if c.reported {                                 // behind address translation it may be some other machine, which must not be told the password
		config.RequireAuth = cmp.Or(config.RequireAuth, "!password")
	}
	silence.Watch(config)
}

func (s *search) close() {
	for _, server := range s.servers {
		server.Pool.Close()
	}
}
