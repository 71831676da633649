package realdb

import (
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// items has 300 rows, of which each value of order_id, batch, seller, shelf, mail, tags or meta picks at most three.
const items = `
	CREATE TABLE item (id int PRIMARY KEY, order_id text, batch int, seller int, shelf int, state text, open bool, mail text, tags text[], meta jsonb, deleted_at timestamptz);
	INSERT INTO item SELECT g, 'o' || g / 3, g / 3, g / 3, g / 3, 'paid', false, 'm' || g, ARRAY['t' || g], jsonb_build_object('ref', g), CASE WHEN g = 3 THEN now() END FROM generate_series(1, 300) g;
	CREATE INDEX by_order ON item (order_id) WHERE deleted_at IS NULL;
	CREATE INDEX by_batch ON item (batch) WHERE state IN ('paid', 'sent') AND NOT open AND mail IS NOT NULL;
	CREATE INDEX by_seller ON item (seller, lower(mail)) WHERE length(state) > 1;
	CREATE INDEX gone ON item (id) WHERE deleted_at IS NOT NULL;
	CREATE INDEX by_shelf ON item USING brin (shelf);
	CREATE INDEX by_tag ON item USING gin (tags);
	CREATE INDEX by_mail ON item (lower(mail));
	CREATE INDEX by_meta ON item USING gin (meta);`

// wantIndexed fails unless MongoDB answers a query of items from the named index.
func (m *migration) wantIndexed(index string, filter bson.M) {
	m.Helper()
	reply, err := m.admin.RunCommand(m.Context(), bson.D{{Key: "explain", Value: bson.D{{Key: "find", Value: "item"}, {Key: "filter", Value: filter}}}, {Key: "verbosity", Value: "executionStats"}}).Raw()
	m.ok(err)
	plan, stats := reply.Lookup("queryPlanner", "winningPlan").String(), reply.Lookup("executionStats").Document()
	if read, found := stats.Lookup("totalDocsExamined").AsInt64(), stats.Lookup("nReturned").AsInt64(); !strings.Contains(plan, `"`+index+`"`) || found == 0 || read > 3 {
		m.Errorf("%v read %d documents to find %d, and not by %s: %s", filter, read, found, index, plan)
	}
}

// searchByIndex has PostgreSQL count a query's search.
func (m *migration) searchByIndex(query string) {
	m.asAdmin("SET LOCAL enable_seqscan = off; " + query + "; SELECT pg_stat_force_next_flush()")
}

func TestApplicationsQueriesFindAnIndexOrBlockTheFirstCutover(t *testing.T) {
	m := prepare(t, setup{schema: items, file: "mapping: {item: {indexes: [{keys: [meta.ref]}, {keys: [state, -id_], where: {open: false}}]}}\n"})
	m.searchByIndex("SELECT FROM item WHERE lower(mail) = 'm7'; SELECT FROM item WHERE meta @> '{\"ref\": 7}'")
	m.awaitTrue("count(*) = 2 FROM pg_stat_user_indexes WHERE indexrelname IN ('by_mail', 'by_meta') AND idx_scan > 0")
	m.cli.Refused(`index 2 of the mapping names the field "id_"`, "start", "-f", m.file())
	m.fileLines = strings.Replace(m.fileLines, "{keys: [state, -id_], where: {open: false}}", "{keys: [state, -_id], where: {open: false}}, {keys: [order_id, seller, deleted_at], unique: true, where: {state: due}}", 1)
	if text := m.cli.Must("check", "-f", m.file()); !strings.Contains(text, "a cutover will be refused, since the index by_mail") || strings.Contains(text, "by_meta") || strings.Contains(text, "by_order") {
		t.Errorf("check says:\n%s", text)
	}
	m.start()
	m.awaitBlocker("tidemark waive by_mail")
	m.cli.Refused("by_mail", "cutover")
	m.cli.Must("waive", "by_mail")
	m.cutover()

	m.wantIndexed("by_order", bson.M{"order_id": "o7", "deleted_at": nil})
	m.wantIndexed("by_order", bson.M{"order_id": bson.M{"$in": bson.A{"o7", "none"}}, "deleted_at": bson.M{"$eq": nil}})
	m.wantIndexed("by_batch", bson.M{"batch": 7, "state": "paid", "open": false, "mail": bson.M{"$ne": nil}})
	m.wantIndexed("by_seller", bson.M{"seller": 7})
	m.wantIndexed("gone", bson.M{"deleted_at": bson.M{"$ne": nil}})
	m.wantIndexed("by_shelf", bson.M{"shelf": 7})
	m.wantIndexed("by_tag", bson.M{"tags": "t7"})
	m.wantIndexed("item.declared1", bson.M{"meta.ref": 7})
	if !m.hasIndex("item", "state _id") {
		t.Errorf("the collection has only the indexes %q", m.indexKeys("item"))
	}
	due := bson.M{"_id": 1001, "order_id": "x", "seller": 1, "state": "due", "deleted_at": bson.DateTime(0)}
	m.insert("item", due)
	due["_id"] = 1002
	m.wantDuplicate("item", due)

	// The application has run on the target, so no later cutover waits for an index. A declared one follows its column.
	m.rollback()
	m.sql("CREATE INDEX by_state ON item (upper(mail)); ALTER TABLE item RENAME meta TO extra")
	m.searchByIndex("SELECT FROM item WHERE upper(mail) = 'M7'")
	m.awaitTrue("idx_scan > 0 FROM pg_stat_user_indexes WHERE indexrelname = 'by_state'")
	m.awaitSchema()
	m.cutover()
	m.wantIndexed("item.declared1.v2", bson.M{"extra.ref": 7})
}

func TestMigrationOfTheLastReleaseGetsItsIndexesAndRollsBackWithoutThem(t *testing.T) {
	t.Parallel()
	earlier := clitest.Release(t, "v0.6.0")
	m := prepareNow(t, setup{schema: items, mongo: mongotest.Options{Args: []string{"--setParameter", "enableTestCommands=1"}}})
	m.restartAs(earlier, (*local.Node).Wipe)
	m.startFromInit()
	m.cutover()
	m.makeIndex("item", "by_batch", "batch") // as that release advised
	m.makeIndex("item", "by_seller", "mail")
	m.holdBuilds("alwaysOn")
	m.restartAs(clitest.Binary)
	clitest.Eventually(m, "a build to begin on the live target", func() bool { return m.hasIndex("item", "order_id") })
	m.rollback()
	m.sql("UPDATE item SET state = 'sent'")
	m.holdBuilds("off")
	m.awaitSchema()
	m.cutover()
	m.wantIndexed("by_order", bson.M{"order_id": "o7", "deleted_at": nil})
	m.wantIndexed("by_tag", bson.M{"tags": "t7"})
	m.wantIndexed("by_seller.v2", bson.M{"seller": 7})
	m.wantIndexed("by_seller", bson.M{"mail": "m7"})
}

func (m *migration) makeIndex(collection, name, field string) {
	m.Helper()
	index := bson.D{{Key: "name", Value: name}, {Key: "key", Value: bson.D{{Key: field, Value: 1}}}}
	m.ok(m.admin.RunCommand(m.Context(), bson.D{{Key: "createIndexes", Value: collection}, {Key: "indexes", Value: bson.A{index}}}).Err())
}

func (m *migration) hasIndex(collection, keys string) bool {
	return slices.Contains(m.indexKeys(collection), keys)
}

func (m *migration) wantSharded(collection string, want bool) {
	m.Helper()
	reply, err := m.admin.RunCommand(m.Context(), bson.D{{Key: "collStats", Value: collection}}).Raw()
	if m.ok(err); reply.Lookup("sharded").Boolean() != want {
		m.Fatalf("collection %s should be sharded: %t", collection, want)
	}
}

func TestNewCopyKeepsTheOperatorsIndexAndTheShardingUntilItIsAsked(t *testing.T) {
	m := migrate(t, setup{mongo: mongotest.Options{Shards: 1}, schema: acct + "UPDATE acct SET bal = id"})
	m.cutover()
	m.makeIndex("acct", "mine", "note")
	m.makeIndex("acct", "theirs", "other")
	m.rollback()
	m.sql("CREATE UNIQUE INDEX once ON acct (bal) WHERE bal > 0; CREATE INDEX theirs ON acct (bal, note)")
	const wayOn = "tidemark recopy --unshard acct"
	m.awaitBlocker(wayOn)
	m.cli.Refused("once", "cutover")
	m.wantNoCopyAgain()

	m.cli.Must("recopy", "acct")
	m.awaitBlocker(wayOn)
	m.sql("ALTER TABLE acct ALTER note TYPE text USING 'x'") // which has it copied again, unasked
	clitest.Eventually(m, "the new copy", func() bool { return m.count("acct", bson.M{"note": "x"}) == 1000 })
	m.awaitBlocker(wayOn)
	m.wantSharded("acct", true)

	m.cli.Refused("needs the names", "recopy", "--unshard")
	m.cli.Must("recopy", "--unshard", "acct")
	m.awaitSchema()
	m.cutover()
	m.wantSharded("acct", false)
	m.wantDuplicate("acct", bson.M{"_id": -1, "bal": 7})
	if !m.hasIndex("acct", "note") || !m.hasIndex("acct", "other") || !m.hasIndex("acct", "bal note") {
		t.Errorf("the collection has only the indexes %q", m.indexKeys("acct"))
	}
}
