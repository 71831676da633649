package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestRestoredTableThatOnceLostAColumnIsRecopiedWithoutSuspicion(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE acct (id bigint PRIMARY KEY, old int, bal int); ALTER TABLE acct DROP old; INSERT INTO acct VALUES (1, 7)"})
	putBack := m.keepPostgres()
	const change = "ALTER TABLE acct ADD iban text"
	m.sql(change + "; UPDATE acct SET iban = 'DE1'")
	m.awaitDocuments(1, "acct", bson.M{"iban": "DE1"})
	m.cutover()
	putBack()
	m.awaitBlocker("has lost data")
	m.cli.Refused(`lacks column "iban"`, "recopy")
	m.asAdmin(change + ", ALTER bal TYPE bigint")
	m.cli.Must("recopy", "--accept-loss", "acct")
	m.rollback()
	m.wantRows("TABLE acct", "(1,7,DE1)")
}
