package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

const ddlSchema = `
	CREATE TYPE mood AS ENUM ('sad', 'ok');
	CREATE TABLE acct (id bigint PRIMARY KEY, bal bigint, note text, feels mood);
	INSERT INTO acct SELECT g, g, 'n' || g, 'sad' FROM generate_series(1, 200) g;
	CREATE TABLE pay (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
	CREATE TABLE pay_a PARTITION OF pay FOR VALUES FROM (0) TO (10);
	CREATE TABLE pay_b PARTITION OF pay FOR VALUES FROM (10) TO (20);
	INSERT INTO pay SELECT g, g FROM generate_series(0, 19) g;`

// change is DDL, the table that it halts, if any, and the flags that its recopy then needs.
type change struct{ ddl, halts, flags string }

// Each list is one history. Its changes are made in turn, each a moment before a cutover.
var histories = map[string][]change{
	"truncate": {
		{ddl: "TRUNCATE acct; INSERT INTO acct VALUES (1, 77)"},
		{ddl: "TRUNCATE pay_a"},
		{ddl: "TRUNCATE pay, acct; INSERT INTO pay VALUES (3, 3); TRUNCATE pay; INSERT INTO pay VALUES (4, 4)"},
	},
	"add column": {
		{ddl: "ALTER TABLE acct ADD plain int; UPDATE acct SET plain = 1 WHERE id < 9"},
		{ddl: "ALTER TABLE acct ADD filled int NOT NULL DEFAULT 5"},
		{ddl: "ALTER TABLE acct ADD drawn float8 DEFAULT random(), ADD number serial"},
		{ddl: "ALTER TABLE pay ADD twice int GENERATED ALWAYS AS (n * 2) STORED"},
	},
	"add column and more": {
		{ddl: "ALTER TABLE acct ADD a int; UPDATE acct SET a = 1; ALTER TABLE acct ADD b int; UPDATE acct SET b = 2 WHERE id = 1"},
		{ddl: "ALTER TABLE acct ADD c int; TRUNCATE acct; INSERT INTO acct (id, c) VALUES (1, 1), (2, 2)"},
		{ddl: "DELETE FROM acct WHERE id = 1; ALTER TABLE acct ADD d int DEFAULT 4; ALTER TABLE acct ALTER d DROP DEFAULT"},
	},
	"new tables": {
		{ddl: "CREATE TABLE fee (id int PRIMARY KEY); INSERT INTO fee VALUES (1), (2)"},
		{ddl: "CREATE SCHEMA more; CREATE TABLE more.fee AS SELECT * FROM acct; ALTER TABLE more.fee ADD PRIMARY KEY (id)"},
		{ddl: "DROP TABLE fee; CREATE TABLE fee (id int PRIMARY KEY); INSERT INTO fee VALUES (3)", halts: "fee"},
	},
	"partitions": {
		{ddl: "CREATE TABLE pay_c PARTITION OF pay FOR VALUES FROM (20) TO (30); UPDATE pay SET id = 22 WHERE id = 2"},
		{ddl: "CREATE TABLE pay_d (LIKE pay); INSERT INTO pay_d VALUES (35, 1); ALTER TABLE pay ATTACH PARTITION pay_d DEFAULT"},
		{ddl: "ALTER TABLE pay DETACH PARTITION pay_a; DROP TABLE pay_a"},
		{ddl: "DROP TABLE pay_c"},
	},
	"content": {
		{ddl: "ALTER TABLE acct ALTER bal TYPE bigint USING bal * 100"},
		{ddl: "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'"},
		{ddl: "ALTER TABLE acct DROP feels, ADD feels mood", halts: "acct", flags: "--field acct.feels=feels_anew"},
		// PostgreSQL refuses this for a published table, and not for its partition.
		{ddl: "ALTER TABLE pay_b SET UNLOGGED; UPDATE pay_b SET n = -1; ALTER TABLE pay_b SET LOGGED"},
	},
	"column made again before the target was live": {
		{ddl: "ALTER TABLE acct DROP feels, ADD feels mood"},
	},
	"harmless": {
		{ddl: "ALTER TYPE mood ADD VALUE 'glad'; ALTER TABLE acct ADD CHECK (bal >= 0), ALTER bal SET DEFAULT 1; COMMENT ON TABLE acct IS 'x'"},
		{ddl: "CLUSTER acct USING acct_pkey; UPDATE acct SET feels = 'glad' WHERE id = 3"},
		{ddl: "ALTER TABLE acct REPLICA IDENTITY FULL; UPDATE acct SET id = -id WHERE id = 3"},
	},
	"undone": {
		{ddl: "ALTER TABLE acct ADD brief int; UPDATE acct SET brief = 1, bal = 0; ALTER TABLE acct DROP brief"},
		{ddl: "ALTER TABLE acct RENAME note TO memo; UPDATE acct SET memo = 'm'; ALTER TABLE acct RENAME memo TO note"},
		{ddl: "ALTER TABLE pay DETACH PARTITION pay_a; DELETE FROM pay_a; ALTER TABLE pay ATTACH PARTITION pay_a FOR VALUES FROM (0) TO (10)"},
	},
	"columns": {
		{ddl: "ALTER TABLE acct DROP feels"},
		{ddl: "ALTER TABLE acct RENAME note TO memo; UPDATE acct SET memo = 'm' WHERE id = 1"},
		{ddl: "ALTER TABLE acct ALTER bal TYPE numeric(12, 2) USING bal / 100.0", halts: "acct"},
	},
	"keys": {
		{ddl: "ALTER TABLE acct DROP CONSTRAINT acct_pkey, ADD PRIMARY KEY (note, id)", halts: "acct"},
		{ddl: "ALTER TABLE acct DROP CONSTRAINT acct_pkey, ADD PRIMARY KEY (id), ALTER id TYPE text", halts: "acct"},
		{ddl: "CREATE UNIQUE INDEX ON acct (bal)"},
	},
	"swaps": {
		{ddl: `CREATE TABLE next (LIKE acct INCLUDING ALL); INSERT INTO next SELECT id, -bal FROM acct WHERE id > 50;
		       DROP TABLE acct; ALTER TABLE next RENAME TO acct`, halts: "acct"},
		{ddl: `CREATE TABLE next (LIKE acct INCLUDING ALL); INSERT INTO next VALUES (1, 1);
		       ALTER TABLE acct RENAME TO acct_old; ALTER TABLE next RENAME TO acct`, halts: "acct"},
	},
	"gone": {
		{ddl: "ALTER TABLE acct RENAME TO accounts; UPDATE accounts SET bal = 1", halts: "acct"},
		{ddl: "DROP TABLE pay", halts: "pay"},
	},
}

