package realdb

import (
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestIndexesWithReservedNamesAreBuiltAndDropped(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE acct (id int PRIMARY KEY, a int, b int, c int, d int); INSERT INTO acct VALUES (1, 1, 1, 1, 1);
		CREATE INDEX "_id_" ON acct (a); CREATE UNIQUE INDEX "*" ON acct (b); CREATE INDEX "c.unique0" ON acct (c); CREATE INDEX "_id_hashed" ON acct (d)`})
	want := func(fields ...string) {
		t.Helper()
		cursor, err := m.admin.Collection("acct").Indexes().List(t.Context())
		m.ok(err)
		var indexes []struct{ Key bson.D }
		m.ok(cursor.All(t.Context(), &indexes))
		var found []string
		for _, index := range indexes {
			found = append(found, index.Key[0].Key)
		}
		if slices.Sort(found); !slices.Equal(found, fields) {
			t.Errorf("the indexes are on %q, not %q", found, fields)
		}
	}
	m.cutover()
	want("_id", "a", "b", "b", "c", "d")
	m.followed(func() { m.sql(`DROP INDEX "_id_", "*"`) })
	m.finishOnceFollowed()
	want("_id", "c", "d")
}
