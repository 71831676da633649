package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestTargetThatIsRestoredToBeforeALeaveDoesNotServeThatTable(t *testing.T) {
	t.Parallel()
	t.Run("standby", func(t *testing.T) {
		m := migrate(t, setup{schema: acct + jobsTable})
		putBack := m.keepMongo(m.mongo.Sets[0])
		m.settle()
		m.cli.Must("leave", "jobs")
		m.sql("UPDATE acct SET bal = 8 WHERE id = 1")
		m.awaitDocuments(1, "acct", bson.M{"bal": 8})
		putBack()
		m.awaitDocuments(1, "acct", bson.M{"bal": 8})
		m.cutover()
		m.wantYielded("jobs")
	})
	t.Run("live", func(t *testing.T) {
		m := migrate(t, setup{schema: acct + jobsTable})
		m.cutover()
		putBack := m.keepMongo(m.mongo.Sets[0])
		m.giveBack("jobs")
		m.set("acct", 1, bson.M{"bal": 8})
		m.awaitTrue("(SELECT bal = 8 FROM acct WHERE id = 1)")
		putBack()
		m.awaitBlocker(liveLoss)
		m.awaitLooks(2)
		m.wantYielded("jobs")
		m.cli.Must("recopy", "--accept-loss", "target")
		m.rollback()
		m.wantYielded("jobs")
	})
}
