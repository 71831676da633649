package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestColumnThatIsGivenUpAfterARestoreLeavesItsValuesToNoOther(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	putBack := m.keepPostgres()
	m.followed(func() {
		m.asAdmin("ALTER TABLE acct ADD retries int, ADD refund int; ALTER TABLE acct RENAME note TO memo")
	})
	m.set("acct", 1, bson.M{"retries": 3, "refund": 500, "note": "y"})
	m.awaitTrue("(SELECT refund = 500 FROM acct WHERE id = 1)")
	putBack()
	m.awaitBlocker("the source has lost data")
	m.asAdmin("ALTER TABLE acct ADD refund int") // it has the number of retries
	m.cli.Refused(`lacks column "retries"`, "recopy")
	m.cli.Must("recopy", "--accept-loss", "acct")
	m.rollback()
	m.wantRows("SELECT * FROM acct WHERE id = 1", "(1,0,y,500)")
}

func TestTableThatWasMadeAgainBeforeAnUpgradeKeepsEachColumnsValues(t *testing.T) {
	earlier := clitest.Release(t, "v0.3.0")
	m := prepare(t, setup{schema: "CREATE TABLE pay (id int PRIMARY KEY, x int, fee int, amount int); ALTER TABLE pay DROP x; INSERT INTO pay VALUES (1, 1, 500)"})
	m.restartAs(earlier, (*local.Node).Wipe)
	m.start()
	m.cutover()
	m.asAdmin("SET ROLE payments; DROP TABLE pay; CREATE TABLE pay (id int PRIMARY KEY, fee int, amount int)")
	m.awaitHalt("pay")
	m.restartAs(clitest.Binary)
	m.cli.Refused("--reuse-fields", "recopy", "pay")
	m.cli.Must("recopy", "pay", "--reuse-fields")
	m.rollback()
	m.wantRows("SELECT * FROM pay", "(1,1,500)")
}
