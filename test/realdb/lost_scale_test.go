package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// Nothing tells which side's amount is the right one, so PostgreSQL's may be the last good copy.
func TestLossOfAScaleMendsNothingButZeros(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE acct (id int PRIMARY KEY, bal numeric(10,2)); INSERT INTO acct VALUES (1, 10), (2, 10), (3, 10)"})
	m.cutover()
	m.set("acct", 3, bson.M{"bal": 5})
	m.awaitTrue("(SELECT bal = 5 FROM acct WHERE id = 3)")
	m.cli.Must("verify", "--full")
	m.unlogged("UPDATE acct SET bal = 100 WHERE id = 1")
	m.followed(func() { m.sql("ALTER TABLE acct ALTER bal TYPE numeric") })
	m.cli.Refused("1 mismatched key", "verify", "--full")
	m.wantRows("SELECT string_agg(bal::text, ' ' ORDER BY id) FROM acct", `("100.00 10.00 5.00")`)
}
