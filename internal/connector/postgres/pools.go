package postgres

import (
	"bufio"
	"context"
	"errors"
	"io"
	"maps"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/value"
)

// The most connections that one Side opens for each kind of work. An open log has one more.
const (
	controlConnections = 3
	readConnections    = 3
	replayConnections  = lanes
	gatewayConnections = 8
)

const (
	idleConnectionLife = 5 * time.Second
	readBufferBytes    = 256 << 10
)

// pools keeps kinds of work apart, so that a switch never queues behind a copy.
// Each connects on first use.
type pools struct {
	control, read, replay, gateway *pgxpool.Pool
	// standby takes scans off the primary. It is nil unless the URL names standbys.
	standby *pgxpool.Pool
}

// sessionSettings override whatever the server, the database or the user has.
var sessionSettings = map[string]string{
	"application_name":              "tidemark",
	"default_transaction_isolation": "read committed",
	"default_transaction_read_only": "off",
	// A process that stalls in a transaction must not hold its locks or its snapshot for long.
	"idle_in_transaction_session_timeout": "10s",
	"jit":                                 "off",
	"lock_timeout":                        "0",
	"row_security":                        "off", // fail rather than hide rows
	"statement_timeout":                   "0",
}

// byKeySettings make the planner go through the key's index whatever the statistics say.
var byKeySettings = map[string]string{
	"enable_bitmapscan":               "off",
	"enable_hashjoin":                 "off",
	"enable_memoize":                  "off",
	"enable_mergejoin":                "off",
	"enable_seqscan":                  "off",
	"enable_sort":                     "off",
	"max_parallel_workers_per_gather": "0",
}

func openPools(ctx context.Context, url string) (*pools, error) {
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		// The parser's own error quotes the URL, and cannot find the password in every malformed one.
		return nil, errors.New("the PostgreSQL URL is malformed, or names a certificate file that cannot be read")
	}
	standbys := config.ConnConfig.RuntimeParams[standbysParameter]
	delete(config.ConnConfig.RuntimeParams, standbysParameter)
	config.MinConns, config.MinIdleConns = 0, 0
	config.MaxConnIdleTime, config.HealthCheckPeriod = idleConnectionLife, time.Second
	config.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') = 'off'")
		return err
	}
	maps.Copy(config.ConnConfig.RuntimeParams, value.Settings)
	maps.Copy(config.ConnConfig.RuntimeParams, sessionSettings)

	open := func(config *pgxpool.Config, size int32, settings ...map[string]string) *pgxpool.Pool {
		config = config.Copy()
		config.MaxConns = size
		for _, more := range settings {
			maps.Copy(config.ConnConfig.RuntimeParams, more)
		}
		pool, poolErr := pgxpool.NewWithConfig(ctx, config)
		err = errors.Join(err, poolErr)
		return pool
	}
	bulk := config.Copy()
	bulk.ConnConfig.BuildFrontend = func(r io.Reader, w io.Writer) *pgproto3.Frontend {
		return pgproto3.NewFrontend(bufio.NewReaderSize(r, readBufferBytes), w)
	}
	p := &pools{
		control: open(config, controlConnections),
		read:    open(bulk, readConnections, byKeySettings),
		replay:  open(config, replayConnections, byKeySettings, map[string]string{"session_replication_role": "replica"}),
		gateway: open(config, gatewayConnections),
	}
	if standbys != "" {
		err = errors.Join(err, useStandbys(bulk, standbys))
		p.standby = open(bulk, readConnections, byKeySettings)
	}
	if err != nil {
		p.close()
	}
	return p, err
}

func (p *pools) close() {
	for _, pool := range []*pgxpool.Pool{p.control, p.read, p.replay, p.gateway, p.standby} {
		if pool != nil {
			pool.Close()
		}
	}
}
