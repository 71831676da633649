package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestExcludedColumnsNeverReachTheTargetAndSurviveTheWayBack(t *testing.T) {
	// The rows of firm are replaced by a delete and an insert, and those of person in place.
	m := prepare(t, setup{gated: true, mongo: mongotest.Options{Shards: 2}, schema: `
		CREATE TABLE person (id int PRIMARY KEY, tax text NOT NULL, name text, kind text CHECK (kind IS NULL OR tax <> 'none'));
		ALTER TABLE person ALTER tax SET STORAGE EXTERNAL;
		CREATE TABLE firm (id int PRIMARY KEY, name text UNIQUE, vat text UNIQUE, fee numeric(5, 2) DEFAULT 1, seen tstzrange,
			number int GENERATED ALWAYS AS IDENTITY, owner int REFERENCES person);
		CREATE INDEX ON person (tax, name);
		INSERT INTO person SELECT g, 'secret' || g || repeat('.', 2100), 'n' || g FROM generate_series(1, 5) g;
		INSERT INTO firm (id, name, vat, fee, seen, owner) SELECT g, 'f' || g, 'secret' || g, 7, '[2020-01-01Z,)', g FROM generate_series(1, 3) g`})
	const excluded = "{exclude: true}"
	m.fileLines = fmt.Sprintf("mapping: {person: {columns: {id: %s}}}", excluded)
	m.cli.Refused("primary key", "check", "-f", m.file())
	m.fileLines = fmt.Sprintf("mapping: {person: {columns: {tax: %s}}, firm: {columns: {vat: %[1]s, fee: %[1]s, seen: %[1]s, number: %[1]s, owner: %[1]s}}}", excluded)
	m.cli.Refused("has no default", "check", "-f", m.file())
	m.sql("ALTER TABLE person ALTER tax SET DEFAULT 'none'")
	m.cli.Refused("accept_lost: [firm_vat_key, person.inherited_values, firm_owner_fkey, person_check]", "check", "-f", m.file())
	m.acceptLost()
	m.start()
	m.cli.Ready()
	m.sql("INSERT INTO person VALUES (6, 'secret6'); UPDATE person SET name = 'renamed' WHERE id = 1; UPDATE firm SET vat = 'secret0' WHERE id = 3")
	m.wantReply(`{"op": "update", "table": "person", "key": [2], "values": {"tax": "secret!"}}`, "secret!")
	m.cutover()
	for _, name := range []string{"person", "firm"} {
		if text := fmt.Sprint(m.find(name, bson.M{}), m.indexKeys(name)); strings.Contains(text, "secret") || strings.Contains(text, "tax") {
			t.Fatalf("the target has %.500s", text)
		}
	}
	m.wantReply(`{"op": "get", "table": "person", "key": [2]}`, `"tax":null`)
	m.wantReply(`{"op": "update", "table": "person", "key": [2], "values": {"tax": null}}`, `"code":"invalid"`)
	m.wantReply(`{"op": "put", "table": "person", "key": [2], "values": {"tax": "lost"}}`, `"code":"invalid"`)
	m.wantReply(`{"op": "add", "table": "firm", "key": [2], "values": {"owner": 1}}`, `"code":"invalid"`)
	m.wantReply(`{"op": "put", "table": "person", "key": [2], "values": {"kind": "sole"}}`, `"side":"target"`)
	m.set("person", 3, bson.M{"name": "set"})
	m.insert("person", bson.M{"_id": 7})
	m.set("firm", 1, bson.M{"name": "new"})
	m.insert("firm", bson.M{"_id": 4, "name": "f1"})
	var report api.ProofReport
	if code := m.cli.JSON(&report, "verify", "--full"); code != 0 || fmt.Sprint(report.LeftOut) != "{[] map[firm:[vat fee seen number owner] person:[tax]] map[]}" {
		t.Fatalf("verify exits with %d, and says that %v is left out", code, report.LeftOut)
	}
	m.rollback()
	m.wantRows("SELECT id, rtrim(tax, '.'), name, kind FROM person WHERE id NOT IN (4, 5) ORDER BY id",
		"(1,secret1,renamed,) (2,secret!,,sole) (3,secret3,set,) (6,secret6,,) (7,none,,)")
	m.wantRows("SELECT id, name, vat, fee, lower(seen)::date, least(number, 4), owner FROM firm ORDER BY id",
		"(1,new,secret1,7.00,2020-01-01,1,1) (2,f2,secret2,7.00,2020-01-01,2,2) (3,f3,secret0,7.00,2020-01-01,3,3) (4,f1,,1.00,,4,)")
}

