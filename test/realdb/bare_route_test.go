package realdb

import (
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
