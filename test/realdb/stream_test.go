package realdb

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

var hugeRows = flag.Int64("huge-rows", 300_000, "rows in the huge transaction")

func (m *migration) killWorkers() {
	for _, worker := range m.cli.Role(node.Worker) {
		m.ok(worker.Kill())
	}
}

func (m *migration) startWorkers() {
	for _, worker := range m.cli.Role(node.Worker) {
		m.ok(worker.Start())
	}
}

func TestWorkersKilledInsideABulkLoadSkipNothing(t *testing.T) {
	const rows = 60_000
	m := migrate(t, setup{schema: acct})
	early := m.pg.Connect(t, pgtest.App)
	m.did(early.Exec(t.Context(), "BEGIN; INSERT INTO acct VALUES (9000, 1, 'early')"))
	var lines strings.Builder
	for i := range rows {
		fmt.Fprintf(&lines, "%d\t0\t%s\n", 10_000+i, strings.Repeat("b", 200))
	}
	m.did(m.pg.Connect(t, pgtest.App).PgConn().CopyFrom(t.Context(), strings.NewReader(lines.String()), "COPY acct FROM STDIN"))
	m.did(early.Exec(t.Context(), "COMMIT"))
	for _, arrived := range []int64{1, rows / 2} {
		clitest.Eventually(t, "some rows to arrive", func() bool { return m.count("acct", bson.M{}) >= 1000+arrived })
		m.killWorkers()
		m.startWorkers()
	}
	m.cutover()
	m.wantDocuments(1000+rows+1, "acct", bson.M{})
}

func TestSlotMadeAgainHaltsUntilARecopy(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.killWorkers()
	m.awaitTrue("NOT active FROM pg_replication_slots")
	slot := strings.Trim(m.text("SELECT slot_name FROM pg_replication_slots"), "()")
	m.asAdmin("SELECT pg_drop_replication_slot('"+slot+"')", "DELETE FROM acct WHERE id = 5",
		"SELECT pg_create_logical_replication_slot('"+slot+"', 'pgoutput')")
	m.startWorkers()
	m.awaitBlocker("recopy")
	m.cli.Refused("lost changes", "cutover")
	m.cli.Must("recopy")
	m.cutover()
	m.wantDocuments(0, "acct", bson.M{"_id": 5})
	m.proveByTheWayBack()
}

func TestHugeTransactionNeedsBoundedMemory(t *testing.T) {
	const limitKiB = 512 << 10
	m := migrate(t, setup{schema: acct, postgres: pgtest.Options{Settings: []string{"wal_sender_timeout = 5s"}}})
	m.sql(fmt.Sprintf("INSERT INTO acct SELECT g, 0, repeat('k', 400) FROM generate_series(1001, %d) g", *hugeRows))
	m.cli.Must("verify")
	m.sql("UPDATE acct SET bal = 1")
	m.cli.Must("verify", "--full") // a sweep beside the backlog
	m.cutover()
	m.wantDocuments(*hugeRows, "acct", bson.M{"bal": 1})
	if strings.Contains(m.pg.Log(), "replication timeout") {
		t.Error("the server gave up on the log's reader")
	}
	for _, worker := range m.cli.Role(node.Worker) {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", worker.PID))
		if err != nil {
			prereq.Missing(t, "this system does not tell a process's peak memory")
		}
		peakKiB, _ := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
		if t.Logf("%s peaked at %d MiB", worker.Name, peakKiB>>10); peakKiB > limitKiB {
			t.Fail()
		}
	}
}

