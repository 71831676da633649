package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestSourceThatIsRestoredToBeforeItsStartAndItsSchemaIsClosedAgain(t *testing.T) {
	m := prepare(t, setup{schema: acct, file: "mapping: {acct: {columns: {note: {exclude: true}}}}"})
	putBack := m.keepPostgres()
	const change = "ALTER TABLE acct ADD iban text; CREATE TABLE fee (id int PRIMARY KEY)"
	m.sql(change)
	m.start()
	m.cutover()
	m.set("acct", 1, bson.M{"bal": 500, "iban": "DE1"})
	m.remove("acct", 2)
	m.insert("acct", bson.M{"_id": int64(2)})
	putBack()
	m.awaitSourceClosed()
	m.cli.Refused(`lacks column "iban"`, "recopy")
	m.sql(change)
	m.cli.Must("recopy")
	m.rollback()
	m.wantRows("SELECT * FROM acct WHERE id <= 2 ORDER BY id", "(1,500,x,DE1) (2,,,)")
}

func TestSourceThatIsRestoredToBeforeTheFirstWaveHasThatClosedAgain(t *testing.T) {
	t.Parallel()
	for _, live := range []string{"source", "target"} {
		t.Run(live, func(t *testing.T) {
			m := prepare(t, setup{schema: twoWaves})
			putBack := m.keepPostgres()
			m.sql("ALTER TABLE customers ADD since date")
			m.moveWave("customers", appUsers)
			m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
			if m.cli.Ready(); live == "target" {
				m.cutover()
			}
			putBack()
			const closed = "NOT has_table_privilege('" + pgtest.App + "', 'customers', 'INSERT')"
			m.awaitTrue(closed)
			m.awaitBlocker("has lost data")
			if live == "source" {
				m.recopyAsItIs()
				m.cutover()
			} else {
				m.cli.Must("recopy")
			}
			m.rollback()
			m.sql("UPDATE acct SET bal = 1")
			m.wantRows("SELECT "+closed+", count(*) FROM pg_replication_slots WHERE NOT temporary", "(t,1)")
		})
	}
}

func TestStandbyFromBeforeAnAcceptedLossIsCopiedAgain(t *testing.T) {
	m := migrate(t, setup{schema: acct + "CREATE SCHEMA other; CREATE TABLE other.work (x text);", file: "tables: [acct]"})
	putBackSource := m.keepPostgres()
	m.sql("INSERT INTO other.work SELECT repeat('x', 500) FROM generate_series(1, 100000); UPDATE acct SET bal = 7 WHERE id = 1")
	m.awaitDocuments(1, "acct", bson.M{"bal": 7})
	putBackTarget := m.keepMongo(m.mongo.Sets[0])
	putBackSource()
	m.awaitBlocker(liveLoss)
	m.recopyAsItIs()
	m.cli.Ready()
	putBackTarget()
	clitest.Eventually(t, "another copy", func() bool { return strings.Contains(fmt.Sprint(m.cli.Status().History), "copying it again") })
	m.cutover()
	m.wantDocuments(1000, "acct", bson.M{"bal": 0})
}

func TestStandbyFromBeforeATableJoinedTakesThatTableBackIn(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.sql("CREATE TABLE late (id bigint PRIMARY KEY); INSERT INTO late VALUES (1); UPDATE acct SET bal = 7 WHERE id = 1")
	m.awaitDocuments(1, "late", bson.M{})
	m.cli.Must("verify")
	putBack()
	clitest.Eventually(t, "another copy", func() bool { return strings.Contains(m.cli.Must("history"), "copying it again") })
	m.awaitDocuments(1, "late", bson.M{})
	m.cli.Must("abort")
	if err := m.app.Collection("late").FindOne(t.Context(), bson.M{}).Err(); err == nil {
		t.Fatal("the application reads the aborted copy")
	}
	m.start()
	m.cutover()
}

func TestMovedTableThatIsRestoredWithoutItsKeyIsClosedAgain(t *testing.T) {
	m := prepare(t, setup{schema: acct + "CREATE TABLE note (id int)"})
	putBack := m.keepPostgres()
	m.sql("ALTER TABLE note ADD PRIMARY KEY (id)")
	m.moveWave("note", appUsers)
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	m.cutover()
	putBack()
	m.awaitSourceClosed() // the earlier waves come first
	m.wantClosedForGood("note")
	m.awaitBlocker("has lost data")
	m.cli.Must("recopy")
	m.rollback()
	m.wantClosedForGood("note")
}

// wantClosedForGood fails unless a table is as after a finish.
func (m *migration) wantClosedForGood(table string) {
	m.Helper()
	m.wantRows("SELECT has_table_privilege('"+pgtest.App+"', oid, 'INSERT'), relforcerowsecurity FROM pg_class WHERE relname = '"+table+"'", "(f,t)")
	if m.pg.Exec(m.Context(), pgtest.App, "INSERT INTO "+table+" VALUES (77)") == nil {
		m.Fatalf("the moved table %s took a write", table)
	}
}

