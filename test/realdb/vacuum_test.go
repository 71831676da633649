package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestRewriteThatChangesNoRowHaltsNoLiveTable(t *testing.T) {
	m := migrate(t, setup{schema: onePartition + `
		CREATE TABLE widened (id int PRIMARY KEY, n int); INSERT INTO widened VALUES (1, 1), (2, 2);
		CREATE TABLE filled (LIKE widened INCLUDING ALL); INSERT INTO filled TABLE widened; ALTER TABLE filled ADD state text NOT NULL DEFAULT 'new';
		CREATE TABLE altered (LIKE widened INCLUDING ALL); INSERT INTO altered TABLE widened`})
	m.sql("ALTER TABLE widened ALTER n TYPE bigint")
	m.awaitSchema()
	m.cutover()
	m.betweenLooks(func() {
		m.asAdmin("ALTER TABLE widened ALTER n SET STATISTICS 5", "VACUUM FULL widened, filled",
			"ALTER TABLE altered ALTER n SET NOT NULL, ADD note text, ADD state text DEFAULT 'new'", "CLUSTER altered USING altered_pkey")
	})
	m.wantSettled()
	m.insert("altered", bson.M{"_id": 3, "n": 3})
	m.awaitTrue("count(*) = 3 FROM altered WHERE state = 'new'")

	// One that does change rows, and converts no column, is found by comparing.
	m.asAdmin("ALTER TABLE pay_0 SET UNLOGGED; UPDATE pay_0 SET n = -1; ALTER TABLE pay_0 SET LOGGED")
	m.cli.Refused("", "rollback")
	m.awaitMismatches("pay [1]")
	m.cli.Must("repair")
	m.rollback()
	m.wantRows("TABLE pay", "(1,0)")
}
