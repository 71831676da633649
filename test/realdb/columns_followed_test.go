package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

const routineSchema = `
	CREATE TYPE mood AS ENUM ('sad', 'ok');
	CREATE TABLE acct (id int PRIMARY KEY, feels mood, bal int, code varchar(5), note text, at timestamptz, fee numeric(5, 2));
	ALTER TABLE acct ALTER note SET STORAGE EXTERNAL;
	INSERT INTO acct SELECT g, 'sad', g, g, repeat('n', 2100), '2020-01-01 00:00:00.000001Z', 1 FROM generate_series(1, 2500) g;
	CREATE INDEX ON acct (at); CREATE INDEX ON acct (feels);
	CREATE TABLE pay (id int PRIMARY KEY, n int, ref int NOT NULL) PARTITION BY RANGE (id);
	CREATE TABLE pay_a PARTITION OF pay FOR VALUES FROM (0) TO (10);
	INSERT INTO pay SELECT g, g, g FROM generate_series(0, 9) g;
	CREATE TABLE tag (id int PRIMARY KEY, old int, name text NOT NULL UNIQUE); INSERT INTO tag VALUES (1, 1, 'a');`

// awaitSchema waits until the migration has caught up with a change of schema that was made a moment ago.
func (m *migration) awaitSchema() {
	m.Helper()
	clitest.Eventually(m, "a switch to be possible", func() bool {
		m.settle()
		verb := map[bool]string{true: "cutover", false: "rollback"}[m.cli.Status().Live == "source"]
		_, code := m.cli.Run(verb, "--dry-run")
		return code == 0
	})
}

// wantSettled also requires that the sides are equal, and that no table was copied again.
func (m *migration) wantSettled() {
	m.Helper()
	m.awaitSchema()
	m.cli.Must("verify", "--full")
	m.wantNoCopyAgain()
}

func TestRoutineChangesBeforeTheCutoverNeedNoCopy(t *testing.T) {
	m := migrate(t, setup{mongo: mongotest.Options{Shards: 2}, schema: routineSchema})
	stop := m.keepWriting("UPDATE acct SET bal = # WHERE id = 1 + # % 50")
	for _, ddl := range []string{
		"ALTER TABLE acct ALTER code TYPE varchar(50), ALTER fee TYPE numeric(9, 2); UPDATE acct SET code = 'far longer', fee = 12345 WHERE id = 1",
		"ALTER TABLE acct ALTER bal TYPE bigint, ALTER id TYPE bigint; INSERT INTO acct (id, bal) VALUES (1::int8 << 40, 1::int8 << 40)",
		`ALTER TABLE acct ADD tier text NOT NULL DEFAULT 'a "b"', ADD tags int[] DEFAULT '{}', ADD since timestamptz DEFAULT now(), ADD blank text DEFAULT ''`,
		"ALTER TABLE acct DROP feels; ALTER TABLE acct RENAME note TO memo; ALTER TABLE acct RENAME at TO seen",
		"ALTER TABLE pay ADD paid bool DEFAULT true, ALTER ref DROP NOT NULL, ALTER n SET NOT NULL; UPDATE pay SET ref = NULL WHERE id = 1",
		"CREATE TABLE pay_b (LIKE pay); ALTER TABLE pay ATTACH PARTITION pay_b FOR VALUES FROM (10) TO (20); INSERT INTO pay VALUES (11, 1)",
		"ALTER TABLE tag DROP old, ALTER name DROP NOT NULL; INSERT INTO tag VALUES (2), (3)",
	} {
		t.Log(ddl)
		m.sql(ddl)
		m.wantSettled()
	}
	// Replay is now behind several changes at once, and reads rows in each of the shapes.
	m.cli.Must("pause")
	m.sql("UPDATE acct SET code = 'early' WHERE id = 2000")
	m.followed(func() { m.sql("ALTER TABLE acct RENAME code TO label; UPDATE acct SET label = 'mid' WHERE id = 2001") })
	m.followed(func() { m.sql("ALTER TABLE acct RENAME label TO title; ALTER TABLE acct ADD rank int DEFAULT 7") })
	m.cli.Must("resume")
	m.wantSettled()
	stop()
	m.cutover()
	m.wantDocuments(2501, "acct", bson.M{"tier": `a "b"`, "tags": bson.A{}, "blank": "", "rank": 7, "since": bson.M{"$type": "date"}})
	m.wantDocuments(2, "acct", bson.M{"title": bson.M{"$in": bson.A{"early", "mid"}}})
	m.wantDocuments(2500, "acct", bson.M{"memo": bson.M{"$type": "string"}, "seen__us": bson.M{"$type": "long"}})
	for _, field := range []string{"feels", "note", "at", "at__us", "code", "label"} {
		m.wantDocuments(0, "acct", bson.M{field: bson.M{"$exists": true}})
	}
	if keys := fmt.Sprint(m.indexKeys("acct")); !strings.Contains(keys, "seen") || strings.Contains(keys, "feels") {
		t.Fatalf("the indexes are %s", keys)
	}
	m.wantDuplicate("tag", bson.M{"_id": 4, "name": "a"})
	m.proveByTheWayBack()
	m.wantNoCopyAgain()
}

