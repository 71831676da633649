package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestSourceThatIsReopenedByHandHasItsWritesOnRecord(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.cli.Ready()
	m.killTarget()
	m.ok(m.pg.Exec(t.Context(), pgtest.Admin, "SELECT _tidemark.restore_privileges(); DROP SCHEMA _tidemark CASCADE"))
	m.ok(m.pg.Exec(t.Context(), pgtest.App, "UPDATE acct SET bal = 71 WHERE id = 1"))
	m.awaitBlocker("reopened by hand")
	// The source stays open for as long as the outage lasts.
	m.ok(m.pg.Exec(t.Context(), pgtest.App, "UPDATE acct SET bal = 72 WHERE id = 2; DELETE FROM acct WHERE id = 3"))

	m.restartMongo(m.mongo.Sets[0])
	clitest.Eventually(t, "the writes to be on record", func() bool { return m.cli.Status().ForeignWrites == 3 })
	m.wantForeign("verify", 3, `"bal":71`, `"bal":72`, "source delete [3]")
	m.cli.Refused("3 foreign writes", "recopy")
	if m.pg.Exec(t.Context(), pgtest.App, "UPDATE acct SET bal = 74 WHERE id = 4") == nil {
		t.Fatal("both sides take writes")
	}
	m.wantRows("SELECT bal FROM acct WHERE id <= 3 ORDER BY id", "(71) (72)")

	m.set("acct", 1, bson.M{"bal": 71})
	m.cli.Must("dismiss")
	m.cli.Must("recopy")
	m.rollback()
	m.wantForeign("verify", 0)
	m.ok(m.pg.Exec(t.Context(), pgtest.App, "UPDATE acct SET bal = bal + 1 WHERE id = 1"))
	m.awaitDocuments(1, "acct", bson.M{"bal": 72})
}

func TestWritesOfAnOutageAreListedOnceThoughAColumnWasAddedInIt(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.cli.Ready()
	m.killTarget()
	m.asAdmin("SELECT _tidemark.restore_privileges(); DROP SCHEMA _tidemark CASCADE")
	m.awaitBlocker("reopened by hand")
	m.sql("UPDATE acct SET bal = 71 WHERE id = 1")
	m.sql("ALTER TABLE acct ADD iban text")
	m.sql("UPDATE acct SET bal = 72, iban = 'DE1' WHERE id = 2; UPDATE acct SET id = 5000 WHERE id = 3")

	m.restartMongo(m.mongo.Sets[0])
	clitest.Eventually(t, "the writes to be on record", func() bool { return m.cli.Status().ForeignWrites >= 3 })
	m.cli.Refused("foreign writes", "recopy")
	m.cli.Must("dismiss")
	m.cli.Must("recopy")
	m.cli.Ready()
	m.wantForeign("verify", 0)
}
