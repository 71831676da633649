package wal

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
)

// A stream costs the server five system calls for each transaction, and has one
// process. So a backlog of small transactions is cut into windows, which
// temporary copies of the slot decode at once, through SQL.
const (
	// Helpers is the most such copies. Each has a connection.
	Helpers = 4

	// After each stretchBytes of small transactions, a stream looks how far behind it is.
	stretchBytes          = 2 << 20
	smallTransactionBytes = 16 << 10
	backlogBytes          = 128 << 20
	// The slot lets go of the log only between rounds.
	roundBytes = 8 << 30

	// Each window is decoded from its slot's restart point, so a small one saves little time, and costs a helper's turn.
	// Where the log is mostly whole-page images they are larger, to hold windowTransactions.
	denseWindowBytes   = 128 << 20
	sparseWindowBytes  = 512 << 20
	windowTransactions = 200_000
	// The server keeps a window in a temporary file, with the whole of each transaction that ends in it.
	// A restart point moves only every 15 s, in which whole-page images can make gigabytes of log.
	maxRestartBytes = 8 << 30
	// windowPatience bounds how long a helper holds a snapshot, and how long it outlives a stalled reader.
	windowPatience = 30 * time.Second

	batchBytes = 1 << 20
)

var errLargeTransactions = errors.New("the transactions are large")

func small(transactions int, in pglogrepl.LSN) bool {
	return transactions >= int(in/smallTransactionBytes)
}

// windowBytes returns the size of a window, for a log that is like a stretch of it.
func windowBytes(transactions int, in pglogrepl.LSN) pglogrepl.LSN {
	return min(max(in/pglogrepl.LSN(transactions+1)*windowTransactions, denseWindowBytes), sparseWindowBytes)
}

// horizon returns how far a copy of the slot may read, and how many copies to
// make. It leaves one slot for others. A copy does not wait for the standbys as the slot does.
func (s Slot) horizon(ctx context.Context) (end pglogrepl.LSN, copies int, err error) {
	err = s.Pool.QueryRow(ctx, `
		SELECT least(pg_current_wal_flush_lsn(), min(coalesce(restart_lsn, '0/0')) FILTER (WHERE slot_name = ANY (
		           regexp_split_to_array(lower(current_setting('synchronized_standby_slots', true)), '[\s,"]+'))))::text,
		       current_setting('max_replication_slots')::int - count(*) - 1
		FROM pg_replication_slots`).Scan(&end, &copies)
	return end, min(copies, Helpers), err
}

// helper is a connection with a temporary copy of the slot.
type helper struct {
	conn *pgconn.PgConn
	slot string
}

func (s Slot) newHelper(ctx context.Context) (*helper, error) {
	conn, err := connectApart(ctx, s.Pool, func(config *pgx.ConnConfig) {
		for _, timeout := range []string{"statement_timeout", "idle_session_timeout", "tcp_user_timeout"} {
			config.RuntimeParams[timeout] = fmt.Sprint(windowPatience.Milliseconds())
		}
		config.BuildFrontend = BulkFrontend
	})
	if err != nil {
		return nil, err
	}
	h := &helper{conn: conn, slot: fmt.Sprint(s.Name, "_", conn.PID())}
	if err := conn.Exec(ctx, fmt.Sprintf("SELECT pg_copy_logical_replication_slot('%s', '%s', true)", s.Name, h.slot)).Close(); err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	return h, nil
}

// close also ends a query under way, which would not notice that its client has gone.
func (h *helper) close(ctx context.Context) {
	if h.conn.IsBusy() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		_ = h.conn.CancelRequest(ctx) // its timeout ends it otherwise
	}
	h.conn.Conn().Close()
}

// window is the commits whose records start from one place up to another, and perhaps one more.
type window struct {
	from, to pglogrepl.LSN
	results  *pgconn.MultiResultReader
}

