package realdb

import (
	"fmt"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// wideAcct takes several seconds to copy at slowRate.
const (
	wideAcct = acct + `ALTER TABLE acct ALTER note SET STORAGE EXTERNAL; UPDATE acct SET note = repeat(id || 'z', 5000);`
	slowRate = "max_rate: 2MB\n"
)

func TestJudgeSeesAWrongDocument(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	want := m.rows()
	m.set("acct", 7, bson.M{"bal": 1})
	m.rewriteDocuments()
	m.rollback()
	if difference(m.rows(), want) == "" {
		t.Fatal("a changed document made no difference")
	}
}

func TestCommitsAroundTheStartArrive(t *testing.T) {
	m := prepare(t, setup{schema: acct})
	early := m.pg.Connect(t, pgtest.App)
	m.did(early.Exec(t.Context(), "BEGIN; INSERT INTO acct VALUES (5000, 1, 'a')"))
	stop := m.keepWriting("INSERT INTO acct VALUES (6000 + #, 0, 'b')")
	committed := make(chan error, 1)
	time.AfterFunc(2*time.Second, func() {
		_, err := early.Exec(t.Context(), "COMMIT")
		committed <- err
	})
	m.start()
	m.ok(<-committed)
	m.cli.Ready()
	inserted := stop()
	m.cutover()
	m.wantDocuments(1, "acct", bson.M{"_id": 5000})
	m.wantDocuments(int64(inserted), "acct", bson.M{"note": "b"})
	m.proveByTheWayBack()
}

func TestCommitThatIsLoggedButInvisibleSurvivesACopy(t *testing.T) {
	m := prepare(t, setup{schema: acct, postgres: pgtest.Options{Settings: []string{"synchronous_commit = local", "synchronous_standby_names = absent"}}})
	m.start()
	m.cli.Ready()
	// hang leaves a commit in the log, waiting for a standby that never comes.
	hang := func(statement string) {
		go func() { _ = m.pg.Exec(t.Context(), pgtest.App, "SET synchronous_commit = on;"+statement) }()
		m.awaitTrue("EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')")
	}
	hang("UPDATE acct SET bal = 9 WHERE id = 7; DELETE FROM acct WHERE id = 8")
	m.cli.Must("recopy", "acct")
	time.Sleep(2 * time.Second)
	m.asAdmin("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	m.cli.Ready()
	m.wantDocuments(1, "acct", bson.M{"_id": 7, "bal": 9})
	m.prove()
}

func TestAnyKeyIsCopiedWhileItChanges(t *testing.T) {
	m := prepare(t, setup{file: "max_rate: 100kB", postgres: pgtest.Options{Settings: []string{"autovacuum = off"}}, schema: acct + `
		ANALYZE acct;
		INSERT INTO acct SELECT g, 0, 'y' FROM generate_series(1001, 90000) g;
		DELETE FROM acct WHERE id BETWEEN 1001 AND 89000;
		CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
		CREATE TYPE mood AS ENUM ('sad', 'ok', 'glad');
		CREATE TABLE tag (k text COLLATE "en-x-icu" PRIMARY KEY, n int);
		INSERT INTO tag SELECT p || g, 0 FROM unnest(ARRAY['b', 'Q', 'é', '_', '$']) p, generate_series(1, 400) g;
		CREATE TABLE nick (k text COLLATE blind PRIMARY KEY, n int);
		INSERT INTO nick SELECT 'name' || g, 0 FROM generate_series(1, 500) g;
		CREATE TABLE mixed (a mood, b numeric, c timestamptz, d uuid, e bytea, n int, PRIMARY KEY (e, a, b, c, d));
		INSERT INTO mixed SELECT (enum_range(NULL::mood))[1 + g % 3], g / 7.0, '2020-01-01'::timestamptz + g * interval '1.000001 s',
			md5(g::text)::uuid, int4send(g % 5), 0 FROM generate_series(1, 500) g;
		CREATE TABLE price (k numeric PRIMARY KEY, n int);
		INSERT INTO price SELECT g + 0.1, 0 FROM generate_series(1, 500) g;
		CREATE TABLE code (k char(6) PRIMARY KEY, n int);
		INSERT INTO code SELECT g, 0 FROM generate_series(1, 500) g;`})
	stop := m.keepWriting(
		"UPDATE tag SET n = # WHERE k LIKE '_' || # % 400",
		"UPDATE nick SET n = #, k = CASE WHEN # % 3 = 0 THEN upper(k) ELSE lower(k) END WHERE k = 'name' || # % 500",
		"UPDATE mixed SET n = #, a = 'ok' WHERE d = md5((# % 500)::text)::uuid",
		"UPDATE price SET n = #, k = round(k, 1 + # % 3) WHERE k = # % 500 + 0.1",
		"UPDATE code SET n = # WHERE k = (# % 500)::text")
	m.start()
	m.cli.Ready()
	stop()
	m.unthrottle()
	m.cli.Must("verify", "--full")
	m.wantDocuments(2000, "acct", bson.M{})
	m.wantDocuments(2000, "tag", bson.M{})
	m.prove()
}

func TestCopyOfATableThatGrowsFasterEnds(t *testing.T) {
	const table = `
		CREATE TABLE %[1]s (id bigint PRIMARY KEY, old text, bal bigint, note text) WITH (autovacuum_enabled = off);
		ALTER TABLE %[1]s ALTER note SET STORAGE EXTERNAL;
		INSERT INTO %[1]s SELECT g, '%[1]s', 0, repeat('z', 3000) FROM generate_series(1, 150) g;`
	m := prepare(t, setup{file: "max_rate: 100kB\n", schema: fmt.Sprintf(table, "staged") + fmt.Sprintf(table, "direct")})
	m.startStaged("staged")
	clitest.Eventually(t, "some progress with each table", func() bool { return m.count("direct", bson.M{}) > 40 })
	var writes []string
	for _, name := range []string{"staged", "direct"} {
		// A row that moves past the end has no long value in the log.
		writes = append(writes, "INSERT INTO "+name+" (id, note) VALUES (1000 + 2 * #, repeat('n', 3000))",
			"UPDATE "+name+" SET id = 1001 + 2 * # WHERE id = 149 - # / 10 AND # % 10 = 0 AND # < 200")
	}
	stop := m.keepWriting(writes...)
	m.killWorkers()
	m.startWorkers()
	clitest.Eventually(t, "the copy's end", func() bool { return m.cli.Status().Phase != api.Copying })
	stop()
	m.unthrottle()
	m.settle()
	m.prove()
}

func TestUnchangedLargeValuesSurviveTheCopy(t *testing.T) {
	t.Parallel()
	for _, identity := range []string{"DEFAULT", "FULL"} {
		t.Run(identity, func(t *testing.T) {
			m := prepare(t, setup{file: slowRate, schema: wideAcct + "ALTER TABLE acct REPLICA IDENTITY " + identity})
			stop := m.keepWriting(
				"UPDATE acct SET bal = # WHERE id IN (8, 999, # * 7 % 1000)",
				"UPDATE acct SET id = -id WHERE abs(id) = # * 13 % 1000 AND # % 4 = 0",
				"INSERT INTO acct SELECT 5000 + #, 0, repeat('n', 9000) WHERE # % 16 = 0; UPDATE acct SET bal = 1 WHERE id = 5000 + #",
				"DELETE FROM acct WHERE id = 5000 + # - 32 AND # % 32 = 0")
			m.start()
			m.awaitCopying()
			time.Sleep(2 * time.Second)
			m.unthrottle()
			m.cli.Ready()
			stop()
			m.prove()
		})
	}
}

func TestTruncateDuringTheCopyResurrectsNothing(t *testing.T) {
	m := prepare(t, setup{file: slowRate, schema: wideAcct})
	m.start()
	m.awaitCopying()
	m.sql("TRUNCATE acct; INSERT INTO acct VALUES (1, 77, 'new')")
	m.cutover()
	m.wantDocuments(1, "acct", bson.M{})
	m.wantDocuments(1, "acct", bson.M{"_id": 1, "bal": 77})
	m.proveByTheWayBack()
}

func TestColumnsAddedDuringTheCopyAreFollowed(t *testing.T) {
	m := prepare(t, setup{file: slowRate, schema: wideAcct})
	stop := m.keepWriting("UPDATE acct SET bal = # WHERE id = # * 7 % 1000")
	m.start()
	m.awaitCopying()
	m.sql("ALTER TABLE acct ADD plain int; UPDATE acct SET plain = id WHERE id % 3 = 0")
	time.Sleep(time.Second)
	m.unthrottle()
	m.awaitDocuments(333, "acct", bson.M{"plain": bson.M{"$gt": 0}})
	m.sql("ALTER TABLE acct ADD filled text NOT NULL DEFAULT 'yes'")
	m.awaitDocuments(1000, "acct", bson.M{"filled": "yes"})
	stop()
	m.prove()
}

func TestBusyTableIsCopiedAgain(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	stop := m.keepWriting("UPDATE acct SET bal = #", "SELECT pg_sleep(0.01)")
	m.awaitDocuments(0, "acct", bson.M{"bal": 0})
	m.cli.Must("recopy", "acct")
	clitest.Eventually(t, "the copy to end", func() bool { return m.cli.Status().Phase != api.Copying })
	stop()
	m.prove()
}

func TestAbortUnderTrafficLeavesNoTransactionOpen(t *testing.T) {
	m := prepare(t, setup{schema: wideAcct, file: slowRate})
	m.keepWriting("UPDATE acct SET bal = # WHERE id % 50 = # % 50")
	for range 3 {
		m.start()
		m.awaitCopying()
		m.cli.Must("abort")
		// MongoDB itself would end a transaction after a minute, and a drop waits for that.
		m.ok(m.admin.RunCommand(t.Context(), bson.D{{Key: "drop", Value: "acct"}, {Key: "maxTimeMS", Value: 20_000}}).Err())
		m.ok(m.admin.RunCommand(t.Context(), bson.D{
			{Key: "collMod", Value: "_tidemark"}, {Key: "validationLevel", Value: "off"}, {Key: "maxTimeMS", Value: 20_000},
		}).Err())
	}
}
