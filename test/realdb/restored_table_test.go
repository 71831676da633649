package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestTableThatIsRestoredOnAClosedSourceTakesNoColumnOrRuleAlong(t *testing.T) {
	m := migrate(t, setup{schema: acct + "CREATE TABLE pay (id int PRIMARY KEY, ref text NOT NULL); INSERT INTO pay VALUES (1, 'a');"})
	m.cutover()
	restore := m.dumpSource("--table", "acct", "--table", "pay", "--no-publications")
	const change = "ALTER TABLE acct ADD iban text; CREATE UNIQUE INDEX pay_ref ON pay (ref)"
	m.followed(func() { m.asAdmin(change) })
	m.awaitUniqueIndex("pay")
	m.set("acct", 1, bson.M{"iban": "DE1"})
	m.awaitTrue("(SELECT iban = 'DE1' FROM acct WHERE id = 1)")
	restore()
	m.awaitHalt("acct")
	m.awaitHalt("pay")
	m.cli.Refused(`column "iban"`, "recopy", "acct")
	m.cli.Refused(`lacks index "pay_ref"`, "recopy", "pay")
	m.wantDuplicate("pay", bson.M{"_id": int32(2), "ref": "a"})
	m.asAdmin(change)
	m.asAdmin("GRANT ALL ON acct, pay TO " + pgtest.App)
	m.cli.Must("recopy", "acct", "pay")
	m.rollback()
	m.wantRows("SELECT iban FROM acct WHERE id = 1", "(DE1)")
}

func TestClosedSourceThatIsRestoredToNarrowerTypesLeavesTheTargetItsOwn(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TYPE state AS ENUM ('new');
		CREATE TABLE acct (id int PRIMARY KEY, ref varchar(2), state state, n int NOT NULL UNIQUE); INSERT INTO acct VALUES (1, 'a', 'new', 1)`})
	m.cutover()
	putBack := m.keepPostgres()
	widen := func() {
		m.asAdmin("ALTER TABLE acct ALTER ref TYPE varchar(9), ALTER n DROP NOT NULL, DROP CONSTRAINT acct_n_key; ALTER TYPE state ADD VALUE 'paid'")
	}
	m.followed(widen)
	m.set("acct", 1, bson.M{"ref": "abcdef", "state": "paid", "n": nil})
	m.awaitTrue("(SELECT ref = 'abcdef' FROM acct)")
	putBack()
	m.awaitBlocker("the source has lost data")
	for _, words := range []string{`column "ref", of type character varying(9)`, `label "paid"`, `has NOT NULL on column "n"`, `has the unique index "acct_n_key"`} {
		m.cli.Refused(words, "recopy")
	}
	widen()
	m.cli.Must("recopy")
	m.rollback()
	m.wantRows("SELECT * FROM acct", "(1,abcdef,paid,)")
}

func TestSequenceOfARestoredSourceGivesOutNoUsedKey(t *testing.T) {
	t.Parallel()
	for name, keep := range map[string]func(*migration) func(){
		"disk":  (*migration).keepPostgres,
		"dump":  func(m *migration) func() { return m.dumpSource() },
		"table": func(m *migration) func() { return m.dumpSource("--table", "pay", "--no-publications") },
	} {
		t.Run(name, func(t *testing.T) {
			m := migrate(t, setup{schema: acct + "CREATE TABLE pay (id serial PRIMARY KEY, n int); INSERT INTO pay (n) VALUES (1)"})
			m.cutover()
			m.insert("pay", bson.M{"_id": int32(2)}, bson.M{"_id": int32(3)})
			m.awaitTrue("(SELECT count(*) = 3 FROM pay)")
			restore := keep(m)
			m.set("pay", 1, bson.M{"n": 2})
			m.awaitTrue("(SELECT n = 2 FROM pay WHERE id = 1)")
			restore()
			m.awaitBlocker("recopy")
			m.asAdmin("GRANT ALL ON pay, pay_id_seq TO " + pgtest.App)
			m.cli.Must("recopy")
			m.rollback()
			m.sql("INSERT INTO pay (n) VALUES (4)")
			m.wantRows("SELECT id FROM pay WHERE n = 4", "(4)")
		})
	}
}

func TestSequenceOfARestoredTableStaysShortOfItsImportedRows(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE pay (id serial PRIMARY KEY, n int); INSERT INTO pay (n) VALUES (1); INSERT INTO pay VALUES (1000000000, 0)"})
	m.cutover()
	m.dumpSource("--table", "pay", "--no-publications")()
	m.awaitHalt("pay")
	m.asAdmin("GRANT ALL ON pay, pay_id_seq TO " + pgtest.App)
	m.cli.Must("recopy", "pay")
	m.rollback()
	m.sql("INSERT INTO pay (n) VALUES (2)")
	m.wantRows("SELECT id FROM pay WHERE n = 2", "(2)")
}

func TestMarksOfADumpedSourceStayWithTheirColumn(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE pay (gone int, id serial PRIMARY KEY, seat serial); ALTER TABLE pay DROP gone; INSERT INTO pay DEFAULT VALUES"})
	m.cutover()
	m.insert("pay", bson.M{"_id": int32(500), "seat": int32(2)})
	m.awaitTrue("(SELECT count(*) = 2 FROM pay)")
	m.dumpSource()()
	m.awaitBlocker("recopy")
	m.cli.Must("recopy")
	m.rollback()
	m.sql("INSERT INTO pay DEFAULT VALUES")
	m.wantRows("SELECT id, seat FROM pay WHERE id > 500", "(501,3)")
}
