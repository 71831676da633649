package realdb

import (
	"errors"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// Each of these tests stops a call to a restored side after its first write, and has it made again.

func withFailPoints() setup {
	return setup{schema: acct, up: []string{"--control-nodes", "1"}, mongo: mongotest.Options{Args: []string{"--setParameter", "enableTestCommands=1"}}}
}

// freezeRoles fails every change to MongoDB's users and roles.
func (m *migration) freezeRoles() (thaw func()) {
	set := func(mode string) {
		m.did(m.mongo.Sets[0].Members[0].Run(m.Context(), bson.D{{Key: "configureFailPoint", Value: "failCommand"}, {Key: "mode", Value: mode}, {Key: "data", Value: bson.M{
			"failCommands": bson.A{"createRole", "updateRole", "dropRole", "grantRolesToRole", "grantPrivilegesToRole", "grantRolesToUser", "revokeRolesFromUser"}, "errorCode": 8,
		}}}))
	}
	set("alwaysOn")
	return func() { set("off") }
}

// cutOffAt restores MongoDB and does then. It replaces the leader once that has stored a state, and before it has changed any role.
func (m *migration) cutOffAt(state bson.M, putBack, then func()) {
	m.Helper()
	m.onControlNodes((*local.Node).Kill)
	putBack()
	thaw := m.freezeRoles()
	m.onControlNodes((*local.Node).Start)
	then()
	control := m.connect(m.target.AdminURL).Collection("_tidemark")
	clitest.Eventually(m, "the state to be stored", func() bool { return control.FindOne(m.Context(), state).Err() == nil })
	m.onControlNodes((*local.Node).Kill)
	thaw()
	m.onControlNodes((*local.Node).Start)
}

func (m *migration) awaitTargetReads(allowed bool) {
	m.Helper()
	const unauthorized = 13
	clitest.Eventually(m, "the target's fence to hold", func() bool {
		_, err := m.app.Collection("acct").CountDocuments(m.Context(), bson.M{})
		failure, refused := errors.AsType[mongo.ServerError](err)
		return allowed && err == nil || !allowed && refused && failure.HasErrorCode(unauthorized)
	})
}

func TestClosingOfARestoredTargetIsFinishedByTheNextLeader(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"up", "down"} {
		t.Run("the source is "+source, func(t *testing.T) {
			m := migrate(t, withFailPoints())
			m.cutover()
			putBack := m.keepMongo(m.mongo.Sets[0])
			m.rollback()
			m.cli.Ready()
			m.cutOffAt(bson.M{"step": side.Standby}, func() {
				if putBack(); source == "down" {
					m.pg.Stop()
				}
			}, func() {})
			m.awaitTargetReads(false)
			if m.wantTargetClosed(m.app); source == "down" {
				m.ok(m.pg.Start(t.Context()))
			}
			m.cutover()
			m.set("acct", 1, bson.M{"bal": 7})
		})
	}
}

func TestOpeningOfARestoredLiveTargetIsFinishedByTheNextLeader(t *testing.T) {
	m := migrate(t, withFailPoints())
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.cutover()
	m.cli.Ready()
	m.cutOffAt(bson.M{"step": side.Live}, putBack, func() {
		clitest.Eventually(t, "a leader", func() bool { _, code := m.cli.Run("status"); return code == 0 })
		m.awaitBlocker(liveLoss)
		m.cli.Must("recopy", "--accept-loss", "target")
	})
	m.awaitTargetReads(true)
	m.set("acct", 1, bson.M{"bal": 7})
	m.rollback()
	m.wantRows("SELECT bal FROM acct WHERE id = 1", "(7)")
}

func TestTargetFromBeforeTheStartIsPreparedWholeByTheNextLeader(t *testing.T) {
	m := prepare(t, withFailPoints())
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.start()
	m.cutOffAt(bson.M{"prepared": false}, putBack, func() {})
	m.awaitTargetReads(false)
	m.cutover()
	m.wantDocuments(1000, "acct", bson.M{})
	m.rollback()
	m.wantTargetClosed(m.app)
}

func TestAcceptLossThatFailsHalfWayOnTheTargetCanBeRunAgain(t *testing.T) {
	m := migrate(t, withFailPoints())
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.cutover()
	m.cli.Must("finish")
	putBack()
	clitest.Eventually(t, "the first try", func() bool {
		defer m.freezeRoles()()
		output, _ := m.cli.Run("accept-loss")
		return strings.Contains(output, "once more")
	})
	m.cli.Must("accept-loss")
	m.set("acct", 1, bson.M{"bal": 7})
	m.cli.Refused("no shard is known to have lost data", "accept-loss")
}

func TestAcceptLossThatFailsHalfWayOnTheSourceCanBeRunAgain(t *testing.T) {
	m := restoreAfterAWave(t, (*migration).keepCancelling)
	m.awaitRelapse()
	m.cli.Refused("once more", "accept-loss")
	m.asAdmin("DROP EVENT TRIGGER cancel")
	clitest.Eventually(t, "the end", func() bool {
		m.cli.Run("accept-loss") // the leader may get there first
		return m.text("SELECT count(*) FROM pg_publication") == "(0)"
	})
	m.wantClosedForGood("customers")
	m.cli.Refused("no shard is known to have lost data", "accept-loss")
}
