package realdb

import (
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func (m *migration) awaitIndex(keys string, want bool) {
	m.Helper()
	clitest.Eventually(m, "a change to the index on "+keys, func() bool { return slices.Contains(m.indexKeys("acct"), keys) == want })
}

// awaitUniqueIndex waits until a collection has a unique index, and none is being built.
func (m *migration) awaitUniqueIndex(collection string) {
	m.Helper()
	clitest.Eventually(m, "the index to be built", func() bool {
		listed, err := m.admin.RunCommand(m.Context(), bson.D{{Key: "listIndexes", Value: collection}, {Key: "includeBuildUUIDs", Value: true}}).Raw()
		return err == nil && strings.Contains(listed.String(), ".unique") && !strings.Contains(listed.String(), "buildUUID")
	})
}

func TestIndexesAreFollowedWithoutACopy(t *testing.T) {
	m := migrate(t, setup{schema: acct + "UPDATE acct SET bal = id"})
	stop := m.keepWriting("UPDATE acct SET note = 'n#' WHERE id = # % 1000", "INSERT INTO acct VALUES (2000 + #, 2000 + #)")
	m.asAdmin("CREATE INDEX CONCURRENTLY by_note ON acct (note)")
	m.awaitIndex("note", true)
	m.asAdmin("CREATE UNIQUE INDEX CONCURRENTLY once ON acct (bal) WHERE bal > 0")
	m.awaitIndex("bal unique", true)
	m.asAdmin("DROP INDEX CONCURRENTLY by_note")
	m.awaitIndex("note", false)
	stop()
	m.cutover()
	m.wantDuplicate("acct", bson.M{"_id": -1, "bal": 7})

	m.asAdmin("DROP INDEX once", "CREATE UNIQUE INDEX both_ways ON acct (note, bal)")
	m.awaitIndex("bal unique", false)
	m.awaitIndex("note bal unique", true)
	m.insert("acct", bson.M{"_id": -1, "bal": 7})
	m.awaitTrue("count(*) = 2 FROM acct WHERE bal = 7")
	m.proveByTheWayBack()
	m.wantNoCopyAgain()
}

func TestRuleThatAppearsInMidMigrationIsKeptOrBlocks(t *testing.T) {
	m := migrate(t, setup{mongo: mongotest.Options{Shards: 2}, schema: acct + "CREATE TABLE pay (id int PRIMARY KEY, idem text)"})
	m.asAdmin("ALTER ROLE " + pgtest.Migrator + " BYPASSRLS")
	m.sql("ALTER TABLE acct ENABLE ROW LEVEL SECURITY; CREATE POLICY mine ON acct USING (true)")
	m.cli.Refused("mine", "cutover")
	m.awaitBlocker("tidemark waive mine")
	m.cli.Refused("no uniqueness", "waive", "yours")
	m.cli.Must("waive", "mine")

	m.sql("CREATE TABLE fee (id int PRIMARY KEY, s text); CREATE UNIQUE INDEX any_case ON fee (lower(s))")
	m.awaitBlocker("tidemark waive any_case")
	m.sql("DROP INDEX any_case; CREATE UNIQUE INDEX ON acct (bal) WHERE note = 'paid'")
	m.awaitBlocker("tidemark recopy --unshard acct")
	m.cli.Must("recopy", "--unshard", "acct")
	m.awaitSchema()
	m.cutover()
	m.insert("acct", bson.M{"_id": -1, "bal": 1, "note": "paid"})
	m.wantDuplicate("acct", bson.M{"_id": -2, "bal": 1, "note": "paid"})

	// A live collection that is sharded on other fields cannot take the rule. That stops finish, but no rollback.
	m.asAdmin("CREATE UNIQUE INDEX paid_once ON pay (idem)")
	m.cli.Refused("paid_once", "finish")
	m.awaitSchema()
	m.rollback()
	m.awaitBlocker("tidemark recopy --unshard pay")
	m.cli.Must("recopy", "--unshard", "pay")
	m.awaitSchema()
	m.cutover()
	m.insert("pay", bson.M{"_id": 1, "idem": "a"})
	m.wantDuplicate("pay", bson.M{"_id": 2, "idem": "a"})
	if output := m.cli.Must("history"); !strings.Contains(output, `the waiver of the rule "mine"`) {
		t.Fatalf("the history lacks the waiver:\n%s", output)
	}
}

func TestIndexesAreBuiltWhileASecondaryIsDown(t *testing.T) {
	m := prepare(t, setup{mongo: mongotest.Options{Members: 3}, schema: acct + "CREATE INDEX ON acct (bal)"})
	set := m.mongo.Sets[0]
	primary, err := set.Primary(t.Context())
	m.ok(err)
	set.Members[slices.IndexFunc(set.Members, func(member *mongotest.Process) bool { return member != primary })].Kill()
	m.start()
	m.cli.Ready()
	m.awaitIndex("bal", true)
}

func TestUniqueIndexThatIsDroppedOnTheTargetIsBuiltAgain(t *testing.T) {
	m := migrate(t, setup{mongo: mongotest.Options{Shards: 2}, schema: "CREATE TABLE pay (id int PRIMARY KEY, idem int UNIQUE); INSERT INTO pay VALUES (1, 1)"})
	second := bson.M{"_id": 2, "idem": 1}
	m.ok(m.admin.Collection("pay").Indexes().DropAll(t.Context()))
	m.cutover()
	m.wantDuplicate("pay", second)

	m.ok(m.app.Collection("pay").Drop(t.Context()))
	m.insert("pay", bson.M{"_id": 1, "idem": 1})
	m.awaitHalt("pay")
	m.cli.Must("recopy", "pay", "--accept-loss", "pay")
	m.awaitUniqueIndex("pay")
	m.wantDuplicate("pay", second)

	m.cli.Ready()
	m.ok(m.app.Collection("pay").Indexes().DropAll(t.Context()))
	m.insert("pay", second)
	m.cli.Refused("pay_idem_key", "finish")
	m.remove("pay", 2)
	m.cli.Must("verify")
	m.cli.Must("finish")
	m.wantDuplicate("pay", second)
}

func TestUniqueIndexThatIsMarkedInvalidIsRefusedByName(t *testing.T) {
	m := prepare(t, setup{schema: acct + "CREATE UNIQUE INDEX half_built ON acct (bal, id)"})
	const fail = "UPDATE pg_index SET indisvalid = false WHERE indexrelid = 'half_built'::regclass"
	m.asAdmin(fail)
	m.cli.Refused("half_built", "start", "-f", m.file())
	m.sql("REINDEX INDEX half_built")
	m.start()
	m.cli.Ready()
	m.asAdmin(fail)
	m.awaitBlocker("half_built")
	m.sql("DROP INDEX half_built")
	m.cutover()
}
