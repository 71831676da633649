package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// The bodies are long enough to be hashed, and to be left out of the log's updates.
const shapedPayments = `
	CREATE TABLE pay (merchant text, id bigint, cents bigint NOT NULL CHECK (cents >= 0), state text DEFAULT 'new', kind text NOT NULL DEFAULT 'card',
		ref text, at timestamptz, city text, meta json, body text, PRIMARY KEY (merchant, id), UNIQUE (merchant, ref),
		CONSTRAINT stated CHECK (state IS NOT NULL OR cents < 1000));
	ALTER TABLE pay ALTER body SET STORAGE EXTERNAL;
	INSERT INTO pay SELECT 'm' || g % 2, g, g, NULL, 'card', NULL, NULL, NULL, '{"b":1,  "a":0,"a":[1e2]}', repeat(md5(g::text), 100) FROM generate_series(1, 40) g;
	UPDATE pay SET state = 'paid', ref = 'r' || id, at = '2020-01-01 00:00:00.000001Z', city = 'Oslo' WHERE id <= 4;
	UPDATE pay SET meta = '{"nul": "\u0000" }' WHERE id = 5;
	CREATE TABLE acct (id bigint PRIMARY KEY, cents int, note text, notes json[]);
	INSERT INTO acct SELECT g, g, NULL, ARRAY['{"z":1,"y":2}', '[1,2]', 'null', NULL]::json[] FROM generate_series(1, 9) g;
	INSERT INTO acct SELECT 9223372036854775807 - g, -g FROM generate_series(0, 9) g;`

const shapedMapping = `
mapping:
  acct: {omit_nulls: false, ignore_fields: [], columns: {id: {as: decimal}, notes: {as: document}}}
  "*": {omit_nulls: true, key_fields: true, ignore_fields: [__v], columns: {cents: {as: decimal}}}
  pay: {columns: {meta: {as: document}, city: {field: address.city}}}`

var absent = bson.M{"$exists": false}

func paymentID(merchant string, id int) bson.D {
	return bson.D{{Key: "merchant", Value: merchant}, {Key: "id", Value: id}}
}

func (m *migration) insertPayment(id int, fields bson.M) (any, error) {
	fields["_id"], fields["merchant"] = paymentID("m1", id), "m1"
	return m.app.Collection("pay").InsertOne(m.Context(), fields)
}

func (m *migration) updatePayment(id int, update bson.M) (any, error) {
	return m.app.Collection("pay").UpdateOne(m.Context(), bson.M{"merchant": "m1", "id": id}, update)
}

func TestShapedDocumentsGoThereAndBack(t *testing.T) {
	m := prepare(t, setup{mongo: mongotest.Options{Shards: 2}, schema: shapedPayments, file: shapedMapping})
	m.cli.Refused(`repeated names of the JSON in "pay.meta"`, "check", "-f", m.file())
	if sample := m.cli.Must("sample", "-f", m.file(), "acct"); !strings.Contains(sample, `"id":{"$numberDecimal":"1"}`) {
		t.Fatalf("the sample is\n%s", sample)
	}
	m.acceptLost()
	m.start()
	m.cli.Ready()
	m.sql("UPDATE pay SET state = NULL, ref = NULL, at = NULL, city = NULL WHERE id = 2; UPDATE acct SET cents = cents - 1 WHERE id > 9")
	m.awaitDocuments(37, "pay", bson.M{"state": absent, "ref": absent, "at": absent, "at__us": absent, "address.city": absent, "cents": bson.M{"$type": "decimal"}})
	m.wantDocuments(39, "pay", bson.M{"meta.a": 100})
	m.wantDocuments(19, "acct", bson.M{"note": bson.M{"$type": "null"}, "cents": bson.M{"$type": "decimal"}})
	m.repairShapedDocuments()

	m.cutover()
	m.rewriteDocuments()
	m.wantIndexedFind("pay", bson.M{"merchant": "m1"}, bson.M{"merchant": "m1", "ref": "r1"})
	m.wantIndexedFind("acct", bson.M{"id": 3})
	m.writeShapedDocuments()
	var report api.ProofReport
	if code := m.cli.JSON(&report, "verify", "--full"); code != 0 || fmt.Sprint(report.LeftOut.Fields) != "map[pay:[__v]]" {
		t.Fatalf("verify exits with %d, and says that %v is left out", code, report.LeftOut)
	}

	m.rollback()
	m.wantRows("SELECT id, cents, state, kind, ref, at IS NULL, city, meta::text, length(body) FROM pay WHERE id IN (1, 2, 3, 5, 7, 9) OR id > 40 ORDER BY id",
		`(1,6,,card,,t,,"{""a"": [100, 2], ""b"": 1}",3200) (2,2,,card,,t,,"{""a"": [100], ""b"": 1}",3200) (3,13,,card,r3,f,Oslo,"{""a"": [100], ""b"": 1}",3200) `+
			`(5,5,,card,,t,,"{""nul"": ""\\u0000"" }",3200) (7,70,,bank,,t,,"{""x"": 2, ""y"": 1}",) (9,9,,card,,t,,"{""a"": [100], ""b"": 1}",3200) (41,1,,card,,t,,,)`)
	m.wantRows("SELECT id, cents, notes::text FROM acct WHERE id IN (1, 9223372036854775807) ORDER BY id",
		`(1,1,"{""{\\""y\\"": 2, \\""z\\"": 1}"",""[1, 2]"",""null"",NULL}") (9223372036854775807,-1,)`)
}

