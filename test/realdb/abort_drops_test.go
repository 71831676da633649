package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestAbortKeepsTheRowsThatDifferAndDropsTheCopy(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cli.Ready()
	m.did(m.admin.Collection("acct").UpdateByID(t.Context(), 7, bson.M{"$set": bson.M{"note": "only here"}}))
	m.awaitMismatches("acct [7]")
	m.cli.Must("abort")
	if left := m.countInCopies(bson.M{}); left > 0 {
		t.Errorf("%d documents are left", left)
	}
	if kept := m.cli.Must("kept"); !strings.Contains(kept, "only here") {
		t.Errorf("the kept rows are %s", kept)
	}
	m.start()
	m.cutover()
}

func TestAbortDropsNoCopyOfWhatTheSourceHasLost(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cli.Ready()
	putBack := m.keepPostgres()
	m.sql("UPDATE acct SET bal = -77 WHERE id = 1")
	m.awaitDocuments(1, "acct", bson.M{"bal": -77})
	m.settle()
	putBack()
	m.cli.Refused("--accept-loss", "abort")
	m.wantDocuments(1, "acct", bson.M{"bal": -77})
	m.cli.Must("abort", "--accept-loss", "source")
	if left := m.countInCopies(bson.M{}); left > 0 {
		t.Errorf("%d documents are left", left)
	}
	m.start()
	m.cutover()
}
