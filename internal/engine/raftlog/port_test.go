package raftlog

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
)

// port hands connections to a replica's current run, and closes them if there is none.
type port struct {
	net.Listener
	current atomic.Pointer[portRun]
	frozen  sync.RWMutex // held, it makes the replica's end of its connections as still as a paused process
}

type portRun struct {
	*port
	conns  chan net.Conn
	closed context.Context
	close  context.CancelFunc
}

func newPort(t testing.TB) *port {
	p := &port{Listener: must(net.Listen("tcp", "127.0.0.1:0"))(t)}
	t.Cleanup(func() { _ = p.Close() })
	_ = p.open().Close()
	go func() {
		for {
			conn, err := p.Accept()
			if err != nil {
				return
			}
			run := p.current.Load()
			select {
			case run.conns <- freezable{Conn: conn, port: p}:
			case <-run.closed.Done():
				_ = conn.Close()
			}
		}
	}()
	return p
}

func (p *port) open() net.Listener {
	run := &portRun{port: p, conns: make(chan net.Conn)}
	run.closed, run.close = context.WithCancel(context.Background())
	p.current.Store(run)
	return run
}

func (r *portRun) Accept() (net.Conn, error) {
	select {
	case conn := <-r.conns:
		return conn, nil
	case <-r.closed.Done():
		return nil, net.ErrClosed
	}
}

func (r *portRun) Close() error {
	r.close()
	return nil
}

type freezable struct {
	net.Conn
	port *port
}

func (f freezable) Read(b []byte) (int, error) {
	n, err := f.Conn.Read(b)
	f.port.frozen.RLock()
	defer f.port.frozen.RUnlock()
	return n, err
}
