package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestChildWithNoParentBlocksTheCutoverUntilItHasOne(t *testing.T) {
	m := prepare(t, setup{schema: goodsSchema, file: goodsFile})
	m.start()
	m.cli.Ready()
	const triggersOff = "SET session_replication_role = replica; "
	m.asAdmin(triggersOff + "INSERT INTO goods VALUES (5000, 999), (5001, 998); INSERT INTO fees VALUES (6000, 0, 77)")
	m.awaitDrift(3)
	m.killWorkers()
	m.startWorkers()
	m.cli.Refused(`the row [5000] of the embedded table "goods"`, "verify")
	m.sql("INSERT INTO carts VALUES (999, 0); DELETE FROM goods WHERE id = 5001")
	m.awaitDrift(1)
	m.cli.Refused(`the row [6000,0] of the embedded table "fees"`, "cutover")
	m.sql("INSERT INTO goods VALUES (6000, 999)")
	m.awaitDrift(0)
	m.cutover()
	m.wantDocuments(1, "carts", bson.M{"goods.id": 5000, "goods.fees.cents": 77})
	m.wantCarts()
}

func TestChildMakesNoDocumentForAnAbsentParentThatIsOnlyAKey(t *testing.T) {
	m := prepare(t, setup{
		schema: "CREATE TABLE invoices (id int PRIMARY KEY); CREATE TABLE lines (invoice int REFERENCES invoices, no int, PRIMARY KEY (invoice, no))",
		file:   "\nmapping:\n  lines: {embed: {in: invoices}}",
	})
	m.start()
	m.cli.Ready()
	m.asAdmin("SET session_replication_role = replica; INSERT INTO lines VALUES (7, 1), (8, 1)")
	m.cli.Refused(`the row [7,1] of the embedded table "lines"`, "verify")
	m.sql("DELETE FROM lines WHERE invoice = 7; INSERT INTO invoices VALUES (8)")
	m.awaitDrift(0)
	m.cutover()
	m.wantDocuments(1, "invoices", bson.M{})
	m.wantDocuments(1, "invoices", bson.M{"lines.no": 1})
}
