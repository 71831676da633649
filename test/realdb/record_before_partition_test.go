package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestControlBackupFromBeforeANewPartitionKeepsTheWayBack(t *testing.T) {
	m := migrate(t, setup{schema: onePartition})
	m.cutover()
	putBack := m.keepControlDisks()
	m.sql("CREATE TABLE pay_next PARTITION OF pay DEFAULT")
	m.awaitSchema()
	m.insert("pay", bson.M{"_id": 100})
	m.awaitTrue("EXISTS (SELECT FROM pay_next)")
	putBack()
	m.awaitSchema()
	m.rollback()
	m.wantRows("SELECT id FROM pay ORDER BY id", "(1) (100)")
}
