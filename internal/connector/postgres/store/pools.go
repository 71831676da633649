package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/connector/postgres/confine"
	"github.com/tidemark/tidemark/internal/connector/postgres/primary"
	"github.com/tidemark/tidemark/internal/connector/postgres/silence"
	"github.com/tidemark/tidemark/internal/connector/postgres/standby"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/connector/postgres/wal"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/witness"
)

// The most connections that one Side opens for each kind of work. An open log has one more, and its helpers.
const (
	controlConnections       = 3
	workerControlConnections = 2 // so that one question that waits for a lock holds up no other
	ReadConnections          = 2
	scanConnections          = 8
	ReplayConnections        = Lanes
	GatewayConnections       = 8
)

const idleConnectionLife = 5 * time.Second

// Pools keeps kinds of work apart, so that a switch never queues behind a copy.
// Each connects on first use.
type Pools struct {
	Isolation IsolationHints
	clients   *clients
	// describing is held by the one task that describes the tables for all.
	describing *semaphore.Weighted

	Control, Read, scan, Replay, Gateway *pgxpool.Pool
	Primary                              *primary.Finder
	Standbys                             *standby.Finder
	primaryTurns                         *scanTurns
	standbyTurns                         sync.Map // of *standby.Server to *scanTurns
	// unconfined has the name of each table whose functions replay runs with its own rights.
	unconfined sync.Map
}

func (p *Pools) turnsOn(server *standby.Server) *scanTurns {
	turns, _ := p.standbyTurns.LoadOrStore(server, newScanTurns(server.Pool, server.Pool))
	return turns.(*scanTurns)
}

// sessionSettings override whatever the server, the database or the user has.
var sessionSettings = map[string]string{
	"application_name":              "tidemark",
	"default_transaction_isolation": "read committed",
	"default_transaction_read_only": "off",
	// A process that stalls in a transaction must not hold its locks or its snapshot for long.
	"idle_in_transaction_session_timeout": "10s",
	"idle_session_timeout":                "30s", // a pool closes its own sooner, so this ends only those that are cut off
	"jit":                                 "off",
	"lock_timeout":                        "0",
	"quote_all_identifiers":               "off",
	"row_security":                        "off", // fail rather than hide rows
	"statement_timeout":                   "0",
}

// gatewaySettings keep a paused gateway from holding the application's rows for 2 s. Its sessions that wait
// for each other give up before the first is ended, or each would take the rows in turn.
var gatewaySettings = map[string]string{
	"idle_in_transaction_session_timeout": "1250ms",
	"lock_timeout":                        "500ms",
	"tidemark.gateway":                    "on", // the fence's guards then treat it as the application
}

// byKeySettings make the planner go through the key's index whatever the statistics say.
var byKeySettings = map[string]string{
	"enable_bitmapscan":               "off",
	"enable_hashjoin":                 "off",
	"enable_incremental_sort":         "off",
	"enable_indexonlyscan":            "off", // or a scan would take a wider index than the audit, which needs the table
	"enable_memoize":                  "off",
	"enable_mergejoin":                "off",
	"enable_seqscan":                  "off",
	"enable_sort":                     "off",
	"max_parallel_workers_per_gather": "0",
}

// adjustSession has the settings that depend on the server: transaction_timeout came with PostgreSQL 17.
// synchronous_commit is set even to what it is, or a reload could lower it.
const adjustSession = `
	SELECT set_config('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'on'), false);
	SELECT set_config('transaction_timeout', '0', false) WHERE current_setting('transaction_timeout', true) <> '0'`

// ReplicaRole turns off a session's triggers and checks of foreign keys.
const ReplicaRole = "SET session_replication_role = replica"

// SilenceTriggers keeps the fence's DDL from firing the database's event triggers, which might write to a
// table that is frozen. Check tells a user who lacks the right.
const SilenceTriggers = "DO 'BEGIN " + ReplicaRole + "; EXCEPTION WHEN insufficient_privilege THEN END'"

// afterConnect adds a statement to those that start each session.
func afterConnect(config *pgxpool.Config, sql string) *pgxpool.Config {
	config = config.Copy()
	config.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error { return conn.PgConn().Exec(ctx, sql).Close() }
	return config
}