func TestUniqueValuesChangeHandsInBothDirections(t *testing.T) {
	m := prepare(t, setup{schema: acct + `UPDATE acct SET note = 'n' || id; CREATE UNIQUE INDEX ON acct (note)`})
	stop := m.keepWriting("UPDATE acct SET note = 'old#' WHERE note = 'baton'", "UPDATE acct SET note = 'baton' WHERE id = 100 + # * 7 % 50")
	m.start()
	m.cli.Ready()
	stop()
	m.cli.Must("pause") // so that the steps of each swap meet in one batch
	m.sql("UPDATE acct SET note = 'gone' WHERE id = 1")
	m.sql("UPDATE acct SET note = 'n1' WHERE id = 900")
	m.sql("UPDATE acct SET note = 't' WHERE id = 2; UPDATE acct SET note = 'n2' WHERE id = 3; UPDATE acct SET note = 'n3' WHERE id = 2")
	m.sql("UPDATE acct SET note = NULL WHERE id IN (4, 5)")
	m.cli.Must("resume")
	m.cutover()
	m.wantDocuments(1, "acct", bson.M{"_id": 900, "note": "n1"})
	if _, err := m.app.Collection("acct").InsertOne(t.Context(), bson.M{"_id": 2000, "note": "n1"}); err == nil {
		t.Fatal("the target took a second document with a unique value")
	}
	m.cli.Must("pause")
	m.set("acct", 2, bson.M{"note": "t"})
	m.set("acct", 3, bson.M{"note": "n3"})
	m.set("acct", 2, bson.M{"note": "n2"})
	m.remove("acct", 900)
	m.set("acct", 1, bson.M{"note": "n1"})
	m.cli.Must("resume")
	m.rollback()
	m.wantRows("SELECT id, note FROM acct WHERE id IN (1, 2, 3, 4, 900) ORDER BY id", "(1,n1) (2,n2) (3,n3) (4,)")
	m.prove()
}

func TestRenumberingUnderADeferrableConstraint(t *testing.T) {
	m := prepare(t, setup{schema: `
		CREATE TABLE list (id int PRIMARY KEY, place int UNIQUE DEFERRABLE, note text);
		INSERT INTO list SELECT g, g, repeat('x', 500) FROM generate_series(1, 30000) g`})
	m.cli.Refused("deferrable", "start", "-f", m.file())
	m.acceptLost()
	m.start()
	m.cli.Ready()
	m.sql("UPDATE list SET place = place + 1")
	m.cutover()
	m.wantDocuments(30_000, "list", bson.M{"$expr": bson.M{"$eq": bson.A{"$place", bson.M{"$add": bson.A{"$_id", 1}}}}})
	m.set("list", 1, bson.M{"place": 3})
	m.awaitMismatches("list [1]")
	m.cli.Refused("drift", "rollback")
	m.set("list", 2, bson.M{"place": 2})
	m.rollback()
	m.wantRows("SELECT id, place FROM list WHERE id <= 3 ORDER BY id", "(1,3) (2,2) (3,4)")
}

func TestQuietTablesDoNotPinTheLog(t *testing.T) {
	const churnBytes, boundBytes = 200 << 20, 32 << 20
	m := migrate(t, setup{schema: acct, file: "tables: [acct]"})
	retained := func() int64 { return m.cli.Status().RetainedLogBytes }
	m.cli.Must("pause")
	m.asAdmin(fmt.Sprintf("SELECT pg_logical_emit_message(true, 'other', repeat('x', 1 << 20)) FROM generate_series(1, %d)", churnBytes>>20))
	clitest.Eventually(t, "the status to show the retained log", func() bool { return retained() >= churnBytes })
	m.cli.Must("resume")
	clitest.Eventually(t, "the log to be let go", func() bool {
		m.asAdmin("CHECKPOINT")
		return retained() < boundBytes
	})
	m.cli.Must("abort")
	m.wantRows("SELECT count(*) FROM pg_replication_slots", "(0)")
}

func TestRetainedLogIsCapped(t *testing.T) {
	m := migrate(t, setup{schema: acct, file: "max_retained_log: 64MiB"})
	m.killWorkers()
	m.asAdmin("SELECT pg_logical_emit_message(true, 'other', repeat('x', 1 << 20)) FROM generate_series(1, 100)", "DELETE FROM acct WHERE id = 5")
	m.awaitTrue("count(*) = 0 FROM pg_replication_slots")
	m.awaitBlocker("recopy")
	m.startWorkers()
	m.cli.Must("recopy")
	m.prove()
}

