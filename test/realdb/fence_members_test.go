package realdb

import (
	"bytes"
	"path/filepath"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func (m *migration) awaitOpenOnSource(statement string) {
	m.Helper()
	clitest.Eventually(m, statement+" to be let through", func() bool { return m.pg.Exec(m.Context(), pgtest.App, statement) == nil })
}

func TestTableThatTakesAPlannedNameIsClosed(t *testing.T) {
	m := migrate(t, setup{schema: acct, file: "tables: [acct]"})
	m.cutover()
	for _, replace := range []string{
		"ALTER TABLE acct RENAME TO old; CREATE TABLE acct (id bigint PRIMARY KEY, bal numeric, note text)",
		"DROP TABLE acct; CREATE TABLE acct (id bigint)",
		"DROP TABLE acct; CREATE UNLOGGED TABLE acct (id bigint PRIMARY KEY)",
		"DROP TABLE acct; CREATE TABLE acct (id bigint PRIMARY KEY, bal bigint, note text)",
	} {
		m.sql(replace)
		m.awaitSourceClosed()
		m.awaitHalt("acct")
	}
	if m.pg.Exec(t.Context(), pgtest.App, "SELECT FROM old") == nil {
		t.Fatal("the stale rows can be read under their new name")
	}
	m.cli.Must("recopy", "acct", "--reuse-fields")
	m.rollback()
	m.wantRows("SELECT count(*) FROM acct", "(1000)")
	m.cutover()
	m.sql("UPDATE old SET bal = 1")
}

func TestTableThatHasLeftTheMigrationStaysOpen(t *testing.T) {
	m := migrate(t, setup{file: `exclude_tables: ["legacy_*", "archive.*"]`, schema: acct + `
		CREATE SCHEMA archive; CREATE TABLE a (id int PRIMARY KEY); INSERT INTO a VALUES (1); CREATE TABLE back (id int PRIMARY KEY);
		CREATE TABLE b (id int PRIMARY KEY) PARTITION BY HASH (id); CREATE TABLE b0 PARTITION OF b FOR VALUES WITH (MODULUS 1, REMAINDER 0)`})
	m.sql("ALTER TABLE a RENAME TO legacy_a; ALTER TABLE b SET SCHEMA archive; ALTER TABLE back RENAME TO legacy_back")
	for _, table := range []string{"a", "b", "back"} {
		m.awaitHalt(table)
		m.cli.Must("recopy", table)
	}
	m.awaitTrue("count(*) = 0 FROM pg_trigger WHERE tgrelid = 'legacy_back'::regclass")
	m.sql("INSERT INTO legacy_back VALUES (1); ALTER TABLE legacy_back RENAME TO back")
	m.cutover()
	m.wantDocuments(1, "back", bson.M{})
	const use = "UPDATE legacy_a SET id = id + 1; INSERT INTO archive.b SELECT count(*) FROM b0"
	m.sql(use)
	if m.pg.Exec(t.Context(), pgtest.App, "SELECT FROM back") == nil {
		t.Fatal("a table that came back is open")
	}
	m.cli.Must("finish")
	m.sql(use)
	m.wantSourceClosed()
}

// watchingALock holds while Tidemark waits for the writers of a table that it is to fence.
const watchingALock = "count(*) > 0 FROM pg_stat_activity WHERE usename = 'tidemark' AND query ~ 'ShareUpdateExclusiveLock'', ''AccessShareLock'"

func TestLateTableThatFailsToJoinIsOpenedAgain(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.cli.Ready()
	filler := m.pg.Connect(t, pgtest.App)
	m.did(filler.Exec(t.Context(), "BEGIN; CREATE TABLE rates (id bigint PRIMARY KEY); COMMIT AND CHAIN; INSERT INTO rates VALUES (1), (2)"))
	// Only a table that looked empty is given the fence, for which Tidemark first tries for the lock and then watches who has it.
	m.awaitTrue(watchingALock)
	m.did(filler.Exec(t.Context(), "COMMIT"))
	m.cli.Refused(`table "rates"`, "finish")
	m.awaitOpenOnSource("INSERT INTO rates SELECT max(id) + 1 FROM rates")
	m.cli.Must("leave", "rates")
	m.cli.Must("finish")
	m.sql("INSERT INTO rates SELECT max(id) + 1 FROM rates")
	m.wantRows("SELECT count(*) FROM rates", "(4)")
}

// runTool runs one of PostgreSQL's programs.
func (m *migration) runTool(program string, args ...string) {
	m.Helper()
	output, err := m.pg.Command(m.Context(), program, args...).CombinedOutput()
	// A restore drops the tables that Tidemark is reading, and either may be the one that the server gives up. It has then changed nothing.
	for tries := 1; tries < 3 && bytes.Contains(output, []byte("deadlock detected")); tries++ {
		output, err = m.pg.Command(m.Context(), program, args...).CombinedOutput()
	}
	if err != nil {
		m.Fatalf("%s: %v\n%s", program, err, output)
	}
}

// dumpSource dumps the source, and returns what restores it in place.
func (m *migration) dumpSource(flags ...string) (restore func()) {
	dump, url := filepath.Join(m.TempDir(), "dump"), m.pg.URL(pgtest.Admin)
	m.runTool("pg_dump", append(flags, "--format", "custom", "--file", dump, url)...)
	return func() {
		m.runTool("pg_restore", "--clean", "--if-exists", "--single-transaction", "--dbname", url, dump)
	}
}

func TestRollbackOpensASourceThatWasRestoredFromADump(t *testing.T) {
	m := migrate(t, setup{schema: acct + "CREATE TABLE entry (id serial PRIMARY KEY)"})
	m.cutover()
	m.insert("entry", bson.M{"_id": 1}, bson.M{"_id": 2})
	m.awaitTrue("count(*) = 2 FROM entry")
	restore := m.dumpSource()
	m.set("acct", 1, bson.M{"bal": 500})
	restore()
	m.awaitBlocker("recopy")
	m.cli.Must("recopy", "--reuse-fields")
	m.cli.Ready()
	m.asAdmin("CREATE VIEW peephole AS TABLE acct; GRANT SELECT ON peephole TO " + pgtest.App)
	if m.pg.Exec(t.Context(), pgtest.App, "TABLE peephole") == nil {
		t.Fatal("the restored table can be read through a view")
	}
	m.rollback()
	m.sql("UPDATE acct SET bal = bal + 1 WHERE id = 1; INSERT INTO entry DEFAULT VALUES")
	m.wantRows("SELECT sum(bal), (SELECT max(id) FROM entry) FROM acct", "(501,3)")
}

func TestRollbackIsRefusedWhileARestoredTableHasLostItsGrants(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.dumpSource("--table", "acct")()
	m.awaitHalt("acct")
	m.cli.Must("recopy", "acct", "--reuse-fields")
	m.awaitBlocker("was restored without the rights")
	m.cli.Refused("was restored without the rights", "rollback")
	m.sql("GRANT ALL ON acct TO " + pgtest.App)
	m.rollback()
	m.sql("UPDATE acct SET bal = bal + 1 WHERE id = 1")
}