func TestRoutineChangesAfterTheCutoverNeedNoCopy(t *testing.T) {
	m := migrate(t, setup{schema: routineSchema})
	m.cutover()
	for _, ddl := range []string{
		"ALTER TABLE acct ALTER code TYPE text, ALTER bal TYPE bigint, ALTER fee SET NOT NULL",
		"ALTER TABLE acct DROP feels, ADD tier int NOT NULL DEFAULT 3; ALTER TABLE acct RENAME note TO memo",
		"ALTER TABLE acct ALTER tier DROP DEFAULT",
		"CREATE TABLE pay_b (LIKE pay INCLUDING ALL); ALTER TABLE pay ATTACH PARTITION pay_b FOR VALUES FROM (10) TO (20)",
	} {
		t.Log(ddl)
		m.asAdmin("SET ROLE payments;" + ddl)
		m.wantSettled()
	}
	// The documents keep their shape for as long as the application works on them.
	m.set("acct", 1, bson.M{"code": "far longer", "bal": int64(1) << 40, "note": "kept", "feels": "ok"})
	m.set("acct", 2, bson.M{"tier": 4})
	m.insert("pay", bson.M{"_id": 11, "ref": 1})
	m.rollback()
	m.wantRows("SELECT id, bal, code, left(memo, 4), tier FROM acct WHERE id < 3 ORDER BY id", `(1,1099511627776,"far longer",kept,3) (2,2,2,nnnn,4)`)
	m.wantRows("SELECT id FROM pay_b", "(11)")
	m.wantSettled()
	m.cutover()
	m.wantDocuments(2500, "acct", bson.M{"memo": bson.M{"$exists": true}, "tier": bson.M{"$gte": 3}, "feels": bson.M{"$exists": false}})
	m.proveByTheWayBack()
	m.wantNoCopyAgain()
}

func TestNameThatComesToMeanAnotherColumnIsNotFollowed(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE acct (id int PRIMARY KEY, a int, b int); INSERT INTO acct VALUES (1, 10, 20)"})
	m.sql("ALTER TABLE acct RENAME a TO c; ALTER TABLE acct RENAME b TO a; ALTER TABLE acct RENAME c TO b")
	m.awaitSchema()
	m.cutover()
	m.wantDocuments(1, "acct", bson.M{"a": 20, "b": 10})
	m.asAdmin("ALTER TABLE acct DROP a, ADD a int")
	m.cli.Refused("acct", "rollback")
	m.awaitHalt("acct")
}

func TestColumnAddedAgainAfterTheCutoverGetsNoOldValue(t *testing.T) {
	m := migrate(t, setup{
		file: "mapping: {pay: {columns: {note: {field: memo}}}}",
		schema: `CREATE TABLE acct (id int PRIMARY KEY, pin int, bal int, old int); INSERT INTO acct VALUES (1, 10, 20, 30), (2, 11, 21, 31);
			CREATE TABLE tag (id int PRIMARY KEY, name text); INSERT INTO tag VALUES (1, 'old');
			CREATE TABLE pay (id int PRIMARY KEY, note text); INSERT INTO pay VALUES (1, 'old')`,
	})
	m.cutover()
	m.asAdmin("ALTER TABLE acct DROP pin, DROP old; ALTER TABLE acct RENAME bal TO cents; ALTER TABLE pay DROP note")
	m.awaitSchema()
	m.asAdmin("ALTER TABLE acct ADD pin int; ALTER TABLE tag DROP name, ADD name text; ALTER TABLE pay ADD memo text")
	for table, field := range map[string]string{"acct": "pin", "tag": "name", "pay": "memo"} {
		m.awaitHalt(table)
		m.cli.Refused(`["`+field+`"]`, "recopy", table)
		m.did(m.app.Collection(table).UpdateMany(t.Context(), bson.M{}, bson.M{"$unset": bson.M{field: ""}}))
	}
	m.cli.Refused("--reuse-fields", "recopy")
	m.set("acct", 2, bson.M{"pin": 5})
	m.cli.Must("recopy", "acct", "tag", "pay", "--reuse-fields")
	m.rollback()
	m.wantRows("SELECT a.id, cents, pin, name, memo FROM acct a, tag, pay ORDER BY 1", "(1,20,,,) (2,21,5,,)")
	m.awaitSchema()
	m.cutover()
	m.wantDocuments(1, "acct", bson.M{"cents": 21, "pin": 5, "old": bson.M{"$exists": false}})
}

func TestMappingGoesWithARenamedColumn(t *testing.T) {
	m := migrate(t, setup{
		file:   "mapping: {acct: {columns: {tax: {exclude: true}, pin: {exclude: true}, bal: {field: money.bal, as: string}, note: {field: memo}}}}",
		schema: "CREATE TABLE acct (id int PRIMARY KEY, tax text, pin text, bal bigint, note text); INSERT INTO acct VALUES (1, 'secret', 'secret', 5, 'n')",
	})
	m.followed(func() {
		m.sql("ALTER TABLE acct RENAME tax TO vat; ALTER TABLE acct RENAME bal TO cents; ALTER TABLE acct DROP pin, DROP note")
	})
	m.sql("UPDATE acct SET cents = 6")
	m.wantSettled()
	m.sql("ALTER TABLE acct ADD tax text DEFAULT 'secret'; UPDATE acct SET cents = 7")
	m.awaitSchema()
	m.cutover()
	if got := fmt.Sprint(m.find("acct", bson.M{})); got != `[{"_id": {"$numberInt":"1"},"money": {"bal": "7"}}]` {
		t.Fatalf("the documents are %s", got)
	}
	m.set("acct", 1, bson.M{"money.bal": "8"})
	m.rollback()
	m.wantRows("SELECT vat, tax, cents FROM acct", "(secret,secret,8)")
}
