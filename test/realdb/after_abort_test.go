package realdb

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// failToStart has PostgreSQL refuse the slot, which waits for an open transaction, once MongoDB's users are fenced.
func (m *migration) failToStart() {
	m.Helper()
	holder := m.pg.Connect(m, pgtest.App)
	m.did(holder.Exec(m.Context(), "BEGIN; UPDATE acct SET bal = bal WHERE id = 1"))
	file, printed := m.file(), make(chan string, 1)
	go func() { output, _ := m.cli.Run("start", "-f", file); printed <- output }()
	m.awaitDocuments(1, "_tidemark", bson.M{"_id": "state", "prepared": true, "ended": false})
	m.asAdmin("ALTER ROLE " + pgtest.Migrator + " NOREPLICATION")
	m.did(holder.Exec(m.Context(), "COMMIT"))
	if output := <-printed; !strings.Contains(output, "did not start") {
		m.Fatalf("the start printed: %s", output)
	}
	m.asAdmin("ALTER ROLE " + pgtest.Migrator + " REPLICATION")
}

func TestAStartThatFailsGivesTheUsersTheirRolesBack(t *testing.T) {
	m := prepare(t, setup{schema: acct})
	m.failToStart()
	if left := slices.DeleteFunc(m.footprint(), func(entry string) bool { return !strings.Contains(entry, "tidemark_fence") }); len(left) > 0 {
		t.Fatalf("the failed start has left %q", left)
	}
	m.insert("made_later", bson.M{"_id": 1})

	// The copy that an abort has left stays closed all the same.
	m.start()
	m.cli.Ready()
	m.cli.Must("abort")
	m.failToStart()
	m.wantTargetClosed(m.app)
	m.start()
	m.cutover()
	m.set("acct", 1, bson.M{"bal": 7})
}

func TestAfterAnAbortTheUsersCanUseANewCollection(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cli.Must("abort")
	m.ok(m.app.CreateCollection(t.Context(), "made_later"))
	m.ok(m.admin.CreateView(t.Context(), "peek", "acct", bson.A{}))
	m.ok(m.admin.CreateCollection(t.Context(), "made_last"))
	clitest.Eventually(t, "the new collections to take a document", func() bool {
		_, err := m.app.Collection("made_last").InsertOne(t.Context(), bson.M{})
		return err == nil
	})
	m.insert("made_later", bson.M{"_id": 1})
	m.wantTargetClosed(m.app)
	if m.app.Collection("peek").FindOne(t.Context(), bson.M{}).Err() == nil {
		t.Error("a new view shows the aborted copy")
	}
}

func TestAFenceThroughRolesIsNotLeftToOneThatCannotLiftIt(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cli.Must("abort")
	m.cli.Refused("remove `fence: gateway`", "start", "-f", m.waveFile("acct", "fence: gateway"))
	m.moveWave("acct", appUsers)
	m.set("acct", 1, bson.M{"bal": 7})
}

func TestAGatewayThatHasMissedAnAbortServesTheSource(t *testing.T) {
	m := migrate(t, setup{schema: acct, up: []string{"--control-nodes", "1"}})
	m.cutover()
	m.awaitReply(fromTarget, getAccount)
	gateway, control := m.cli.Role(node.Gateway)[0], m.cli.Role(node.Control)[0]
	m.ok(gateway.Pause())
	m.set("acct", 1, bson.M{"bal": 7})
	m.rollback()
	m.cli.Must("abort")
	m.ok(control.Kill())
	m.ok(gateway.Resume())
	m.awaitReply(fromSource, getAccount)
	m.expectReply(`"bal":8`, creditAccount)
}

func TestTheGatewayFollowsTheSourcesTablesAfterAnAbort(t *testing.T) {
	m := migrate(t, setup{schema: twoWaves})
	m.cli.Must("abort")
	m.awaitReply(fromSource, getAccount)
	m.sql("ALTER TABLE acct DROP note, ALTER bal TYPE int")
	m.awaitReply(`{"id":1,"bal":0}`, getAccount)
	m.sql("ALTER TABLE acct ADD owner text DEFAULT 'ann'")
	m.awaitReply(`{"id":1,"bal":0,"owner":"ann"}`, getAccount)
	m.sql("DROP TABLE customers")
	m.awaitReply("unknown_table", getCustomer)
	m.awaitReply(fromSource, getAccount)

	m.sql("CREATE TABLE acct_2027 () INHERITS (acct)") // only a migration would mind
	time.Sleep(7 * time.Second)                        // the gateway looks twice
	m.expectReply(`{"id":1,"bal":0,"owner":"ann"}`, getAccount)
}

func TestTheGatewayServesALiveSourcesTableWhoseChangeThePlanCannotFollow(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE acct (id bigint PRIMARY KEY, bal int); INSERT INTO acct VALUES (1, 0)"})
	m.awaitReply(fromSource, getAccount)
	m.killTarget()
	m.sql("ALTER TABLE acct ALTER bal TYPE bigint")
	m.awaitReply(fromSource, getAccount)
	m.expectReply(`"bal":5000000000`, `{"op": "add", "table": "acct", "key": [1], "values": {"bal": 5000000000}}`)
	m.restartMongo(m.mongo.Sets[0])
	m.cutover()
	m.awaitReply(fromTarget, getAccount)
	m.expectReply(`"bal":5000000001`, creditAccount)
}
