package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestNewExpressionThatMongoDBCannotComputeIsRefused(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE acct (id int PRIMARY KEY, bal bigint, fee numeric(12, 2) GENERATED ALWAYS AS (bal * 0.015) STORED); INSERT INTO acct VALUES (1, 1000)"})
	m.cutover()
	m.insert("acct", bson.M{"_id": 2, "bal": 1000})
	m.awaitTrue("count(*) = 2 FROM acct")
	m.asAdmin("ALTER TABLE acct ALTER fee SET EXPRESSION AS (bal * 0.025)")
	m.awaitBlocker("recopy")
	m.cli.Refused(`differ in column "fee"`, "recopy", "acct")
	m.asAdmin("ALTER TABLE acct ALTER fee SET EXPRESSION AS (bal * 0.015)")
	m.cli.Must("recopy", "acct")
	m.rollback()
}
