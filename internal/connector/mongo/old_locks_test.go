package mongo

import (
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/keylock"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// MongoDB keeps each lock that is gone in the index for minutes.
func TestGatewaysWriteStepsOverNoOldLocks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25})).live()
	var many side.Txn
	for id := range int64(1000) {
		many = append(many, f.op(record.Put, id, account(id, 0, "")))
	}
	f.ok(f.execute(many...).Err)
	skipped := func() int64 {
		stats, err := f.admin.RunCommand(f.ctx, store.Doc("collStats", keylock.Collection)).Raw()
		f.ok(err)
		return stats.Lookup("indexDetails", "_id_", "cursor", "Total number of entries skipped by cursor next calls").AsInt64()
	}
	before := skipped()
	for i := range 10 {
		f.ok(f.execute(many[i], many[i+10], many[i+20]).Err)
	}
	f.require(skipped()-before < 100, "ten writes stepped over %d old locks", skipped()-before)
}
