package transport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
)

// recordBytes is the most that TLS puts in one record.
const recordBytes = 16 << 10

// gatherBuffers have room for the records of gRPC's whole write buffer.
var gatherBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, writeBufferBytes+recordBytes)) }}

// gathering gives the kernel all the records of a large write at once, where TLS would make a system call for each.
type gathering struct {
	credentials.TransportCredentials
}

func (g gathering) Clone() credentials.TransportCredentials {
	return gathering{g.TransportCredentials.Clone()}
}

func (g gathering) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return gather(conn, func(below net.Conn) (net.Conn, credentials.AuthInfo, error) {
		return g.TransportCredentials.ClientHandshake(ctx, authority, below)
	})
}

func (g gathering) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return gather(conn, g.TransportCredentials.ServerHandshake)
}

func gather(conn net.Conn, handshake func(net.Conn) (net.Conn, credentials.AuthInfo, error)) (net.Conn, credentials.AuthInfo, error) {
	below := &belowTLS{Conn: conn}
	secured, info, err := handshake(below)
	if err != nil {
		return nil, nil, err
	}
	return &aboveTLS{Conn: secured, below: below}, info, nil
}

// belowTLS holds records back while it has a buffer. TLS also writes when it reads or closes, from other goroutines.
type belowTLS struct {
	net.Conn
	mu   sync.Mutex
	held *[]byte
}

func (c *belowTLS) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		return c.Conn.Write(b)
	}
	*c.held = append(*c.held, b...)
	return len(b), nil
}

func (c *belowTLS) hold() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = gatherBuffers.Get().(*[]byte)
}

func (c *belowTLS) release() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.Conn.Write(*c.held)
	*c.held = (*c.held)[:0]
	gatherBuffers.Put(c.held)
	c.held = nil
	return err
}

type aboveTLS struct {
	net.Conn
	below *belowTLS
	// turn is held for a large write, and large counts those.
	turn  sync.Mutex
	large atomic.Int32
}

func (c *aboveTLS) Write(b []byte) (int, error) {
	c.turn.Lock()
	defer c.turn.Unlock()
	if len(b) <= recordBytes {
		return c.Conn.Write(b)
	}
	c.large.Add(1)
	defer c.large.Add(-1)
	c.below.hold()
	n, err := c.Conn.Write(b)
	if failed := c.below.release(); failed != nil {
		// TLS has not seen the failure, and would go on after the records that are lost.
		_ = c.below.Close()
		return 0, failed
	}
	return n, err
}

// Close breaks off a write that is under way, as TLS's own does.
func (c *aboveTLS) Close() error {
	if c.large.Load() > 0 {
		return c.below.Close()
	}
	return c.Conn.Close()
}
