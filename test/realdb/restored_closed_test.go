package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestStandbyThatIsRestoredToBeforeALaterWaveIsClosedAgain(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves})
	m.moveWave("customers", appUsers)
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	m.cli.Ready()
	putBack()
	m.awaitBlocker("serves an earlier migration's tables")
	m.awaitTargetReads(false)
	m.wantTargetClosed(m.app)
	m.set("customers", 1, bson.M{"visits": 3})
	m.cli.Must("recopy")
	m.cutover()
	m.wantDocuments(1000, "acct", bson.M{})
}

func TestAbortedTargetThatIsRestoredToWhenItWasLiveIsClosedAgain(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.rollback()
	m.cli.Must("abort")
	putBack()
	m.awaitTargetReads(false)
	m.cli.Refused("has gone back to before the end", "start", "-f", m.file())
	m.cli.Must("accept-loss")
	m.wantAbortedCopyClosed(m.app)
	m.start()
	m.cutover()
	m.set("acct", 1, bson.M{"bal": 7})
}

func TestLiveSourceFromBeforeTheStartIsTakenThoughATableHasChanged(t *testing.T) {
	m := prepare(t, setup{schema: acct})
	putBack := m.keepPostgres()
	m.start()
	m.cli.Ready()
	m.sql("ALTER TABLE acct ADD memo text; UPDATE acct SET memo = 'x' WHERE id = 1")
	m.awaitDocuments(1, "acct", bson.M{"memo": "x"})
	putBack()
	m.awaitBlocker("has lost data")
	m.recopyAsItIs()
	m.cutover()
	m.wantDocuments(0, "acct", bson.M{"memo": "x"})
}

func TestAbortedCopyIsClosedToUsersWhoComeLater(t *testing.T) {
	m := prepare(t, setup{schema: acct})
	rewritten := m.newTargetUser("rewritten", "read")
	m.start()
	m.cli.Ready()
	m.cli.Must("abort")
	later := m.newTargetUser("later", "readWrite")
	m.ok(m.admin.RunCommand(t.Context(), bson.D{{Key: "updateUser", Value: "rewritten"}, {Key: "roles", Value: bson.A{"read"}}}).Err())
	m.wantAbortedCopyClosed(later)
	m.wantAbortedCopyClosed(rewritten)
	m.ok(m.admin.RunCommand(t.Context(), bson.D{{Key: "grantRolesToUser", Value: "rewritten"}, {Key: "roles", Value: bson.A{"readWrite"}}}).Err())
	m.wantAbortedCopyClosed(rewritten)
	m.start()
	m.cutover()
	m.cli.Must("finish")
	m.did(later.Collection("acct").InsertOne(t.Context(), bson.M{"_id": int64(-1)}))
}

func TestRestoredStandbyThatHasGotADocumentIsClosedAgain(t *testing.T) {
	t.Parallel()
	for _, wave := range []string{"first", "later"} {
		t.Run("in the "+wave+" wave", func(t *testing.T) {
			m := prepare(t, setup{schema: twoWaves})
			if wave == "later" {
				m.moveWave("customers", appUsers)
			}
			m.insert("acct", bson.M{"_id": 1, "own": true})
			putBack := m.keepMongo(m.mongo.Sets[0])
			m.ok(m.admin.Collection("acct").Drop(t.Context()))
			m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
			m.cli.Ready()
			putBack()
			m.awaitTargetReads(false)
			if m.wantTargetClosed(m.app); wave == "later" {
				m.awaitBlocker("serves an earlier migration's tables")
				m.cli.Must("recopy")
			}
			m.awaitBlocker("foreign write") // the rename, which is how the operator hears of the document
			m.awaitDocuments(1000, "acct", bson.M{})
			m.cli.Run("verify")
			m.cli.Must("dismiss")
			m.cutover()
			if kept := m.countInCopies(bson.M{"own": true}); kept != 1 {
				t.Errorf("%d of the application's documents are kept, want 1", kept)
			}
		})
	}
}

func TestStandbyThatIsRestoredToJustAfterAnAbortIsCopiedAgain(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cli.Must("abort")
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.start()
	m.cli.Ready()
	putBack()
	clitest.Eventually(t, "another copy", func() bool { return strings.Contains(m.cli.Must("history"), "copying it again") })
	m.cutover() // The drop of the view is no foreign write.
	m.wantDocuments(1000, "acct", bson.M{})
}

func TestTargetThatIsRestoredToAnEarlierTrialRunIsClosedAgain(t *testing.T) {
	m := migrate(t, setup{schema: twoWaves, file: "tables: [acct]"})
	m.cutover()
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.rollback()
	m.cli.Must("abort")
	m.start()
	m.cli.Must("abort")
	m.onControlNodes((*local.Node).Kill)
	putBack()
	m.onControlNodes((*local.Node).Start)
	m.awaitTargetReads(false)
	m.awaitRelapse()
	m.cli.Must("accept-loss")
	m.wantAbortedCopyClosed(m.app)
}

func TestTargetThatIsRestoredToATrialRunAfterAFinishIsClosedAgain(t *testing.T) {
	m := migrate(t, setup{schema: twoWaves, file: "tables: [acct]"})
	m.cutover()
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.rollback()
	m.cli.Must("abort")
	m.moveWave("customers", appUsers)
	m.set("customers", 1, bson.M{"visits": 3})
	putBack()
	m.awaitTargetReads(false)
	m.awaitRelapse()
}

func TestRestoredTrialRunIsClosedToUsersWhoComeLater(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.rollback()
	m.cli.Must("abort")
	putBack()
	m.awaitTargetReads(false)
	m.awaitRelapse()
	clitest.Eventually(t, "the copy to be shelved", func() bool { return refusedAsAborted(m.admin.Collection("acct").FindOne(t.Context(), bson.M{}).Err()) })
	m.wantAbortedCopyClosed(m.newTargetUser("later", "readWrite"))
	m.awaitRelapse()
}