func TestNoChangeOfSchemaSlipsThroughACutover(t *testing.T) {
	t.Parallel()
	for name, history := range histories {
		t.Run(name, func(t *testing.T) {
			m := migrate(t, setup{schema: ddlSchema})
			for _, c := range history {
				t.Log(c.ddl)
				m.cli.Ready()
				m.sql(c.ddl)
				output, code := m.cli.Run("cutover")
				if c.halts != "" {
					if code == 0 {
						t.Fatalf("the cutover was not refused:\n%s", output)
					}
					m.awaitHalt(c.halts)
					m.cli.Must(append([]string{"recopy", c.halts}, strings.Fields(c.flags)...)...)
					if name == "gone" {
						m.leftOut = append(m.leftOut, c.halts)
					}
				}
				if code != 0 {
					m.cutover()
				}
				m.proveByTheWayBack()
			}
		})
	}
}

func (m *migration) awaitHalt(table string) {
	m.Helper()
	m.awaitBlocker(`table "` + table + `" is halted`)
}

func TestHaltedTableLeavesTheOthersRunning(t *testing.T) {
	m := migrate(t, setup{schema: ddlSchema})
	m.sql("ALTER TABLE acct DROP note, ALTER bal TYPE text; UPDATE acct SET bal = -1")
	m.awaitHalt("acct")
	m.sql("UPDATE pay SET n = -1")
	m.awaitDocuments(20, "pay", bson.M{"n": -1})
	m.cli.Refused("not in the migration", "recopy", "absent")
	m.sql("ALTER TABLE acct DROP CONSTRAINT acct_pkey, REPLICA IDENTITY FULL")
	m.cli.Refused("no primary key", "recopy", "acct")
	m.sql("ALTER TABLE acct ADD PRIMARY KEY (id)")
	m.cli.Must("recopy", "acct")
	m.cutover()
	m.wantDocuments(0, "acct", bson.M{"note": bson.M{"$exists": true}})
	m.proveByTheWayBack()
}

func TestNewTableWithoutAKeyBlocksTheCutover(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.sql("CREATE TABLE fee (n int); INSERT INTO fee VALUES (1)")
	m.cli.Refused("fee", "cutover")
	m.sql("UPDATE fee SET n = 2; ALTER TABLE fee ADD PRIMARY KEY (n)")
	m.awaitDocuments(1, "fee", bson.M{"_id": 2})
	m.prove()
}

