package mongo

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// A prepared transaction keeps its rows locked while a primary that it was sent to is frozen, even after a failover.
func TestGatewayWritesOneRowWithoutPreparing(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 2, CacheGiB: 0.25})
	f := newFixture(t, c).live()
	prepared := func() (total int64) {
		for _, set := range c.Sets {
			status, err := set.Members[0].Run(f.ctx, doc("serverStatus", 1))
			f.ok(err)
			total += status.Lookup("transactions", "totalPrepared").AsInt64()
		}
		return total
	}
	before := prepared()
	for id := range int64(16) { // some on each shard
		f.ok(f.execute(f.op(record.Put, id, account(id, 1, ""))).Err)
	}
	var verdict error
	if count := prepared() - before; count > 0 {
		verdict = fmt.Errorf("writes of one row were prepared %d times", count)
	}
	knownbug.Expect(t, "the gateway's write of one row can wait for a frozen primary", "were prepared", verdict)
}
