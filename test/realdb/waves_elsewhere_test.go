package realdb

import (
	"errors"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestTheRouteOfATableOutlastsWavesToOtherTargets(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves + "; CREATE TABLE rates (id int PRIMARY KEY)"})
	m.moveWave("customers", appUsers)
	m.targetURL = m.mongo.Database(t).MigratorURL
	m.moveWave("acct", appUsers)
	for _, url := range []string{m.targetURL, m.mongo.Database(t).MigratorURL} {
		m.targetURL = url
		m.cli.Must("start", "-f", m.waveFile("rates", appUsers))
		m.awaitReply(`"side":"source"`, gatewayOp("get", "rates", 1, ""))
		for _, table := range []string{"customers", "acct"} {
			if reply := m.ask(http.MethodGet, "/v1/route?table="+table, ""); !strings.Contains(reply, `"live":"target"`) {
				t.Errorf("the route of %s is %s", table, reply)
			}
		}
		m.cli.Must("abort")
	}
}

func TestRestoredSourceHasAWaveToAnotherTargetClosedAgain(t *testing.T) {
	t.Parallel()
	for _, live := range []string{"source", "target"} {
		t.Run(live, func(t *testing.T) {
			m := prepare(t, setup{schema: twoWaves + "; CREATE TABLE rates (id int PRIMARY KEY); CREATE TABLE note (id int PRIMARY KEY)"})
			putBack := m.keepPostgres()
			m.moveWave("note", appUsers)
			m.targetURL = m.mongo.Database(t).MigratorURL
			if live == "target" { // the running wave then has earlier ones on both targets
				m.moveWave("rates", appUsers)
			}
			m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
			if m.cli.Ready(); live == "target" {
				m.cutover()
			}
			putBack()
			m.awaitTrue("(SELECT relforcerowsecurity FROM pg_class WHERE relname = 'note')")
			m.wantClosedForGood("note")
			m.sql("UPDATE customers SET visits = 1")
			m.awaitBlocker("has lost data")
			m.cli.Must("recopy", "--accept-loss", "source")
			m.cli.Ready()
			m.wantClosedForGood("note")
		})
	}
}

func TestTargetFromATrialRunServesTheTableThatMovedAfterIt(t *testing.T) {
	m := migrate(t, setup{schema: twoWaves, file: "tables: [customers]"})
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.cli.Must("abort")
	m.moveWave("customers", appUsers)
	putBack()
	m.awaitRelapse()
	m.cli.Must("accept-loss")
	_, verdict := m.app.Collection("customers").CountDocuments(t.Context(), bson.M{})
	knownbug.Expect(t, "a target that is restored into an aborted migration keeps closed what a later one moved", "was aborted", verdict)
}

func TestWavesToATargetGoOnAfterAFinishedOneToAnother(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves + "; CREATE TABLE rates (id int PRIMARY KEY)"})
	m.moveWave("customers", appUsers)
	m.targetURL = m.mongo.Database(t).MigratorURL
	m.moveWave("rates", appUsers)
	elsewhere, getRate := m.targetURL, gatewayOp("get", "rates", 1, "")
	m.targetURL = m.target.MigratorURL
	if output := m.cli.Must("start", "-f", m.waveFile("acct", appUsers)); !strings.Contains(output, `moved table "rates"`) {
		t.Errorf("start printed: %s", output)
	}
	m.awaitReply(fromSource, getAccount)
	m.expectReply(fromTarget, gatewayOp("insert", "rates", 1, ""))
	m.expectReply(fromTarget, countVisit)
	m.cutover()
	m.cli.Must("finish")
	m.expectReply(fromTarget, creditAccount, countVisit)
	m.wantDocuments(1, "customers", bson.M{"visits": 2})
	if reply := m.ask(http.MethodGet, "/v1/route?table=rates", ""); !strings.Contains(reply, `"live":"target"`) {
		t.Errorf("the route of the other target's table is %s", reply)
	}
	m.expectReply(`"row":{"id":1}`, getRate)
	m.expectReply("different databases", getRate, getAccount)
	m.expectReply("different databases", getRate, countVisit)

	parsed, err := url.Parse(elsewhere)
	m.ok(err)
	m.ok(m.admin.Client().Database(parsed.Path[1:]).RunCommand(t.Context(), bson.D{{Key: "updateUser", Value: parsed.User.Username()}, {Key: "pwd", Value: "second"}}).Err())
	m.targetURL = m.withPassword(elsewhere, "second")
	m.cli.Must("passwords", "-f", m.waveFile("rates", appUsers))
	gateway := m.cli.Role(node.Gateway)[0]
	m.ok(errors.Join(gateway.Kill(), gateway.Start()))
	m.awaitReply(`"row":{"id":1}`, getRate)
}

func TestReopenedTableIsNotServedFromAnEarlierTarget(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves})
	m.moveWave("customers", appUsers)
	m.asAdmin("SELECT _tidemark.restore_privileges(); DROP SCHEMA _tidemark CASCADE")
	m.targetURL = m.mongo.Database(t).MigratorURL
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	m.awaitReply(fromSource, getAccount)
	m.expectReply("unknown_table", countVisit)
}

func TestTableThatLeavesIsNotServedFromAnEarlierTargetOfItsName(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves})
	m.moveWave("acct", appUsers)
	other := pgtest.New(t)
	other.MustExec(t, pgtest.App, twoWaves)
	m.sourceURL, m.targetURL = other.URL(pgtest.Migrator), m.mongo.Database(t).MigratorURL
	m.start()
	m.cli.Ready()
	m.cli.Must("leave", "acct")
	gateway := m.cli.Role(node.Gateway)[0]
	m.ok(errors.Join(gateway.Kill(), gateway.Start()))
	m.awaitReply(fromSource, getCustomer)
	m.awaitReply(`"results"`, getAccount)
	m.expectReply(fromSource, creditAccount)
}
