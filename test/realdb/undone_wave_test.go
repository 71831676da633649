package realdb

import (
	"net/http"
	"strings"
	"testing"
)

func TestTableThatIsMigratedAgainAndAbortedIsNoLongerMoved(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves})
	m.moveWave("customers", appUsers)
	m.asAdmin("SELECT _tidemark.restore_privileges(); DROP SCHEMA _tidemark CASCADE")
	m.ok(m.admin.Collection("customers").Drop(t.Context()))
	m.cli.Must("start", "-f", m.waveFile("customers", appUsers))
	m.cli.Ready()
	m.cli.Must("abort")
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	m.cutover()
	m.awaitReply(fromTarget, getAccount)
	if reply := m.ask(http.MethodGet, "/v1/route?table=customers", ""); !strings.Contains(reply, `"live":"source"`) {
		t.Errorf("the route is %s", reply)
	}
	if reply := m.transact(countVisit); strings.Contains(reply, fromTarget) {
		t.Errorf("the aborted copy took a write: %s", reply)
	}
}

func TestReopenedTableStaysOnTheSourceThroughALaterWavesRestore(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves})
	m.moveWave("customers", appUsers)
	m.asAdmin("SELECT _tidemark.restore_privileges(); DROP SCHEMA _tidemark CASCADE")
	m.ok(m.admin.Collection("customers").Drop(t.Context()))
	putBack := m.keepPostgres()
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	m.cutover()
	m.awaitReply(fromTarget, getAccount)
	if reply := m.ask(http.MethodGet, "/v1/route?table=customers", ""); !strings.Contains(reply, `"live":"source"`) {
		t.Errorf("the route is %s", reply)
	}
	putBack()
	m.awaitSourceClosed()
	m.cli.Must("recopy")
	m.cli.Ready()
	m.sql("UPDATE customers SET visits = 1")
}
