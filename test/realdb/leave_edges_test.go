package realdb

import (
	"net/http"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestReportThatBeginsInALeavesPauseIsEnded(t *testing.T) {
	t.Parallel()
	for rename, shards := range map[string]int{"renameCollection": 0, "_shardsvrRenameCollection": 1} {
		t.Run(rename, func(t *testing.T) {
			m := prepare(t, setup{schema: acct + jobsTable, mongo: mongotest.Options{Shards: shards, Args: []string{"--setParameter", "enableTestCommands=1"}}})
			reader := m.newTargetUser("reports", "read")
			m.cli.Start("name: ledger\nsource: {url: '" + m.sourceURL + "', app_users: [" + pgtest.App + "]}\ntarget: {url: '" + m.targetURL + "', app_users: [" + mongotest.AppUser + "], readers: [reports]}\n")
			m.cutover()
			m.cli.Run("rollback", "--dry-run")
			m.settle()
			report, err := begin(t.Context(), reader)
			m.ok(err)

			m.failCommands("alwaysOn", bson.M{"failCommands": bson.A{rename}, "failInternalCommands": true, "blockConnection": true, "blockTimeMS": 1000})
			left := make(chan int, 1)
			go func() { _, code := m.cli.Run("leave", "jobs"); left <- code }()
			m.did(m.mongo.Sets[0].Members[0].Run(t.Context(), bson.D{{Key: "waitForFailPoint", Value: "failCommand"}, {Key: "timesEntered", Value: 1}, {Key: "maxTimeMS", Value: 60_000}}))
			_ = reader.Collection("jobs").FindOne(report, bson.M{}).Err() // on a slow machine it meets the view
			m.failCommands("off", bson.M{})
			if code := <-left; code != 0 {
				t.Errorf("leave exited %d", code)
			}
			m.set("acct", 1, bson.M{"bal": 7})
			m.wantYielded("jobs")
		})
	}
}

func TestRouteOfADroppedTableThatStaysOnTheTargetNamesTheTarget(t *testing.T) {
	m := migrate(t, setup{schema: acct + jobsTable})
	m.cutover()
	m.sql("DROP TABLE jobs")
	m.awaitHalt("jobs")
	m.cli.Must("leave", "jobs")
	m.sql(strings.Split(jobsTable, ";")[0])
	m.rollback()
	m.awaitRouteOf("acct", "source")
	m.awaitRouteOf("jobs", "target")
	m.expectReply("unknown_table", gatewayOp("get", "jobs", 1, ""))

	m.cli.Must("abort")
	m.cli.Must("start", "-f", m.waveFile("acct", "app_users: ["+mongotest.AppUser+"]"))
	m.cutover()
	m.awaitRouteOf("acct", "target")
	m.awaitRouteOf("jobs", "target")
}

func TestCutOffGatewayDoesNotRouteATableThatHasLeftToTheTarget(t *testing.T) {
	m := migrate(t, setup{schema: acct + jobsTable + "; CREATE TABLE notes (id int PRIMARY KEY)"})
	m.awaitRouteOf("jobs", "source")
	gateway := m.cli.Role(node.Gateway)[0]
	m.ok(gateway.Pause())
	m.cli.Must("leave", "jobs")
	m.cutover()
	m.giveBack("notes")
	m.onControlNodes((*local.Node).Kill)
	m.ok(gateway.Resume())
	clitest.Eventually(t, "the gateway to go by the fences", func() bool {
		route := m.ask(http.MethodGet, "/v1/route?table=acct", "")
		return strings.Contains(route, `"live":"target"`) && strings.Contains(route, "cut_off")
	})
	for _, table := range []string{"jobs", "notes"} {
		if route := m.ask(http.MethodGet, "/v1/route?table="+table, ""); !strings.Contains(route, "unavailable") {
			t.Errorf("the route of %s is %s", table, route)
		}
	}
}

func TestTransactionWithATableThatHasLeftHearsOfItsMisfit(t *testing.T) {
	m := migrate(t, setup{schema: acct + jobsTable + "ALTER TABLE acct ALTER note TYPE varchar(5)"})
	m.cli.Must("leave", "jobs")
	m.cutover()
	m.awaitRouteOf("acct", "target")
	replies := make(chan string, 1)
	go func() {
		replies <- m.transact(gatewayOp("update", "acct", 1, `"note": "too long"`), gatewayOp("insert", "jobs", 9, ""))
	}()
	clitest.Eventually(t, "an answer", func() bool { return len(replies) > 0 })
	if reply := <-replies; !strings.Contains(reply, `"applied":"no"`) {
		t.Error(reply)
	}
}
