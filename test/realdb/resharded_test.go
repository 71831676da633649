package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

const orders = `
	CREATE TABLE ord (id bigint PRIMARY KEY, region text NOT NULL);
	INSERT INTO ord SELECT g, 'r' || g % 40 FROM generate_series(1, 120) g;`

// reshard runs a command that rewrites a collection, without its usual wait of five minutes.
func (m *migration) reshard(command, collection string, more ...bson.E) {
	m.Helper()
	for _, set := range append([]*mongotest.ReplicaSet{m.mongo.Config}, m.mongo.Sets...) {
		m.did(set.Members[0].Run(m.Context(), bson.D{
			{Key: "setParameter", Value: 1}, {Key: "reshardingMinimumOperationDurationMillis", Value: 0},
			{Key: "reshardingDelayBeforeRemainingOperationTimeQueryMillis", Value: 0},
		}))
	}
	m.ok(m.mongo.Admin.Database("admin").RunCommand(m.Context(), append(bson.D{{Key: command, Value: m.target.Name + "." + collection}}, more...)).Err())
}

func (m *migration) reshardByRegion() {
	m.Helper()
	m.reshard("reshardCollection", "ord", bson.E{Key: "key", Value: bson.M{"region": "hashed"}}, bson.E{Key: "numInitialChunks", Value: 2})
}

func TestCollectionsThatAreResharded(t *testing.T) {
	m := migrate(t, setup{schema: acct + orders, mongo: mongotest.Options{Shards: 2}})
	m.cutover()

	// Each change of region may be a delete on one shard and an insert on the other, in either order.
	m.reshard("unshardCollection", "acct")
	m.reshardByRegion()
	for id := 1; id <= 120; id++ {
		m.did(m.app.Collection("ord").UpdateOne(m.Context(),
			bson.M{"_id": id, "region": fmt.Sprint("r", id%40)}, bson.M{"$set": bson.M{"region": fmt.Sprint("r", (id+7)%40)}}))
	}
	// The gateway moves them away and back, all in one transaction.
	for _, by := range []int{20, 7} {
		var moves []string
		for id := 1; id <= 20; id++ {
			moves = append(moves, fmt.Sprintf(`{"op": "update", "table": "ord", "key": [%d], "values": {"region": "r%d"}}`, id, (id+by)%40))
		}
		m.awaitReply(`"results"`, strings.Join(moves, ","))
	}
	m.remove("ord", 1)
	m.set("acct", 1, bson.M{"bal": 5})
	m.rollback()
	m.wantRows("SELECT count(*), count(*) FILTER (WHERE region = 'r' || (id + 7) % 40), (SELECT sum(bal) FROM acct) FROM ord", "(119,119,5)")

	// Replay and the copy name a document by its planned key, so the standby must have that.
	const cause = `collection "ord" has been sharded on region`
	m.cli.Refused(cause, "cutover")
	m.sql("UPDATE ord SET region = 'moved ' || id; UPDATE acct SET bal = 1")
	m.awaitBlocker(cause)
	m.cli.Must("recopy", "ord")
	m.cutover()
	m.wantDocuments(119, "ord", bson.M{"region": bson.M{"$regex": "^moved"}})
	m.wantDocuments(1000, "acct", bson.M{"bal": 1})
}

// Each update takes 50 ms to reach its shard. A router sends the rows in one command if it knows where they are, and else one by one.
func TestGatewayWritesManyRowsAfterAReshard(t *testing.T) {
	m := migrate(t, setup{schema: orders, mongo: mongotest.Options{Shards: 2, Args: []string{"--setParameter", "enableTestCommands=1"}}})
	m.cutover()
	var puts []string
	for id := 1; id <= 120; id++ {
		puts = append(puts, fmt.Sprintf(`{"op": "put", "table": "ord", "key": [%d], "values": {"region": "r%d"}}`, id, id%40))
	}
	m.failCommands("alwaysOn", bson.M{"failCommands": bson.A{"update", "bulkWrite"}, "namespace": m.target.Name + ".ord", "failInternalCommands": true, "blockConnection": true, "blockTimeMS": 50})
	m.awaitReply(`"results"`, strings.Join(puts, ","))

	m.reshardByRegion()
	m.awaitReply(`"results"`, puts[0])
	same := strings.Join(puts, ",")
	moved := strings.ReplaceAll(same, `": "r`, `": "s`)
	for _, ops := range []string{same, moved, strings.ReplaceAll(moved, "[", "[-")} {
		if reply := m.transact(ops); !strings.Contains(reply, `"results"`) {
			t.Fatal(reply)
		}
	}
	m.wantDocuments(240, "ord", bson.M{})
	m.awaitTrue("(SELECT count(*) = 240 FROM ord WHERE region = 's' || abs(id) % 40)")
}
