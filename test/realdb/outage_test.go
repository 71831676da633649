package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// A sharded cluster gives no post-images, and here no snapshot of when replay stopped either.
func TestRollbackAfterAnOutageThatOutlastsMongoDBsSnapshots(t *testing.T) {
	m := prepare(t, setup{mongo: sharded})
	b := m.openBank(m.pg.URL(pgtest.App))
	m.start()
	b.switchTo("target")
	keepSnapshots := func(seconds int32) {
		for _, set := range m.mongo.Sets {
			_, err := set.Members[0].Run(t.Context(), bson.D{{Key: "setParameter", Value: 1}, {Key: "minSnapshotHistoryWindowInSeconds", Value: seconds}})
			m.ok(err)
		}
	}

	heal := killing(workers)(m)
	b.awaitTransfers("target")
	var stopped struct {
		At bson.Timestamp `bson:"operationTime"`
	}
	m.ok(m.admin.RunCommand(t.Context(), bson.M{"find": "accounts"}).Decode(&stopped))
	keepSnapshots(1)
	clitest.Eventually(m, "MongoDB to let go of the snapshot", func() bool {
		return m.admin.RunCommand(t.Context(), bson.D{
			{Key: "find", Value: "accounts"}, {Key: "readConcern", Value: bson.M{"level": "snapshot", "atClusterTime": stopped.At}},
		}).Err() != nil
	})
	keepSnapshots(300)
	heal()

	b.switchTo("source")
	b.audit()
}
