package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// The log is whole, and yet gives replay no row with these numbers.
func TestNumbersThatOnlyARepairWritesAreNotGivenAgain(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE pay (id int PRIMARY KEY, slip serial); INSERT INTO pay VALUES (1)"})
	m.cutover()
	m.did(m.admin.Collection("staged").InsertMany(t.Context(), []bson.M{{"_id": 1, "slip": 1}, {"_id": 2, "slip": 2}}))
	m.ok(m.admin.Client().Database("admin").RunCommand(t.Context(), bson.D{
		{Key: "renameCollection", Value: m.admin.Name() + ".staged"}, {Key: "to", Value: m.admin.Name() + ".pay"}, {Key: "dropTarget", Value: true},
	}).Err())
	m.awaitHalt("pay")
	m.cli.Must("recopy", "pay", "--accept-loss", "pay")
	m.rollback()
	m.wantRows("SELECT nextval('pay_slip_seq'), count(*) FROM pay", "(3,2)")
}