// ask has the server start on a window, and does not wait.
func (h *helper) ask(ctx context.Context, from, to pglogrepl.LSN) window {
	var batch pgconn.Batch
	batch.ExecParams(fmt.Sprintf("SELECT FROM pg_replication_slot_advance('%s', '%s')", h.slot, from), nil, nil, nil, nil)
	batch.ExecParams(fmt.Sprintf(`
		SELECT data FROM pg_logical_slot_peek_binary_changes('%s', '%s', NULL, 'proto_version', '1', 'publication_names', '%s', 'messages', 'true')
		WHERE (SELECT '%s' - restart_lsn < %d FROM pg_replication_slots WHERE slot_name = '%[1]s')
		UNION ALL SELECT NULL WHERE (SELECT '%[4]s' - restart_lsn >= %[5]d FROM pg_replication_slots WHERE slot_name = '%[1]s')`,
		h.slot, to, state.Publication, from, maxRestartBytes), nil, nil, nil, []int16{1})
	return window{from, to, h.conn.ExecBatch(ctx, &batch)}
}

// round reads a part of the backlog through helpers.
type round struct {
	helpers []*helper
	end     pglogrepl.LSN
	// most is the size to which its windows grow. They start smaller, so that they end in turn.
	most pglogrepl.LSN
}

// planRound returns nil unless the reader is far behind and the server has slots to spare.
func (s Slot) planRound(ctx context.Context, at pglogrepl.LSN) (*round, error) {
	end, copies, err := s.horizon(ctx)
	if err != nil || end < at+backlogBytes || copies < 2 {
		return nil, err
	}
	var restart pglogrepl.LSN
	err = s.Pool.QueryRow(ctx, "SELECT coalesce(restart_lsn, '0/0')::text FROM pg_replication_slots WHERE slot_name = $1", s.Name).Scan(&restart)
	if err != nil || !windowsPay(restart, at, end) {
		return nil, err
	}
	r := &round{end: min(end, at+roundBytes)}
	for range copies {
		h, err := s.newHelper(ctx)
		if err != nil {
			r.close(ctx)
			return nil, err
		}
		r.helpers = append(r.helpers, h)
	}
	slog.InfoContext(ctx, "reading a backlog of the log in windows", "bytes", int64(r.end-at), "slots", copies)
	return r, nil
}

// windowsPay says whether the log from at to end is longer than what every window must read again, from the restart point.
// If not, the stream is faster, and under heavy traffic each round would leave enough behind for the next.
func windowsPay(restart, at, end pglogrepl.LSN) bool { return end-at >= at-min(restart, at) }

func (r *round) close(ctx context.Context) {
	for _, h := range r.helpers {
		h.close(ctx)
	}
}

// read decodes the windows in order. It calls flush whenever a batch is due.
func (r *round) read(ctx context.Context, d *decoder, flush func() error) error {
	var asked []window
	next, size := d.received, min(r.most/3, (r.end-d.received)/(2*Helpers))
	for turn := 0; d.received < r.end; turn++ {
		for ; next < r.end && len(asked) < len(r.helpers); size = min(size*3/2, r.most) {
			asked = append(asked, r.helpers[(turn+len(asked))%len(r.helpers)].ask(ctx, next, min(next+size, r.end)))
			next = asked[len(asked)-1].to
		}
		before := d.transactions
		if err := asked[0].read(d, flush); err != nil {
			return err
		}
		r.most = windowBytes(d.transactions-before, asked[0].to-asked[0].from)
		asked = asked[1:]
	}
	return nil
}

func (w window) read(d *decoder, flush func() error) error {
	d.resume()
	before, unflushed := d.transactions, 0
	for w.results.NextResult() {
		result := w.results.ResultReader()
		for len(result.FieldDescriptions()) > 0 && result.NextRow() {
			data := result.Values()[0]
			if data == nil {
				return errLargeTransactions
			}
			err := d.decodeBare(data)
			if unflushed += len(data); err == nil && (unflushed >= batchBytes || d.full()) {
				unflushed, err = 0, flush()
			}
			if err != nil {
				return err
			}
		}
		_, _ = result.Close() // results.Close returns the same error
	}
	if err := w.results.Close(); err != nil {
		return err
	}
	d.pass(uint64(w.to))
	if err := flush(); err != nil || small(d.transactions-before, w.to-w.from) {
		return err
	}
	return errLargeTransactions
}
