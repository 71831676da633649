package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestOmittedFieldTakesItsDefaultAsTheColumnRoundsIt(t *testing.T) {
	m := migrate(t, setup{schema: `
		CREATE TABLE acct (id int PRIMARY KEY, fee numeric(8, 2) DEFAULT 0.001, less numeric(8, 2) DEFAULT -0.001,
			at timestamptz(0) DEFAULT '2020-01-01 00:00:00.6+00');
		CREATE TABLE rate (id int PRIMARY KEY, r numeric(8, 2) DEFAULT 0.005);
		INSERT INTO acct (id) VALUES (1)`})
	m.cutover()
	m.insert("acct", bson.M{"_id": 2})
	m.wantInvalid("required")(m.app.Collection("rate").InsertOne(t.Context(), bson.M{"_id": 1}))
	m.rollback()
	m.wantRows("SELECT count(*), fee, less FROM acct GROUP BY fee, less, at", "(2,0.00,0.00)")
}
