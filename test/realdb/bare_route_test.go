package realdb

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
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

// barred reports whether a driver's read and write of a collection are both refused by a view.
func (m *migration) barred(collection string) bool {
	const notOnAView = 166
	read := m.app.Collection(collection).FindOne(m.Context(), bson.M{"_id": 1}).Err()
	_, write := m.app.Collection(collection).DeleteOne(m.Context(), bson.M{"_id": -1})
	refusal, _ := errors.AsType[mongo.ServerError](write)
	return strings.Contains(fmt.Sprint(read), "the source serves it") && refusal != nil && refusal.HasErrorCode(notOnAView)
}

func (m *migration) wantBarred(want bool, collections ...string) {
	m.Helper()
	m.awaitLooks(2)
	for _, name := range collections {
		if m.barred(name) != want {
			m.Fatalf("collection %s is barred: %t, want %t", name, !want, want)
		}
	}
}

func TestDriverThatFollowsTheRouteIsRefusedATableThatStaysBehind(t *testing.T) {
	t.Parallel()
	for name, topology := range map[string]mongotest.Options{"replica set": {}, "sharded": sharded} {
		t.Run(name, func(t *testing.T) {
			m := migrate(t, setup{schema: acct, mongo: topology, file: "exclude_tables: [tmp*]"})
			m.sql("CREATE TABLE tmp_early (id int PRIMARY KEY)")
			m.cutover()
			m.sql(jobsTable + `CREATE TABLE scratch AS SELECT 1 AS id; CREATE TABLE "tmp_$" (); CREATE TABLE schema_migrations (version text);
				CREATE TABLE fees (id int PRIMARY KEY); INSERT INTO fees VALUES (1)`)
			m.wantBarred(true, "tmp_early", "jobs", "scratch", "fees")
			m.wantBarred(false, "schema_migrations")
			m.awaitBareRoute(`"live":"target"`)
			m.cli.Refused(`table "jobs"`, "finish")
			if failures := m.cli.Status().Errors; len(failures) > 0 {
				t.Errorf("the leader is retrying: %q", failures)
			}

			m.sql("DROP TABLE scratch, schema_migrations; DELETE FROM fees")
			m.wantBarred(false, "scratch", "fees")
			m.insert("fees", bson.M{"_id": 2})
			m.rollback()
			m.wantRows("SELECT * FROM fees", "(2)")
			m.awaitDocuments(2, "jobs", bson.M{})
			m.cutover()
			m.wantBarred(false, "jobs")
			m.cli.Must("finish")
			if !m.barred("tmp_early") {
				t.Error("finish has freed the name of a table that stays on the source")
			}
		})
	}
}

// An application that makes its collections ahead of their use has the name first.
func TestDriverIsRefusedATableThatStaysBehindAnEmptyCollection(t *testing.T) {
	m := migrate(t, setup{schema: acct, file: "exclude_tables: [tmp*]"})
	m.cutover()
	m.ok(m.app.CreateCollection(t.Context(), "jobs"))
	m.sql(jobsTable)
	m.awaitBareRoute(`table \"jobs\" stays on the source`)
	m.awaitRouteOf("jobs", "source")
	m.awaitRouteOf("acct", "target")
	m.ok(m.app.Collection("jobs").Drop(t.Context()))
	m.awaitBareRoute(`"live":"target"`)
	m.wantBarred(true, "jobs")

	m.insert("tmp_log", bson.M{"_id": 1})
	m.sql("CREATE TABLE tmp_log (id int PRIMARY KEY)")
	m.awaitBareRoute(noOneSide)
	m.sql("DROP TABLE tmp_log")
	m.awaitBareRoute(`"live":"target"`)
	m.ok(m.app.Collection("tmp_log").Drop(t.Context()))
	m.rollback()
	m.awaitBareRoute(`"live":"source"`)
}

// The leader bars a name only when it looks, and it no longer looks once the migration has finished.
func TestDriverIsRefusedATableThatTheLeaderHasNotSeen(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	const bug = "a driver finds no row of a new table that stays on the source"
	m.betweenLooks(func() {
		m.sql("CREATE TABLE fees AS SELECT 1 AS id")
		knownbug.Expect(t, bug, "no documents", m.app.Collection("fees").FindOne(t.Context(), bson.M{}).Err())
	})
	m.sql("DROP TABLE fees")
	m.cli.Must("finish")
	m.sql(jobsTable)
	m.awaitBareRoute(`"live":"target"`)
	knownbug.Expect(t, bug+", after finish", "no documents", m.app.Collection("jobs").FindOne(t.Context(), bson.M{}).Err())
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
