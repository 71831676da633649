package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/guard"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// awaitRollCall waits until the shards have answered a roll call that began after now.
func (m *migration) awaitRollCall() {
	m.Helper()
	m.awaitRollCallAround(func() {})
}

// awaitRollCallAround also takes a call that is made during some work.
func (m *migration) awaitRollCallAround(work func()) {
	m.Helper()
	var reply struct {
		Time bson.Timestamp `bson:"operationTime"`
	}
	m.ok(m.mongo.Admin.Database("admin").RunCommand(m.Context(), bson.D{{Key: "appendOplogNote", Value: 1}, {Key: "data", Value: bson.M{}}}).Decode(&reply))
	now := int64(reply.Time.T)<<32 | int64(reply.Time.I)
	work()
	clitest.Eventually(m, "a roll call", func() bool { return m.count("_tidemark", bson.M{"called": bson.M{"$gt": now}}) == guard.Twins })
}

func TestShardThatIsRestoredToBeforeItsFirstRollCallIsNoticed(t *testing.T) {
	m := migrate(t, setup{schema: acct, mongo: mongotest.Options{Shards: 1}})
	m.onControlNodes((*local.Node).Pause)
	m.ok(m.mongo.AddShard(m.Context()))
	added := m.mongo.Sets[1]
	m.reshard("unshardCollection", "acct", bson.E{Key: "toShard", Value: added.Name})
	putBack := m.keepMongo(added)
	m.onControlNodes((*local.Node).Resume)
	m.sql("UPDATE acct SET bal = 1")
	m.awaitDocuments(1000, "acct", bson.M{"bal": 1})
	m.awaitRollCall()
	putBack()
	clitest.Eventually(t, "a second copy", func() bool { return strings.Contains(m.cli.Must("history"), "copying it again") })
	m.cutover()
	m.wantDocuments(1000, "acct", bson.M{"bal": 1})
	m.awaitRollCall()
	m.rollback()
}

// snapshotMongo is keepMongo without a restart, which would outlast the few seconds for which workers go on without a leader.
func (m *migration) snapshotMongo(set *mongotest.ReplicaSet) (putBack func()) {
	member := set.Members[0]
	stop := func() { m.did(member.Run(m.Context(), bson.D{{Key: "fsync", Value: 1}, {Key: "lock", Value: true}})) }
	start := func() { m.did(member.Run(m.Context(), bson.D{{Key: "fsyncUnlock", Value: 1}})) }
	restore := m.keepCopy(func() { stop() }, func() { start() }, member.DataDir())
	stop, start = member.Kill, func() { m.restartMongo(set) }
	return restore
}

// No leader runs from before the shard's backup until it has been restored, so only the workers can leave a trace.
func TestRestoredShardThatWasAddedAfterTheStartIsNoticed(t *testing.T) {
	m := migrate(t, setup{schema: acct, mongo: mongotest.Options{Shards: 1}})
	restoreAround := func(write func()) {
		m.ok(m.mongo.AddShard(m.Context()))
		added := m.mongo.Sets[len(m.mongo.Sets)-1]
		m.reshard("unshardCollection", "acct", bson.E{Key: "toShard", Value: added.Name})
		m.cli.Ready() // the workers have their orders
		m.cli.Barrier()
		m.onControlNodes((*local.Node).Pause)
		putBack := m.snapshotMongo(added)
		write()
		putBack()
		m.onControlNodes((*local.Node).Resume)
	}

	// A standby is copied again.
	restoreAround(func() {
		// The read-back makes this call. Until then, it would find the loss itself.
		m.awaitRollCallAround(func() { m.sql("UPDATE acct SET bal = 1") })
		m.awaitDocuments(1000, "acct", bson.M{"bal": 1})
	})
	clitest.Eventually(t, "a second copy", func() bool { return strings.Contains(m.cli.Must("history"), "copying it again") })
	m.cutover()
	m.wantDocuments(1000, "acct", bson.M{"bal": 1})

	// A live side halts.
	restoreAround(func() {
		m.set("acct", 1, bson.M{"bal": 7})
		m.awaitTrue("(SELECT bal = 7 FROM acct WHERE id = 1)")
	})
	m.awaitBlocker(liveLoss)
	m.cli.Refused("lost data", "finish")
	m.wantRows("SELECT bal FROM acct WHERE id = 1", "(7)")
}
