package mongo

import (
	"testing"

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
