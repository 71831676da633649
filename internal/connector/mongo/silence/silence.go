// Package silence cuts a MongoDB client's connections to a server that has
// stopped answering, so that calls fail and go to another.
//
// Left alone, the driver waits 40 s for a frozen server's heartbeat, and 30 s more
// before it interrupts the calls there. Its one setting for this also bounds a
// login, which may rightly take longer than a switch can wait.
package silence

import (
	"github.com/tidemark/tidemark/internal/base/amp"
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/event"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

const (
	// heartbeat is the shortest interval that the driver allows.
	heartbeat = 500 * time.Millisecond
	// A server is cut off after this many intervals without a heartbeat. Counting
	// them keeps a pause of this process from passing for the server's.
	missesAllowed = 4
)

// Watch has the client of these settings cut off a server that is silent for 1.5 to 2 s.
func Watch(settings *options.ClientOptions, dialer options.ContextDialer) *Watcher {
	w := &Watcher{dialer: dialer, servers: map[string]*server{}}
	settings.SetDialer(w).SetHeartbeatInterval(heartbeat).SetServerMonitor(&event.ServerMonitor{
		ServerHeartbeatSucceeded: func(e *event.ServerHeartbeatSucceededEvent) { w.heard(e.Reply.Addr.String()) },
		ServerHeartbeatFailed: func(e *event.ServerHeartbeatFailedEvent) {
			address, _, _ := strings.Cut(e.ConnectionID, "[-")
			w.mu.Lock()
			defer w.mu.Unlock()
			w.at(address).failed = true
		},
	})
	return w
}

// Watcher is one client's dialer.
type Watcher struct {
	dialer         options.ContextDialer
	mu             sync.Mutex
	servers        map[string]*server
	admit, compare Test
}

type server struct {
	address string
	open    map[*conn]struct{}
	// watched says that the server has been heard since it was last cut off.
	watched bool
	misses  int
	// failed says that its latest heartbeat has.
	failed           bool
	onTrial, leftOut bool
}

// cutOff needs the lock.
func (s *server) cutOff() {
	for c := range s.open {
		_ = c.Conn.Close() // its user gets an error, and closes it again
	}
}

// at needs the lock.
func (w *Watcher) at(address string) *server {
	if w.servers[address] == nil {
		w.servers[address] = &server{address: address, open: map[*conn]struct{}{}}
	}
	return w.servers[address]
}

func (w *Watcher) heard(address string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := w.at(address)
	if s.misses, s.failed = 0, false; !s.watched {
		s.watched = true
		time.AfterFunc(heartbeat, func() { w.look(s) })
	}
}

// look comes round until the server is silent, as all are once the client is closed.
func (w *Watcher) look(s *server) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if s.misses++; s.misses < missesAllowed {
		for c := range s.open {
			if looks := c.waits.Load(); looks > 0 && c.waits.CompareAndSwap(looks, looks+1) && looks >= looksAtACall {
				w.try(s)
			}
		}
		time.AfterFunc(heartbeat, func() { w.look(s) })
		return
	}
	s.cutOff()
	s.watched = false
}

// DialContext implements options.ContextDialer.
func (w *Watcher) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	dialed, err := w.dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if err := w.vet(ctx, address); err != nil {
		return nil, errors.Join(err, dialed.Close())
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	c := &conn{Conn: dialed, watcher: w, server: w.at(address)}
	c.server.open[c] = struct{}{}
	return c, nil
}

type conn struct {
	net.Conn
	watcher *Watcher
	server  *server
	// waits is zero unless a call awaits its answer, and then rises with each look.
	waits atomic.Int32
}

func (c *conn) Write(data []byte) (int, error) {
	amp.Jitter(0.02, 40e6)
	c.waits.Store(1)
	return c.Conn.Write(data)
}

func (c *conn) Read(data []byte) (int, error) {
	defer c.waits.Store(0)
	return c.Conn.Read(data)
}

func (c *conn) Close() error {
	c.watcher.mu.Lock()
	delete(c.server.open, c)
	c.watcher.mu.Unlock()
	return c.Conn.Close()
}
