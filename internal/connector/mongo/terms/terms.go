// Package terms has a client follow a replica set whose term has gone back, as when it is restored or initiated again.
//
// The driver takes a primary of an earlier term than it has seen for a deposed one, for good. But a deposed primary
// cannot have a majority store a write. When one does, the client is given a new view of the servers.
package terms

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/event"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/x/mongo/driver"
	"go.mongodb.org/mongo-driver/v2/x/mongo/driver/description"
	"go.mongodb.org/mongo-driver/v2/x/mongo/driver/topology"
	"go.mongodb.org/mongo-driver/v2/x/mongo/driver/xoptions"
)

const (
	// trialTime bounds the write by which a primary proves itself.
	trialTime = 5 * time.Second
	// poolSize is the driver's default, which it applies only to a view of its own.
	poolSize = 100
)

// Follow sets up the client of some settings, which must be complete and have a server monitor. Write has a majority store something through one server.
func Follow(settings *options.ClientOptions, write func(ctx context.Context, address string) error) error {
	if settings.MaxPoolSize == nil {
		settings.SetMaxPoolSize(poolSize)
	}
	s := &servers{settings: settings, write: write, updates: make(chan description.Topology, 1)}
	heard := settings.ServerMonitor.ServerHeartbeatSucceeded
	settings.ServerMonitor.ServerHeartbeatSucceeded = func(e *event.ServerHeartbeatSucceededEvent) {
		heard(e)
		s.hear(e.Reply)
	}
	return xoptions.SetInternalClientOptions(settings, "deployment", s)
}

// servers is a driver.Deployment whose view can be replaced.
type servers struct {
	settings *options.ClientOptions
	write    func(context.Context, string) error
	view     atomic.Pointer[topology.Topology]
	updates  chan description.Topology

	mu sync.Mutex
	// latest is the primary of the latest term that the view has seen.
	latest          event.ServerDescription
	onTrial, closed bool
}

func (s *servers) hear(server event.ServerDescription) {
	if server.Kind != description.ServerKindRSPrimary.String() || s.Kind() == description.TopologyKindSingle {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if cmp.Or(bytes.Compare(server.ElectionID[:], s.latest.ElectionID[:]), cmp.Compare(server.SetVersion, s.latest.SetVersion)) >= 0 {
		s.latest = server
		return
	}
	// A set that was made of a minority of the members may run beside the real one.
	kept := slices.DeleteFunc(slices.Clone(s.latest.Hosts), func(host string) bool { return !slices.Contains(server.Hosts, host) })
	if !s.onTrial && 2*len(kept) > len(s.latest.Hosts) {
		s.onTrial = true
		go s.try(server, s.latest)
	}
}

// try replaces the view if a primary still has a majority, although another has been seen in a later term.
func (s *servers) try(primary, later event.ServerDescription) {
	ctx, cancel := context.WithTimeout(context.Background(), trialTime)
	defer cancel()
	old, err := s.view.Load(), s.write(ctx, primary.Addr.String())
	s.mu.Lock()
	replaced := err == nil && !s.closed && s.latest.ElectionID == later.ElectionID && s.Connect() == nil
	if s.onTrial = false; replaced {
		s.latest = primary
	}
	s.mu.Unlock()
	if replaced {
		cancel()
		_ = old.Disconnect(ctx) // It fails only if it is closed already.
	}
}

// Connect makes a new view.
func (s *servers) Connect() error {
	config, err := topology.NewConfig(s.settings, nil)
	if err != nil {
		return err
	}
	view, err := topology.New(config)
	if err != nil {
		return err
	}
	s.view.CompareAndSwap(nil, view) // A heartbeat may come at once.
	if err := view.Connect(); err != nil {
		return err
	}
	subscription, err := view.Subscribe()
	if err != nil {
		return err
	}
	s.view.Store(view)
	s.pass(<-subscription.Updates)
	go func() {
		for update := range subscription.Updates {
			s.pass(update)
		}
	}()
	return nil
}

// pass puts an update in the place of one that is unread.
func (s *servers) pass(update description.Topology) {
	for {
		select {
		case s.updates <- update:
			return
		case <-s.updates:
		}
	}
}

func (s *servers) Disconnect(ctx context.Context) error {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	return s.view.Load().Disconnect(ctx)
}

func (s *servers) SelectServer(ctx context.Context, selector description.ServerSelector) (driver.Server, error) {
	for {
		view := s.view.Load()
		server, err := view.SelectServer(ctx, whileCurrent{selector, s, view})
		if err == nil || s.view.Load() == view {
			return server, err
		}
	}
}

var errReplaced = errors.New("the view of the servers has been replaced")

// whileCurrent ends the wait for a server in a view that has been replaced.
type whileCurrent struct {
	description.ServerSelector
	servers *servers
	view    *topology.Topology
}

func (w whileCurrent) SelectServer(all description.Topology, candidates []description.Server) ([]description.Server, error) {
	if w.servers.view.Load() != w.view {
		return nil, errReplaced
	}
	return w.ServerSelector.SelectServer(all, candidates)
}

func (s *servers) Kind() description.TopologyKind { return s.view.Load().Kind() }

func (s *servers) GetServerSelectionTimeout() time.Duration {
	return s.view.Load().GetServerSelectionTimeout()
}

// Subscribe is for the client's one pool of sessions.
func (s *servers) Subscribe() (*driver.Subscription, error) {
	return &driver.Subscription{Updates: s.updates}, nil
}

func (s *servers) Unsubscribe(*driver.Subscription) error { return nil }
