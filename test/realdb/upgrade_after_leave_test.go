package realdb

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestTableThatLeftUnderAnEarlierReleaseHasOneSide(t *testing.T) {
	m := prepare(t, setup{schema: acct + jobsTable + "CREATE TABLE notes (id int PRIMARY KEY, n int); INSERT INTO notes VALUES (1, 1)"})
	m.restartAs(clitest.Release(t, "v0.5.0"), (*local.Node).Wipe)
	m.start()
	m.cutover()
	m.cli.Ready()
	m.cli.Must("leave", "jobs")
	m.sql("DROP TABLE notes")
	m.awaitHalt("notes")
	m.cli.Must("leave", "notes")
	m.restartAs(clitest.Binary)
	m.awaitRouteOf("notes", "target")
	m.cli.Must("leave", "jobs", "notes")
	m.awaitLooks(2)
	m.wantYielded("jobs")
	m.awaitRouteOf("jobs", "source")
	m.set("notes", 1, bson.M{"n": 2})
	clitest.Eventually(t, "the gateway to serve the table", func() bool {
		return strings.Contains(m.ask(http.MethodPost, "/v1/txn", `{"ops": [{"op": "get", "table": "jobs", "key": [1]}]}`), `"id":1`)
	})
	m.rollback()
	m.cutover()
	m.wantYielded("jobs")
	m.cli.Must("finish")
}

// leaveUnderAnEarlierRelease takes some tables from a live target with v0.5.0.
func leaveUnderAnEarlierRelease(t *testing.T, schema string, tables ...string) *migration {
	m := prepare(t, setup{schema: schema})
	m.restartAs(clitest.Release(t, "v0.5.0"), (*local.Node).Wipe)
	m.start()
	m.cutover()
	m.cli.Ready()
	m.cli.Must(append([]string{"leave"}, tables...)...)
	return m
}

const onBothSides = "is open on both sides"

func TestTableThatLeftBeforeAnEarlierReleasesRollbackHasOneSide(t *testing.T) {
	m := leaveUnderAnEarlierRelease(t, acct+jobsTable, "jobs")
	m.rollback()
	m.restartAs(clitest.Binary)
	m.awaitBlocker(onBothSides)
	m.cli.Refused(onBothSides, "cutover")
	m.cli.Must("leave", "jobs")
	m.wantYielded("jobs")
	m.awaitReply(`"id":1`, gatewayOp("get", "jobs", 1, ""))
	m.cutover()
	m.wantYielded("jobs")
	m.awaitRouteOf("jobs", "source")
	m.cli.Must("finish")
}

func TestTablesThatLeftBeforeAnEarlierReleasesSecondCutoverHaveOneSideEach(t *testing.T) {
	m := leaveUnderAnEarlierRelease(t, acct+jobsTable+"CREATE TABLE notes (id int PRIMARY KEY, n int); INSERT INTO notes VALUES (1, 1)", "jobs", "notes")
	m.rollback()
	m.cutover()
	m.restartAs(clitest.Binary)
	m.cli.Ready()
	m.cli.Refused(onBothSides, "finish")
	m.cli.Must("leave", "jobs")
	m.wantYielded("jobs")
	m.cli.Refused(`table "notes" left`, "finish")
	m.sql("DROP TABLE notes")
	m.finishOnceFollowed()
	m.set("notes", 1, bson.M{"n": 2})
}

func TestTableThatLeftAMigrationWhichAnEarlierReleaseFinishedHasOneSide(t *testing.T) {
	m := leaveUnderAnEarlierRelease(t, acct+jobsTable, "jobs")
	m.cli.Must("finish")
	m.restartAs(clitest.Binary)
	m.awaitLooks(2)
	var verdict error
	if _, err := m.app.Collection("jobs").DeleteOne(t.Context(), bson.M{"_id": 1}); err == nil {
		verdict = errors.New("the delete was taken")
	}
	knownbug.Expect(t, "v0.5.0 gave the application the collection of a table that had left", "was taken", verdict)
}
