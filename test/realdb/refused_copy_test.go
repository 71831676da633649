package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestRowThatAShardRefusesInTheCopyIsNamedAndTheRestGoOn(t *testing.T) {
	m := prepare(t, setup{mongo: mongotest.Options{Shards: 2}, schema: `
		CREATE TABLE post (id int PRIMARY KEY, language text, body text);
		INSERT INTO post SELECT g, CASE g WHEN 77 THEN 'ja' ELSE 'en' END, 'hello' FROM generate_series(1, 200) g`})
	m.did(m.admin.Collection("post").Indexes().CreateOne(t.Context(), mongo.IndexModel{Keys: bson.M{"body": "text"}}))
	m.start()
	m.awaitBlocker(`key [77] of table "post"`)
	m.awaitDocuments(199, "post", bson.M{"body": "hello"})
	m.sql("UPDATE post SET language = 'en' WHERE id = 77")
	m.prove()
}
