package realdb

import (
	"fmt"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// The table ruled gets a unique index once it has both strings and numbers.
func TestPaddedDecimalsOfAnEarlierReleaseComeBackAndBecomeNumbers(t *testing.T) {
	earlier := clitest.Release(t, "v0.7.0")
	m := prepare(t, setup{file: "mapping: {line: {embed: {in: kept}}}", schema: `
		CREATE TABLE kept (id int PRIMARY KEY, u numeric(65,30) UNIQUE, v numeric(65,30));
		CREATE TABLE line (kept int REFERENCES kept, k numeric(65,30), n int, PRIMARY KEY (kept, k));
		CREATE TABLE keyed (id numeric(65,30) PRIMARY KEY, u numeric(65,30) UNIQUE, v numeric(65,30));
		CREATE TABLE ruled (id int PRIMARY KEY, v numeric(65,30));
		INSERT INTO kept VALUES (1, 10000, 10000), (2, 20000, 20000.5), (3, 1, 10000.000000000000000000000000000001);
		INSERT INTO line VALUES (1, 10000, 0); INSERT INTO keyed VALUES (10000, 10000, 10000); INSERT INTO ruled VALUES (1, 10000), (2, 20000)`})
	wantStrings := func(want int64, collection, field string) {
		t.Helper()
		m.wantDocuments(want, collection, bson.M{field: bson.M{"$type": "string"}})
	}
	m.restartAs(earlier, (*local.Node).Wipe)
	m.asAdmin(pgtest.AllowEventTriggers)
	m.start()
	m.cli.Ready()
	m.restartAs(clitest.Binary)
	m.sql("UPDATE kept SET v = 30000 WHERE id = 1; UPDATE keyed SET v = 30000; UPDATE line SET n = 1; UPDATE ruled SET v = 30000 WHERE id = 1")
	m.cli.Must("verify", "--full")
	m.wantNoCopyAgain()
	wantStrings(2, "kept", "v")
	m.wantDocuments(1, "keyed", bson.M{})
	m.sql("CREATE UNIQUE INDEX ON ruled (v)")
	m.awaitSchema()
	m.cutover()
	wantStrings(0, "ruled", "v")

	m.expectReply(`"code":"exists"`, `{"op": "insert", "table": "keyed", "key": ["10000"], "values": {"u": "5"}}`)
	m.expectReply("the same value in a unique index", gatewayOp("insert", "kept", 4, `"u": "10000"`))
	m.expectReply(`"n":2`, `{"op": "add", "table": "line", "key": [1, "10000"], "values": {"n": 1}}`)
	m.wantInvalid("kept_u_key")(m.app.Collection("kept").InsertOne(t.Context(), bson.M{"_id": 4, "u": 10000}))
	// The changelog has this step.
	m.did(m.app.Collection("kept").UpdateMany(t.Context(), bson.M{"v": bson.M{"$regex": `^-?[0.]*([0-9]\.?){1,34}[0.]*$`}}, bson.A{bson.M{"$set": bson.M{"v": bson.M{"$toDecimal": "$v"}}}}))
	wantStrings(1, "kept", "v")
	m.did(m.app.Collection("kept").UpdateByID(t.Context(), 2, bson.M{"$inc": bson.M{"v": 1}}))
	m.rollback()
	m.wantRows("SELECT string_agg(trim_scale(v)::text, ' ' ORDER BY id) FROM kept", `("30000 20001.5 10000.000000000000000000000000000001")`)

	m.cli.Must("recopy", "kept", "keyed")
	m.awaitSchema()
	m.cli.Must("verify", "--full")
	m.cutover()
	m.wantDocuments(1, "keyed", bson.M{})
	m.wantDocuments(1, "keyed", bson.M{"_id": 10000, "u": 10000, "v": 30000})
	m.wantDocuments(1, "kept", bson.M{"u": 10000, "line.k": 10000})
	m.wantInvalid("_id")(m.app.Collection("keyed").InsertOne(t.Context(), bson.M{"_id": fmt.Sprintf("%.30f", 10000.0)}))
	m.cli.Must("finish")
}

func TestAmountsThatTheirScalePadsAreNumbers(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE acct (id int PRIMARY KEY, bal numeric(65,30) NOT NULL, loose numeric(65,30), owner int);
		CREATE UNIQUE INDEX one_open ON acct (owner) WHERE bal > 0;
		INSERT INTO acct VALUES (1, 9999.50, 10000, 1), (2, 10000, 1, 2), (3, 250000.75, 1, 3)`})
	m.sql("ALTER TABLE acct ALTER loose TYPE numeric") // The documents have fewer of its zeros than the rows.
	m.awaitSchema()
	m.cli.Must("verify", "--full")
	m.cutover()
	m.wantDocuments(3, "acct", bson.M{"bal": bson.M{"$gt": 5000}})
	m.did(m.app.Collection("acct").UpdateByID(t.Context(), 3, bson.M{"$inc": bson.M{"bal": 1_000_000}}))
	m.expectReply(`"bal":"12000.000000000000000000000000000000"`, gatewayOp("update", "acct", 2, `"bal": "12000"`))
	m.wantInvalid("bal")(m.app.Collection("acct").InsertOne(t.Context(), bson.M{"_id": 4, "bal": "12000.5"}))
	m.rollback()
	m.wantRows("SELECT trim_scale(sum(bal)) FROM acct", "(1272000.25)")
}
