package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// The standby's cursors go back too, so only the control nodes know how far replay had come.
func TestBothSidesRestoredHalts(t *testing.T) {
	m := migrate(t, setup{schema: acct + "CREATE SCHEMA other; CREATE TABLE other.work (x text);", file: "tables: [acct]"})
	putBackTarget := m.keepMongo(m.mongo.Sets[0])
	putBackSource := m.keepPostgres()
	m.sql("UPDATE acct SET bal = 7 WHERE id = 1")
	m.awaitDocuments(1, "acct", bson.M{"bal": 7})
	m.cli.Must("verify") // the leader has the checkpoints
	m.killWorkers()
	putBackTarget()
	putBackSource()
	m.sql("INSERT INTO other.work SELECT repeat('x', 500) FROM generate_series(1, 50000)")
	m.startWorkers()
	m.awaitBlocker(liveLoss)
	m.recopyAsItIs()
	m.cutover()
}
