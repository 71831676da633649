package realdb

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const (
	countVisit    = `{"op": "add", "table": "customers", "key": [1], "values": {"visits": 1}}`
	creditAccount = `{"op": "add", "table": "acct", "key": [1], "values": {"bal": 1}}`
	fromTarget    = `"side":"target"`
	fromSource    = `"side":"source"`
)

// waveFile returns the file of a migration of one table, with these settings beside the target's URL.
func (m *migration) waveFile(table, target string) string {
	return m.cli.File(fmt.Sprintf("name: %s\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q, %s}\ntables: [%[1]s]\n", table, m.sourceURL, pgtest.App, m.targetURL, target))
}

func (m *migration) moveWave(table, target string) {
	m.Helper()
	m.cli.Must("start", "-f", m.waveFile(table, target))
	m.cutover()
	m.cli.Must("finish")
}

// addUserOf makes a MongoDB user who may do some things to one collection.
func (m *migration) addUserOf(name, collection string, actions ...string) {
	privilege := bson.M{"resource": bson.M{"db": m.target.Name, "collection": collection}, "actions": actions}
	m.ok(m.admin.RunCommand(m.Context(), bson.D{{Key: "createRole", Value: name}, {Key: "privileges", Value: bson.A{privilege}}, {Key: "roles", Value: bson.A{}}}).Err())
	m.newTargetUser(name, name)
}

func TestEachWavesTablesAreServedWithTheRightsOfItsOwnUsers(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves})
	m.addUserOf("viewer", "acct", "find")
	m.moveWave("customers", appUsers)
	m.cli.Must("start", "-f", m.waveFile("acct", "app_users: [viewer]"))
	m.awaitReply(fromSource, getAccount)
	m.expectReply(fromTarget, countVisit)
	m.cutover()
	m.cli.Must("finish")
	m.expectReply(fromTarget, countVisit)
	m.expectReply(fromTarget, getAccount)
	m.expectReply(forbidden, creditAccount)
}

func TestAnEarlierWaveKeepsItsRightsUnderAnotherKindOfFence(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves + "; CREATE TABLE rates (id int PRIMARY KEY)"})
	m.addUserOf("viewer", "customers", "find")
	m.moveWave("customers", "app_users: [viewer]")
	m.moveWave("acct", "fence: gateway")
	m.expectReply(fromTarget, creditAccount)
	m.expectReply(forbidden, countVisit)
	m.moveWave("rates", "app_users: [viewer]")
	m.expectReply(fromTarget, creditAccount, getCustomer)
}

func TestAnAbortedMigrationToAnotherTargetLeavesTheWavesAsTheyWere(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves})
	m.moveWave("customers", appUsers)
	m.targetURL = m.mongo.Database(t).MigratorURL
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	m.cli.Must("abort")
	m.targetURL = m.target.MigratorURL
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	m.cutover()
	m.expectReply(fromTarget, creditAccount, countVisit)
}

const appUsers = "app_users: [" + mongotest.AppUser + "]"

func TestASourceThatIsRestoredIntoAnEarlierMigrationIsClosedAgain(t *testing.T) {
	t.Parallel()
	for name, earlier := range map[string]struct{ table, end string }{"a finished wave": {"customers", "finish"}, "an aborted try": {"acct", "abort"}} {
		t.Run(name, func(t *testing.T) {
			m := prepare(t, setup{schema: twoWaves})
			m.cli.Must("start", "-f", m.waveFile(earlier.table, appUsers))
			m.cli.Ready()
			putBack := m.keepPostgres()
			if earlier.end == "finish" {
				m.cutover()
			}
			m.cli.Must(earlier.end)
			m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
			m.cutover()
			m.set("acct", 1, bson.M{"bal": 500})
			putBack()
			m.awaitSourceClosed()
			m.wantRows("SELECT has_table_privilege('"+pgtest.App+"', 'customers', 'INSERT')", map[string]string{"finish": "(f)", "abort": "(t)"}[earlier.end])
			m.awaitBlocker("the source has lost data")
			m.cli.Must("recopy")
			m.rollback()
			m.wantRows("SELECT bal FROM acct WHERE id = 1", "(500)")
			m.wantRows("SELECT count(*) FROM pg_replication_slots WHERE NOT temporary", "(1)")
		})
	}
}

func TestATargetThatIsRestoredIntoAnEarlierWaveHasAWayOn(t *testing.T) {
	t.Parallel()
	for _, wayOn := range []string{"recopy", "abort"} {
		t.Run(wayOn, func(t *testing.T) {
			m := prepare(t, setup{schema: twoWaves})
			m.cli.Must("start", "-f", m.waveFile("customers", appUsers))
			m.cutover()
			putBack := m.keepMongo(m.mongo.Sets[0])
			m.cli.Ready()
			m.cli.Must("finish")
			second := m.waveFile("acct", appUsers)
			m.cli.Must("start", "-f", second)
			m.cli.Ready()
			putBack()
			m.awaitBlocker("serves an earlier migration's tables")
			if m.cli.Must(wayOn); wayOn == "abort" {
				m.cli.Must("start", "-f", second)
			}
			m.cutover()
			m.awaitReply(fromTarget, getCustomer)
			m.set("customers", 1, bson.M{"visits": 3})
			m.wantDocuments(1000, "acct", bson.M{})
		})
	}
}

func TestTheRouteOfATableFollowsItsOwnWave(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves})
	app, err := client.Dial(t.Context(), client.Config{Gateways: m.cli.Gateways})
	m.ok(err)
	defer app.Close()
	wantRoutes := func(ofAll, customers, acct string) {
		t.Helper()
		m.awaitRouteOf("customers", customers)
		m.awaitRouteOf("acct", acct)
		if reply := m.ask(http.MethodGet, "/v1/route", ""); !strings.Contains(reply, ofAll) {
			t.Errorf("the route with no table is %s, want %s", reply, ofAll)
		}
		for table, live := range map[string]string{"customers": customers, "acct": acct} {
			if reply := m.ask(http.MethodGet, "/v1/route?table="+table, ""); !strings.Contains(reply, fmt.Sprintf(`"live":%q`, live)) {
				t.Errorf("the route of %s is %s, want the %s", table, reply, live)
			}
			route, err := app.RouteOf(t.Context(), table)
			m.ok(err)
			if next, err := app.NextRouteOf(t.Context(), table, client.Route{Revision: -1}); err != nil || route.Live != live || next.Live != live {
				t.Errorf("the client's routes of %s are %v and %v (%v), want the %s", table, route, next, err, live)
			}
		}
	}
	wantRoutes("source", "source", "source")
	m.moveWave("customers", appUsers)
	wantRoutes("move in waves", "target", "source")
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	m.awaitReply(`"side":"source"`, gatewayOp("get", "acct", 1, ""))
	wantRoutes("move in waves", "target", "source")
	m.cutover()
	wantRoutes("target", "target", "target")
}

func TestAnAbortDoesNotLeaveAnEarlierWaveClosed(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves})
	m.cli.Must("start", "-f", m.waveFile("customers", appUsers))
	m.cli.Ready()
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.cutover()
	m.cli.Must("finish")
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	m.cli.Ready()
	putBack()
	m.awaitBlocker("serves an earlier migration's tables")
	m.cli.Refused("`tidemark recopy`", "abort")
	m.cli.Must("recopy")
	m.cli.Ready()
	m.cli.Must("abort")
	m.awaitReply(fromTarget, getCustomer)
	m.set("customers", 1, bson.M{"visits": 3})
}