// repairShapedDocuments spoils what only the shapes have, and has the proof find each.
func (m *migration) repairShapedDocuments() {
	for id, update := range map[int]bson.M{11: {"$unset": bson.M{"id": 1}}, 13: {"$set": bson.M{"merchant": "m0"}}, 15: {"$set": bson.M{"meta.b": 2}}, 17: {"$set": bson.M{"state": "new"}}} {
		m.did(m.admin.Collection("pay").UpdateByID(m.Context(), paymentID("m1", id), update, options.UpdateOne().SetBypassDocumentValidation(true)))
	}
	clitest.Eventually(m, "four mismatches", func() bool { return len(m.mismatches()) == 4 })
	m.cli.Must("repair")
	m.cli.Must("dismiss")
	m.wantDocuments(4, "pay", bson.M{"merchant": "m1", "id": bson.M{"$in": bson.A{11, 13, 15, 17}}, "meta.b": 1, "state": absent})
}

func (m *migration) wantIndexedFind(collection string, filters ...bson.M) {
	m.Helper()
	for _, filter := range filters {
		find := bson.D{{Key: "find", Value: collection}, {Key: "filter", Value: filter}}
		plan, err := m.admin.RunCommand(m.Context(), bson.D{{Key: "explain", Value: find}, {Key: "verbosity", Value: "executionStats"}}).Raw()
		m.ok(err)
		found, read := plan.Lookup("executionStats", "nReturned").AsInt64(), plan.Lookup("executionStats", "totalDocsExamined").AsInt64()
		if found == 0 || read > found {
			m.Errorf("to find %d documents of %s by %v, MongoDB reads %d", found, collection, filter, read)
		}
	}
}

func (m *migration) writeShapedDocuments() {
	m.did(m.insertPayment(41, bson.M{"id": 41, "cents": 1, "__v": 0}))
	m.wantInvalid(`with the value of`)(m.insertPayment(42, bson.M{"cents": 1}))
	m.wantInvalid(`with the value of`)(m.updatePayment(1, bson.M{"$set": bson.M{"id": 2}}))
	m.wantInvalid("stated")(m.insertPayment(42, bson.M{"id": 42, "cents": 1000}))
	m.wantInvalid("pay_cents_check")(m.updatePayment(1, bson.M{"$inc": bson.M{"cents": -2}}))
	m.wantInvalid("multipleOf")(m.updatePayment(1, bson.M{"$inc": bson.M{"cents": 0.5}}))
	m.wantInvalid("__v")(m.incrementField(1, "__v", 1))
	if _, err := m.insertPayment(42, bson.M{"id": 42, "cents": 1, "ref": "r1"}); !mongo.IsDuplicateKeyError(err) {
		m.Errorf("a second payment with one reference gets the error %v", err)
	}

	m.did(m.updatePayment(1, bson.M{"$unset": bson.M{"state": 1, "ref": 1, "at": 1, "address": 1}, "$inc": bson.M{"cents": 5, "__v": 1}}))
	m.did(m.updatePayment(1, bson.M{"$push": bson.M{"meta.a": 2}}))
	for _, id := range []int{3, 7, 9} {
		m.did(m.updatePayment(id, bson.M{"$set": bson.M{"__v": 1}}))
	}
	m.wantReply(`{"op": "add", "table": "pay", "key": ["m1", 3], "values": {"cents": 10}}`, `"cents":13`)
	m.wantReply(`{"op": "update", "table": "pay", "key": ["m1", 3], "values": {"state": null}}`, `"state":null`)
	m.wantReply(`{"op": "put", "table": "pay", "key": ["m1", 7], "values": {"cents": 70, "kind": "bank", "meta": "{\"y\":1,\"x\":2}"}}`, `{\"x\": 2, \"y\": 1}`)
	m.wantDocuments(4, "pay", bson.M{"__v": 1, "merchant": "m1", "state": absent})
}

