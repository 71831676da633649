// Package mongo connects MongoDB 8, as a replica set or a sharded cluster, as
// the target of a migration. To the core it is one shard with one stream.
//
// # Stored state
//
// The collection _tidemark, beside the tables and never sharded, holds:
//
//	state                      the format version, the fence and the users' own roles
//	M/guard/…, M/stamp/        see package guard
//	M/gate/TABLE               a table's gate
//	M/indexes/COLLECTION       the names of its indexes, once they have changed
//	M/claims/TABLE             how far a table's claims are filled in and checked
//	M/wiping/                  the tables that are being wiped, and those in lockstep
//	M/marks/TABLE/RANDOM       the keys of the markers and stubs that one batch left
//
// # Concurrency
//
// Every transaction writes a guard, and whoever changes the state or a gate then
// writes them all: see package guard. Lanes and loads each keep to one of
// MongoDB's shards where they can: see package placement.
//
// Applications do not write guards. They are fenced through their roles, and by the write block or else by shutters.
//
// A Side may be used from many goroutines.
//
// # Files
//
//	state, view, control, guarded, txn          the documents above, and transactions over package session
//	lifecycle, check, arrange, collections, indexes  from Check to Retire
//	revision, roster                            what keeps out work under an old plan
//	fence, keep, block, neighbors, shutter      the type fence, over packages access and routers
//	gates, load, marks, wipe                    the copy
//	apply                                       replay into MongoDB, over package documents
//	claims_fill, claims_due, claims_check       rules that span shards, over package claims
//	log                                         replay out of it, over package changelog
//	read, clock, parts                          scans, lookups and positions
//	execute, shares, real_keys                  the gateway's transactions, over package keylock
package mongo

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/x/mongo/driver/connstring"
	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/claims"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/guard"
	"github.com/tidemark/tidemark/internal/connector/mongo/keylock"
	"github.com/tidemark/tidemark/internal/connector/mongo/routers"
	"github.com/tidemark/tidemark/internal/connector/mongo/session"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// cleanupTimeout bounds work that outlasts its caller's context.
	cleanupTimeout = time.Second
	// connecting is how many logins to one server may be under way. Lanes and loads start by the dozen, and the driver would allow two.
	connecting = 16
)

// database is what a Side and its fence both stand on: the connection, the stored state, and the plain commands on collections.
type database struct {
	config  side.Config
	client  *mongo.Client
	db      *mongo.Database
	admin   *mongo.Database
	control *mongo.Collection
	server  hello
	// routers has a client for each mongos in the URL.
	routers routers.Set
	added   *routers.Finder
	clock   clock
	guards  *guard.Set
	// lastCommit is at or after that of each of this Side's transactions.
	lastCommit  atomic.Uint64
	sessions    *session.Pool
	acquainting atomic.Bool
	// tables holds Config.Tables by collection name.
	tables map[string]*collection
}

// Side is one MongoDB database.
type Side struct {
	*database
	fence *fence
	tls   *tls.Config
	// lastReading is the clock's, for reads that need not be at the present.
	lastReading atomic.Pointer[timedReading]
	secondaries secondaries
	rolls       rollCalls
	locks       *keylock.Locks
	hollows     hollows
	// known is a recent view, for the transactions that stay away from home.
	known atomic.Pointer[view]
	// loads admits the transactions of loads and wipes on each shard, by their rows.
	loads    map[int]*semaphore.Weighted
	rights   knownRights
	realKeys realKeys
	// announcing has one goroutine at a time announce the plan.
	announcing chansync.Lock
	// refusing says that the fence refused the whole of the gateway's latest group.
	refusing atomic.Bool
	// skippedFor is the latest commit for which a scout has left an update out.
	skippedFor atomic.Uint64
}

var (
	_ side.TargetStore = (*Side)(nil)
	_ side.Arranger    = (*Side)(nil)
	_ side.Skipper     = (*Side)(nil)
	_ side.Pinger      = (*Side)(nil)
)

