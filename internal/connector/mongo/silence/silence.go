// Package silence cuts a MongoDB client's connections to a server that has
// stopped answering, so that calls fail and go to another.
//
// Left alone, the driver waits 40 s for a frozen server's heartbeat, and 30 s more
// before it interrupts the calls there. Its one setting for this also bounds a
// login, which may rightly take longer than a switch can wait.
package silence

import (
	"context"
	"net"
	"sync"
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
func Watch(settings *options.ClientOptions, dialer options.ContextDialer) {
	w := &watcher{dialer: dialer, servers: map[string]*server{}}
	settings.SetDialer(w).SetHeartbeatInterval(heartbeat).SetServerMonitor(&event.ServerMonitor{
		ServerHeartbeatSucceeded: func(e *event.ServerHeartbeatSucceededEvent) { w.heard(e.Reply.Addr.String()) },
	})
}

type watcher struct {
	dialer  options.ContextDialer
	mu      sync.Mutex
	servers map[string]*server
}

type server struct {
	open map[*conn]struct{}
	// watched says that the server has been heard since it was last cut off.
	watched bool
	misses  int
}

// at needs the lock.
func (w *watcher) at(address string) *server {
	if w.servers[address] == nil {
		w.servers[address] = &server{open: map[*conn]struct{}{}}
	}
	return w.servers[address]
}

func (w *watcher) heard(address string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := w.at(address)
	if s.misses = 0; !s.watched {
		s.watched = true
		time.AfterFunc(heartbeat, func() { w.look(s) })
	}
}

// look comes round until the server is silent, as all are once the client is closed.
func (w *watcher) look(s *server) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if s.misses++; s.misses < missesAllowed {
		time.AfterFunc(heartbeat, func() { w.look(s) })
		return
	}
	for c := range s.open {
		_ = c.Conn.Close() // its user gets an error, and closes it again
	}
	s.watched = false
}

// DialContext implements options.ContextDialer.
func (w *watcher) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	dialed, err := w.dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	c := &conn{Conn: dialed, watcher: w, server: w.at(address)}
	c.server.open[c] = struct{}{}
	return c, nil
}

type conn struct {
	net.Conn
	watcher *watcher
	server  *server
}

func (c *conn) Close() error {
	c.watcher.mu.Lock()
	delete(c.server.open, c)
	c.watcher.mu.Unlock()
	return c.Conn.Close()
}
