package realdb

import (
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
)

func TestIndexThatChangedSinceAnAbortIsBuiltAnew(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE pay (id int PRIMARY KEY, acct int, n int); CREATE INDEX lookup ON pay (acct); INSERT INTO pay VALUES (1, 1, 1)"})
	m.cli.Ready()
	m.cli.Must("abort")
	m.did(m.admin.Collection("pay").Indexes().CreateOne(t.Context(), mongo.IndexModel{Keys: bson.M{"n": 1}}))
	m.sql("DROP INDEX lookup; CREATE INDEX lookup ON pay (acct, n)")
	m.start()
	m.cutover()
	if keys := slices.Sorted(slices.Values(m.indexKeys("pay"))); !slices.Equal(keys, []string{"_id", "acct n", "n"}) {
		t.Fatalf("the indexes are %q, want the new one and the operator's", keys)
	}
}
