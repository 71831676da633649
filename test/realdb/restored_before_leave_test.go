package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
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
	t.Run("standby, and then a deploy", func(t *testing.T) {
		m := migrate(t, setup{schema: acct + jobsTable})
		putBack := m.keepMongo(m.mongo.Sets[0])
		m.settle()
		m.cli.Must("leave", "jobs")
		m.sql("UPDATE acct SET bal = 8 WHERE id = 1")
		m.awaitDocuments(1, "acct", bson.M{"bal": 8})
		putBack()
		m.awaitDocuments(1, "acct", bson.M{"bal": 8})
		m.settle()
		m.sql("ALTER TABLE acct ADD remark text; UPDATE acct SET remark = 'new' WHERE id = 1")
		m.awaitDocuments(1, "acct", bson.M{"remark": "new"})
		m.cutover()
		m.wantYielded("jobs")
		m.cli.Must("finish")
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

func TestSourceThatIsRestoredToBeforeALeaveOpensThatTableOnlyIfTheLossIsAccepted(t *testing.T) {
	t.Parallel()
	for name, closed := range map[string]bool{"to after the cutover": true, "to before it": false} {
		t.Run(name, func(t *testing.T) {
			m := migrate(t, setup{schema: acct + jobsTable})
			if closed {
				m.cutover()
			}
			putBack := m.keepPostgres()
			if !closed {
				m.cutover()
			}
			m.set("jobs", 1, bson.M{"n": 70})
			m.giveBack("jobs")
			putBack()
			m.awaitBlocker("the source has lost data")
			m.awaitSourceClosed()
			m.awaitLooks(2)
			if m.pg.Exec(t.Context(), pgtest.App, "SELECT FROM jobs") == nil {
				t.Fatal("the table is served without its writes")
			}
			m.cli.Refused("_tidemark_kept", "recopy")
			m.cli.Must("recopy", "--accept-loss", "jobs")
			m.awaitOpenOnSource("UPDATE jobs SET n = 70")
			m.rollback()
		})
	}
}