// collection is a table and the place of its documents.
type collection struct {
	*documents.Collection
	place *placement.Table
	// rules are those that claims keep.
	rules func() []*claims.Rule
	// documentBytes is the mean size of the documents that were last scanned.
	documentBytes atomic.Int64
	loadSize      loadSize
	// calm counts the latest loads that found none of their keys taken.
	calm atomic.Int64
	// lastDuplicate is when a batch last failed on a unique index.
	lastDuplicate atomic.Pointer[time.Time]
	// filling and proofreading are the passes of fill and requireSpellings.
	filling, proofreading walk
}

// Open connects to the database that the URL names.
func Open(ctx context.Context, config side.Config) (*Side, error) {
	parsed, err := connstring.ParseAndValidate(config.URL)
	if err != nil {
		return nil, fmt.Errorf("the MongoDB URL: %w", err)
	}
	if parsed.Database == "" {
		return nil, errors.New("the MongoDB URL names no database: end it with /NAME")
	}
	client, server, err := connect(ctx, config.URL, new(net.Dialer))
	if err != nil {
		return nil, fmt.Errorf("connect to MongoDB: %w", err)
	}
	settings := clientSettings(config.URL)
	d := &database{config: config, client: client, server: server, db: client.Database(parsed.Database), admin: client.Database("admin")}
	d.added = &routers.Finder{Settings: settings, Dialer: new(net.Dialer)}
	s := &Side{database: d, fence: &fence{database: d}, tls: settings.TLSConfig, announcing: chansync.NewLock()}
	s.rolls.marking, s.realKeys.looks = chansync.NewLock(), map[string]*keyLook{}
	s.control, s.clock.read = s.db.Collection(mapping.ReservedPrefix), s.readClock
	s.guards, s.loads = guard.New(s.control, config.Migration, config.Placement), newLoadLimits(config.Placement)
	if s.sharded() && !config.GatewayFence {
		s.routers, err = routers.Connect(settings)
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("connect to MongoDB: %w", err)
	}
	s.locks = keylock.New(s.db, s.sharded(), config.Placement.Shards)
	widest := s.control
	s.tables = make(map[string]*collection, len(config.Tables))
	for _, t := range config.Tables {
		c := s.collectionOf(t)
		if s.tables[t.Collection] = c; s.sharded() && c.place.ShardKey != nil {
			widest = s.db.Collection(t.Collection)
		}
	}
	s.sessions = session.NewPool(widest, s.sharded())
	return s, nil
}

// Close gives open transactions a moment to end, and then ends the connections.
func (s *Side) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), cleanupTimeout)
	defer cancel()
	if s.sessions != nil {
		s.sessions.Wait(ctx)
	}
	var closing sync.WaitGroup
	closing.Go(func() { s.routers.Close(ctx) })
	closing.Go(func() { s.added.Close(ctx) })
	call.Disconnect(ctx, s.client)
	closing.Wait()
}

// Layout is one shard, since transactions and the change stream span MongoDB's own.
func (s *Side) Layout() side.Layout {
	p := s.config.Placement
	layout := side.Layout{Shards: 1, Direct: true, Stamped: true, BacklogOps: 2 * groupOps, Lanes: placement.Lanes(p), Parts: p.Shards}
	// Up to v0.4.0 there might be no home lanes. A whole table that joins is then dealt to the lanes of every shard.
	if p.HomeLanes > 0 {
		layout.PartLanes = p.ShardLanes
	}
	return layout
}

// LaneOf implements side.Receiver.
func (s *Side) LaneOf(t *record.Table, key record.Key) int { return s.collectionOf(t).place.Lane(key) }

func (d *database) sharded() bool { return d.server.Msg == "isdbgrid" }

func (s *Side) collectionOf(t *record.Table) *collection {
	if c := s.tables[t.Collection]; c != nil && c.Table == t {
		return c
	}
	c := &collection{Collection: documents.Of(s.db, t)}
	if c.place = placement.Of(t, c.Codec, s.config.Placement, s.sharded()); c.place.Loose {
		c.LooseKey = c.place.ShardKey.Paths(c.Codec)
	} else if paths := c.place.ShardKey.Paths(c.Codec); len(paths) > 0 && paths[0] != "_id" {
		c.Route = paths[0]
	}
	c.Misspellings = sync.OnceValue(c.misspellings)
	c.rules = sync.OnceValue(func() []*claims.Rule { return claims.RulesOf(c.Collection) })
	return c
}
