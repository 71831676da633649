// Package silence closes the connections to PostgreSQL that have gone silent.
//
// No fixed deadline suits every call: a statement may rightly wait an hour for a
// lock, and a server may decode for minutes and send nothing. So a read that has
// waited for a while asks, over a new connection to the same address, what its
// session is doing. It waits on only if the session is at work.
package silence

import (
	"github.com/tidemark/tidemark/internal/base/amp"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// A read is asked about after firstSilence, and then at gaps that double up to longestSilence.
	firstSilence   = 2 * time.Second
	longestSilence = 8 * time.Second
	// watchGap is also the time that a reply gets to arrive once its session is seen to be waiting.
	watchGap       = 500 * time.Millisecond
	connectTimeout = 5 * time.Second
	// A long request shows its progress after each writeBytes.
	writeBytes = 256 << 10
)

// ErrSilent is the error of a read that was given up.
var ErrSilent = errors.New("the connection to PostgreSQL has gone silent")

// Watch has every connection of a configuration watched. Later hooks must call those that it sets.
func Watch(config *pgconn.Config) {
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
	plain := config.Copy()
	plain.ValidateConnect, plain.AfterConnect = nil, nil
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		raw, err := plain.DialFunc(ctx, network, address)
		if err != nil {
			return nil, err
		}
		second := plain.Copy()
		second.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) { return plain.DialFunc(ctx, network, address) }
		c := &conn{Conn: raw, second: second}
		c.open, c.closed = context.WithCancel(context.WithoutCancel(ctx))
		return c, nil
	}
	next := config.AfterConnect
	config.AfterConnect = func(ctx context.Context, session *pgconn.PgConn) error {
		c, _ := Under[*conn](session.Conn())
		go c.watch(session.PID())
		return next(ctx, session)
	}
}

// Under returns the layer of a connection that has a type. Layers give the next through NetConn, as TLS does.
func Under[T net.Conn](c net.Conn) (layer T, found bool) {
	for {
		layer, found = c.(T)
		wrapper, wraps := c.(interface{ NetConn() net.Conn })
		if found || !wraps {
			return layer, found
		}
		c = wrapper.NetConn()
	}
}

type conn struct {
	net.Conn
	// second connects to the same address again.
	second *pgconn.Config
	// progress is odd during a read, and stands still only while nothing moves.
	// The driver always has a read under way during a slow write.
	progress atomic.Uint64
	silent   atomic.Bool
	open     context.Context
	closed   context.CancelFunc
}

func (c *conn) NetConn() net.Conn { return c.Conn }

func (c *conn) Read(p []byte) (int, error) {
	c.progress.Add(1)
	n, err := c.Conn.Read(p)
	c.progress.Add(1)
	if err != nil && c.silent.Load() {
		err = ErrSilent
	}
	return n, err
}

func (c *conn) Write(p []byte) (written int, err error) {
	amp.Jitter(0.01, 40e6)
	for part := range slices.Chunk(p, writeBytes) {
		n, err := c.Conn.Write(part)
		if written += n; err != nil {
			return written, err
		}
		if n == writeBytes {
			c.progress.Add(2)
		}
	}
	return written, nil
}

func (c *conn) Close() error {
	c.closed()
	return c.Conn.Close()
}

func (c *conn) watch(pid uint32) {
	var seen uint64
	var waited, patience time.Duration
	for idle := false; ; {
		select {
		case <-c.open.Done():
			return
		case <-time.After(watchGap):
		}
		switch now := c.progress.Load(); {
		case now != seen || now%2 == 0:
			seen, waited, patience, idle = now, 0, firstSilence, false
		case idle:
			c.silent.Store(true)
			c.Close()
		default:
			if waited += watchGap; waited >= patience {
				idle, waited, patience = !c.atWork(pid), 0, min(2*patience, longestSilence)
			}
		}
	}
}

// atWork reports whether a session exists and is not waiting for its client. A new slot's wait for the log
// is shown as one, and is none. A server that
// answers with an error, such as that it has no connection to spare, gets the benefit of the doubt.
func (c *conn) atWork(pid uint32) bool {
	ctx, cancel := context.WithTimeout(c.open, c.second.ConnectTimeout)
	defer cancel()
	session, err := pgconn.ConnectConfig(ctx, c.second)
	if err == nil {
		defer session.Close(ctx)
		result := session.ExecParams(ctx, `
			SELECT FROM pg_stat_activity
			WHERE pid = $1 AND usename = session_user
			  AND (coalesce(wait_event_type, '') NOT IN ('Client', 'Activity') OR state = 'active' AND query ^@ 'CREATE_REPLICATION_SLOT')`,
			[][]byte{binary.BigEndian.AppendUint32(nil, pid)}, nil, []int16{1}, nil).Read()
		if err = result.Err; err == nil {
			return result.CommandTag.RowsAffected() > 0
		}
	}
	_, answered := errors.AsType[*pgconn.PgError](err)
	return answered
}
