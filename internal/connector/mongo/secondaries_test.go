package mongo

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestTheScrubReadsSecondariesUnlessOneIsFrozen(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{Shards: 1, Members: 3, CacheGiB: 0.25})).live()
	secondary, stored := f.secondary(), 0
	scan := func() {
		stored++
		f.okay(f.admin.Collection("accounts").InsertOne(f.ctx, accountDocument(int64(stored))))
		chunk, err := f.side.Scan(side.OnReplicas(f.ctx, true), side.ScanRequest{Table: f.table, MaxBytes: 1 << 20, Sample: true})
		f.ok(err)
		f.require(len(chunk.Entries) == stored, "a scan has %d of %d documents", len(chunk.Entries), stored)
	}
	for range 10 {
		scan()
	}
	f.require(f.side.Secondaries.Failed.Load() == nil, "sound secondaries were given up")
	f.ok(secondary.Pause())
	defer func() { f.ok(secondary.Resume()) }()
	for f.side.Secondaries.Failed.Load() == nil {
		f.require(stored < 60, "no scan went to the frozen secondary")
		scan()
	}
}