func TestTableWithoutAKeyIsNeverPublished(t *testing.T) {
	m := prepare(t, setup{schema: acct + "CREATE TABLE scratch (n int); INSERT INTO scratch VALUES (1)"})
	m.cli.Refused("scratch", "start", "-f", m.file())
	m.sql("UPDATE scratch SET n = 2")
	m.wantRows("SELECT (SELECT count(*) FROM pg_publication), count(*) FROM pg_replication_slots", "(0,0)")
	m.fileLines, m.leftOut = "tables: [acct]", []string{"scratch"}
	m.start()
	m.sql("UPDATE scratch SET n = 3")
	m.cutover()
	m.sql("UPDATE scratch SET n = 4")
	m.proveByTheWayBack()
}

func TestLostOplogBlocksTheRollbackUntilARecopy(t *testing.T) {
	m := migrate(t, setup{schema: acct, mongo: mongotest.Options{OplogMiB: 8, Args: []string{"--syncdelay", "1"}}})
	m.cutover()
	m.killWorkers()
	m.set("acct", 1, bson.M{"bal": 11})
	m.remove("acct", 2)
	m.insert("acct", bson.M{"_id": 2000})
	oplog := m.mongo.Admin.Database("local").Collection("oplog.rs")
	clitest.Eventually(t, "the oplog to wrap", func() bool {
		m.did(m.admin.Collection("churn").InsertOne(t.Context(), bson.M{"filler": strings.Repeat("x", 1<<20)}))
		left, err := oplog.CountDocuments(t.Context(), bson.M{"ns": m.target.Name + ".acct"})
		return err == nil && left == 0
	})
	m.ok(m.admin.Collection("churn").Drop(t.Context()))
	m.startWorkers()
	m.awaitBlocker("recopy")
	m.cli.Refused("lost changes", "rollback")
	m.cli.Must("recopy")
	m.rollback()
	m.wantRows("SELECT id, bal FROM acct WHERE id IN (1, 2, 2000) ORDER BY id", "(1,11) (2000,)")
}

func TestLargeDocumentsComeBack(t *testing.T) {
	const size = 9 << 20
	m := migrate(t, setup{schema: acct + fmt.Sprintf("UPDATE acct SET note = repeat('a', %d) WHERE id = 1", size)})
	m.cutover()
	m.set("acct", 1, bson.M{"note": strings.Repeat("b", size)})
	m.set("acct", 2, bson.M{"bal": 2})
	m.set("acct", 3, bson.M{"note": strings.Repeat("c", 15<<20)})
	m.rollback()
	m.wantRows("SELECT bal, left(note, 1), length(note) FROM acct WHERE id <= 3 ORDER BY id", fmt.Sprintf("(0,b,%d) (2,x,1) (0,c,%d)", size, 15<<20))
}

func TestRowTooLargeForADocumentBlocksTheCutoverByKey(t *testing.T) {
	m := prepare(t, setup{schema: acct + "UPDATE acct SET note = repeat('w', 20000000) WHERE id = 41"})
	m.start()
	m.awaitBlocker("drift")
	m.sql("UPDATE acct SET note = repeat('w', 20000000) WHERE id = 42; UPDATE acct SET bal = 1 WHERE id = 43")
	m.awaitDocuments(1, "acct", bson.M{"bal": 1})
	m.awaitMismatches("acct [41]", "acct [42]")
	m.cli.Refused("drift", "cutover")
	m.sql("UPDATE acct SET note = 'short' WHERE id IN (41, 42)")
	m.prove()
}

// awaitMismatches waits until `verify` lists just these, each given by how it starts.
func (m *migration) awaitMismatches(want ...string) {
	m.Helper()
	var found []string
	defer func() { m.Logf("verify lists:\n%s", strings.Join(found, "\n")) }()
	clitest.Eventually(m, fmt.Sprint("the mismatches ", want), func() bool {
		found = m.mismatches()
		for _, start := range want {
			if !strings.Contains("\n"+strings.Join(found, "\n"), "\n"+start) {
				return false
			}
		}
		return len(found) == len(want)
	})
}
