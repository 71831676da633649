package store

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/silence"
)

// trustedIdleTime is how long a pool takes an idle connection for sound, as the driver does.
const trustedIdleTime = time.Second

// socket is the lowest layer of every connection.
type socket interface {
	net.Conn
	syscall.Conn
}

// mayHaveEnded has a pool try a connection before it gives it out. A restart can be over within trustedIdleTime,
// so it also looks for the server's farewell: an idle session has nothing else to read.
func mayHaveEnded(_ context.Context, idle pgxpool.ShouldPingParams) bool {
	if idle.IdleDuration > trustedIdleTime {
		return true
	}
	conn, _ := silence.Under[socket](idle.Conn.PgConn().Conn())
	var peeked error
	raw, err := conn.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { _, _, peeked = syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK) })
	}
	return err != nil || !errors.Is(peeked, syscall.EAGAIN) // Go's sockets never block.
}
