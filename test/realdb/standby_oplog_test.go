package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestStandbyReplicaSetThatIsInitiatedAgainLeavesAGap(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.killWorkers()
	m.startWorkers() // a watch that opens again in a whole oplog finds no gap
	m.wantForeign("verify", 0)
	m.killWorkers()
	for _, bal := range []int64{7, 0} {
		m.did(m.admin.Collection("acct").UpdateByID(t.Context(), 1, bson.M{"$set": bson.M{"bal": bal}}))
	}
	m.ok(m.mongo.Sets[0].Reinitiate(m.Context()))
	m.startWorkers()
	m.wantForeign("verify", 1, "target gap")
	m.cutover()
	m.cli.Refused("lost a part of its log", "finish")
	m.cli.Must("dismiss")
	m.rollback()
	m.wantForeign("verify", 0)
}

func TestStandbyShardThatIsInitiatedAgainLeavesAGap(t *testing.T) {
	m := migrate(t, setup{schema: acct, mongo: mongotest.Options{Shards: 1}})
	m.ok(m.mongo.AddShard(m.Context()))
	for _, set := range m.mongo.Sets[:2] {
		m.killWorkers()
		m.startWorkers()
		m.wantForeign("verify", 0)
		m.killWorkers()
		m.ok(set.Reinitiate(m.Context()))
		m.startWorkers()
		if found := fmt.Sprint(m.foreignWrites("verify")); !strings.Contains(found, "target gap") {
			t.Fatalf("%s has lost its oplog, and the record has %s", set.Name, found)
		}
		m.cli.Ready()
		m.cli.Must("dismiss")
	}
	m.cutover()
}
