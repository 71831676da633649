package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

const (
	orderSchema = `
		CREATE TABLE orders (id int PRIMARY KEY, number text NOT NULL UNIQUE, note text);
		CREATE TABLE lines (ord int REFERENCES orders ON DELETE CASCADE, n int, qty int, PRIMARY KEY (ord, n));
		CREATE TABLE taxes (ord int, n int, code int, PRIMARY KEY (ord, n, code), FOREIGN KEY (ord, n) REFERENCES lines ON DELETE CASCADE);
		CREATE TABLE payer (ord int PRIMARY KEY REFERENCES orders ON DELETE CASCADE, name text, UNIQUE (name, ord));
		INSERT INTO orders SELECT g, 'o' || g FROM generate_series(1, 300) g;
		INSERT INTO lines SELECT g, n, 1 FROM generate_series(1, 200) g, generate_series(1, 2) n;
		INSERT INTO taxes SELECT g, 1, 7 FROM generate_series(1, 100) g;
		INSERT INTO payer SELECT g, 'Ann' FROM generate_series(1, 50) g;`
	orderFile = `
mapping:
  lines: {embed: {in: orders}}
  taxes: {embed: {in: lines}}
  payer: {embed: {in: orders, one: true}}
`
)

// liveOrders cuts over under a file that accepts no default ahead of time.
func liveOrders(t *testing.T) *migration {
	m := prepare(t, setup{schema: orderSchema, file: orderFile})
	if output, code := m.cli.Run("start", "-f", m.file()); code != 0 {
		t.Fatal(output)
	}
	m.cutover()
	return m
}

func TestNewColumnsOfEmbeddedTablesAreFollowedOnALiveTarget(t *testing.T) {
	m := liveOrders(t)
	m.insert("orders", bson.M{"_id": 1000, "number": "bare"}, bson.M{"_id": 1001, "number": "sparse", "lines": bson.A{bson.M{"n": 1}}})
	m.sql(`ALTER TABLE lines ADD gift boolean NOT NULL DEFAULT false, ADD points int NOT NULL DEFAULT 100;
		ALTER TABLE taxes ADD zone text NOT NULL DEFAULT 'eu'; ALTER TABLE payer ADD kind text DEFAULT 'firm'`)
	m.awaitDocuments(201, "orders", bson.M{"lines.gift": false})
	m.awaitDocuments(100, "orders", bson.M{"lines.taxes.zone": "eu"})
	m.awaitDocuments(50, "orders", bson.M{"payer.kind": "firm"})

	// The running application has not heard of the columns, and its next version has.
	m.insert("orders", bson.M{"_id": 1002, "number": "old", "lines": bson.A{bson.M{"n": 1, "taxes": bson.A{bson.M{"code": 1}}}}})
	m.set("orders", 1, bson.M{"lines.0.gift": true, "lines.0.taxes.0.zone": "us"})
	m.wantInvalid("tidemark waive lines.points.default")(m.app.Collection("orders").UpdateByID(t.Context(), 1002, bson.M{"$inc": bson.M{"lines.0.points": 1}}))
	m.awaitReply(`"qty":5,"gift":false,"points":100`, `{"op": "update", "table": "lines", "key": [1002, 1], "values": {"qty": 5}}`)
	m.cli.Must("verify", "--full")

	m.rollback()
	m.wantRows("SELECT gift, points, count(*) FROM lines GROUP BY 1, 2 ORDER BY 1", "(f,100,401) (t,100,1)")
	m.wantRows("SELECT zone, count(*) FROM taxes GROUP BY 1 ORDER BY 1", "(eu,100) (us,1)")
	m.awaitDocuments(202, "orders", bson.M{"lines.points": 100})
	m.awaitDocuments(1, "orders", bson.M{"_id": 1002, "lines.gift": false, "lines.taxes.zone": "eu"})
	m.sql("ALTER TABLE taxes ADD rate int NOT NULL DEFAULT 25; UPDATE taxes SET rate = 12 WHERE ord = 2")
	m.awaitDocuments(100, "orders", bson.M{"lines.taxes.rate": 25})
	m.cli.Must("waive", "every default")
	m.awaitSchema()
	m.cutover()
	m.did(m.app.Collection("orders").UpdateByID(t.Context(), 1002, bson.M{"$inc": bson.M{"lines.0.points": 1}}))
	m.awaitTrue("points = 101 FROM lines WHERE ord = 1002")
	m.wantNoCopyAgain()
}

