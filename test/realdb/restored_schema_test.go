package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// awaitUnfollowed waits until the leader has read the tables of a source that has gone back.
func (m *migration) awaitUnfollowed() {
	m.Helper()
	clitest.Eventually(m, "a look at the restored tables", func() bool {
		output, _ := m.cli.Run("status")
		return strings.Contains(output, "changes to its tables are not followed")
	})
}

func TestClosedSourceThatIsRestoredToBeforeItsNewColumnsTakesNoValueAlong(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	putBack := m.keepPostgres()
	m.followed(func() { m.asAdmin("ALTER TABLE acct ADD iban text, ADD bic text") })
	m.set("acct", 1, bson.M{"iban": "DE1", "bic": "B"})
	m.awaitTrue("(SELECT iban = 'DE1' FROM acct WHERE id = 1)")
	putBack()
	m.awaitBlocker("the source has lost data")
	m.awaitUnfollowed()
	m.cli.Refused(`lacks column "iban"`, "recopy")
	m.wantReply(`{"op": "get", "table": "acct", "key": [1]}`, `"iban":"DE1"`)

	m.asAdmin("ALTER TABLE acct ADD bic text, ADD iban text") // each now has the other's number
	m.cli.Must("recopy")
	m.rollback()
	m.wantRows("SELECT iban, bic FROM acct WHERE id = 1", "(DE1,B)")
}

// During a pause no cursor shows the restore.
func TestClosedSourceThatIsRestoredToBeforeAUniqueIndexLeavesItOnTheTarget(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE pay (id int PRIMARY KEY, ref text NOT NULL); INSERT INTO pay VALUES (1, 'a');"})
	m.cutover()
	m.cli.Must("pause")
	putBack := m.keepPostgres()
	m.asAdmin("CREATE UNIQUE INDEX pay_ref ON pay (ref)")
	m.awaitUniqueIndex("pay")
	putBack()
	m.awaitBlocker("the source has lost data")
	m.awaitUnfollowed()
	m.cli.Refused(`lacks index "pay_ref"`, "recopy")
	m.wantDuplicate("pay", bson.M{"_id": int32(2), "ref": "a"})

	m.cli.Must("recopy", "--accept-loss", "pay")
	m.cli.Must("resume")
	m.rollback()
}

func TestLiveSourceThatIsRestoredToBeforeANewColumnLeavesItsValuesOnTheTarget(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	putBack := m.keepPostgres()
	m.sql("ALTER TABLE acct ADD iban text; UPDATE acct SET iban = 'DE1' WHERE id = 1")
	m.awaitDocuments(1, "acct", bson.M{"iban": "DE1"})
	m.cli.Ready()
	putBack()
	m.awaitBlocker("which is live, has lost data")
	m.awaitUnfollowed()
	m.wantDocuments(1, "acct", bson.M{"iban": "DE1"})
}

func TestLiveTargetThatIsRestoredToBeforeAUniqueIndexGetsItAgain(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE pay (id int PRIMARY KEY, ref text NOT NULL); INSERT INTO pay VALUES (1, 'a');"})
	m.cutover()
	m.cli.Ready()
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.asAdmin("CREATE UNIQUE INDEX ON pay (ref)")
	m.sql("CREATE TABLE fee (id int PRIMARY KEY, ref text NOT NULL UNIQUE)")
	m.awaitUniqueIndex("pay")
	m.awaitUniqueIndex("fee")
	m.insert("pay", bson.M{"_id": int32(2), "ref": "b"})
	m.awaitTrue("(SELECT count(*) = 2 FROM pay)")
	putBack()
	m.awaitBlocker(liveLoss)
	m.recopyAsItIs()
	m.awaitUniqueIndex("pay")
	m.awaitUniqueIndex("fee")
	m.wantDuplicate("pay", bson.M{"_id": int32(3), "ref": "a"})
	m.rollback()
}

func TestClosedSourceThatIsRestoredToBeforeARuleWasTightenedLeavesItOnTheTarget(t *testing.T) {
	m := migrate(t, setup{schema: acct + "UPDATE acct SET bal = id; ALTER TABLE acct ADD CONSTRAINT once UNIQUE (id, bal, note);"})
	m.cutover()
	putBack := m.keepPostgres()
	const tighten = "ALTER TABLE acct DROP CONSTRAINT once, ADD CONSTRAINT once UNIQUE (id, bal)"
	m.followed(func() { m.asAdmin(tighten) })
	putBack()
	m.awaitBlocker("the source has lost data")
	m.cli.Refused(`lacks index "once"`, "recopy")
	m.asAdmin(tighten)
	m.cli.Must("recopy")
	m.rollback()
}
