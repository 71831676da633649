package realdb

import (
	"strings"
	"testing"
)

func TestForeignWriteToATableThatNoLongerFitsGoesOnRecord(t *testing.T) {
	m := migrate(t, setup{
		schema: acct + `CREATE TABLE person (id int PRIMARY KEY, tax text, age int);`,
		file:   "mapping: {person: {columns: {tax: {exclude: true}}}}",
	})
	m.cutover()
	m.asAdmin(`BEGIN; ALTER TABLE acct ALTER bal TYPE numeric(18, 2); INSERT INTO acct VALUES (7000, 5, 'only here'); DELETE FROM acct WHERE id = 1;
		ALTER TABLE person ALTER age TYPE text; INSERT INTO person VALUES (1, 'secret', 'old'); COMMIT`)
	m.cli.Refused("3 foreign writes", "finish", "--accept-unchecked")
	m.wantForeign("dismiss", 3, `{"new":{"id":"7000","bal":"5.00","note":"only here"}}`, `{"old":{"id":"1"}}`, `{"new":{"id":"1","age":"old"}}`)
}

func TestLargeObjectsStayBehindOnlyIfTheyAreNamed(t *testing.T) {
	m := prepare(t, setup{gated: true, schema: `CREATE DOMAIN scan AS oid;
		CREATE TABLE doc (id int PRIMARY KEY, body oid, pages scan[], hidden oid);
		INSERT INTO doc VALUES (1, lo_from_bytea(0, 'contract'), NULL, NULL);`,
		file: "mapping: {doc: {columns: {hidden: {exclude: true}}}}",
	})
	output, code := m.cli.Run("start", "-f", m.file())
	if code == 0 || !strings.Contains(output, "large objects") || !strings.Contains(output, "accept_lost: [doc.body, doc.pages, large_objects, doc.body.values, doc.pages.values]") {
		t.Fatalf("start exits %d:\n%s", code, output)
	}
	m.fileLines += "\naccept_lost: [doc.body, doc.pages, large_objects]"
	m.start()
	m.cutover()
	m.sql("ALTER TABLE doc ADD cover oid")
	m.cli.Refused("doc.cover", "finish")
	m.cli.Must("waive", "doc.cover")
	m.finishOnceFollowed()
}

func TestLargeObjectsWhoseNumbersAreTextBlockACutover(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE doc (id int PRIMARY KEY, body text)"})
	m.sql("INSERT INTO doc VALUES (1, lo_from_bytea(0, 'contract'))")
	m.cli.Barrier()
	m.cli.Refused("tidemark waive large_objects", "cutover")
	m.sql("ALTER TABLE doc ADD title text") // The waiver's revision follows this too, unless the leader's look comes first.
	m.cli.Must("waive", "large_objects")
	m.wantHistory(`the acceptance of the risk "large_objects"`, `of table "doc"`)
	m.awaitSchema()
	m.cutover()
}
