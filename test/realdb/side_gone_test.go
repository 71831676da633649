package realdb

import (
	"errors"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestFinishEndsWithoutASourceThatIsGone(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.pg.Stop()
	if output := m.cli.Must("finish", "--accept-unchecked"); !strings.Contains(output, "could not be cleaned up") {
		t.Errorf("finish printed: %s", output)
	}
	if phase := m.cli.Status().Phase; phase != api.Finished {
		t.Fatalf("the phase is %s", phase)
	}
	m.awaitReply(fromTarget, getAccount)

	m.ok(m.pg.Start(t.Context()))
	clitest.Eventually(t, "the source to be cleaned up", func() bool { return strings.Contains(m.cli.Must("history"), "cleaned up the source") })
	m.wantRows("SELECT count(*) FROM pg_replication_slots", "(0)")
	m.wantSourceClosed()
}

func (m *migration) abortWithoutTarget() {
	m.Helper()
	m.killTarget()
	if output := m.cli.Must("abort", "--without-target"); !strings.Contains(output, "could not be cleaned up") {
		m.Errorf("abort printed: %s", output)
	}
	if phase := m.cli.Status().Phase; phase != api.Aborted {
		m.Fatalf("the phase is %s", phase)
	}
	m.wantRows("SELECT count(*) FROM pg_replication_slots", "(0)")
	m.awaitReply(fromSource, getAccount)
}

// wantClosedOrShelved checks that either the roles or an abort's view refuse the application's read and write.
func (m *migration) wantClosedOrShelved() {
	m.Helper()
	const unauthorized, notOnAView = 13, 166
	accounts := m.app.Collection("acct")
	_, write := accounts.InsertOne(m.Context(), bson.M{"_id": -1})
	for _, err := range []error{write, accounts.FindOne(m.Context(), bson.M{}).Err()} {
		failure, ok := errors.AsType[mongo.ServerError](err)
		if !ok || !failure.HasErrorCode(unauthorized) && !failure.HasErrorCode(notOnAView) && !refusedAsAborted(err) {
			m.Fatalf("on the aborted target: %v, want a refusal by the roles or the view", err)
		}
	}
}

func TestAbortEndsWithoutATargetThatIsGone(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.abortWithoutTarget()
	m.targetURL = mongotest.New(t, mongotest.Options{}).Database(t).MigratorURL
	m.start()
	m.restartMongo(m.mongo.Sets[0]) // nobody looks after it any more
	m.sql("UPDATE acct SET bal = 7 WHERE id = 1")
	m.cli.Ready()
	m.cli.Must("cutover")
	m.awaitReply(fromTarget, getAccount)
	m.expectReply(`"bal":7`, getAccount)
	m.wantClosedOrShelved() // A look that had begun before the start may have shelved the copy.
	if m.countInCopies(bson.M{"bal": 7}) > 0 {
		t.Error("replay has written to the old target")
	}
}

func TestTargetThatComesBackAfterAnAbortWithoutItIsClosedAndCleanedUp(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.rollback()
	m.abortWithoutTarget()
	m.restartMongo(m.mongo.Sets[0])
	clitest.Eventually(t, "the target to be cleaned up", func() bool {
		m.wantClosedOrShelved()
		return strings.Contains(m.cli.Must("history"), "cleaned up the target")
	})
	m.wantAbortedCopyClosed(m.app)
	m.start()
}

func TestLostSourceThatComesBackWithoutTheLastWavesTablesIsClosed(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves})
	putBack := m.keepPostgres()
	m.moveWave("customers", appUsers)
	m.sql("CREATE TABLE later (id int PRIMARY KEY)")
	m.cli.Must("start", "-f", m.waveFile("later", appUsers))
	m.cutover()
	m.pg.Stop()
	m.cli.Must("finish", "--accept-unchecked")
	putBack()
	m.awaitClosedAgain()
	m.wantClosedForGood("customers")
}

func TestLostSourceThatIsRestoredToBeforeTheWavesIsClosed(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves})
	putBack := m.keepPostgres()
	m.moveWave("customers", appUsers)
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	m.cutover()
	m.pg.Stop()
	m.cli.Must("finish", "--accept-unchecked")
	putBack()
	m.awaitClosedAgain()
	m.wantClosedForGood("customers")
	m.wantClosedForGood("acct")
}