func TestRenamedAndDroppedColumnsOfEmbeddedTablesKeepTheWayBack(t *testing.T) {
	m := migrate(t, setup{
		schema: orderSchema + "ALTER TABLE taxes ADD memo text DEFAULT 'old', ADD rate int; ALTER TABLE lines ADD pos int NOT NULL DEFAULT 0",
		file:   strings.Replace(orderFile, "{in: orders}", "{in: orders, order_by: [pos]}", 1),
	})
	m.cutover()
	m.cli.Must("pause") // so that the way back meets these after the change
	m.set("orders", 1, bson.M{"lines.0.qty": 5, "lines.0.taxes.0.memo": "new", "lines.0.taxes.0.rate": 25})
	m.sql(`ALTER TABLE lines RENAME qty TO amount; ALTER TABLE lines RENAME pos TO place; ALTER TABLE taxes RENAME code TO kind;
		ALTER TABLE taxes DROP memo; ALTER TABLE payer DROP name`)
	m.cli.Must("resume")
	m.awaitReply(`"amount":6`, `{"op": "add", "table": "lines", "key": [1, 1], "values": {"amount": 1}}`)
	m.insert("orders", bson.M{"_id": 1000, "number": "old", "lines": bson.A{bson.M{"n": 1, "qty": 9, "pos": 0, "taxes": bson.A{bson.M{"code": 1, "memo": "x", "rate": 12}}}}})
	m.wantDocuments(1, "orders", bson.M{"lines.qty": 6, "lines.taxes.memo": "new"})
	m.cli.Must("verify", "--full")
	m.cli.Must("recopy", "orders")

	m.rollback()
	m.wantRows("SELECT ord, amount, kind, rate FROM lines JOIN taxes USING (ord, n) WHERE rate > 0 ORDER BY 1", "(1,6,7,25) (1000,9,1,12)")
	m.awaitDocuments(201, "orders", bson.M{"lines.amount": bson.M{"$gt": 0}, "lines.qty": absent, "lines.taxes.memo": absent, "payer.name": absent})
	m.cutover()
	m.sql("ALTER TABLE taxes DROP rate")
	m.awaitSchema()
	m.wantDocuments(1, "orders", bson.M{"lines.taxes.rate": 25})
	m.finishOnceFollowed()
	m.wantDocuments(0, "orders", bson.M{"lines.taxes.rate": bson.M{"$exists": true}})
}

func TestFamilyIsCopiedAgainOnlyOnceItsStrandedWritesAreListed(t *testing.T) {
	m := liveOrders(t)
	m.sql("ALTER TABLE lines RENAME qty TO amount; ALTER TABLE payer DROP name")
	m.awaitSchema()
	workers := m.cli.Role(node.Worker)
	for _, worker := range workers {
		m.ok(worker.Kill())
	}
	m.set("orders", 1, bson.M{"lines.0.qty": 5})
	dead := m.mongo.Sets[0].Members[0]
	dead.Kill()
	m.cli.Must("rollback", "--without-target", "--accept-loss", "target")
	for _, worker := range workers {
		m.ok(worker.Start())
	}
	m.ok(dead.Start(t.Context()))
	clitest.Eventually(t, "the list", func() bool { return m.cli.Status().Stranded == 1 })
	m.cli.Barrier()
	m.cli.Must("stranded", "--apply")
	m.wantRows("SELECT amount FROM lines WHERE ord = 1 ORDER BY n", "(5) (1)")
	m.cli.Must("dismiss")
	m.awaitDocuments(1, "orders", bson.M{"lines.amount": 5, "payer.name": absent})
	m.cutover()
	m.cli.Must("verify", "--full")
}

