package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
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

func TestControlBackupFromBeforeTheUpgradeOrNewPasswordsKeepsTheWayBack(t *testing.T) {
	m := prepare(t, setup{schema: acct + "CREATE TYPE mood AS ENUM ('calm'); ALTER TABLE acct ADD mood mood"})
	m.restartAs(clitest.Release(t, "v0.5.0"), (*local.Node).Wipe)
	m.start()
	m.cutover()
	putBack := m.keepControlDisks()
	m.restartAs(clitest.Binary)
	m.awaitSchema()
	m.rotatePasswords("second")
	m.cli.Must("passwords", "-f", m.file())
	m.awaitSchema()
	putBack()
	m.cli.Must("passwords", "-f", m.file())
	m.set("acct", 1, bson.M{"bal": 8})
	m.awaitSchema()
	m.rollback()
	m.wantRows("SELECT bal FROM acct WHERE id = 1", "(8)")
}
