package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestCopyAfterARewriteKeepsARowThatTheLiveSideLostUnnoticed(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cli.Must("pause") // no sweep runs
	m.unlogged("DELETE FROM acct WHERE id = 1")
	m.sql("ALTER TABLE acct ADD token float8 DEFAULT random()")
	m.cli.Must("resume")
	m.awaitDocuments(999, "acct", bson.M{"token": bson.M{"$exists": true}})
	m.cli.Ready()
	m.wantDocuments(0, "acct", bson.M{"_id": 1})
	if kept := m.kept(); len(kept) != 1 {
		t.Fatalf("kept %v, want the row that is on neither side", kept)
	}

	m.sql("TRUNCATE acct")
	m.awaitDocuments(0, "acct", bson.M{})
	m.cli.Ready()
	if kept := m.kept(); len(kept) != 1 {
		t.Errorf("%d rows are kept, though the application has truncated all but one", len(kept))
	}
}
