package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestChildWithNoParentBlocksTheCutoverUntilItHasOne(t *testing.T) {
	m := prepare(t, setup{schema: goodsSchema, file: goodsFile})
	m.start()
	m.cli.Ready()
	m.asAdmin("SET session_replication_role = replica; INSERT INTO goods VALUES (5000, 999)")
	m.awaitHalt("carts")
	m.cli.Refused("have no parent", "cutover")
	m.sql("INSERT INTO carts VALUES (999, 0)")
	m.cli.Must("recopy", "carts")
	m.cutover()
	m.wantDocuments(1, "carts", bson.M{"goods.id": 5000})
	m.wantCarts()
}
