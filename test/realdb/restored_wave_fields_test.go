package realdb

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

const feeAndGross = `CREATE TABLE acct (id bigint PRIMARY KEY, fee int, gross int); INSERT INTO acct VALUES (1, 3, 100);
	CREATE TABLE customers (id bigint PRIMARY KEY)`

func startFeeAndGross(t *testing.T) *migration {
	t.Helper()
	m := prepare(t, setup{schema: feeAndGross})
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	m.cli.Ready()
	return m
}

func (m *migration) swapFeeAndGross() {
	m.Helper()
	m.sql("ALTER TABLE acct RENAME fee TO t; ALTER TABLE acct RENAME gross TO fee; ALTER TABLE acct RENAME t TO gross")
	m.awaitDocuments(1, "acct", bson.M{"fee": 100, "gross": 3})
	m.cli.Ready()
}

// swapIntoFreshFields is swapFeeAndGross once the target has been live. The fields are then fee2 and gross2.
func (m *migration) swapIntoFreshFields() {
	m.Helper()
	m.sql("ALTER TABLE acct RENAME fee TO t; ALTER TABLE acct RENAME gross TO fee; ALTER TABLE acct RENAME t TO gross")
	m.awaitHalt("acct")
	m.cli.Must("recopy", "acct", "--field", "acct.fee=fee2", "--field", "acct.gross=gross2")
	m.awaitDocuments(1, "acct", bson.M{"fee2": 100, "gross2": 3})
	m.cli.Ready()
}

// swapFields edits the documents of a backup from before the swap. The fields' names have a suffix since.
func (m *migration) swapFields(suffix string) {
	m.Helper()
	m.mend(bson.M{}, bson.A{bson.M{"$replaceWith": bson.M{"_id": "$_id", "fee" + suffix: "$gross", "gross" + suffix: "$fee"}}})
}

// restoreAfterFinish puts a backup of the first wave back, in a later one or with none, and returns the command that is the way on.
func (m *migration) restoreAfterFinish(putBack func(), inLaterWave bool) string {
	m.Helper()
	m.cutover()
	m.cli.Must("finish")
	if !inLaterWave {
		putBack()
		m.awaitRelapse()
		return "accept-loss"
	}
	m.cli.Must("start", "-f", m.waveFile("customers", appUsers))
	m.cli.Ready()
	putBack()
	m.awaitBlocker("serves an earlier migration's tables")
	return "recopy"
}

// mendFeeAndGross takes the way on from a backup that is older than the swap.
func (m *migration) mendFeeAndGross(wayOn, suffix string) {
	m.Helper()
	m.cli.Refused(`field "fee" was renamed to "gross`+suffix+`"`, wayOn)
	m.wantTargetClosed(m.app)
	m.swapFields(suffix)
	m.cli.Must(wayOn, "--as-stored")
	m.awaitReply(`"fee":100`, getAccount)
	m.awaitTargetReads(true)
	m.set("acct", 1, bson.M{"fee" + suffix: 101})
}

var inLaterWave = map[string]bool{"between waves": false, "in a later wave": true}

func TestRestoreToBeforeAFinishedWavesRenameIsRefusedUntilItIsMended(t *testing.T) {
	t.Parallel()
	for name, later := range inLaterWave {
		t.Run(name, func(t *testing.T) {
			m := startFeeAndGross(t)
			putBack := m.keepMongo(m.mongo.Sets[0])
			m.swapFeeAndGross()
			m.mendFeeAndGross(m.restoreAfterFinish(putBack, later), "")
		})
	}
}

func TestRestoreToAfterAFinishedWavesRenameIsTaken(t *testing.T) {
	t.Parallel()
	for name, later := range inLaterWave {
		t.Run(name, func(t *testing.T) {
			m := startFeeAndGross(t)
			m.swapFeeAndGross()
			m.cli.Must(m.restoreAfterFinish(m.keepMongo(m.mongo.Sets[0]), later))
			m.awaitReply(`"fee":100`, getAccount)
		})
	}
}

func TestOpenBackupFromBeforeAFinishedWavesRenameIsClosed(t *testing.T) {
	t.Parallel()
	for name, later := range inLaterWave {
		t.Run(name, func(t *testing.T) {
			m := startFeeAndGross(t)
			m.cutover()
			putBack := m.keepMongo(m.mongo.Sets[0])
			m.rollback()
			m.swapIntoFreshFields()
			wayOn := m.restoreAfterFinish(putBack, later)
			m.awaitTargetReads(false)
			m.mendFeeAndGross(wayOn, "2")
		})
	}
}

// No cursor dates a change on a live target, so only its fence shows that it has not gone back.
func TestFinishedWaveThatChangedOnTheLiveTargetStaysOpen(t *testing.T) {
	m := startFeeAndGross(t)
	m.swapFeeAndGross()
	m.cutover()
	m.sql("ALTER TABLE acct ADD tax int NOT NULL DEFAULT 1")
	m.awaitReply(`"tax":1`, getAccount)
	clitest.Eventually(t, "the column to be filled in", func() bool { _, code := m.cli.Run("finish"); return code == 0 })
	m.awaitLooks(2)
	m.set("acct", 1, bson.M{"fee": 101})
	m.cli.Must("start", "-f", m.waveFile("customers", appUsers))
	m.cli.Ready()
	m.cli.Must("recopy")
	m.cutover()
	m.set("acct", 1, bson.M{"fee": 102})
}

func TestOneShardFromBeforeAFinishedWavesRenameIsClosed(t *testing.T) {
	m := migrateSevens(t, 2)
	putBack := m.keepMongo(m.awayShard())
	m.renameAndUseTheNameAgain()
	m.cutover()
	m.cli.Must("finish")
	putBack()
	m.awaitDocuments(sevens, "acct", bson.M{})
	m.awaitLooks(3)
	var verdict error
	clitest.Eventually(t, "an answer or a refusal", func() bool {
		err := m.app.Collection("acct").FindOne(t.Context(), bson.M{"a": 7}).Err()
		if err == nil {
			verdict = errors.New("column a has the value of column b")
		}
		return err == nil || strings.Contains(err.Error(), "Unauthorized")
	})
	knownbug.Expect(t, "a shard that is restored alone after finish serves its older fields", "has the value of", verdict)
}

func TestCleaningUpAfterAnAbortHidesNoRestoreToOlderFields(t *testing.T) {
	s := withFailPoints()
	s.schema = feeAndGross
	m := prepare(t, s)
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	m.cli.Ready()
	m.cutover()
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.rollback()
	m.swapIntoFreshFields()
	m.cutover()
	m.cli.Must("finish")
	m.cli.Must("start", "-f", m.waveFile("customers", appUsers))
	m.cli.Ready()
	m.failCommands("alwaysOn", bson.M{"failCommands": bson.A{"find"}, "errorCode": 8}) // an outage that nothing waits for
	if output := m.cli.Must("abort", "--without-target"); !strings.Contains(output, "could not be cleaned up") {
		t.Fatalf("the abort printed: %s", output)
	}
	m.onControlNodes((*local.Node).Kill)
	putBack()
	m.onControlNodes((*local.Node).Start)
	clitest.Eventually(t, "the cleaning up", func() bool { return strings.Contains(fmt.Sprint(m.cli.Status().History), "cleaned up the target") })
	m.cli.Refused(`field "fee" was renamed to "gross2"`, "accept-loss")
	m.swapFields("2")
	m.cli.Must("accept-loss", "--as-stored")
	m.awaitReply(`"fee":100`, getAccount)
	m.set("acct", 1, bson.M{"fee2": 101})
}