func TestFieldOfAnEmbeddedTablePassesToNoOtherColumn(t *testing.T) {
	m := liveOrders(t)
	m.sql("ALTER TABLE lines RENAME qty TO amount")
	m.awaitSchema()
	m.sql("ALTER TABLE lines ADD qty int")
	m.awaitHalt("orders")
	m.cli.Must("recopy", "orders")
	m.awaitReply(`"amount":1,"qty":4`, `{"op": "update", "table": "lines", "key": [1, 1], "values": {"qty": 4}}`)
	m.wantDocuments(1, "orders", bson.M{"lines.0.qty": 1, "lines.0.qty_new": 4})
	m.sql("ALTER TABLE lines ADD gift boolean")
	m.awaitReply(`"amount":1,"qty":4,"gift":null`, `{"op": "get", "table": "lines", "key": [1, 1]}`)
	m.rollback()
	m.wantRows("SELECT sum(amount), sum(qty) FROM lines", "(400,4)")
}

func TestWaivedDefaultOfAnEmbeddedTableIsFilledIn(t *testing.T) {
	m := liveOrders(t)
	m.sql("ALTER TABLE lines ADD gift boolean NOT NULL DEFAULT false, ADD points int NOT NULL DEFAULT 100")
	m.awaitDocuments(200, "orders", bson.M{"lines.gift": false})
	m.wantDocuments(0, "orders", bson.M{"lines.points": 100})
	m.cli.Must("waive", "lines.gift.default", "lines.points.default")
	m.awaitDocuments(200, "orders", bson.M{"lines.points": 100})
	m.awaitReply(`"points":105`, `{"op": "add", "table": "lines", "key": [1, 1], "values": {"points": 5}}`)
	m.awaitTrue("sum(points) = 40005 FROM lines")
	m.cli.Must("verify", "--full")
	m.finishOnceFollowed()
}

func TestFieldsThatADriverAddsToEmbeddedRowsOutlastTheGatewaysWrites(t *testing.T) {
	m := migrate(t, setup{schema: orderSchema, file: orderFile + `  "*": {ignore_fields: [__v, _id]}`})
	m.cutover()
	first, second := bson.NewObjectID(), bson.NewObjectID()
	m.insert("orders", bson.M{"_id": 1000, "__v": 0, "number": "odm", "payer": bson.M{"_id": first}, "lines": bson.A{bson.M{"_id": second, "n": 2}, bson.M{"_id": first, "n": 1, "qty": 1}}})
	add := `{"op": "add", "table": "lines", "key": [1000, 1], "values": {"qty": 1}}`
	m.wantReply(add, `"qty":2`)
	kept := bson.M{"__v": 0, "payer._id": first, "lines.0._id": second, "lines.0.qty": absent, "lines.1._id": first}
	m.wantDocuments(1, "orders", kept)
	m.awaitTrue("EXISTS (SELECT FROM lines WHERE ord = 1000 AND qty = 2)")
	if said := m.cli.Must("verify", "--full"); !strings.Contains(said, `The fields ["__v" "_id"] of 4 tables are left out`) {
		t.Errorf("verify does not name the children's ignored fields:\n%s", said)
	}
	m.cli.Must("finish")

	kept["lines.1.color"] = "red"
	m.set("orders", 1000, bson.M{"lines.1.color": "red"})
	m.awaitReply(`"qty":3`, add)
	m.wantDocuments(1, "orders", kept)
}

