package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const onePartition = `
	CREATE TABLE pay (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
	CREATE TABLE pay_0 PARTITION OF pay FOR VALUES FROM (0) TO (100); INSERT INTO pay VALUES (1, 0);`

// attachLoaded attaches a partition of 50 rows, which are in no log of the table.
func (m *migration) attachLoaded(n int) {
	m.Helper()
	m.sql(fmt.Sprintf(`CREATE TABLE pay_%[1]d (LIKE pay INCLUDING ALL); INSERT INTO pay_%[1]d SELECT g, g FROM generate_series(%[1]d00, %[1]d49) g;
		ALTER TABLE pay ATTACH PARTITION pay_%[1]d FOR VALUES FROM (%[1]d00) TO (%[1]d99)`, n))
}

func (m *migration) failToAlter(partition string) {
	m.Helper()
	m.sql("BEGIN; ALTER TABLE " + partition + " ALTER n SET STATISTICS 500; ROLLBACK")
}

func (m *migration) crashSource() {
	m.Helper()
	m.pg.Kill()
	m.ok(m.pg.Start(m.Context()))
}

// betweenLooks makes changes of which the leader sees only the outcome.
func (m *migration) betweenLooks(change func()) {
	m.Helper()
	m.onControlNodes((*local.Node).Kill)
	change()
	m.onControlNodes((*local.Node).Start)
	clitest.Eventually(m, "the control nodes to answer", func() bool { _, code := m.cli.Run("status"); return code == 0 })
}

func TestRowsOfAnAttachedPartitionComeOverWhateverFollows(t *testing.T) {
	m := migrate(t, setup{schema: onePartition})
	for i, then := range []func(){func() { m.failToAlter("pay_1") }, m.crashSource, func() { m.asAdmin("VACUUM FULL pg_attribute", "VACUUM FULL pg_inherits") }} {
		m.betweenLooks(func() { m.attachLoaded(i + 1); then() })
		m.awaitSchema()
		m.wantDocuments(int64(51+50*i), "pay", bson.M{})
	}
	m.cutover()
	m.sql("CREATE TABLE pay_9 (LIKE pay INCLUDING ALL); ALTER TABLE pay ATTACH PARTITION pay_9 DEFAULT")
	m.awaitSchema()
	m.crashSource()
	m.wantSettled()
	m.rollback()
}

func TestPartitionThatNeverHadARowComesAndGoesWithNoCopy(t *testing.T) {
	m := migrate(t, setup{schema: onePartition})
	for _, verb := range []string{"cutover", "rollback"} {
		m.sql("CREATE TABLE pay_next PARTITION OF pay DEFAULT")
		m.settle()
		m.sql("DROP TABLE pay_next")
		m.wantSettled()
		m.switchOver(verb)
	}
}

// mixedCaseKeys sort by their first letter's case in the collation C, and by the alphabet in any other.
const mixedCaseKeys = `CREATE TABLE acct (id text COLLATE "C" PRIMARY KEY, note text); ALTER TABLE acct ALTER note SET STORAGE EXTERNAL;
	INSERT INTO acct SELECT (ARRAY['a', 'X', 'c', 'Z'])[g % 4 + 1] || g, repeat('n', 20000) FROM generate_series(1, 1000) g;`

func (m *migration) collate(collation string) {
	m.Helper()
	m.sql(fmt.Sprintf("ALTER TABLE acct ALTER id TYPE text COLLATE %q", collation))
}

func TestKeysThatAreSortedAnewDuringTheCopyAllComeOver(t *testing.T) {
	m := prepare(t, setup{schema: mixedCaseKeys, file: "max_rate: 50kB\n"})
	m.start()
	m.awaitCopying()
	m.collate("und-x-icu")
	m.unthrottle()
	m.awaitSchema()
	m.wantDocuments(1000, "acct", bson.M{})

	sweeps := func() int { m.awaitSchema(); return strings.Count(m.cli.Must("history"), "the order of the keys") }
	before := sweeps()
	m.betweenLooks(func() { m.collate("C"); m.collate("und-x-icu") })
	if sweeps() != before+1 {
		t.Error("a change of the order that was undone brought no sweep")
	}
	m.sql(`ALTER TABLE acct ALTER id TYPE varchar COLLATE "und-x-icu"`)
	m.awaitSchema()
	m.sql("REINDEX TABLE CONCURRENTLY acct")
	if sweeps() != before+1 {
		t.Error("a change that keeps the order brought a sweep")
	}
}

// The leader's look at the schema waits for a new table's lock, while the copy reaches its end.
func TestCopyWhoseKeysAreSortedAnewAsItEndsStartsAgain(t *testing.T) {
	m := prepare(t, setup{schema: mixedCaseKeys + "DELETE FROM acct WHERE length(id) > 3", file: "max_rate: 20kB\nmax_slowdown: off\n"})
	m.start()
	m.awaitCopying()
	holder := m.pg.Connect(t, pgtest.Admin)
	m.did(holder.Exec(t.Context(), "SET ROLE "+pgtest.App+"; BEGIN; CREATE TABLE held (id int PRIMARY KEY); COMMIT; BEGIN; LOCK held IN SHARE MODE"))
	m.awaitTrue("EXISTS (SELECT FROM pg_locks WHERE relation = 'held'::regclass AND NOT granted)")
	m.collate("und-x-icu")
	m.unthrottle()
	again := func() bool { return strings.Contains(m.cli.Must("history"), `bringing table "acct" over again`) }
	clitest.Eventually(t, "the copy to reach its end", func() bool {
		return m.cli.Status().Phase != api.Copying || strings.Contains(m.cli.Must("status"), "changed during its copy") || again()
	})
	m.ok(holder.Close(t.Context()))
	if m.awaitSchema(); !again() {
		t.Error("the copy ended, and was swept, in the old order")
	}
	m.wantDocuments(99, "acct", bson.M{})
}

func TestVerifyCoversATableThatWasJustMadeBesideAChange(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.settle()
	m.sql("ALTER TABLE acct ADD more int; CREATE TABLE fresh (id int PRIMARY KEY)")
	var report api.ProofReport
	if code := m.cli.JSON(&report, "verify"); code != 0 || len(report.Tables) != 2 {
		t.Errorf("verify exited %d over %+v", code, report.Tables)
	}
}

// The last release misses the partition's rows by itself. An unlogged row stands for those that its passes skipped.
func TestRowsThatAnEarlierReleaseNeverReadAreFoundAtTheUpgrade(t *testing.T) {
	t.Parallel()
	for name, cutOver := range map[string]bool{"before the cutover": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			m := prepare(t, setup{schema: onePartition + "CREATE TABLE acct (id text PRIMARY KEY); INSERT INTO acct VALUES ('a')"})
			m.restartAs(clitest.Release(t, "v0.5.0"), (*local.Node).Wipe)
			m.start()
			m.cli.Ready()
			if cutOver {
				m.cutover()
			}
			m.onControlNodes((*local.Node).Kill) // so that its repeated sweep cannot come first
			m.attachLoaded(1)
			m.failToAlter("pay_1")
			m.unlogged("INSERT INTO acct VALUES ('b')")
			m.restartAs(clitest.Binary)
			if cutOver {
				m.cli.Refused("", "finish")
				m.awaitDrift(51)
				m.cli.Refused("51 mismatched keys", "finish")
				m.wantRows("SELECT count(*) FROM pay", "(51)")
				return
			}
			if _, code := m.cli.Run("cutover"); code != 0 {
				m.cutover()
			}
			m.wantDocuments(51, "pay", bson.M{})
			m.wantDocuments(2, "acct", bson.M{})
		})
	}
}
