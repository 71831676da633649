package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestDefaultKeepsItsValueWhenItsColumnGetsAnotherType(t *testing.T) {
	m := migrate(t, setup{schema: `
		CREATE TABLE pay (id int PRIMARY KEY, fee int NOT NULL DEFAULT 0, tax numeric(9, 2) DEFAULT 0, pad char(3) DEFAULT 'a', ns int[] DEFAULT '{}');
		INSERT INTO pay (id) VALUES (1)`})
	m.cutover()
	m.sql("ALTER TABLE pay ADD tier int NOT NULL DEFAULT 7, ADD sizes int[] DEFAULT '{1,2}'")
	m.awaitDocuments(1, "pay", bson.M{"tier": 7})
	m.awaitSchema()
	m.insert("pay", bson.M{"_id": 2})
	m.awaitTrue("count(*) = 2 FROM pay")
	m.sql(`ALTER TABLE pay ALTER fee TYPE numeric(12, 2), ALTER tax TYPE numeric(12, 4), ALTER tier TYPE numeric,
		ALTER ns TYPE numeric[], ALTER sizes TYPE numeric(4, 1)[]`)
	m.awaitHalt("pay")
	m.cli.Must("recopy", "pay")
	m.awaitDocuments(2, "pay", bson.M{"tier": 7, "sizes": bson.A{1, 2}})
	m.insert("pay", bson.M{"_id": 3})
	m.rollback()
	m.wantRows("SELECT count(*), fee, tax, tier, ns, sizes FROM pay GROUP BY 2, 3, 4, 5, 6", `(3,0.00,0.0000,7,{},"{1.0,2.0}")`)
	m.awaitSchema()
	m.cli.Must("verify", "--full")
}

func TestDefaultThatIsNoValueOfTheNewTypeIsNeverWritten(t *testing.T) {
	m := migrate(t, setup{schema: `
		CREATE TYPE state AS ENUM ('open', 'paid');
		CREATE TABLE bill (id int PRIMARY KEY, state state NOT NULL DEFAULT 'open'); INSERT INTO bill VALUES (1, 'paid');
		CREATE TABLE note (id int PRIMARY KEY, body text DEFAULT ''); INSERT INTO note VALUES (1, '{}')`})
	m.cutover()
	m.sql("ALTER TYPE state RENAME VALUE 'open' TO 'due'; ALTER TABLE note ALTER body DROP DEFAULT, ALTER body TYPE json USING body::json")
	m.awaitHalt("bill")
	m.awaitHalt("note")
	m.cli.Refused(`lack column "body"`, "recopy", "note", "--as-stored")
	m.sql("ALTER TABLE note ALTER body TYPE text")
	m.cli.Must("recopy", "note")

	// The source has no row to compare this document with.
	m.insert("bill", bson.M{"_id": 2, "state": "open"})
	m.cli.Refused("labels of type", "recopy", "bill")
	m.set("bill", 2, bson.M{"state": "paid"})
	m.cli.Must("recopy", "bill")
	m.wantInvalid("state")(m.app.Collection("bill").InsertOne(t.Context(), bson.M{"_id": 3}))
	m.insert("bill", bson.M{"_id": 3, "state": "due"})
	m.rollback()
	m.wantRows("SELECT * FROM bill ORDER BY id", "(1,paid) (2,paid) (3,due)")
}

func TestRecopyUndoesNoConversionToTheSameTypeUnasked(t *testing.T) {
	m := migrate(t, setup{schema: `
		CREATE TABLE same (id int PRIMARY KEY, amt int, n int); INSERT INTO same VALUES (1, 5, 1), (2, 6, 1);
		CREATE TABLE beside (LIKE same INCLUDING ALL); INSERT INTO beside TABLE same;
		CREATE TABLE wider (LIKE same INCLUDING ALL); INSERT INTO wider TABLE same;
		CREATE TABLE keyed (LIKE same INCLUDING ALL); INSERT INTO keyed TABLE same;
		CREATE TABLE kept (LIKE same INCLUDING ALL); INSERT INTO kept TABLE same`})
	m.cutover()
	m.asAdmin(`ALTER TABLE same ALTER amt TYPE int USING amt * 100;
		ALTER TABLE beside ALTER amt TYPE int USING amt * 100, ALTER n TYPE numeric;
		ALTER TABLE wider ALTER amt TYPE bigint USING amt * 100, ALTER n TYPE numeric;
		ALTER TABLE keyed ALTER id TYPE int USING id + 10;
		ALTER TABLE kept ALTER amt TYPE int USING abs(amt)`)
	for name, words := range map[string]string{"same": `column "amt"`, "beside": `column "amt"`, "wider": `column "amt"`, "keyed": "converted its keys"} {
		m.awaitHalt(name)
		m.cli.Refused(words, "recopy", name)
	}
	// A write to a column that the rewrite has left alone is no conversion.
	m.awaitHalt("kept")
	m.set("kept", 1, bson.M{"n": 2})
	m.cli.Must("recopy", "kept")
	// The documents can be converted too, or be taken as they are.
	m.did(m.app.Collection("same").UpdateMany(t.Context(), bson.M{}, bson.M{"$mul": bson.M{"amt": 100}}))
	m.cli.Must("recopy", "same")
	m.cli.Must("recopy", "beside", "wider", "keyed", "--as-stored")
	m.rollback()
	m.wantRows("SELECT same.amt, beside.amt, wider.amt, keyed.amt, kept.n FROM same JOIN beside USING (id) JOIN wider USING (id) JOIN keyed USING (id) JOIN kept USING (id) ORDER BY id",
		"(500,5,5,5,2) (600,6,6,6,1)")
}

