package wal

import (
	"context"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/side"
)

const messagesPerCall = 300_000

// BatchedLog reads the log in batches through SQL. Reading consumes a slot, so
// it reads a temporary copy, and moves the real one only on Release.
type BatchedLog struct {
	source  Source
	conn    *pgx.Conn
	decoder *decoder
}

// OpenBatched starts to read after request.After.
func OpenBatched(ctx context.Context, source Source, request side.LogRequest) (*BatchedLog, error) {
	conn, err := pgx.ConnectConfig(ctx, source.Slot.Pool.Config().ConnConfig)
	if err != nil {
		return nil, err
	}
	l := &BatchedLog{source, conn, newDecoder(source, request)}
	if _, err = conn.Exec(ctx, "SELECT pg_copy_logical_replication_slot($1, 'tidemark_' || pg_backend_pid(), true)", source.Slot.Name); err == nil {
		_, err = source.Slot.reaches(ctx, request.After)
	}
	if err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// Next implements side.Log.
func (l *BatchedLog) Next(ctx context.Context) (side.LogBatch, error) {
	var b *batch
	err := state.Poll(ctx, 10*time.Millisecond, func() (bool, error) {
		err := l.read(ctx)
		b = l.decoder.takeBatch()
		return b != nil, err
	})
	if err != nil {
		return side.LogBatch{}, err
	}
	return b.LogBatch, l.source.finish(ctx, b)
}

func (l *BatchedLog) read(ctx context.Context) error {
	var end pglogrepl.LSN
	if err := l.conn.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&end); err != nil {
		return err
	}
	rows, _ := l.conn.Query(ctx, `SELECT data FROM pg_logical_slot_get_binary_changes('tidemark_' || pg_backend_pid(), $1::text::pg_lsn, $2,
		'proto_version', '1', 'publication_names', $3, 'messages', 'true')`, end.String(), messagesPerCall, state.Publication)
	defer rows.Close()
	count := 0
	for ; rows.Next(); count++ {
		if err := l.decoder.decodeOutput(&message{rest: rows.RawValues()[0]}); err != nil {
			return err
		}
	}
	if rows.Err() == nil && count < messagesPerCall {
		l.decoder.pass(uint64(end))
	}
	return rows.Err()
}

// Release implements side.Log. A slot that fails to move is moved by the next call.
func (l *BatchedLog) Release(p side.Position) {
	go l.source.Slot.Pool.Exec(context.Background(), "SELECT pg_replication_slot_advance($1, $2::text::pg_lsn)", l.source.Slot.Name, resumeAt(p).String())
}

// Close implements side.Log.
func (l *BatchedLog) Close() { l.conn.Close(context.Background()) }
