package realdb

import (
	"errors"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestRecordThatHasMissedTheFinishServesWithoutTheSource(t *testing.T) {
	m, putBack := missAColumnAndTheFinish(t)
	m.pg.Stop()
	putBack()
	var verdict error
	if output, code := m.cli.Run("finish", "--accept-unchecked"); code != 0 {
		verdict = errors.New("the row is not served, and finish says: " + output)
	} else if reply := m.transact(getAccount); !strings.Contains(reply, `"iban":"DE1"`) {
		verdict = errors.New("the row is not served after finish: " + reply)
	}
	knownbug.Expect(t, "control disks from before a new column and the finish leave the table unserved without PostgreSQL", "the row is not served", verdict)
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
	m.awaitReply(`"side":"target"`, getAccount)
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

func TestRecordThatHasMissedARenameInAnEmptyTableReadsTheNewField(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	putBack := m.keepControlDisks()
	m.asAdmin("ALTER TABLE acct RENAME note TO memo")
	m.awaitDocuments(1000, "acct", bson.M{"memo": "x"})
	m.cutover()
	accounts := m.app.Collection("acct")
	first, err := accounts.FindOne(t.Context(), bson.M{"_id": 1}).Raw()
	if _, failure := accounts.DeleteMany(t.Context(), bson.M{}); err != nil || failure != nil {
		t.Fatal(err, failure)
	}
	putBack()
	m.awaitBlocker(recordIsBehind)
	m.finishOnceFollowed()
	if _, err := accounts.InsertOne(t.Context(), first); err != nil {
		t.Fatal(err)
	}
	var verdict error
	clitest.Eventually(t, "the gateway to read the row", func() bool {
		reply := m.transact(getAccount)
		if verdict = nil; !strings.Contains(reply, `"memo":"x"`) {
			verdict = errors.New(reply)
		}
		return strings.Contains(reply, "memo")
	})
	knownbug.Expect(t, "a lost rename is not found in an empty table", "no column is mapped to it", verdict)
}
