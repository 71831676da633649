package realdb

import (
	"crypto/rand"
	"errors"
	"net/http"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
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

func TestRouteKnowsWhatWasMadeAfterTheCutoverAndLeft(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.insert("own", bson.M{"_id": 1})
	m.sql("CREATE TABLE schema_migrations (version text)")
	m.cli.Must("leave", "own", "schema_migrations")
	m.awaitRouteOf("own", "target")
	m.awaitBareRoute(`"live":"target"`)
	m.sql(jobsTable)
	m.cli.Must("leave", "jobs")
	m.awaitBareRoute(noOneSide)
	m.cli.Must("finish")
	m.awaitBareRoute(noOneSide)
	m.awaitRouteOf("jobs", "source")
}

func TestRouteNeedsATableOnceANewOneCannotJoin(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.sql(jobsTable)
	m.cli.Refused(`table "jobs"`, "finish")
	m.awaitLooks(2)
	var verdict error
	if reply := m.ask(http.MethodGet, "/v1/route", ""); !strings.Contains(reply, noOneSide) {
		verdict = errors.New(reply)
	}
	knownbug.Expect(t, "the route without a table does not know of a new one that stays on the source", `"live":"target"`, verdict)
}

func TestRouteForgetsALeftCollectionOnceATableHasItsName(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.insert("jobs", bson.M{"_id": 1})
	m.cli.Must("leave", "jobs")
	m.awaitRouteOf("jobs", "target")
	m.ok(m.app.Collection("jobs").Drop(t.Context()))
	m.rollback()
	m.sql(jobsTable)
	m.awaitDocuments(2, "jobs", bson.M{})
	m.settle()
	m.cli.Must("leave", "jobs")
	m.awaitBareRoute(noOneSide)
	m.awaitRouteOf("jobs", "source")
}