// strayPassword matches a URL whose password has an unescaped @ or /. The driver
// would take the rest of it for a host or a database, and name that in its errors.
var strayPassword = regexp.MustCompile(`^[^:]*://[^?]*[@/][^?]*@`)

// pin overrides settings. The server ignores the case of their names, and the driver sends them in any order.
func pin(config *pgxpool.Config, settings map[string]string) {
	for name, value := range settings {
		maps.DeleteFunc(config.ConnConfig.RuntimeParams, func(given, _ string) bool { return strings.EqualFold(given, name) })
		config.ConnConfig.RuntimeParams[name] = value
	}
}

func parseURL(url string) (*pgxpool.Config, error) {
	if strayPassword.MatchString(url) {
		return nil, errors.New("the PostgreSQL URL is malformed: write @ as %40 and / as %2F in the user, password and database")
	}
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		// The parser's own error quotes the URL, and cannot find the password in every malformed one.
		return nil, errors.New("the PostgreSQL URL is malformed, or names a certificate file that cannot be read")
	}
	if err := takeLibpqOptions(&config.ConnConfig.Config); err != nil {
		return nil, err
	}
	config.MinConns, config.MinIdleConns = 0, 0
	config.MaxConnIdleTime, config.HealthCheckPeriod, config.PingTimeout = idleConnectionLife, time.Second, time.Second
	config.ShouldPing = mayHaveEnded
	config.ConnConfig.DefaultQueryExecMode = pgx.QueryExecModeCacheStatement
	// This hook also runs for the log's connection, which is in no pool.
	config.ConnConfig.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		return conn.Exec(ctx, adjustSession).Close()
	}
	pin(config, value.Settings)
	pin(config, value.Styles)
	pin(config, sessionSettings)
	return config, nil
}

func openPools(ctx context.Context, migration side.Config) (*Pools, error) {
	config, err := parseURL(migration.URL)
	if err != nil {
		return nil, err
	}
	pinMoney(config, migration.Tables)
	standbys := config.ConnConfig.RuntimeParams[standby.Parameter]
	delete(config.ConnConfig.RuntimeParams, standby.Parameter)
	finder := primary.NewFinder(&config.ConnConfig.Config, cmp.Or(migration.Reigns, side.Reigns(witness.Alone())), migration.ServeOnly)
	open := func(config *pgxpool.Config, size int32, settings ...map[string]string) *pgxpool.Pool {
		config = config.Copy()
		config.MaxConns = size
		for _, more := range settings {
			pin(config, more)
		}
		silence.Watch(&config.ConnConfig.Config)
		finder.Bind(config)
		pool, poolErr := pgxpool.NewWithConfig(ctx, config)
		err = errors.Join(err, poolErr)
		return pool
	}
	bulk := config.Copy()
	bulk.ConnConfig.BuildFrontend = wal.BulkFrontend
	bulk.MaxConns = scanConnections
	pin(bulk, byKeySettings)
	controls := int32(controlConnections)
	if migration.Worker {
		controls = workerControlConnections
	}
	known := new(clients)
	p := &Pools{
		Primary: finder, clients: known,
		Control:    open(afterConnect(config, confine.PinPath+";"+SilenceTriggers), controls),
		Read:       open(bulk, ReadConnections),
		scan:       open(bulk, scanConnections),
		Replay:     open(asApplication(afterConnect(config, ReplicaRole), migration, known), ReplayConnections, byKeySettings),
		Gateway:    open(asStrictAs(asApplication(config, migration, known), migration.AppUsers), GatewayConnections, gatewaySettings),
		describing: semaphore.NewWeighted(1),
	}
	p.primaryTurns = newScanTurns(p.Read, p.scan)
	var listErr error
	p.Standbys, listErr = standby.NewFinder(p.Control, bulk, standbys)
	if err = errors.Join(err, listErr); err != nil {
		p.Close()
	}
	return p, err
}

// Close closes every pool, once the calls that use it have returned.
func (p *Pools) Close() {
	defer p.Primary.Close()
	p.Standbys.Close()
	for _, pool := range []*pgxpool.Pool{p.Control, p.Read, p.scan, p.Replay, p.Gateway} {
		if pool != nil {
			pool.Close()
		}
	}
}
