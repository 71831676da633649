package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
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
