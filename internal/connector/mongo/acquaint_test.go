package mongo

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestRestartedShardLearnsOfAllCollectionsAtOnce(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	tables := make([]*record.Table, 8)
	for i := range tables {
		tables[i] = accounts()
		tables[i].Name = fmt.Sprint("t", i)
	}
	f := newFixture(t, c, tables...).copying()
	shard := c.Sets[0].Members[0]
	shard.Kill()
	f.ok(shard.Start(f.ctx))
	f.ok(retry.Until(f.ctx, func() (bool, error) {
		_, err := f.side.Transact(f.ctx, store.ForMigration, func(ctx context.Context, _ int) (err error) {
			for i := 0; i < len(tables)-1 && err == nil; i++ {
				_, err = f.side.DB.Collection(tables[i].Name).DeleteOne(ctx, store.Doc("_id", 1))
			}
			return err
		})
		return err == nil, err
	}))
	f.require(retry.Within(time.Minute, func() bool {
		state, err := shard.Run(f.ctx, store.Doc("shardingState", 1))
		return err == nil && !state.Lookup("versions", f.admin.Name()+".t7").IsZero()
	}), "the shard has not learned of a collection that the transaction left alone")
}
