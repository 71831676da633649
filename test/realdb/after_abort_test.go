package realdb

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func refusedAsAborted(err error) bool {
	return err != nil && strings.Contains(err.Error(), "The migration of this collection was aborted")
}

// wantAbortedCopyClosed checks that the view which an abort leaves refuses a user.
func (m *migration) wantAbortedCopyClosed(user *mongo.Database) {
	m.Helper()
	read := user.Collection("acct").FindOne(m.Context(), bson.M{}).Err()
	if _, write := user.Collection("acct").InsertOne(m.Context(), bson.M{"_id": -1}); write == nil || !refusedAsAborted(read) {
		m.Fatalf("in the aborted copy's place, a write gave %v and a read %v", write, read)
	}
}

// countInCopies counts documents of acct, under whichever name an abort has left it.
func (m *migration) countInCopies(filter bson.M) (sum int64) {
	names, err := m.admin.ListCollectionNames(m.Context(), bson.M{"type": "collection", "name": bson.M{"$regex": "acct"}})
	m.ok(err)
	for _, name := range names {
		sum += m.count(name, filter)
	}
	return sum
}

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
	m.fileLines = "accept_lost: [shared_database]" // which m.start adds by itself
	m.failToStart()
	m.fileLines = ""
	m.wantAbortedCopyClosed(m.app)
	m.start()
	m.cutover()
	m.set("acct", 1, bson.M{"bal": 7})
}

func TestAfterAnAbortTheUsersCanUseANewCollection(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cli.Must("abort")
	m.ok(m.admin.CreateView(t.Context(), "peek", "acct", bson.A{}))
	m.insert("made_later", bson.M{"_id": 1})
	m.wantAbortedCopyClosed(m.app)
	if !refusedAsAborted(m.app.Collection("peek").FindOne(t.Context(), bson.M{}).Err()) {
		t.Error("a new view shows the aborted copy")
	}
}

func TestAnotherKindOfFenceCanFollowAnAbort(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cli.Must("abort")
	m.moveWave("acct", "fence: gateway")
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

func TestTableJoinsUnderTheNameOfAnAbortedCopy(t *testing.T) {
	m := migrate(t, setup{schema: twoWaves})
	m.cli.Must("abort")
	m.sql("DROP TABLE customers")
	m.start()
	m.cli.Ready()
	m.sql("CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (7)")
	clitest.Eventually(t, "the table to join", func() bool {
		return m.admin.Collection("customers").FindOne(t.Context(), bson.M{"_id": 7}).Err() == nil
	})
	m.cli.Must("verify")
	m.cutover()
	m.wantDocuments(1, "customers", bson.M{})
}
