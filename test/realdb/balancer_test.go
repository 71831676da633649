package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// balancedChunks counts the chunks of a collection that have been moved.
func (m *migration) balancedChunks(collection string) int64 {
	m.Helper()
	moved, err := m.mongo.Admin.Database("config").Collection("changelog").
		CountDocuments(m.Context(), bson.M{"what": "moveChunk.commit", "ns": m.target.Name + "." + collection})
	m.ok(err)
	return moved
}

// awaitBalancer confines half of each collection to a shard's zone, and waits
// until the balancer has moved chunks of each. The test itself moves none.
func (m *migration) awaitBalancer(shard int, collections ...string) {
	m.Helper()
	admin, zone := m.mongo.Admin.Database("admin"), m.mongo.Sets[shard].Name
	m.ok(admin.RunCommand(m.Context(), bson.D{{Key: "addShardToZone", Value: zone}, {Key: "zone", Value: zone}}).Err())
	before := map[string]int64{}
	for _, collection := range collections {
		before[collection] = m.balancedChunks(collection)
		for _, zone := range []any{nil, zone} {
			m.ok(admin.RunCommand(m.Context(), bson.D{
				{Key: "updateZoneKeyRange", Value: m.target.Name + "." + collection},
				{Key: "min", Value: bson.M{"_id": int64(-1 << 62)}}, {Key: "max", Value: bson.M{"_id": int64(1 << 62)}}, {Key: "zone", Value: zone},
			}).Err())
		}
	}
	for _, collection := range collections {
		clitest.Eventually(m, "the balancer to move chunks of "+collection, func() bool {
			var status struct{ BalancerCompliant bool }
			// Starting the balancer again ends its rest between rounds.
			m.ok(admin.RunCommand(m.Context(), bson.M{"balancerStart": 1}).Err())
			m.ok(admin.RunCommand(m.Context(), bson.M{"balancerCollectionStatus": m.target.Name + "." + collection}).Decode(&status))
			return status.BalancerCompliant && m.balancedChunks(collection) > before[collection]
		})
	}
}

func TestBalancerMovesChunksInBothDirections(t *testing.T) {
	m := prepare(t, setup{busy: true, schema: wideAcct, file: "max_rate: 50KB\n", mongo: mongotest.Options{
		// A move's recipient waits for the example's transactions, which wait for the donor. By default
		// both give up after 500 ms, so which does is a matter of luck. Here it is always the transaction.
		Shards: 2, Args: []string{"--setParameter", "orphanCleanupDelaySecs=0", "--setParameter", "migrationLockAcquisitionMaxWaitMS=20000"},
	}})
	b := m.openBank(m.pg.URL(pgtest.App))
	m.start()
	stopWatching := b.watchTotal()
	m.awaitCopying()
	m.awaitBalancer(0, "acct", "accounts")
	m.awaitCopying()
	m.unthrottle()
	b.switchTo("target")
	m.awaitBalancer(1, "acct", "accounts")
	b.awaitTransfers("target")
	b.switchTo("source")
	stopWatching()
	t.Logf("the balancer moved %d chunks of acct and %d of accounts", m.balancedChunks("acct"), m.balancedChunks("accounts"))
	m.cli.Must("verify", "--full")
	b.audit()
	m.wantDocuments(1000, "acct", bson.M{})
}
