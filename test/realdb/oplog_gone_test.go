package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// recopyAfterALostLog requires a halt with these words, and follows its way on to a rollback.
func (m *migration) recopyAfterALostLog(words string) {
	m.Helper()
	m.cli.Must("resume")
	m.awaitBlocker(words)
	m.cli.Refused("log has lost changes", "rollback")
	m.cli.Must("recopy")
	m.rollback()
}

func TestReplicaSetThatIsInitiatedAgainHaltsUntilARecopy(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.cli.Ready()
	m.killWorkers()
	m.set("acct", 1, bson.M{"bal": 7})
	m.ok(m.mongo.Sets[0].Reinitiate(m.Context()))
	m.startWorkers()
	m.recopyAfterALostLog("initiated again")
	m.wantRows("SELECT sum(bal) FROM acct", "(7)")
}

// removeShard takes a shard that is no database's home out of the cluster.
func (m *migration) removeShard(set *mongotest.ReplicaSet) {
	m.Helper()
	admin := m.mongo.Admin.Database("admin")
	clitest.Eventually(m, "the removal of "+set.Name, func() bool {
		var reply struct{ State string }
		m.ok(admin.RunCommand(m.Context(), bson.M{"balancerStart": 1}).Err()) // this ends its rest between rounds
		m.ok(admin.RunCommand(m.Context(), bson.M{"removeShard": set.Name}).Decode(&reply))
		return reply.State == "completed"
	})
}

func TestRemovedShardHaltsOnlyIfItTookUnreadChangesAlong(t *testing.T) {
	m := migrate(t, setup{schema: acct, mongo: mongotest.Options{Shards: 1}})
	m.cutover()
	m.ok(m.mongo.AddShard(m.Context()))
	m.ok(m.mongo.AddShard(m.Context()))
	home, drained, busy := m.mongo.Sets[0], m.mongo.Sets[1], m.mongo.Sets[2]
	moveTo := func(command string, set *mongotest.ReplicaSet) {
		m.reshard(command, "acct", bson.E{Key: "toShard", Value: set.Name})
		for _, router := range m.mongo.Routers { // one that has not heard of the move fails a write once the shard has gone
			m.did(router.Run(m.Context(), bson.D{{Key: "flushRouterConfig", Value: 1}}))
		}
		m.wantDocuments(1000, "acct", bson.M{})
	}
	moveTo("unshardCollection", drained)
	m.set("acct", 1, bson.M{"bal": 1})
	moveTo("moveCollection", busy)
	m.cli.Must("verify")
	m.removeShard(drained)
	m.set("acct", 2, bson.M{"bal": 2})
	m.awaitTrue("(SELECT sum(bal) = 3 FROM acct)")

	m.killWorkers()
	m.set("acct", 3, bson.M{"bal": 4})
	moveTo("moveCollection", home)
	m.removeShard(busy)
	m.startWorkers()
	m.recopyAfterALostLog("was removed before replay had read")
	m.wantRows("SELECT sum(bal) FROM acct", "(7)")
}