func TestPatternsChooseTablesNowAndLater(t *testing.T) {
	m := prepare(t, setup{file: "exclude_tables: [acount]", schema: acct + `
		CREATE SCHEMA billing;
		CREATE TABLE billing.fee (id int PRIMARY KEY); CREATE TABLE billing.fee_log (keyless int); CREATE TABLE other (keyless int)`})
	m.cli.Refused(`"acount" in exclude_tables matches no table`, "check", "-f", m.file())
	m.sql("ALTER TABLE other ADD acct bigint REFERENCES acct")
	if output, _ := m.cli.Run("check", "-f", m.file()); strings.Contains(output, "migrate these tables too") {
		t.Fatalf("check advises adding a table that the file has, and that only lacks a key:\n%s", output)
	}
	m.sql("ALTER TABLE other DROP acct")
	m.fileLines = `tables: [acct, "billing.*"]` + "\n" + `exclude_tables: ["*_log"]`
	m.start()
	m.sql(`CREATE TABLE billing.tax (id int PRIMARY KEY); INSERT INTO billing.tax VALUES (1);
		CREATE TABLE billing.tax_log (keyless int); CREATE TABLE later (id int PRIMARY KEY)`)
	m.awaitDocuments(1, "billing.tax", bson.M{})
	m.cutover()
	var report api.ProofReport
	if m.cli.JSON(&report, "verify"); len(report.Tables) != 3 || fmt.Sprint(report.LeftOut.Tables) != "[billing.fee_log billing.tax_log later other]" {
		t.Fatalf("the proof covers %v, and leaves out %v", report.Tables, report.LeftOut.Tables)
	}
	m.sql("INSERT INTO billing.fee_log VALUES (1); INSERT INTO later VALUES (1)")
}

func TestDocumentWrittenAgainInheritsNoExcludedValue(t *testing.T) {
	m := migrate(t, setup{mongo: mongotest.Options{Shards: 2}, schema: `
		CREATE TABLE login (id int PRIMARY KEY, name text, hash text DEFAULT 'unset');
		CREATE TABLE card (LIKE login INCLUDING ALL);
		INSERT INTO login SELECT g, 'old', 'secret' FROM generate_series(1, 3) g;
		INSERT INTO card TABLE login;
		CREATE TABLE badge (LIKE login INCLUDING ALL);
		ALTER TABLE badge ALTER name SET NOT NULL;
		INSERT INTO badge TABLE login`,
		file: `accept_lost: [badge_pkey, badge.inherited_values, card.inherited_values, login.inherited_values, card.large_values]
mapping:
  login: {columns: {hash: {exclude: true}}}
  card: {columns: {hash: {exclude: true}}, every_version: true}
  badge: {columns: {hash: {exclude: true}}, shard_key: [name]}`})
	tables := []string{"login", "card", "badge"}
	m.cutover()
	// Each key's changes come in one batch.
	m.cli.Must("pause")
	for _, table := range tables {
		for id := 1; id <= 2; id++ {
			m.did(m.app.Collection(table).DeleteOne(t.Context(), bson.M{"_id": id}))
			m.insert(table, bson.M{"_id": id, "name": "new"})
		}
		m.did(m.app.Collection(table).UpdateOne(t.Context(), bson.M{"_id": 2, "name": "new"}, bson.M{"$set": bson.M{"name": "newer"}}))
		m.did(m.app.Collection(table).UpdateOne(t.Context(), bson.M{"_id": 3, "name": "old"}, bson.M{"$set": bson.M{"name": "same"}}))
	}
	m.cli.Must("resume")
	m.rollback()
	for _, table := range tables {
		m.wantRows("SELECT * FROM "+table+" ORDER BY id", "(1,new,unset) (2,newer,unset) (3,same,secret)")
	}
}