func TestRootOfAFamilyIsShardedByItsClaims(t *testing.T) {
	m := migrate(t, setup{schema: orderSchema, file: orderFile + "  orders: {claims: true}", mongo: mongotest.Options{Shards: 2}})
	var stats struct {
		Shards map[string]struct{ Count int }
	}
	m.ok(m.admin.RunCommand(t.Context(), bson.M{"collStats": "orders"}).Decode(&stats))
	for _, shard := range m.mongo.Sets {
		if count := stats.Shards[shard.Name].Count; count < 100 {
			t.Fatalf("a shard has %d of 300 orders", count)
		}
	}
	// So many lines make replay write the family by a pipeline.
	m.sql(`UPDATE orders SET number = 'was' WHERE id = 1; UPDATE orders SET number = 'o1' WHERE id = 2;
		INSERT INTO lines SELECT 2, n, 1 FROM generate_series(3, 600) n; UPDATE lines SET qty = 2 WHERE ord = 3`)
	m.cutover()
	m.wantDocuments(1, "_tidemark_claims.orders.orders_number_key", bson.M{"_id": "o1", "owner": 2})
	const taken = "another row has the same value"
	m.wantReply(gatewayOp("insert", "orders", 1000, `"number": "o1"`), taken)
	m.wantReply(gatewayOp("update", "orders", 4, `"number": "o5"`), taken)
	m.wantReply(`{"op": "add", "table": "lines", "key": [2, 1], "values": {"qty": 1}}`, `"qty":2`)
	m.expectReply(fromTarget, `{"op": "delete", "table": "orders", "key": [5]}`, gatewayOp("update", "orders", 4, `"number": "o5"`),
		gatewayOp("insert", "orders", 1000, `"number": "o4"`), `{"op": "insert", "table": "lines", "key": [1000, 1], "values": {"qty": 9}}`)
	m.wantReply(gatewayOp("insert", "orders", 1001, `"number": "o4"`), taken)
	m.wantReply(`{"op": "get", "table": "orders", "by": "orders_number_key", "key": ["o4"]}`, `"id":1000`)
	m.wantReply(`{"op": "get", "table": "payer", "by": "payer_name_ord_key", "key": ["Ann", 1]}`, "only its key finds a row")
	m.did(m.app.Collection("orders").UpdateByID(t.Context(), 6, bson.M{"$push": bson.M{"lines": bson.M{"n": 3, "qty": 7}}}))
	m.wantInvalid("Taking claims")(m.app.Collection("orders").UpdateByID(t.Context(), 6, bson.M{"$set": bson.M{"number": "o7"}}))
	m.wantWrongClaims()
	m.rollback()
	m.wantRows("SELECT id, number, sum(qty) FROM orders JOIN lines ON ord = id WHERE id IN (2, 4, 5, 6, 1000) GROUP BY 1 ORDER BY 1", "(2,o1,601) (4,o5,2) (6,o6,9) (1000,o4,9)")
	m.wantReply(`{"op": "get", "table": "orders", "by": "orders_number_key", "key": ["o4"]}`, `"id":1000`)
	m.cli.Ready()
	m.wantWrongClaims()
}

func TestRootIsShardedOnItsBusinessKeyAsCheckAdvises(t *testing.T) {
	const advice = "orders: {shard_key: [number]}"
	m := prepare(t, setup{file: "mapping:\n  lines: {embed: {in: orders}}\n", mongo: mongotest.Options{Shards: 2}, schema: `
		CREATE TABLE orders (id uuid PRIMARY KEY, number text NOT NULL UNIQUE);
		CREATE TABLE lines (ord uuid REFERENCES orders ON DELETE CASCADE, n int, qty int, PRIMARY KEY (ord, n));
		INSERT INTO orders SELECT md5(g::text)::uuid, 'o' || g FROM generate_series(1, 100) g; INSERT INTO lines SELECT id, 1, 1 FROM orders`})
	said := m.cli.Must("check", "-f", m.file())
	if offer := strings.Index(said, advice); offer < 0 || !strings.Contains(said, `"orders_pkey" in accept_lost`) || offer > strings.Index(said, "claims") {
		t.Fatalf("check does not first offer the business key:\n%s", said)
	}
	m.fileLines += "  " + advice + "\naccept_lost: [orders_pkey]"
	m.start()
	m.cli.Ready()
	m.sql("UPDATE orders SET number = 'p' || number; UPDATE lines SET qty = 2")
	m.cutover()
	m.wantDocuments(100, "orders", bson.M{"number": bson.M{"$regex": "^po"}, "lines.qty": 2})
	const first = `"c4ca4238-a0b9-2382-0dcc-509a6f75849b"`
	m.wantReply(`{"op": "add", "table": "lines", "key": [`+first+`, 1], "values": {"qty": 1}}`, `"qty":3`)
	m.wantReply(`{"op": "update", "table": "orders", "key": [`+first+`], "values": {"number": "po2"}}`, "invalid")
	m.wantReply(`{"op": "update", "table": "orders", "key": [`+first+`], "values": {"number": "moved"}}`, `"moved"`)
	m.did(m.app.Collection("orders").UpdateMany(t.Context(), bson.M{}, bson.M{"$push": bson.M{"lines": bson.M{"n": 2, "qty": 10}}}))
	m.rollback()
	m.wantRows("SELECT number = 'moved', sum(qty) FROM orders JOIN lines ON ord = id GROUP BY 1 ORDER BY 1", "(f,1188) (t,13)")
}

