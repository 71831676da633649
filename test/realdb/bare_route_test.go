package realdb

import (
	"crypto/rand"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

const noOneSide = "no one side serves them all"

func (m *migration) awaitBareRoute(words string) {
	m.Helper()
	clitest.Eventually(m, words+" in the route", func() bool { return strings.Contains(m.ask(http.MethodGet, "/v1/route", ""), words) })
}

func TestRouteNeedsATableWhileOneOfTheApplicationsStaysBehind(t *testing.T) {
	const others = `; CREATE TABLE schema_migrations (version text);
		CREATE TABLE entries (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE entries_1 PARTITION OF entries DEFAULT`
	m := migrate(t, setup{schema: twoWaves + others, file: "exclude_tables: [cust*, schema_migrations]"})
	m.awaitBareRoute(noOneSide)
	m.cli.Must("abort")
	m.awaitBareRoute(`"live":"source"`)

	m.fileLines = "exclude_tables: [schema_migrations]"
	m.start()
	m.cutover()
	m.awaitBareRoute(`"live":"target"`)
	m.pg.Stop()
	if reply := m.ask(http.MethodGet, "/v1/route?table=entries_1", ""); !strings.Contains(reply, "unavailable") {
		t.Errorf("without PostgreSQL the route of a partition is %s", reply)
	}
	m.ok(m.pg.Start(t.Context()))
	m.awaitRouteOf("entries_1", "target")
	m.rollback()
	m.cli.Must("leave", "customers")
	m.awaitBareRoute(noOneSide)
}

func TestRouteNeedsATableInAWaveThatAnEarlierReleaseBegan(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves, file: "tables: [acct]"})
	m.restartAs(clitest.Release(t, "v0.5.0"), (*local.Node).Wipe)
	m.start()
	m.cli.Ready()
	m.restartAs(clitest.Binary)
	m.awaitBareRoute(noOneSide)
	m.cutover()
	m.awaitRouteOf("acct", "target")
	m.awaitRouteOf("customers", "source")
}

func TestRouteOutlivesADroppedTableAndABackupAfterTheUpgrade(t *testing.T) {
	m := prepare(t, setup{schema: acct + jobsTable + "CREATE TABLE notes (id int PRIMARY KEY)", file: "tables: [acct, jobs, notes]"})
	m.restartAs(clitest.Release(t, "v0.5.0"), (*local.Node).Wipe)
	m.start()
	m.cli.Ready()
	m.restartAs(clitest.Binary)
	m.awaitHistory("read the earlier migrations")
	m.betweenLooks(func() { m.sql("CREATE TABLE backup (id int PRIMARY KEY)") })
	for _, c := range []struct{ table, verb, next string }{{"notes", "cutover", "target"}, {"jobs", "rollback", "source"}} {
		m.sql("DROP TABLE " + c.table)
		m.awaitHalt(c.table)
		m.cli.Must("leave", c.table)
		m.switchOver(c.verb)
		m.awaitBareRoute(`"live":"` + c.next)
	}
}

func TestTableThatStaysKeepsItsRouteWithoutTheSource(t *testing.T) {
	m := migrate(t, setup{schema: onePartition + acct + jobsTable, file: "exclude_tables: [acct, job*]"})
	m.cutover()
	m.awaitRouteOf("pay", "target")
	m.awaitRouteOf("jobs", "source")
	m.pg.Stop()
	clitest.Eventually(t, "an unknown name to get no route", func() bool {
		return strings.Contains(m.ask(http.MethodGet, "/v1/route?table="+rand.Text(), ""), "unavailable")
	})
	m.awaitRouteOf("jobs", "source")
	m.awaitRouteOf("acct", "source")
}