func TestOmittedNullNeverReturnsAsTheDefaultOfALaterColumn(t *testing.T) {
	m := migrate(t, setup{schema: acct, file: `mapping: {"*": {omit_nulls: true, key_fields: true}}`})
	m.sql(`ALTER TABLE acct ADD tier text DEFAULT 'basic', ADD kind text NOT NULL DEFAULT 'card'; ALTER TABLE acct RENAME id TO number;
		UPDATE acct SET tier = NULL, note = NULL WHERE number % 2 = 0`)
	m.awaitSchema()
	m.wantNoCopyAgain()
	m.wantDocuments(500, "acct", bson.M{"tier": bson.M{"$type": "null"}, "note": absent, "number": bson.M{"$gt": 0}})
	m.sql("CREATE TABLE later (id int PRIMARY KEY, n int DEFAULT 7); INSERT INTO later VALUES (1, NULL)")
	m.awaitDocuments(1, "later", bson.M{"id": 1, "n": absent})
	m.cutover()
	m.did(m.app.Collection("acct").UpdateByID(t.Context(), 1, bson.M{"$unset": bson.M{"tier": 1}}))
	m.insert("acct", bson.M{"_id": -1, "number": -1})

	for change, undo := range map[string]string{"ADD zone text DEFAULT 'eu'": "ALTER zone SET NOT NULL", "ALTER kind DROP NOT NULL": "ALTER kind SET NOT NULL"} {
		m.sql("ALTER TABLE acct " + change)
		m.awaitBlocker("both for null and for the default")
		m.cli.Refused("both for null and for the default", "recopy", "acct")
		m.sql("ALTER TABLE acct " + undo)
		m.cli.Must("recopy", "acct")
		m.awaitSchema()
	}
	m.sql("ALTER TABLE acct ADD plan text; ALTER TABLE acct ALTER plan SET DEFAULT 'free'")
	m.awaitSchema()
	m.insert("acct", bson.M{"_id": -2, "number": -2})
	m.rollback()
	m.wantRows("SELECT number, tier, kind, zone, plan FROM acct WHERE number < 4 ORDER BY 1", "(-2,,card,eu,) (-1,,card,eu,) (1,,card,eu,) (2,,card,eu,) (3,basic,card,eu,)")
	m.awaitSchema()
	m.cli.Must("verify", "--full")
	m.cli.Must("recopy", "acct")
	m.awaitDocuments(503, "acct", bson.M{"tier": absent})
}

func TestShapesHoldWithinEmbeddedRows(t *testing.T) {
	const file = `mapping:
  "*": {omit_nulls: true, key_fields: true, ignore_fields: [__v], columns: {bill: {as: decimal}, cents: {as: decimal}, meta: {as: document}}}
  item: {embed: {in: bill, field: items}}
  payer: {embed: {in: bill, one: true}}`
	m := prepare(t, setup{file: file, schema: `
		CREATE TABLE bill (bill int PRIMARY KEY, note text);
		CREATE TABLE item (bill int REFERENCES bill, n int, cents bigint CHECK (cents > 0), unit text DEFAULT 'kg', meta json, PRIMARY KEY (bill, n), UNIQUE (bill, unit));
		CREATE TABLE payer (bill int PRIMARY KEY REFERENCES bill, name text, kind text NOT NULL DEFAULT 'firm');
		INSERT INTO bill VALUES (1), (2), (3); INSERT INTO payer VALUES (1, NULL), (2, 'Ann');
		INSERT INTO item VALUES (1, 1, 5, NULL, '{"b":1,"a":2}'), (1, 2, NULL, 'm', NULL), (2, 1, 1, NULL, '[ 1 ]')`})
	m.cli.Refused(`JSON in "item.meta"`, "check", "-f", m.file())
	m.acceptLost()
	m.start()
	m.cli.Ready()
	m.sql("UPDATE item SET unit = NULL WHERE n = 2; DELETE FROM payer WHERE bill = 2")
	m.cutover()
	m.wantDocuments(1, "bill", bson.M{"bill": 1, "items.unit": absent, "items.meta.a": 2, "items.cents": bson.M{"$type": "decimal"}, "payer": bson.M{"kind": "firm"}})
	m.wantDocuments(2, "bill", bson.M{"payer": absent})

	m.set("bill", 3, bson.M{"__v": 1, "items": bson.A{bson.M{"n": 1}, bson.M{"n": 2, "meta": bson.M{"k": true}}}})
	m.wantInvalid("item_cents_check")(m.app.Collection("bill").UpdateByID(t.Context(), 1, bson.M{"$inc": bson.M{"items.0.cents": -5}}))
	m.did(m.app.Collection("bill").UpdateByID(t.Context(), 1, bson.M{"$inc": bson.M{"items.0.cents": 1}, "$unset": bson.M{"payer": 1}}))
	m.wantReply(`{"op": "add", "table": "item", "key": [3, 1], "values": {"cents": 4}}`, `"cents":4,"unit":null`)
	m.wantReply(`{"op": "put", "table": "bill", "key": [3], "values": {"note": "put"}}`, `"note":"put"`)
	m.wantDocuments(1, "bill", bson.M{"bill": 3, "__v": 1, "items.unit": absent, "items.cents": 4})
	m.cli.Must("verify", "--full")
	m.sql("ALTER TABLE payer ALTER kind DROP NOT NULL")
	m.awaitBlocker("halted")
	m.sql("ALTER TABLE payer ALTER kind SET NOT NULL")
	m.cli.Must("recopy", "bill")
	m.rollback()
	m.wantRows("SELECT bill, n, cents, unit, meta::jsonb, (SELECT count(*) FROM payer) FROM item ORDER BY 1, 2",
		`(1,1,6,,"{""a"": 2, ""b"": 1}",0) (1,2,,,,0) (2,1,1,,[1],0) (3,1,4,,,0) (3,2,,,"{""k"": true}",0)`)
}
