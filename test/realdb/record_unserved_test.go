package realdb

import (
	"errors"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestRecordThatHasMissedTheFinishServesWithoutTheSource(t *testing.T) {
	m, putBack := missAColumnAndTheFinish(t)
	m.pg.Stop()
	putBack()
	m.awaitBlocker(recordIsBehind)
	m.cli.Must("finish", "--accept-unchecked")
	m.awaitReply(`"iban":"DE1"`, getAccount)
}

func TestRecordThatHasMissedARenameAndTheCutoverReadsTheNewField(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	putBack := m.keepControlDisks()
	m.asAdmin("ALTER TABLE acct RENAME note TO memo")
	m.awaitDocuments(1000, "acct", bson.M{"memo": "x"})
	m.cutover()
	putBack()
	m.awaitBlocker(recordIsBehind)
	m.finishOnceFollowed()
	var reply string
	clitest.Eventually(t, "the gateway to read the row", func() bool {
		reply = m.transact(getAccount)
		return strings.Contains(reply, "memo")
	})
	if !strings.Contains(reply, `"memo":"x"`) {
		t.Fatal(reply)
	}
}

func TestRecordThatHasMissedALaterWaveToMongoDBIsFinished(t *testing.T) {
	m := migrate(t, setup{schema: twoWaves, file: "tables: [acct]"})
	m.cutover()
	putBack := m.keepControlDisks()
	m.finishOnceFollowed()
	m.fileLines = "tables: [customers]"
	m.start()
	m.cutover()
	m.finishOnceFollowed()
	putBack()
	var verdict error
	clitest.Eventually(t, "the leader's answer", func() bool {
		output, code := m.cli.Run("finish")
		if strings.Contains(output, "cannot finish") {
			verdict = errors.New(output)
		}
		return verdict != nil || code == 0
	})
	if verdict != nil {
		t.Fatal(verdict)
	}
	m.awaitReply(fromTarget, getAccount)
	m.awaitReply(fromTarget, getCustomer)
}

func TestRecordThatHasMissedRenamesOnBothSidesOfTheCutoverAndTheFinishReadsBoth(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	putBack := m.keepControlDisks()
	m.asAdmin("ALTER TABLE acct RENAME note TO memo")
	m.awaitDocuments(1000, "acct", bson.M{"memo": "x"})
	m.cutover()
	m.set("acct", 1, bson.M{"bal": 7})
	m.asAdmin("ALTER TABLE acct RENAME bal TO balance")
	m.awaitReply(`"balance":7`, getAccount)
	m.finishOnceFollowed()
	putBack()
	m.awaitBlocker(recordIsBehind)
	m.finishOnceFollowed()
	m.awaitReply(`"balance":7,"memo":"x"`, getAccount)
}

// The column that is renamed second takes the name of the first, so either choice of fields would read the documents.
func TestRecordThatHasMissedARenameInAnEmptyTableReadsTheNewField(t *testing.T) {
	m := migrate(t, setup{schema: acct + "CREATE TABLE pair (id int PRIMARY KEY, a text, b text); INSERT INTO pair VALUES (1, 'first', 'second')"})
	putBack := m.keepControlDisks()
	m.asAdmin("ALTER TABLE acct RENAME note TO memo; ALTER TABLE pair RENAME a TO c; ALTER TABLE pair RENAME b TO a; ALTER TABLE pair RENAME c TO b")
	m.awaitDocuments(1000, "acct", bson.M{"memo": "x"})
	m.awaitDocuments(1, "pair", bson.M{"b": "first", "a": "second"})
	m.cutover()
	accounts := m.app.Collection("acct")
	first, err := accounts.FindOne(t.Context(), bson.M{"_id": 1}).Raw()
	if _, failure := accounts.DeleteMany(t.Context(), bson.M{}); err != nil || failure != nil {
		t.Fatal(err, failure)
	}
	putBack()
	m.awaitBlocker(recordIsBehind)
	m.finishOnceFollowed()
	m.did(accounts.InsertOne(t.Context(), first))
	m.awaitReply(`"memo":"x"`, getAccount)
	m.awaitReply(`"b":"first","a":"second"`, gatewayOp("get", "pair", 1, ""))
}

func TestRecordThatIsBehindIsNotFinishedUnaskedWithoutADeposit(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	putBack := m.keepControlDisks()
	m.cutover()
	m.ok(m.admin.Collection("_tidemark.plans").Drop(t.Context()))
	putBack()
	m.cli.Refused("the target has no copy of the plan", "finish")
	m.cli.Must("finish", "--accept-unchecked")
	m.awaitReply(fromTarget, getAccount)
}
