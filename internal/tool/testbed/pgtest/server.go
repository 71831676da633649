// Package pgtest runs real PostgreSQL servers for tests and benchmarks.
//
// Each server has a temporary directory and a free loopback port, logical
// decoding, password authentication, one database and three users. PostgreSQL
// will not run as root, so under root it runs as the user nobody. A Server's
// methods are for one goroutine at a time, except those that only connect.
package pgtest

import (
	"github.com/tidemark/tidemark/internal/base/amp"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/base/ports"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
)

// The database and its users. Every user's password is Password.
const (
	Database = "ledger"
	// Admin is a superuser.
	Admin = "admin"
	// Migrator has the least privileges that a migration needs.
	Migrator = "tidemark"
	// App may create tables and schemas in Database, and so owns its tables.
	App      = "payments"
	Password = "pgtest-password"
)

// Options configure a server. The zero Options are fine.
type Options struct {
	// BinDir holds initdb, postgres and pg_basebackup. Empty means PATH.
	BinDir string
	// Settings are lines for postgresql.conf, such as "fsync = on". They
	// override the defaults, which turn fsync off.
	Settings []string
	// Env has NAME=VALUE lines to add to the server's environment.
	Env []string
	// TLS has the server take only TLS connections, and its URLs verify it.
	TLS bool
	// Apart has the server listen on 127.0.0.2, which only Linux has by default. A standby of it
	// gets the same port on 127.0.0.1, as one on another machine would.
	Apart bool

	port  int
	cores budget.Cores
}

func (o Options) host() string {
	if o.Apart {
		return "127.0.0.2"
	}
	return "127.0.0.1"
}

// Server is one PostgreSQL server.
type Server struct {
	Port int
	// Dir holds the data directory, the log and the Unix socket.
	Dir string

	options  Options
	reserved ports.Run
	process  *exec.Cmd
	exited   chan struct{}
}

var defaultSettings = []string{
	"wal_level = logical",
	"max_wal_senders = 32",
	"max_replication_slots = 32",
	"max_slot_wal_keep_size = 100GB",
	"max_prepared_transactions = 10",
	"fsync = off",
	"dynamic_shared_memory_type = mmap",
}

// Launch makes a server and starts it. Close removes it.
func Launch(ctx context.Context, options Options) (*Server, error) {
	return launch(options, func(s *Server) error {
		err := s.initialize(ctx)
		if err == nil && options.TLS {
			err = s.requireTLS()
		}
		if err != nil {
			return err
		}
		if err := s.configure(ctx); err != nil {
			return err
		}
		return s.createUsers(ctx)
	})
}

