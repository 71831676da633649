package realdb

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// awaitRouteOf waits until the gateway names a side for a table.
func (m *migration) awaitRouteOf(table, live string) {
	m.Helper()
	clitest.Eventually(m, "the route of "+table+" to be the "+live, func() bool {
		return strings.Contains(m.ask(http.MethodGet, "/v1/route?table="+table, ""), fmt.Sprintf(`"live":%q`, live))
	})
}

func (m *migration) awaitHistory(words string) {
	m.Helper()
	clitest.Eventually(m, words+" in the history", func() bool { return strings.Contains(m.cli.Must("history"), words) })
}

func TestRecordThatIsPutBackKeepsEachTableOnItsSide(t *testing.T) {
	m := migrate(t, setup{schema: acct + "CREATE TABLE early (id int PRIMARY KEY); CREATE TABLE late (id int PRIMARY KEY)"})
	putOldBack, putOldBackAgain := m.keepControlDisks(), m.keepControlDisks()
	m.cli.Ready()
	m.sql("CREATE TABLE wallet (id bigint PRIMARY KEY, bal bigint); INSERT INTO wallet VALUES (1, 0)")
	m.awaitDocuments(1, "wallet", bson.M{})
	m.cli.Must("leave", "early")
	m.cutover()
	m.giveBack("late")
	m.set("wallet", 1, bson.M{"bal": 500})
	putLatestBack := m.keepControlDisks()

	wantSides := func() {
		t.Helper()
		if m.pg.Exec(t.Context(), pgtest.App, "UPDATE wallet SET bal = bal + 1") == nil {
			t.Fatal("the source takes writes to a table that the target serves")
		}
		m.awaitRouteOf("wallet", "target")
		m.awaitReply(`"bal":500`, gatewayOp("get", "wallet", 1, ""))
		for _, table := range []string{"early", "late"} {
			m.awaitRouteOf(table, "source")
			m.awaitOpenOnSource("DELETE FROM " + table)
		}
	}
	putOldBack()
	m.awaitHistory("the lost revisions")
	m.awaitLooks(2)
	wantSides()
	m.cli.Refused("record is older", "recopy", "late")

	putLatestBack()
	m.settle()
	wantSides()
	m.cli.Must("finish")

	putOldBackAgain()
	m.awaitHistory("the lost revisions")
	m.cli.Must("finish")
	wantSides()
}
