package mongo

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestLookForALandmarkReadsNoLaterEvents(t *testing.T) {
	t.Parallel()
	const events = 20_000
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	f := newFixture(t, c).copying()
	f.okay(f.side.WholeFrom(f.ctx))
	rows := make([]any, events)
	for i := range rows {
		rows[i] = store.Doc("_id", i)
	}
	f.okay(f.admin.Collection("audit").InsertMany(f.ctx, rows))
	returned := func() int64 { return f.metric(c, "document", "returned") }
	before := returned()
	from, err := f.side.WholeFrom(f.ctx)
	f.require(err == nil && from == 0, "the oplog is whole from %d (%v)", from, err)
	read := returned() - before
	f.require(read < events/2, "the shard returned %d documents", read)
}

// metric reads a counter of the first primary.
func (f *fixture) metric(c *mongotest.Cluster, path ...string) int64 {
	status, err := c.Sets[0].Members[0].Run(f.ctx, store.Doc("serverStatus", 1))
	f.ok(err)
	return status.Lookup("metrics").Document().Lookup(path...).AsInt64()
}

func TestLookForALandmarkScansNoLaterOplog(t *testing.T) {
	t.Parallel()
	const events, looks = 20_000, 5
	c := mongotest.New(t, mongotest.Options{CacheGiB: 0.25})
	f := newFixture(t, c).copying()
	f.okay(f.side.WholeFrom(f.ctx))
	f.okay(f.admin.Collection("audit").InsertMany(f.ctx, slices.Repeat([]any{store.Doc()}, events)))
	f.okay(f.admin.Collection("audit").UpdateMany(f.ctx, store.Doc(), store.Doc("$set", store.Doc("seen", true)))) // Inserts share their entries.
	scanned := func() int64 {
		f.ok(retry.Until(f.ctx, func() (bool, error) { return f.metric(c, "cursor", "open", "pinned") == 0, nil }))
		return f.metric(c, "queryExecutor", "scannedObjects")
	}
	before := scanned()
	for range looks {
		f.okay(f.side.WholeFrom(f.ctx))
	}
	read := scanned() - before
	f.require(read < events/20, "%d looks scanned %d entries", looks, read)
}

// An idle stream nearly always has a request on its way.
func TestClosedLogLeavesNoCursorOnTheServer(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{CacheGiB: 0.25})
	f := newFixture(t, c).copying()
	for range 5 {
		tail, err := f.side.LogDatabase().OpenTail(f.ctx)
		f.ok(err)
		f.ok(retry.Until(f.ctx, func() (bool, error) { return f.metric(c, "cursor", "open", "pinned") > 0, nil }))
		tail.Close()
	}
	ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second) // The server would keep them for ten minutes.
	defer cancel()
	err := retry.Until(ctx, func() (bool, error) { return f.metric(c, "cursor", "open", "total") == 0, nil })
	f.require(err == nil, "%d cursors are left", f.metric(c, "cursor", "open", "total"))
}

func TestNewShardIsNotAskedForItsNamesakesLandmark(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25, Args: []string{"--setParameter", "orphanCleanupDelaySecs=0"}})
	f := newFixture(t, c).copying()
	wantWhole := func(when string, shards int) {
		f.ok(retry.Until(f.ctx, func() (bool, error) {
			from, err := f.side.WholeFrom(f.ctx)
			f.require(from == 0, "%s, the oplogs count as broken", when)
			mark, _ := f.side.Guards.Landmark(f.ctx)
			return err == nil && len(mark.Shards) == shards, err
		}))
	}
	f.ok(c.AddShard(f.ctx))
	wantWhole("with a second shard", 2)
	second := c.Sets[1]
	f.ok(retry.Pace{First: time.Second, Longest: time.Second}.Until(f.ctx, func() (bool, error) {
		var removal struct{ State string }
		err := c.Admin.Database("admin").RunCommand(f.ctx, store.Doc("removeShard", second.Name)).Decode(&removal)
		return removal.State == "completed", err
	}))
	second.Members[0].Kill()
	f.ok(persist(f.ctx, func() error { return f.side.EnrollReadShards(f.ctx, true) }))
	wantWhole("once it has gone", 1)
	f.ok(os.RemoveAll(second.Members[0].DataDir()))
	c.Sets = c.Sets[:1]
	f.ok(c.AddShard(f.ctx))
	wantWhole("with another of its name", 2)
}
