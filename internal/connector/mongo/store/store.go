// Package store is what every part of the MongoDB connector stands on: the connection, the stored state, the cluster's
// clock, and transactions under guards.
//
// # Stored state
//
// The collection _tidemark, beside the tables and never sharded, holds:
//
//	state                      the format version, the fence and the users' own roles
//	M/guard/…, M/stamp/        see package guard
//	M/gate/TABLE               a table's gate, and its Marking
//	M/indexes/COLLECTION       the names of its indexes, once they have changed
//	M/claims/TABLE             how far a table's claims are filled in and checked
//	M/wiping/                  the tables that replay passes over, those in lockstep, and those that are staged
//	M/marks/TABLE/…            the keys of the markers or stubs that one batch of a lane at home has left
//	M/notes/…                  the keys that such a lane has noted; _tidemark.notes.M has the notes and marks of the others
//
// # Concurrency
//
// Every transaction writes a guard, and whoever changes the state or a gate then
// writes them all: see package guard. Lanes and loads each keep to one of
// MongoDB's shards where they can: see package placement.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/x/mongo/driver/connstring"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/claims"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/guard"
	"github.com/tidemark/tidemark/internal/connector/mongo/routers"
	"github.com/tidemark/tidemark/internal/connector/mongo/session"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// GroupOps is about the most operations that share one MongoDB transaction.
const GroupOps = 1000

const (
	// CleanupTimeout bounds work that outlasts its caller's context.
	CleanupTimeout = time.Second
	// connecting is how many logins to one server may be under way. Lanes and loads start by the dozen, and the driver would allow two.
	connecting = 16
)

// Store is one MongoDB database. It may be used from many goroutines.
type Store struct {
	Config  side.Config
	Client  *mongo.Client
	DB      *mongo.Database
	Admin   *mongo.Database
	Control *mongo.Collection
	Hello   Hello
	// Routers has a client for each mongos in the URL.
	Routers routers.Set
	Added   *routers.Finder
	Clock   Clock
	Guards  *guard.Set
	// LastCommit is at or after that of each of this Store's transactions.
	LastCommit  atomic.Uint64
	Sessions    *session.Pool
	acquainting atomic.Bool
	// Tables holds Config.Tables by collection name.
	Tables map[string]*Collection
	// known is a recent view, for the transactions that stay away from home.
	known atomic.Pointer[View]
	// announcing has one goroutine at a time announce the plan.
	announcing chansync.Lock
}

// Collection is a table and the place of its documents.
type Collection struct {
	*documents.Collection
	Place *placement.Table
	// Rules are those that claims keep.
	Rules func() []*claims.Rule
	// DocumentBytes is the mean size of the documents that were last scanned.
	DocumentBytes atomic.Int64
	LoadSize      LoadSize
	// Calm counts the latest loads that found none of their keys taken.
	Calm atomic.Int64
	// LastDuplicate is when a batch last failed on a unique index.
	LastDuplicate atomic.Pointer[time.Time]
	// Filling and Proofreading are the passes of fill and requireSpellings.
	Filling, Proofreading Walk
}

// Open connects to the database that the URL names.
func Open(ctx context.Context, config side.Config) (*Store, error) {
	return OpenBeside(ctx, config, "")
}

// OpenBeside is Open for another database of the same server, with the same login. An empty name is the URL's.
func OpenBeside(ctx context.Context, config side.Config, name string) (*Store, error) {
	parsed, err := connstring.ParseAndValidate(config.URL)
	if err != nil {
		return nil, fmt.Errorf("the MongoDB URL: %w", err)
	}
	if parsed.Database == "" {
		return nil, errors.New("the MongoDB URL names no database: end it with /NAME")
	}
	client, server, err := Connect(ctx, config.URL, new(net.Dialer))
	if err != nil {
		return nil, fmt.Errorf("connect to MongoDB: %w", err)
	}
	settings := ClientSettings(config.URL)
	s := &Store{Config: config, Client: client, Hello: server, DB: client.Database(cmp.Or(name, parsed.Database)), Admin: client.Database("admin"), announcing: chansync.NewLock()}
	s.Added = &routers.Finder{Settings: settings, Dialer: new(net.Dialer)}
	s.Control, s.Clock.Read = s.DB.Collection(mapping.ReservedPrefix), s.ReadClock
	s.Guards = guard.New(s.Control, config.Migration, config.Placement)
	if s.Sharded() && !config.GatewayFence {
		s.Routers, err = routers.Connect(settings)
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("connect to MongoDB: %w", err)
	}
	widest := s.Control
	s.Tables = make(map[string]*Collection, len(config.Tables))
	for _, t := range config.Tables {
		c := s.CollectionOf(t)
		if s.Tables[t.Collection] = c; s.Sharded() && c.Place.ShardKey != nil {
			widest = s.DB.Collection(t.Collection)
		}
	}
	s.Sessions = session.NewPool(widest, s.Sharded())
	for _, router := range s.Routers {
		s.Sessions.KnowRouter(router.Admin.Client())
	}
	return s, nil
}

// Close gives open transactions a moment to end, and then ends the connections.
func (s *Store) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), CleanupTimeout)
	defer cancel()
	if s.Sessions != nil {
		s.Sessions.Wait(ctx)
	}
	var closing sync.WaitGroup
	closing.Go(func() { s.Routers.Close(ctx) })
	closing.Go(func() { s.Added.Close(ctx) })
	call.Disconnect(ctx, s.Client)
	closing.Wait()
}

// Layout is one shard, since transactions and the change stream span MongoDB's own.
func (s *Store) Layout() side.Layout {
	p := s.Config.Placement
	layout := side.Layout{Shards: 1, Direct: true, Stamped: true, BacklogOps: 2 * GroupOps, Lanes: placement.Lanes(p), Parts: p.Shards}
	// Up to v0.4.0 there might be no home lanes. A whole table that joins is then dealt to the lanes of every shard.
	if p.HomeLanes > 0 {
		layout.PartLanes = p.ShardLanes
	}
	if s.Sharded() {
		layout.MostVersions = MostVersions
	}
	return layout
}

// MostVersions is how often a transaction may write one document, or one entry of an index, on a sharded cluster. A shard commits a
// prepared transaction's versions of it by recursion, and from some 700 on overflows its stack. Any transaction may turn out to span shards.
const MostVersions = 200

// Sharded reports whether the server is a router of a sharded cluster.
func (s *Store) Sharded() bool { return s.Hello.Msg == "isdbgrid" }

// CollectionOf returns the collection of a table, which need not be in the migration.
func (s *Store) CollectionOf(t *record.Table) *Collection {
	if c := s.Tables[t.Collection]; c != nil && c.Table == t {
		return c
	}
	c := &Collection{Collection: documents.Of(s.DB, t)}
	if c.Place = placement.Of(t, c.Codec, s.Config.Placement, s.Sharded()); c.Place.Loose {
		c.LooseKey = c.Place.ShardKey.Paths(c.Codec)
	} else if paths := c.Place.ShardKey.Paths(c.Codec); len(paths) > 0 && paths[0] != "_id" {
		c.Route = paths[0]
	}
	c.Misspellings = sync.OnceValue(c.misspellings)
	c.Rules = sync.OnceValue(func() []*claims.Rule { return claims.RulesOf(c.Collection) })
	return c
}

// LaneOf implements side.Receiver.
func (s *Store) LaneOf(t *record.Table, key record.Key) int { return s.CollectionOf(t).Place.Lane(key) }
