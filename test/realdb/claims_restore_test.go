package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// This is how mongorestore 100.11 brings a document back.
func TestDumpedDocumentWithClaimsComesBackByAPlainInsert(t *testing.T) {
	m := migrate(t, setup{mongo: sharded, file: "mapping: {users: {claims: true}}", schema: `
		CREATE TABLE users (id bigint PRIMARY KEY, mail text NOT NULL UNIQUE);
		CREATE TABLE plain (id bigint PRIMARY KEY, mail text NOT NULL);
		INSERT INTO users VALUES (1, 'ann@example.com');
		INSERT INTO plain TABLE users;`})
	m.cutover()
	m.settle()
	m.cli.Must("finish")
	restore := func(collection string) error {
		dumped := m.find(collection, bson.M{})[0]
		m.did(m.admin.Collection(collection).DeleteOne(t.Context(), bson.M{"_id": 1}))
		_, err := m.admin.Collection(collection).InsertOne(t.Context(), dumped)
		return err
	}
	m.ok(restore("plain"))
	knownbug.Expect(t, "a document with claims does not come back by a plain insert", "failed validation", restore("users"))
}