func launch(options Options, initialize func(*Server) error) (*Server, error) {
	s := &Server{options: options}
	var err error
	if s.Dir, err = os.MkdirTemp("", "pgtest"); err != nil {
		return nil, err
	}
	if err = giveToServer(s.Dir); err == nil {
		err = initialize(s)
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// configure writes the settings and starts the server.
func (s *Server) configure(ctx context.Context) (err error) {
	if s.reserved, err = ports.Find(ctx, 1); err != nil {
		return err
	}
	s.Port = cmp.Or(s.options.port, s.reserved.Base)
	lines := append([]string{
		"listen_addresses = '" + s.options.host() + "'",
		"port = " + strconv.Itoa(s.Port),
		"unix_socket_directories = '" + s.Dir + "'",
	}, defaultSettings...)
	if amp.On("JOBS") {
		lines = append(lines, "autovacuum_naptime = 2s", "checkpoint_timeout = 30s")
	}
	text := strings.Join(append(lines, s.options.Settings...), "\n") + "\n"
	if err := os.WriteFile(filepath.Join(s.dataDir(), "postgresql.conf"), []byte(text), 0o600); err != nil {
		return err
	}
	return s.Start(ctx)
}

func (s *Server) createUsers(ctx context.Context) error {
	err := s.execIn(ctx, Admin, "postgres", `
		CREATE ROLE `+App+` LOGIN PASSWORD '`+Password+`';
		CREATE ROLE `+Migrator+` LOGIN REPLICATION PASSWORD '`+Password+`' IN ROLE `+App+`, pg_read_all_stats;
		GRANT SET ON PARAMETER session_replication_role TO `+Migrator)
	if err != nil {
		return err
	}
	return s.CreateDatabase(ctx, Database)
}

// CreateDatabase adds a database with the same privileges as Database, so that
// several tests can share a server.
func (s *Server) CreateDatabase(ctx context.Context, name string) error {
	quoted := pgx.Identifier{name}.Sanitize()
	if err := s.execIn(ctx, Admin, "postgres", "CREATE DATABASE "+quoted); err != nil {
		return err
	}
	return s.execIn(ctx, Admin, name, `
		GRANT CREATE ON DATABASE `+quoted+` TO `+App+`, `+Migrator+`;
		GRANT CREATE ON SCHEMA public TO `+App+`;`+AllowEventTriggers)
}

// AllowEventTriggers is the step of the manual's setup that Admin runs in each database, so that Migrator has the fence's event triggers.
var AllowEventTriggers = state.DeputyScript(Migrator)

// ForbidEventTriggers undoes that step, which leaves the setup of releases up to v0.5.0.
const ForbidEventTriggers = "DROP SCHEMA IF EXISTS _tidemarkadmin CASCADE"

// URL returns the address of Database for a user.
func (s *Server) URL(user string) string { return s.DatabaseURL(user, Database) }

// DatabaseURL returns the address of any database for a user.
func (s *Server) DatabaseURL(user, database string) string {
	u := url.URL{
		Scheme: "postgres", User: url.UserPassword(user, Password),
		Host: s.options.host() + ":" + strconv.Itoa(s.Port), Path: database, RawQuery: "sslmode=disable",
	}
	if s.options.TLS {
		u.RawQuery = "sslmode=verify-full&sslrootcert=" + url.QueryEscape(s.AuthorityFile())
	}
	return u.String()
}

// Exec runs statements in Database as a user, on a connection of their own.
func (s *Server) Exec(ctx context.Context, user, sql string) error {
	return s.execIn(ctx, user, Database, sql)
}

func (s *Server) execIn(ctx context.Context, user, database, sql string) error {
	conn, err := Dial(ctx, s.DatabaseURL(user, database))
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, sql)
	return err
}

// Dial opens a session that may give a closed table any rule. A test of what holds such DDL back turns that off.
func Dial(ctx context.Context, url string) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.RuntimeParams["tidemark.late_rules"] = "on"
	return pgx.ConnectConfig(ctx, config)
}

// LaunchStandby makes and starts a hot standby that follows s through a
// physical slot named slot. From PostgreSQL 17 on, the settings
// "sync_replication_slots = on" and "hot_standby_feedback = on" make it keep
// copies of failover slots.
func (s *Server) LaunchStandby(ctx context.Context, slot string, settings ...string) (*Server, error) {
	options := Options{BinDir: s.options.BinDir, Settings: settings, cores: s.options.cores}
	if s.options.Apart {
		options.port = s.Port
	}
	return launch(options, func(standby *Server) error {
		err := standby.run(ctx, "pg_basebackup", "--dbname", s.URL(Admin), "--pgdata", standby.dataDir(),
			"--write-recovery-conf", "--create-slot", "--slot", slot, "--checkpoint", "fast", "--no-sync")
		if err != nil {
			return err
		}
		return standby.configure(ctx)
	})
}

// Promote turns a standby into a primary, and waits until it is one.
func (s *Server) Promote(ctx context.Context) error {
	if err := s.Exec(ctx, Admin, "SELECT pg_promote()"); err != nil {
		return fmt.Errorf("promote PostgreSQL: %w", err)
	}
	return nil
}

// Close ends the server and removes its files.
func (s *Server) Close() error {
	s.Kill()
	s.reserved.Release()
	return os.RemoveAll(s.Dir)
}

func (s *Server) dataDir() string { return filepath.Join(s.Dir, "data") }
