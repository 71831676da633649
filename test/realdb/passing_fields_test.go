package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

const swapOfLines = "ALTER TABLE lines RENAME qty TO t; ALTER TABLE lines RENAME n TO qty; ALTER TABLE lines RENAME t TO n"

func TestNoFieldOfAnEmbeddedTablePassesToAnotherColumn(t *testing.T) {
	m := liveOrders(t)
	m.rollback()
	m.sql(swapOfLines)
	m.awaitBlocker("--field lines.qty=FIELD --field lines.n=FIELD")
	m.cli.Refused("choose a fresh one", "recopy", "lines", "--field", "lines.qty=line", "--field", "lines.n=n")
	m.cli.Must("recopy", "lines", "--field", "lines.qty=line", "--field", "lines.n=count")
	m.awaitDocuments(200, "orders", bson.M{"lines.1.line": 2, "lines.1.count": 1})

	m.sql("ALTER TABLE taxes RENAME code TO kind; ALTER TABLE payer RENAME name TO title")
	m.awaitDocuments(100, "orders", bson.M{"lines.taxes.kind": 7})
	m.sql("ALTER TABLE payer RENAME title TO name") // A column may go back to a field of its own.
	m.awaitDocuments(50, "orders", bson.M{"payer.name": "Ann"})
	m.awaitSchema()
	m.cutover()
	m.asAdmin("ALTER TABLE taxes ADD code int")
	m.awaitBlocker("--field taxes.code=FIELD")
	m.cli.Must("recopy", "orders", "--field", "taxes.code=code2")
	m.awaitSchema()
	m.set("orders", 1, bson.M{"lines.0.count": 5, "lines.0.taxes.0.code2": 9})
	m.rollback()
	m.wantRows("SELECT l.n, kind, code FROM lines l JOIN taxes t ON (t.ord, t.n) = (l.ord, l.qty) WHERE l.ord = 1", "(5,7,9)")
}

func TestRestoreToBeforeASwapThatNoEditMakesIsRefused(t *testing.T) {
	m := migrate(t, setup{file: "mapping: {lines: {embed: {in: acct}}}", schema: `
		CREATE TABLE acct (id int PRIMARY KEY, b int); INSERT INTO acct VALUES (1, 7);
		CREATE TABLE lines (acct int REFERENCES acct, n int, qty int, PRIMARY KEY (acct, n)); INSERT INTO lines VALUES (1, 1, 5);
		CREATE TABLE owes (a int, b int, PRIMARY KEY (a, b)); INSERT INTO owes VALUES (1, 2)`})
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.sql(swapOfLines + "; " + swapOfOwes)
	m.awaitDocuments(1, "acct", bson.M{"lines.n": 5})
	m.awaitDocuments(1, "owes", bson.M{"_id.a": 2})
	m.cutover()
	m.restoreLiveTarget(putBack)
	m.cli.Refused(`field "n" was renamed to "qty", in the embedded table "lines"`, "recopy", "--accept-loss", "target")
	m.cli.Refused(`field "_id.a" was renamed to "_id.b"`, "recopy", "--accept-loss", "target")
}

const swapOfOwes = "ALTER TABLE owes RENAME a TO t; ALTER TABLE owes RENAME b TO a; ALTER TABLE owes RENAME t TO b"

func TestNoFieldPassesWithinAKeyOrByWayOfANewOne(t *testing.T) {
	m := migrate(t, setup{schema: `
		CREATE TABLE owes (a int, b int, PRIMARY KEY (a, b)); INSERT INTO owes VALUES (1, 2);
		CREATE TABLE acct (id int PRIMARY KEY, part int NOT NULL, a int); INSERT INTO acct VALUES (1, 1, 7);
		CREATE TABLE card (id int PRIMARY KEY); INSERT INTO card VALUES (1)`})
	m.cutover()
	m.rollback()
	m.sql("ALTER TABLE card DROP id, ADD id int DEFAULT 5 PRIMARY KEY")
	m.awaitHalt("card")
	m.cli.Refused(`the field "_id" would pass to column "id"`, "recopy", "card")
	m.cli.Must("recopy", "card", "--reuse-fields")
	m.awaitDocuments(1, "card", bson.M{"_id": 5})

	m.sql(swapOfOwes)
	m.awaitBlocker(`give the column "a" another name`)
	m.sql("ALTER TABLE owes RENAME a TO payee")
	m.cli.Refused(`give the column "b" another name`, "recopy", "owes")
	m.sql("ALTER TABLE owes RENAME b TO payer")
	m.cli.Must("recopy", "owes")
	m.awaitDocuments(1, "owes", bson.M{"_id.payer": 1, "_id.payee": 2})
	m.sql("ALTER TABLE owes DROP payee, ADD payee int NOT NULL DEFAULT 3; ALTER TABLE owes ADD PRIMARY KEY (payer, payee)")
	m.awaitHalt("owes")
	m.cli.Refused(`give the column "payee" another name`, "recopy", "owes", "--reuse-fields")
	m.sql("ALTER TABLE owes RENAME payee TO bank")
	m.cli.Must("recopy", "owes")
	m.awaitDocuments(1, "owes", bson.M{"_id.bank": 3})
	m.sql("ALTER TABLE owes RENAME bank TO payee")
	m.awaitBlocker(`give the column "payee" another name`)
	m.sql("ALTER TABLE owes RENAME payee TO bank")
	m.cli.Must("recopy", "owes")

	m.sql("ALTER TABLE acct RENAME a TO b")
	m.awaitDocuments(1, "acct", bson.M{"b": 7})
	m.sql("ALTER TABLE acct DROP CONSTRAINT acct_pkey, ADD PRIMARY KEY (id, part)")
	m.awaitHalt("acct")
	m.cli.Must("recopy", "acct")
	m.awaitDocuments(1, "acct", bson.M{"_id.part": 1})
	m.sql("ALTER TABLE acct ADD a int DEFAULT 1")
	m.awaitBlocker("--field acct.a=FIELD")
	m.cli.Must("recopy", "acct", "--field", "acct.a=a2")
	m.awaitSchema()
	m.cutover()
	m.wantDocuments(1, "acct", bson.M{"b": 7, "a2": 1})
}
