package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestTableThatIsHaltedAsUnfitGivesOutNoKeyOfADeletedRow(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE pay (id serial PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY)"})
	m.cutover()
	m.killWorkers()
	m.sql("ALTER TABLE pay REPLICA IDENTITY NOTHING")
	m.awaitHalt("pay")
	m.startWorkers()
	m.insert("pay", bson.M{"_id": 7})
	m.remove("pay", 7)
	m.insert("other", bson.M{"_id": 1})
	m.awaitTrue("EXISTS (SELECT FROM other)")
	m.awaitLanesOnSource() // no worker meets that deletion anew
	m.sql("ALTER TABLE pay REPLICA IDENTITY DEFAULT")
	m.cli.Must("recopy", "pay")
	m.awaitSchema()
	m.rollback()
	m.wantRows("SELECT nextval('pay_id_seq')", "(8)")
}
