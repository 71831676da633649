package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestMigrationWithoutEventTriggersMendsItsFenceAndGoesToItsEnd(t *testing.T) {
	m := prepare(t, setup{schema: acct + "CREATE TABLE pay (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE pay_a PARTITION OF pay FOR VALUES FROM (0) TO (10)"})
	m.asAdmin(pgtest.ForbidEventTriggers)
	m.startFromInit()
	m.awaitBlocker("no event triggers")
	if _, code := m.cli.Run("cutover"); code == 0 {
		t.Fatal("the cutover was taken without event triggers")
	}
	m.asAdmin(pgtest.AllowEventTriggers)
	m.cutover()
	// This leaves the side as an earlier release may have closed it.
	m.asAdmin(pgtest.ForbidEventTriggers + "; SELECT _tidemark.set_keepers(false)")
	m.wantRows("SELECT count(*) FROM pg_event_trigger", "(0)")
	clitest.Eventually(t, "status to name the risk", func() bool { return strings.Contains(m.cli.Must("status"), "closed without event triggers") })
	m.sql("CREATE TABLE pay_b PARTITION OF pay FOR VALUES FROM (10) TO (20); GRANT ALL ON ALL TABLES IN SCHEMA public TO payments")
	m.awaitTrue("NOT has_table_privilege('payments', 'acct', 'SELECT, INSERT') AND NOT has_table_privilege('payments', 'pay_b', 'SELECT, INSERT')")
	m.awaitTrue("NOT EXISTS (SELECT FROM _tidemark.unguarded)")
	m.wantSourceClosed()
	m.insert("pay", bson.M{"_id": 11})
	m.rollback()
	m.sql("INSERT INTO pay_b SELECT id + 1 FROM pay_b")
	m.awaitBlocker("no event triggers")
	m.asAdmin(pgtest.AllowEventTriggers)
	m.cutover()
	m.cli.Must("finish")
	m.wantSourceClosed()
	m.wantDocuments(2, "pay", bson.M{})
}
