package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/wal"
)

const (
	// standbysParameter is the URL parameter that lists standbys to scan, as host:port,host:port.
	standbysParameter = "tidemark_standbys"
	// standbyPatience is how long a scan waits for a standby to connect, and to catch up.
	standbyPatience = 2 * time.Second
	// standbyRest is how long scans keep to the primary after a standby has failed one.
	standbyRest    = 10 * time.Second
	standbyPollGap = 10 * time.Millisecond
)

// useStandbys has each new connection go to one of the standbys, at random.
func useStandbys(config *pgxpool.Config, addresses string) error {
	var standbys []pgconn.FallbackConfig
	for address := range strings.SplitSeq(addresses, ",") {
		host, digits, err := net.SplitHostPort(address)
		port, portErr := strconv.ParseUint(digits, 10, 16)
		if err != nil || portErr != nil {
			return fmt.Errorf("%s: %q is not host:port", standbysParameter, address)
		}
		standbys = append(standbys, pgconn.FallbackConfig{Host: host, Port: uint16(port)})
	}
	config.ConnConfig.ConnectTimeout = standbyPatience
	config.BeforeConnect = func(_ context.Context, c *pgx.ConnConfig) error {
		standby := standbys[rand.IntN(len(standbys))]
		c.ValidateConnect, c.Host, c.Port = pgconn.ValidateConnectTargetSessionAttrsStandby, standby.Host, standby.Port
		if c.TLSConfig != nil {
			c.TLSConfig.ServerName = standby.Host
		}
		for _, fallback := range c.Fallbacks { // sslmode=prefer falls back to no TLS
			fallback.Host, fallback.Port = standby.Host, standby.Port
		}
		return nil
	}
	return nil
}

// onScanServer runs scan on a standby, if there is one that keeps up, and otherwise on the primary.
func (s *Side) onScanServer(ctx context.Context, scan func(*pgxpool.Conn) error) error {
	if s.pools.standby != nil && time.Now().UnixNano() > s.standbyRest.Load() {
		err := s.onStandby(ctx, scan)
		if err == nil || ctx.Err() != nil {
			return err
		}
		s.standbyRest.Store(time.Now().Add(standbyRest).UnixNano())
		slog.WarnContext(ctx, "scanning the primary, because a standby failed or lags", "error", err)
	}
	return s.pools.read.AcquireFunc(ctx, scan)
}

// onStandby first waits for the standby to replay all that the primary has logged.
// So it misses no commit, and the primary's watermarks hold for it too.
func (s *Side) onStandby(ctx context.Context, scan func(*pgxpool.Conn) error) error {
	head, err := wal.Head(ctx, s.pools.read)
	if err != nil {
		return err
	}
	return s.pools.standby.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		brief, cancel := context.WithTimeout(ctx, standbyPatience)
		defer cancel()
		err := state.Poll(brief, standbyPollGap, func() (caughtUp bool, err error) {
			var follows bool
			err = conn.QueryRow(brief, `
				SELECT pg_last_wal_replay_lsn() - '0/0' > $1::int8, pg_is_in_recovery() AND system_identifier = $2 FROM pg_control_system()`,
				head.Commit, s.system).Scan(&caughtUp, &follows)
			if err == nil && !follows {
				err = errors.New("it is not a standby of this primary")
			}
			return caughtUp, err
		})
		if err != nil {
			return err
		}
		return scan(conn)
	})
}
