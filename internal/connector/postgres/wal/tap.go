package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/postgres/standby"
)

const (
	nudgeGap = 200 * time.Millisecond
	// witnessPatience is how long a standby gets to answer.
	witnessPatience = time.Second
)

// tap is a temporary slot on a standby. A standby has the primary's log byte for byte, so it gives the same positions.
// The slot starts at the present and goes with its connection. The primary's slot is what keeps the log.
type tap struct {
	server *standby.Server
	slot   string
	// from is the first place from which it can be read.
	from     pglogrepl.LSN
	timeline int64
	conn     *pgconn.PgConn

	// witness is a second connection to the same server.
	mu      sync.Mutex
	witness *pgconn.PgConn
}

// CanDecode fails, with the reason, if a standby cannot decode the log.
func CanDecode(ctx context.Context, server *standby.Server) error {
	var lack string
	err := server.Pool.QueryRow(ctx, `
		SELECT CASE WHEN current_setting('server_version_num')::int < 160000 THEN 'a standby can decode only from PostgreSQL 16 on'
		            WHEN current_setting('wal_level') <> 'logical' THEN 'the standby''s wal_level is not logical'
		            WHEN (SELECT count(*) FROM pg_replication_slots) >= current_setting('max_replication_slots')::int THEN 'the standby has no free slot'
		            WHEN (SELECT count(*) FROM pg_stat_replication) + 2 > current_setting('max_wal_senders')::int THEN 'the standby lacks two free WAL senders'
		            ELSE '' END`).Scan(&lack)
	if lack != "" {
		return errors.New(lack)
	}
	return err
}

// openTap waits, as the making of any slot does, for the transactions that are open.
func (s Source) openTap(ctx context.Context, server *standby.Server) (_ *tap, err error) {
	if err := CanDecode(ctx, server); err != nil {
		return nil, err
	}
	t := &tap{server: server}
	if t.timeline, err = s.State.Timeline(ctx); err != nil {
		return nil, err
	}
	// The timeline's number shows only a later fork, since another history may have the same.
	if err := server.Pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return server.Follows(ctx, conn, s.State) }); err != nil {
		return nil, err
	}
	if t.conn, err = connectSender(ctx, server.Pool); err != nil {
		return nil, err
	}
	t.slot = fmt.Sprint(s.Slot.Name, "_", t.conn.PID())
	nudging, stop := context.WithCancel(ctx)
	var nudger sync.WaitGroup
	nudger.Go(func() { s.Slot.nudge(nudging) })
	// The SQL function would hold a snapshot, which stops the very replay that it waits for.
	err = t.conn.Exec(ctx, fmt.Sprintf("CREATE_REPLICATION_SLOT %s TEMPORARY LOGICAL pgoutput (SNAPSHOT 'nothing')", t.slot)).Close()
	stop()
	nudger.Wait()
	if err == nil {
		t.witness, err = connectSender(ctx, server.Pool)
	}
	if err == nil { // the address may lead to several servers
		t.from, err = queryLSN(ctx, t.witness, fmt.Sprintf("SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = '%s'", t.slot))
	}
	if err != nil {
		t.close(ctx)
		return nil, err
	}
	return t, nil
}

// nudge has the primary log which transactions are running, until the context ends. A new slot on a standby needs up to three
// such records, which otherwise come 15 s apart. Making a slot writes them, and needs no right that the migration's user lacks.
func (s Slot) nudge(ctx context.Context) {
	conn, err := connectApart(ctx, s.Pool, func(*pgx.ConnConfig) {})
	if err != nil {
		return
	}
	defer conn.Close(ctx)
	for err == nil && retry.Sleep(ctx, nudgeGap) == nil {
		err = conn.Exec(ctx, fmt.Sprintf(
			"SELECT pg_drop_replication_slot(slot_name) FROM pg_create_logical_replication_slot('%s_%d', 'pgoutput', true)", s.Name, conn.PID())).Close()
	}
}

func queryLSN(ctx context.Context, conn *pgconn.PgConn, sql string) (pglogrepl.LSN, error) {
	results, err := conn.Exec(ctx, sql).ReadAll()
	if err != nil {
		return 0, err
	} else if len(results[0].Rows) == 0 {
		return 0, errors.New("the standby's address leads to more than one server")
	}
	return pglogrepl.ParseLSN(string(results[0].Rows[0][0]))
}

func (t *tap) ask(ctx context.Context, question func(context.Context, *pgconn.PgConn) error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, witnessPatience)
	defer cancel()
	return question(ctx, t.witness)
}

// vouch fails unless all that has been read so far is the primary's. A standby that is promoted,
// or follows one that was, goes on decoding without a word, and uses the same positions for other commits.
func (t *tap) vouch(ctx context.Context) error {
	return t.ask(ctx, func(ctx context.Context, witness *pgconn.PgConn) error {
		timeline, err := timelineOf(ctx, witness)
		if err == nil && timeline != t.timeline {
			err = errors.New("it has left the primary's timeline")
		}
		return err
	})
}

func (t *tap) replayed(ctx context.Context) (place pglogrepl.LSN, err error) {
	err = t.ask(ctx, func(ctx context.Context, witness *pgconn.PgConn) (err error) {
		place, err = queryLSN(ctx, witness, "SELECT pg_last_wal_replay_lsn()")
		return err
	})
	return place, err
}

// holds returns how far the slot is confirmed, and its catalog_xmin.
func (t *tap) holds(ctx context.Context) (confirmed pglogrepl.LSN, xmin string, err error) {
	err = t.ask(ctx, func(ctx context.Context, witness *pgconn.PgConn) error {
		results, err := witness.Exec(ctx, fmt.Sprintf("SELECT confirmed_flush_lsn, catalog_xmin FROM pg_replication_slots WHERE slot_name = '%s'", t.slot)).ReadAll()
		if err != nil || len(results[0].Rows) == 0 {
			return cmp.Or(err, errors.New("its slot is gone"))
		}
		xmin = string(results[0].Rows[0][1])
		confirmed, err = pglogrepl.ParseLSN(string(results[0].Rows[0][0]))
		return err
	})
	return confirmed, xmin, err
}

// close may be called while the slot's connection is streaming.
func (t *tap) close(ctx context.Context) {
	t.conn.Conn().Close()
	if t.witness != nil {
		_ = t.ask(context.WithoutCancel(ctx), func(ctx context.Context, witness *pgconn.PgConn) error { return witness.Close(ctx) }) // it is closed either way
	}
}
