package changestream

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
)

// configPatience is how long the config servers have to list the shards before the routers are asked too.
const configPatience = 300 * time.Millisecond

// roll makes sure that a Merge reads every shard. The config servers' word needs their primary, and
// the routers' word needs every router, so the loss of any one process leaves one of the two.
type roll struct {
	config *mongo.Database
	routed func(context.Context) ([]string, error)
	known  listing
	// asked will have the config servers' answer, if one is awaited. From overdue on it is late.
	asked   chan listing
	overdue time.Time
}

// listing is the shards' names, in order, at a cluster time.
type listing struct {
	names []string
	at    uint64
	// changes has, for each shard, the last cluster time at which it was added or another was removed.
	changes []uint64
	// clock is the latest cluster time that the router told of.
	clock uint64
	err   error
}

// requireSame fails unless the shards were still the same at a cluster time that they have all passed.
func (r *roll) requireSame(ctx context.Context, commit uint64) error {
	for r.known.at < commit {
		next := r.next(ctx, commit)
		if next.err != nil {
			return next.err
		}
		if !slices.Equal(next.names, r.known.names) {
			return errors.New("a shard was added or removed, so the change stream starts again")
		}
		r.known.at, r.known.clock = max(r.known.at, next.at), max(r.known.clock, next.clock)
	}
	return nil
}

// next returns the first listing to arrive, which may answer an earlier question.
func (r *roll) next(ctx context.Context, commit uint64) listing {
	// Both questions have their own limits. To cut one off would cost its connection.
	asking := context.WithoutCancel(ctx)
	if r.asked == nil {
		asked, at := make(chan listing, 1), max(commit, r.known.clock)
		r.asked, r.overdue = asked, time.Now().Add(configPatience)
		go func() { asked <- list(asking, r.config, at) }()
	}
	routed, known := make(chan listing, 1), r.known.names
	if r.routed != nil {
		defer time.AfterFunc(time.Until(r.overdue), func() {
			if names, err := r.routed(asking); err == nil && slices.Equal(names, known) {
				routed <- listing{names: names, at: commit}
			}
		}).Stop()
	}
	select {
	case answer := <-r.asked:
		r.asked = nil
		return answer
	case answer := <-routed:
		return answer
	case <-ctx.Done():
		return listing{err: ctx.Err()}
	}
}

// list asks the config servers for the shards as of a cluster time, or a later one.
func list(ctx context.Context, config *mongo.Database, commit uint64) listing {
	l := listAs(ctx, config, call.Doc("level", "majority", "afterClusterTime", TimestampOf(commit)))
	l.at = commit
	return l
}

func listAs(ctx context.Context, config *mongo.Database, concern bson.D) listing {
	find := call.Doc("find", "shards", "projection", call.Doc("topologyTime", 1), "sort", call.Doc("_id", 1),
		"batchSize", math.MaxInt32, "singleBatch", true, "readConcern", concern)
	var found struct {
		Cursor struct {
			Shards []struct {
				Name    string         `bson:"_id"`
				Changed bson.Timestamp `bson:"topologyTime"`
			} `bson:"firstBatch"`
		}
		Clock struct {
			Time bson.Timestamp `bson:"clusterTime"`
		} `bson:"$clusterTime"`
	}
	err := call.Limited(ctx, func(ctx context.Context) error { return config.RunCommand(ctx, find).Decode(&found) })
	l := listing{clock: CommitOf(found.Clock.Time.T, found.Clock.Time.I), err: err}
	for _, shard := range found.Cursor.Shards {
		l.names, l.changes = append(l.names, shard.Name), append(l.changes, CommitOf(shard.Changed.T, shard.Changed.I))
	}
	return l
}