func TestHaltedTableWithAnExcludedColumnLeavesTheOthersRunningAfterARestart(t *testing.T) {
	m := migrate(t, setup{file: "mapping: {login: {columns: {hash: {exclude: true}}}}", schema: `
		CREATE TABLE login (id int PRIMARY KEY, age int, hash text); INSERT INTO login VALUES (1, 1, 'secret');
		CREATE TABLE visit (id serial PRIMARY KEY, login int REFERENCES login)`})
	m.cutover()
	m.sql("ALTER TABLE login ALTER age TYPE numeric")
	m.awaitHalt("login")
	m.killWorkers()
	m.startWorkers()
	m.insert("visit", bson.M{"_id": 1, "login": 1})
	m.awaitTrue("count(*) = 1 FROM visit")
}

func TestUniqueColumnsSwapTheirNames(t *testing.T) {
	const swap = "ALTER TABLE usr RENAME a TO x; ALTER TABLE usr RENAME b TO a; ALTER TABLE usr RENAME x TO b"
	m := migrate(t, setup{schema: `CREATE TABLE usr (id int PRIMARY KEY, a text NOT NULL UNIQUE, b text NOT NULL UNIQUE);
		INSERT INTO usr SELECT g, 'a' || g, 'b' || g FROM generate_series(1, 20) g`})
	m.sql(swap)
	m.awaitSchema()
	m.cutover()
	m.wantDocuments(1, "usr", bson.M{"a": "b1", "b": "a1"})
	m.sql(swap)
	m.awaitHalt("usr")
	m.cli.Must("recopy", "usr")
	m.rollback()
	m.awaitBlocker("--field usr.a=FIELD --field usr.b=FIELD")
	m.cli.Must("recopy", "usr", "--field", "usr.a=a2", "--field", "usr.b=b2")
	clitest.Eventually(t, "the fields to change", func() bool { return m.count("usr", bson.M{"a2": "a1", "b2": "b1"}) == 1 })
	m.cutover()
	m.cli.Must("verify", "--full")
	m.wantDuplicate("usr", bson.M{"_id": 21, "a2": "a1", "b2": "new"})
	m.wantDuplicate("usr", bson.M{"_id": 21, "a2": "new", "b2": "b1"})
}

func TestOldNullsUnderANotNullThatIsNotValidated(t *testing.T) {
	m := prepare(t, setup{schema: "CREATE TABLE cust (id int PRIMARY KEY, mail text UNIQUE); INSERT INTO cust VALUES (1, NULL), (2, NULL), (3, 'c')"})
	if m.text("SELECT current_setting('server_version_num')::int >= 180000") != "(t)" {
		t.Skip("NOT NULL takes NOT VALID from PostgreSQL 18 on")
	}
	m.sql("ALTER TABLE cust ADD CONSTRAINT mail_given NOT NULL mail NOT VALID")
	m.start()
	m.awaitDocuments(3, "cust", bson.M{})
	m.awaitNoBlocker()
	m.cutover()
	m.set("cust", 1, bson.M{"mail": "a"})
	m.set("cust", 2, bson.M{"mail": "b"})
	m.awaitTrue("count(mail) = 3 FROM cust")
	m.sql("ALTER TABLE cust VALIDATE CONSTRAINT mail_given")
	m.awaitSchema()
	m.wantInvalid("mail")(m.app.Collection("cust").InsertOne(t.Context(), bson.M{"_id": 4}))
	m.rollback()
}
