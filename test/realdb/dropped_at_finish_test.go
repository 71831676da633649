package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestFinishRemovesTheFieldsOfDroppedColumns(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE acct (id int PRIMARY KEY, bal int CHECK (bal >= 0), pan text, seen timestamptz);
		INSERT INTO acct SELECT g, g, 'secret', '2020-01-01 00:00:00.000123Z' FROM generate_series(1, 4500) g`})
	m.cutover()
	m.followed(func() { m.sql("ALTER TABLE acct DROP pan, DROP seen") })
	m.wantDocuments(4500, "acct", bson.M{"pan": "secret"})
	m.awaitSchema()
	if output := m.cli.Must("finish", "--dry-run"); !strings.Contains(output, `["acct.pan" "acct.seen" "acct.seen__us"]`) {
		t.Errorf("a dry run does not name what would be removed: %s", output)
	}
	m.finishOnceFollowed()
	m.wantDocuments(4500, "acct", bson.M{"bal": bson.M{"$gt": 0}, "$expr": bson.M{"$eq": bson.A{bson.M{"$size": bson.M{"$objectToArray": "$$ROOT"}}, 2}}})
}