// keepWithOwner keeps a backup in which a table is another role's than the application's.
func (m *migration) keepWithOwner(table string) (putBack func()) {
	m.asAdmin(fmt.Sprintf("CREATE ROLE former; ALTER TABLE %s OWNER TO former; GRANT ALL ON %[1]s TO %s", table, pgtest.App))
	putBack = m.keepPostgres()
	m.asAdmin("ALTER TABLE " + table + " OWNER TO " + pgtest.App)
	return putBack
}

const grantFormer = "GRANT former TO " + pgtest.Migrator

func (m *migration) awaitAdviceToGrant() {
	m.Helper()
	clitest.Eventually(m, "the advice", func() bool { return strings.Contains(fmt.Sprint(m.cli.Status().Errors), grantFormer) })
}

func TestMovedTableThatIsRestoredToAnotherOwnerKeepsNoOtherOpen(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"in that wave", "in the next"} {
		t.Run(when, func(t *testing.T) {
			m := prepare(t, setup{schema: twoWaves + "; CREATE TABLE note (id int PRIMARY KEY); CREATE TABLE rates (id int PRIMARY KEY)"})
			putBack := m.keepWithOwner("note")
			m.moveWave("note", appUsers)
			m.moveWave("customers", appUsers)
			m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
			m.cutover()
			putBack()
			m.awaitSourceClosed()
			m.wantClosedForGood("customers")
			m.awaitAdviceToGrant()
			m.cli.Must("recopy")
			if m.cli.Ready(); when == "in the next" {
				m.cli.Refused("lost a part of its log", "finish")
				m.cli.Must("dismiss")
				m.cli.Must("finish")
				m.cli.Must("start", "-f", m.waveFile("rates", appUsers))
			} else {
				m.rollback()
			}
			m.asAdmin(grantFormer)
			m.awaitClosedAgain()
			m.wantClosedForGood("note")
			m.cutover()
		})
	}
}

func TestRunningWavesTableThatIsRestoredToAnotherOwnerKeepsNoOtherOpen(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves})
	putBack := m.keepWithOwner("customers")
	m.start()
	m.cutover()
	m.set("customers", 1, bson.M{"visits": 3})
	putBack()
	m.awaitSourceClosed()
	m.awaitBlocker("has lost data")
	m.asAdmin(grantFormer)
	m.awaitTrue("NOT has_table_privilege('" + pgtest.App + "', 'customers', 'INSERT')")
	m.cli.Must("recopy")
	m.rollback()
	m.sql("UPDATE customers SET visits = visits + 1")
	m.wantRows("SELECT visits FROM customers WHERE id = 1", "(4)")
}

func TestKeylessNamesakeOfAMovedTableStaysOpenThroughARestore(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves})
	m.moveWave("customers", appUsers)
	m.asAdmin("DROP TABLE customers")
	m.sql("CREATE TABLE customers (id int)")
	putBack := m.keepPostgres()
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	m.cutover()
	putBack()
	m.awaitSourceClosed()
	m.sql("INSERT INTO customers VALUES (1)")
}

// A lock holds up the closing at one table, of an earlier wave or of the running one, and the leader is killed there.
func TestRestoredSourceIsClosedWholeThoughTheLeaderChanges(t *testing.T) {
	t.Parallel()
	for _, held := range []string{"note", "customers"} {
		t.Run(held, func(t *testing.T) {
			m := prepare(t, setup{schema: twoWaves + "; CREATE TABLE note (id int PRIMARY KEY)", file: "tables: [acct, customers]"})
			putBack := m.keepPostgres()
			m.moveWave("note", appUsers)
			m.start()
			m.cutover()
			m.onControlNodes((*local.Node).Kill)
			putBack()
			holder := m.judge()
			m.did(holder.Exec(t.Context(), "BEGIN; LOCK "+held+" IN SHARE MODE"))
			m.onControlNodes((*local.Node).Start)
			m.awaitTrue("EXISTS (SELECT FROM pg_locks WHERE relation = '" + held + "'::regclass AND NOT granted)")
			m.onControlNodes((*local.Node).Kill)
			m.asAdmin("SELECT pg_terminate_backend(pid, 10000) FROM pg_locks WHERE NOT granted")
			m.ok(holder.Close(t.Context()))
			m.onControlNodes((*local.Node).Start)
			m.awaitSourceClosed()
			m.awaitTrue("NOT has_table_privilege('" + pgtest.App + "', 'customers', 'INSERT')")
			m.wantClosedForGood("note")
			m.awaitBlocker("has lost data")
			m.cli.Must("recopy")
			m.rollback()
		})
	}
}
