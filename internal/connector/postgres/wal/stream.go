package wal

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/primary"
	"github.com/tidemark/tidemark/internal/connector/postgres/silence"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const bufferBytes = 1 << 20

// BulkFrontend reads a connection's results in large pieces.
func BulkFrontend(r io.Reader, w io.Writer) *pgproto3.Frontend {
	return pgproto3.NewFrontend(bufio.NewReaderSize(r, 256<<10), w)
}

// stream is a replication connection. One goroutine reads while another reports.
type stream struct {
	conn   net.Conn
	buffer *bufio.Reader
	// socket lies beneath conn.
	socket *pacedConn
	// held is the slot's own stream, if this one is of a copy. It keeps the slot in use, and gets the same reports.
	held *stream
}

func (s *stream) close() {
	if s.conn.Close(); s.held != nil {
		s.held.close()
	}
}

// start takes the slot, from its present reader if need be.
func (s Source) start(ctx context.Context, request side.LogRequest) (started *stream, err error) {
	err = state.Poll(ctx, slotPollGap, func() (bool, error) {
		status, err := s.Slot.reaches(ctx, request.After)
		if err == nil {
			err = s.Slot.evictReader(ctx)
		}
		if err == nil {
			started, err = s.connect(ctx, request, status)
		}
		if contested(err) {
			return false, nil
		}
		return true, err
	})
	// The server starts late, and silently, if the slot has moved. Only now that it is held can it not move.
	if _, lost := s.Slot.reaches(ctx, request.After); lost != nil {
		if err == nil {
			started.close()
		}
		return nil, lost
	}
	return started, err
}

// connectApart opens a connection to a pool's server that is not the pool's.
func connectApart(ctx context.Context, pool *pgxpool.Pool, adjust func(*pgx.ConnConfig)) (*pgconn.PgConn, error) {
	conn, err := primary.Connect(ctx, pool, adjust)
	if err != nil {
		return nil, err
	}
	return conn.PgConn(), nil
}

// connectSender opens a replication connection to a pool's server.
func connectSender(ctx context.Context, pool *pgxpool.Pool) (*pgconn.PgConn, error) {
	return connectApart(ctx, pool, asSender)
}

func asSender(config *pgx.ConnConfig) {
	config.BuildFrontend = pgproto3.NewFrontend
	config.RuntimeParams["replication"] = "database"
	delete(config.RuntimeParams, "tcp_user_timeout")
	config.RuntimeParams["wal_sender_timeout"] = "5s" // how long a paused reader can hold up a shutdown
	dial := config.DialFunc
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return newPacedConn(conn)
	}
}

func (s Source) connect(ctx context.Context, request side.LogRequest, status slotStatus) (*stream, error) {
	conn, err := connectSender(ctx, s.Slot.Pool)
	if err != nil {
		return nil, err
	}
	err = s.followPromotion(ctx, conn, request)
	if err == nil && status.misconfigured {
		_, err = conn.Exec(ctx, fmt.Sprintf("ALTER_REPLICATION_SLOT %s (FAILOVER %t)", s.Slot.Name, status.failover)).ReadAll()
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	started, err := replicate(ctx, conn, s.Slot.Name, request.After)
	if err != nil || status.passing != passesSome {
		return started, err
	}
	return s.Slot.bypass(ctx, started, request.After)
}

// replicate takes a connection over, and has it stream a slot.
func replicate(ctx context.Context, conn *pgconn.PgConn, slot string, after side.Position) (*stream, error) {
	socket, _ := silence.Under[*pacedConn](conn.Conn())
	err := socket.measure(func() error { return conn.Ping(ctx) })
	if err == nil {
		err = conn.SyncConn(ctx) // after a slow write, the driver leaves a read of its own waiting
	}
	var raw *pgconn.HijackedConn
	if err == nil {
		raw, err = conn.Hijack()
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	started := &stream{conn: raw.Conn, buffer: bufio.NewReaderSize(raw.Conn, bufferBytes), socket: socket}
	defer context.AfterFunc(ctx, func() { raw.Conn.Close() })()
	raw.Frontend.SendQuery(&pgproto3.Query{String: fmt.Sprintf(
		"START_REPLICATION SLOT %s LOGICAL %s (proto_version '1', publication_names '%s', messages 'true')",
		slot, resumeAt(after), state.Publication)})
	if err = raw.Frontend.Flush(); err == nil {
		_, err = started.receive('W') // CopyBothResponse
	}
	if err != nil {
		raw.Conn.Close()
		return nil, err
	}
	return started, nil
}

// receive returns the body of the next message of a kind. It is valid until the next call.
func (s *stream) receive(want byte) ([]byte, error) {
	for {
		header, err := s.take(5)
		if err != nil {
			return nil, err
		}
		kind := header[0]
		body, err := s.take(int(binary.BigEndian.Uint32(header[1:])) - 4)
		if at := 1 + 2*8; kind == 'd' && len(body) >= at+8 && body[0] == 'w' { // the time follows two positions
			s.socket.sent = time.UnixMicro(int64(binary.BigEndian.Uint64(body[at:])) + record.EpochUnixMicro)
		}
		if err != nil || kind == want {
			return body, err
		}
		switch kind {
		case 'N', 'S': // a notice or a setting
		case 'E':
			var failure pgproto3.ErrorResponse
			return nil, errors.Join(failure.Decode(body), pgconn.ErrorResponseToPgError(&failure))
		default:
			return nil, fmt.Errorf("the server ended the log with a message of kind %q", kind)
		}
	}
}

func (s *stream) take(n int) ([]byte, error) {
	if n > bufferBytes {
		b := make([]byte, n)
		_, err := io.ReadFull(s.buffer, b)
		return b, err
	}
	b, err := s.buffer.Peek(n)
	if err == nil {
		_, err = s.buffer.Discard(n)
	}
	return b, err
}

// report tells the server how far the log has been received, and how far it
// may be removed. It asks for a keepalive, which says how far the server is.
func (s *stream) report(received, confirmed pglogrepl.LSN) error {
	status := []byte{'r'}
	for _, word := range []uint64{uint64(received), uint64(confirmed), 0, uint64(time.Now().UnixMicro() - record.EpochUnixMicro)} {
		status = binary.BigEndian.AppendUint64(status, word)
	}
	message, err := (&pgproto3.CopyData{Data: append(status, 1)}).Encode(nil)
	if err == nil {
		_, err = s.conn.Write(message)
	}
	if err == nil && s.held != nil {
		err = s.held.report(received, confirmed)
	}
	return err
}
