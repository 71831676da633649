package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestBackupFromBeforeANewColumnKeepsItsExclusion(t *testing.T) {
	m := migrate(t, setup{
		schema: "CREATE TABLE acct (id int PRIMARY KEY, pan text, holder text); INSERT INTO acct VALUES (1, 'secret', 'h')",
		file:   "mapping: {acct: {columns: {pan: {exclude: true}}}}",
	})
	m.sql(`CREATE TABLE backup (LIKE acct INCLUDING ALL); INSERT INTO backup TABLE acct; ALTER TABLE acct ADD brand text;
		CREATE TABLE kitchen (id int PRIMARY KEY, pan text); INSERT INTO kitchen VALUES (1, 'iron')`)
	m.awaitDocuments(1, "backup", bson.M{})
	m.wantDocuments(0, "backup", bson.M{"pan": "secret"})
	m.awaitDocuments(1, "kitchen", bson.M{"pan": "iron"})
}