func TestOldRowThatBreaksACheckFreezesNoFamily(t *testing.T) {
	m := migrate(t, setup{file: orderFile, schema: orderSchema + "UPDATE lines SET qty = 0 WHERE n = 2; ALTER TABLE lines ADD CHECK (qty > 0) NOT VALID"})
	m.cutover()
	m.set("orders", 1, bson.M{"note": "paid"})
	m.wantReply(`{"op": "add", "table": "lines", "key": [1, 1], "values": {"qty": 1}}`, `"qty":2`)
}

func TestRightsOnTheSourceBoundTheGatewaysWritesOfEmbeddedRows(t *testing.T) {
	m := prepare(t, setup{schema: orderSchema})
	m.asAdmin("CREATE USER shop ROLE tidemark; GRANT ALL ON orders TO shop; GRANT SELECT ON lines TO shop; GRANT SELECT, UPDATE ON payer TO shop")
	m.cli.Start(fmt.Sprintf("name: ledger\nsource: {url: %q, app_users: [shop]}\ntarget: {url: %q, fence: gateway}\n", m.sourceURL, m.targetURL) + orderFile)
	m.cli.Ready()
	m.cutover()
	m.awaitReply(forbidden, `{"op": "update", "table": "lines", "key": [1, 1], "values": {"qty": 5}}`)
	m.expectReply(forbidden, `{"op": "get", "table": "taxes", "key": [1, 1, 7]}`)
	m.expectReply(fromTarget, `{"op": "get", "table": "lines", "key": [1, 1]}`, gatewayOp("update", "payer", 1, `"name": "Bo"`))
}

func TestDroppedColumnOfAnOrderKeepsTheWayBack(t *testing.T) {
	m := migrate(t, setup{
		schema: orderSchema + "ALTER TABLE lines ADD pos int, ADD memo text DEFAULT 'old'; UPDATE lines SET pos = -n",
		file:   strings.Replace(orderFile, "{in: orders}}", "{in: orders, order_by: [pos]}, columns: {memo: {field: more.memo}}}", 1),
	})
	m.cutover()
	m.cli.Must("pause") // so that the way back meets this after the change
	m.set("orders", 1, bson.M{"lines.0.qty": 5})
	m.sql("ALTER TABLE lines DROP pos, DROP memo")
	m.cli.Must("resume")
	m.awaitSchema()
	m.awaitReply(`"qty":6`, `{"op": "add", "table": "lines", "key": [1, 2], "values": {"qty": 1}}`)
	m.wantDocuments(1, "orders", bson.M{"lines.0.qty": 6, "lines.0.pos": -2, "lines.0.more.memo": "old"})
	m.cli.Must("verify", "--full")
	m.rollback()
	m.wantRows("SELECT n, qty FROM lines WHERE ord = 1 ORDER BY n", "(1,1) (2,6)")
	m.awaitDocuments(200, "orders", bson.M{"lines.0.n": 1, "lines.pos": absent, "lines.more": absent})
	m.cutover()
}
