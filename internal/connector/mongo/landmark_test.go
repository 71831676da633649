package mongo

import (
	"os"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestLookForALandmarkReadsNoLaterEvents(t *testing.T) {
	t.Parallel()
	const events = 20_000
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	f := newFixture(t, c).copying()
	f.okay(f.side.wholeFrom(f.ctx))
	rows := make([]any, events)
	for i := range rows {
		rows[i] = doc("_id", i)
	}
	f.okay(f.admin.Collection("audit").InsertMany(f.ctx, rows))
	returned := func() int64 {
		status, err := c.Sets[0].Members[0].Run(f.ctx, doc("serverStatus", 1))
		f.ok(err)
		return status.Lookup("metrics", "document", "returned").AsInt64()
	}
	before := returned()
	from, err := f.side.wholeFrom(f.ctx)
	f.require(err == nil && from == 0, "the oplog is whole from %d (%v)", from, err)
	read := returned() - before
	f.require(read < events/2, "the shard returned %d documents", read)
}

func TestNewShardIsNotAskedForItsNamesakesLandmark(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25, Args: []string{"--setParameter", "orphanCleanupDelaySecs=0"}})
	f := newFixture(t, c).copying()
	wantWhole := func(when string, shards int) {
		f.ok(retry.Until(f.ctx, func() (bool, error) {
			from, err := f.side.wholeFrom(f.ctx)
			f.require(from == 0, "%s, the oplogs count as broken", when)
			mark, _ := f.side.guards.Landmark(f.ctx)
			return err == nil && len(mark.Shards) == shards, err
		}))
	}
	f.ok(c.AddShard(f.ctx))
	wantWhole("with a second shard", 2)
	second := c.Sets[1]
	f.ok(retry.Pace{First: time.Second, Longest: time.Second}.Until(f.ctx, func() (bool, error) {
		var removal struct{ State string }
		err := c.Admin.Database("admin").RunCommand(f.ctx, doc("removeShard", second.Name)).Decode(&removal)
		return removal.State == "completed", err
	}))
	second.Members[0].Kill()
	f.ok(persist(f.ctx, func() error { return f.side.enrollReadShards(f.ctx, true) }))
	wantWhole("once it has gone", 1)
	f.ok(os.RemoveAll(second.Members[0].DataDir()))
	c.Sets = c.Sets[:1]
	f.ok(c.AddShard(f.ctx))
	wantWhole("with another of its name", 2)
}
