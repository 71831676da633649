package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestNoTableTakesThePlannedCollectionOfAnother(t *testing.T) {
	m := migrate(t, setup{schema: acct + "CREATE TABLE other (id int PRIMARY KEY)", file: "mapping: {acct: {collection: accounts}}"})
	m.cutover()

	// A new table stays out, and the planned one goes on.
	m.sql("CREATE TABLE accounts (id int PRIMARY KEY)")
	m.awaitLooks(2)
	m.wantNoCopyAgain()
	m.cli.Refused(`already holds table "acct"`, "finish")
	m.sql("DROP TABLE accounts")

	// Under a live target the renamed table cannot join, and its documents cannot be left behind.
	m.sql("ALTER TABLE acct RENAME TO accounts")
	m.awaitHalt("acct")
	m.awaitLooks(2)
	m.set("accounts", 1, bson.M{"bal": 5})
	m.cli.Refused("its old name", "recopy", "acct")
	m.cli.Refused("acct", "leave", "acct")
	m.sql("ALTER TABLE accounts RENAME TO acct")
	m.cli.Must("recopy", "acct")
	m.rollback()
	m.wantRows("SELECT bal FROM acct WHERE id = 1", "(5)")

	// Under a live source it joins once the old name has left.
	m.sql("ALTER TABLE acct RENAME TO accounts")
	m.awaitHalt("acct")
	m.did(m.admin.Collection("accounts").DeleteMany(t.Context(), bson.M{}))
	m.awaitLooks(2)
	m.cli.Must("recopy", "acct")
	m.cli.Run("dismiss")
	m.awaitSchema()
	m.cutover()
	m.wantDocuments(1000, "accounts", bson.M{})
}
