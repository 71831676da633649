package realdb

import (
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func (m *migration) wantMismatches(want ...string) {
	m.Helper()
	if got := m.mismatches(); !slices.Equal(got, want) {
		m.Errorf("verify lists %q, not %q", got, want)
	}
}

func TestRollbackMendsOnlyTheGeneratedColumns(t *testing.T) {
	m := migrate(t, setup{schema: acct + "ALTER TABLE acct ADD twice bigint GENERATED ALWAYS AS (bal * 2 / 1) STORED;"})
	m.cutover()
	m.set("acct", 3, bson.M{"bal": 21})
	m.cli.Must("verify")
	m.unlogged("DELETE FROM acct WHERE id = 1; UPDATE acct SET bal = -1 WHERE id = 2")
	m.cli.Must("rollback")
	m.wantMismatches("acct [1] extra: ", "acct [2] different: ")
	m.wantDocuments(2, "acct", bson.M{"_id": bson.M{"$lte": 2}, "bal": 0})
	m.wantDocuments(1, "acct", bson.M{"_id": 3, "twice": 42})
}

func TestRollbackMendsGeneratedColumnsBesideANewColumn(t *testing.T) {
	m := migrate(t, setup{schema: acct + "ALTER TABLE acct ADD twice bigint GENERATED ALWAYS AS (bal * 2 / 1) STORED;"})
	m.cutover()
	m.sql("ALTER TABLE acct ADD tier int NOT NULL DEFAULT 5")
	m.awaitSchema()
	m.did(m.app.Collection("acct").UpdateMany(t.Context(), bson.M{}, bson.M{"$set": bson.M{"bal": 21}}))
	m.rollback()
	// The change is followed at once, and so before the sweep that the rollback has queued can end.
	m.cli.Run("cutover", "--dry-run")
	m.awaitDocuments(1000, "acct", bson.M{"twice": 42, "tier": 5})
	m.wantSettled()
}

func TestChangeOfSchemaDestroysNoRowThatDiffers(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.unlogged("DELETE FROM acct WHERE id = 1; UPDATE acct SET bal = -1 WHERE id = 2")
	m.sql("ALTER TABLE acct ADD tier int DEFAULT 1")
	m.wantMismatches("acct [1] extra: ", "acct [2] different: ")
	m.wantDocuments(2, "acct", bson.M{"_id": bson.M{"$lte": 2}, "bal": 0})

	m.sql("ALTER TABLE acct ALTER tier TYPE int USING tier + 1")
	m.awaitDocuments(999, "acct", bson.M{"tier": 2})
	if got := m.kept(); !slices.Equal(got, []string{`target acct {"id":1,"bal":0,"note":"x","tier":1}`, `target acct {"id":2,"bal":0,"note":"x","tier":1}`}) {
		t.Errorf("before the new copy, it kept %q", got)
	}
}
