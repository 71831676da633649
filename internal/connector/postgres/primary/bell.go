package primary

import (
	"context"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// A request to cancel a statement comes on a connection of its own, and needs no login. If one that is sent
// to an address cancels the statement of a session on the primary, then that address still leads there.

const (
	// ringTimeout is how long a ring may take, after which a login says where the address leads.
	ringTimeout = time.Second
	// A login is still made every loginGap. A bell that was not heard is tried again that often.
	loginGap = 5 * time.Second

	// awaitRing says when it is ready, and when it is cancelled. It traps that, so that the server logs nothing.
	awaitRing = `DO $$BEGIN RAISE INFO 'ready'; PERFORM pg_catalog.pg_sleep(2); EXCEPTION WHEN query_canceled THEN RAISE INFO 'rung'; END$$`
)

// bell is a session on one run of a primary, which waits to be cancelled. Only one errand of its server uses it at a time.
type bell struct {
	conn *pgconn.PgConn
	on   sighting
}

// ringable reports whether a ring may stand for a login.
func (s *server) ringable() bool {
	return s.seen.primary && s.err == nil && time.Since(s.looked) < 2*loginGap && s.heard
}

// tryBell finds out whether rings get through. No request waits for that, since a proxy may drop every one.
func (f *Finder) tryBell(s *server) {
	if s.heard || !s.seen.primary || time.Since(s.unheard) < loginGap {
		return
	}
	heard, config := false, f.config.Copy()
	s.aim(config)
	f.send(&s.trial, time.Now(), func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, ringTimeout)
		defer cancel()
		if heard = s.bell.hang(ctx, config) && s.bell.ring(ctx); !heard {
			s.bell.remove(ctx)
		}
		return nil
	}, func() { s.heard, s.unheard = heard, time.Now() })
}

// ring asks whether a server's address still leads to the primary that was seen there.
func (f *Finder) ring(s *server, asked time.Time) {
	seen, heard := s.seen, false
	f.send(&s.errand, asked, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, ringTimeout)
		defer cancel()
		if s.bell.on == seen {
			heard = s.bell.ring(ctx)
		} else {
			config := f.config.Copy()
			s.aim(config)
			heard = s.bell.hang(ctx, config) && s.bell.on == seen
		}
		if !heard {
			s.bell.remove(ctx)
		}
		return nil
	}, func() {
		if !heard {
			s.heard, s.unheard = false, time.Now()
		} else if s.seen == seen {
			s.note(seen, asked)
		}
	})
}

// hang opens the session. It fails behind a pooler, which passes a request on to whichever server has the session.
func (b *bell) hang(ctx context.Context, config *pgconn.Config) (done bool) {
	b.remove(ctx)
	var err error
	if b.conn, err = pgconn.ConnectConfig(ctx, config); err != nil {
		return false
	} else if b.on, err = sight(ctx, b.conn); err != nil {
		return false
	}
	results, err := b.conn.Exec(ctx, "SELECT pg_catalog.pg_backend_pid()").ReadAll()
	return err == nil && string(results[0].Rows[0][0]) == strconv.FormatUint(uint64(b.conn.PID()), 10)
}

func (b *bell) ring(ctx context.Context) (heard bool) {
	b.conn.Frontend().SendQuery(&pgproto3.Query{String: awaitRing})
	for err := b.conn.Frontend().Flush(); err == nil; {
		var message pgproto3.BackendMessage
		message, err = b.conn.ReceiveMessage(ctx)
		switch m := message.(type) {
		case *pgproto3.NoticeResponse:
			if heard = heard || m.Message == "rung"; m.Message == "ready" {
				err = b.conn.CancelRequest(ctx)
			}
		case *pgproto3.ErrorResponse: // PostgreSQL 15 signals twice, and the second may come after the trap
			heard = heard || m.Code == queryCanceled
		case *pgproto3.ReadyForQuery:
			return heard
		}
	}
	return false
}

func (b *bell) remove(ctx context.Context) {
	if b.conn != nil {
		_ = b.conn.Close(ctx) // It is closed either way.
	}
	*b = bell{}
}
