package mongo

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// A sharded cluster makes no collection while a config secondary is behind, as during a backup.
func TestGatewayMakesNoCollectionAfterAMigrationEnds(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	f := newFixture(t, c).live()
	f.ok(f.side.Locks.Create(f.ctx)) // as ReadyToSeal does
	f.ok(f.side.Retire(f.ctx, true))
	f.config.Migration, f.attempt = "", 0
	f.side = f.open()
	f.ok(f.writeWithoutANewCollection())

	// The last release made no locks.
	upgraded := newFixture(t, c).live()
	knownbug.Expect(t, "the first write after an upgrade can wait for a config secondary", "had to make", upgraded.writeWithoutANewCollection())
}

func (f *fixture) writeWithoutANewCollection() error {
	before, err := f.admin.ListCollectionNames(f.ctx, store.Doc())
	f.ok(err)
	f.ok(f.execute(f.op(record.Put, 1, account(1, 0, ""))).Err)
	made, err := f.admin.ListCollectionNames(f.ctx, store.Doc("name", store.Doc("$nin", before)))
	f.ok(err)
	if len(made) > 0 {
		return fmt.Errorf("the write had to make %v", made)
	}
	return nil
}
