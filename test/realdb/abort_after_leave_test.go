package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestEmptyCollectionOfATableThatLeftAnAbortedMigrationBlocksNoCutover(t *testing.T) {
	m := prepare(t, setup{schema: acct + "; CREATE TABLE early (id int PRIMARY KEY); CREATE TABLE late (id int PRIMARY KEY)"})
	m.startFromInit()
	m.settle()
	m.cli.Must("leave", "early")
	m.cutover()
	m.rollback()
	m.cli.Must("leave", "late")
	m.cli.Must("abort")
	m.sql("DROP TABLE early, late")
	m.startFromInit()
	m.cutover()
	m.rollback()
	m.did(m.admin.Collection("early").InsertOne(t.Context(), bson.M{"_id": 1}))
	m.awaitBlocker("waive shared_database")
}
