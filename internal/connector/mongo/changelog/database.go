// Package changelog turns a MongoDB database's change events into one stream of rows' changes.
//
// A sharded cluster has one stream too. Its shards are read apart and merged by cluster time,
// so a key's changes stay in order when its chunk moves, and the balancer may run.
//
// An update that sets whole columns gives a partial row, and nothing is read for it. Any other
// needs its document. A replica set sends that as a post-image. On a sharded cluster the imager
// reads it from a snapshot, and once that is gone the scout finds it, with the standby's help if every version is needed.
package changelog

import (
	"context"
	"sync/atomic"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Database is what a log needs of its side.
type Database struct {
	DB      *mongo.Database
	Sharded bool
	// Tables holds the migration's tables by collection name.
	Tables map[string]*documents.Collection
	// The fence is the document FenceID in the collection Control.
	Control, FenceID string
	// SettledID starts the id of each document there that notes a settlement.
	SettledID string
	// OwnSessions matches the ids of the sessions whose writes are left out.
	OwnSessions bson.D
	// SkippedFor is raised to each commit for which a change is left out, as side.Skipper has it.
	SkippedFor *atomic.Uint64

	// Now returns a cluster time at or after every commit so far, and Advance takes every oplog past it.
	Now     func(context.Context) (uint64, error)
	Advance func(context.Context) error
	// AdvanceShards leaves out the config servers, for which only a router's own stream waits.
	AdvanceShards func(context.Context) error
	// AwaitCommits waits until every shard has logged its part of the transactions that are prepared now.
	AwaitCommits func(context.Context) error
	// RoutedShards is that of changestream.Query.
	RoutedShards func(context.Context) ([]string, error)
	// Unbroken, if set, fails unless the oplogs still reach back to a position. A log asks whenever the driver resumes its stream.
	Unbroken func(context.Context, side.Position) error
	// AtCommit runs reads on one snapshot of every shard.
	AtCommit func(ctx context.Context, commit uint64, read func(context.Context) error) error
	Lookup   func(context.Context, side.LookupRequest) ([]side.Entry, side.Positions, error)
	// UnplannedKeys lists the collections that are now sharded on a field outside both _id and their planned key.
	UnplannedKeys func(context.Context) (map[string][]string, error)
	// Excuse fails unless the log may do without something that is missing of a commit.
	Excuse func(ctx context.Context, commit uint64, missing string) error

	// RunEvents and ScoutKeys, if set, lower the limits of those names.
	RunEvents, ScoutKeys int
}