func TestSchemaChangesUnderTrafficAndWhilePaused(t *testing.T) {
	m := migrate(t, setup{schema: ddlSchema})
	stop := m.keepWriting("UPDATE acct SET bal = # WHERE id = # % 200", "INSERT INTO acct (id) VALUES (1000 + #)", "UPDATE pay SET n = #")
	m.sql("ALTER TABLE acct ADD a int")
	m.sql("UPDATE acct SET a = 1")
	m.sql("ALTER TABLE acct ADD b int DEFAULT 2")
	m.sql("TRUNCATE pay; INSERT INTO pay VALUES (1, 1)")
	m.cli.Must("pause")
	m.sql("ALTER TABLE acct ADD c int; UPDATE acct SET c = 3")
	m.sql("TRUNCATE pay; INSERT INTO pay VALUES (2, 2)")
	m.cli.Must("resume")
	m.awaitDocuments(200, "acct", bson.M{"_id": bson.M{"$lte": 200}, "a": 1, "b": 2, "c": 3})
	stop()
	m.prove()
}

func TestSchemaChangesAfterTheCutover(t *testing.T) {
	m := migrate(t, setup{schema: ddlSchema})
	m.cutover()

	m.forceSet("acct", 1, bson.M{"tier": 3})
	m.awaitMismatches("acct [1]")
	m.asAdmin("ALTER TABLE acct ADD tier int")
	clitest.Eventually(t, "a repair to carry the field over", func() bool {
		m.cli.Run("repair")
		return m.text("SELECT tier FROM acct WHERE id = 1") == "(3)"
	})

	m.asAdmin("TRUNCATE pay")
	m.cli.Refused("pay", "rollback")
	m.awaitHalt("pay")
	m.cli.Must("recopy", "pay")
	m.awaitTrue("count(*) = 20 FROM pay")

	m.ok(m.app.Collection("pay").Drop(t.Context()))
	m.insert("pay", bson.M{"_id": 5, "n": 55})
	m.cli.Refused("pay", "rollback")
	m.awaitHalt("pay")
	m.wantRows("SELECT count(*) FROM pay", "(20)")
	m.cli.Refused("--accept-loss", "recopy", "pay")
	m.cli.Must("recopy", "pay", "--accept-loss", "pay")
	clitest.Eventually(t, "the halt to end", func() bool { return m.cli.Status().Phase == api.Replicating })
	m.set("pay", 5, bson.M{"n": 56})
	m.rollback()
	m.wantRows("SELECT * FROM pay", "(5,56)")
	m.wantForeign("dismiss", 1, "source truncate")
	m.prove()
}

func TestNewTableOverAnotherCollectionHoldsUpNoOther(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.did(m.admin.Collection("fee").InsertOne(t.Context(), bson.M{"_id": "somebody's"}))
	m.sql("CREATE TABLE fee (id int PRIMARY KEY); INSERT INTO fee VALUES (1); TRUNCATE acct; INSERT INTO acct VALUES (1)")
	m.awaitDocuments(1, "acct", bson.M{})
	m.cli.Refused("not empty", "cutover")
	m.wantDocuments(1, "fee", bson.M{"_id": "somebody's"})
	m.ok(m.admin.Collection("fee").Drop(t.Context()))
	m.prove()
}

func TestTableThatIsTruncatedOverAndOver(t *testing.T) {
	m := migrate(t, setup{schema: acct + "CREATE TABLE scratch (id int PRIMARY KEY, acct bigint REFERENCES acct)"})
	stop := m.keepWriting("TRUNCATE scratch; INSERT INTO scratch VALUES (#, 1); UPDATE acct SET bal = # WHERE id = 1", "SELECT pg_sleep(0.02)")
	m.awaitDocuments(1, "acct", bson.M{"bal": bson.M{"$gte": 100}})
	stop()
	m.prove()
}

func TestHarmToWhatTheMigrationMadeIsMended(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	for _, harm := range []string{
		"ALTER TABLE acct DISABLE TRIGGER ALL", "DROP TRIGGER tidemark_fence ON acct", "ALTER PUBLICATION tidemark DROP TABLE acct", "DROP PUBLICATION tidemark",
	} {
		t.Log(harm)
		m.asAdmin(harm, "UPDATE acct SET bal = bal + 1 WHERE id < 9")
		clitest.Eventually(t, "a cutover, after a recopy if one is asked for", func() bool {
			if m.cli.Status().Phase == api.Halted {
				m.cli.Must("recopy")
			}
			_, code := m.cli.Run("cutover")
			return code == 0
		})
		m.wantSourceClosed()
		m.proveByTheWayBack()
		m.cli.Ready()
	}
}
