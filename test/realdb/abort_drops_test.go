package realdb

import (
	"slices"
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

func TestAbortRecordsTheForeignWritesThatNoWorkerHasRead(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cli.Ready()
	m.killWorkers()
	m.did(m.admin.Collection("acct").InsertOne(t.Context(), bson.M{"_id": 5000, "bal": 1, "note": "only here"}))
	m.cli.Must("abort")
	if left := m.countInCopies(bson.M{}); left > 0 {
		t.Errorf("%d documents are left", left)
	}
	m.wantForeign("verify", 1, "only here")
}

func TestAbortRefusesOverMoreDriftThanIsOnRecord(t *testing.T) {
	m := migrate(t, setup{schema: acct, file: "max_mismatches: 10"})
	m.cli.Ready()
	m.unlogged("DELETE FROM acct WHERE id > 1")
	m.cli.Run("verify", "--full")
	m.awaitBlocker("max_mismatches")
	m.cli.Refused(`["source"]`, "abort")
	m.wantDocuments(1000, "acct", bson.M{})
	m.cli.Must("abort", "--accept-loss", "source")
	m.start()
	m.cutover()
}

func TestAbortDropsNoLastCopyOfATableThatIsGone(t *testing.T) {
	m := migrate(t, setup{schema: acct + `CREATE TABLE fee (id int PRIMARY KEY, note text); INSERT INTO fee VALUES (1, 'only here');
		CREATE TABLE scan (id int PRIMARY KEY, body text); INSERT INTO scan SELECT g, repeat('x', 1 << 20) FROM generate_series(1, 34) g`})
	m.cli.Ready()
	m.cli.Must("pause")
	m.sql("DROP TABLE fee, scan; ALTER TABLE acct DROP CONSTRAINT acct_pkey")
	m.cli.Refused(`["scan"]`, "abort")
	m.wantDocuments(34, "scan", bson.M{})
	m.cli.Must("abort", "--accept-loss", "scan")
	if kept := slices.Compact(m.kept()); !slices.Equal(kept, []string{`target fee {"id":1,"note":"only here"}`}) {
		t.Errorf("kept %.300q", kept)
	}
	m.sql("ALTER TABLE acct ADD PRIMARY KEY (id)")
	m.start()
	m.cutover()
}

// The record that knew of the stranded write is lost.
func TestAbortUnderARecordThatIsBehindKeepsTheCopy(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.cli.Ready()
	putBack := m.keepControlDisks()
	m.cli.Ready()
	m.killWorkers()
	m.set("acct", 1, bson.M{"bal": -77})
	m.killTarget()
	m.rollBackWithoutTarget()
	m.restartMongo(m.mongo.Sets[0])
	m.cli.AwaitStatus("tidemark stranded")
	putBack()
	m.awaitBlocker("by which the source is live")
	m.cli.Must("abort")
	if left := m.countInCopies(bson.M{"bal": -77}); left != 1 {
		t.Errorf("%d documents have the stranded write", left)
	}
}

func TestApplicationCannotReadACopyThatAnAbortHasKept(t *testing.T) {
	m := migrate(t, setup{gated: true, schema: acct})
	m.cli.Ready()
	m.abortWithoutTarget()
	m.restartMongo(m.mongo.Sets[0])
	m.awaitHistory("cleaned up the target")
	names, err := m.admin.ListCollectionNames(t.Context(), bson.M{"type": "collection", "name": bson.M{"$regex": "acct"}})
	m.ok(err)
	if len(names) != 1 {
		t.Fatalf("the copies are %q", names)
	}
	m.wantDocuments(1000, names[0], bson.M{})
	if _, err := m.app.Collection(names[0]).CountDocuments(t.Context(), bson.M{}); err == nil || !strings.Contains(err.Error(), "Unauthorized") {
		t.Errorf("a read of the copy gave %v", err)
	}
}

func TestAbortKeepsARowThatTheSourceLostUnnoticed(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cli.Ready()
	m.cli.Must("pause") // no sweep runs
	m.unlogged("DELETE FROM acct WHERE id = 1; UPDATE acct SET bal = -1 WHERE id = 2")
	m.cli.Must("abort")
	if kept := m.kept(); !slices.Equal(kept, []string{`target acct {"id":1,"bal":0,"note":"x"}`, `target acct {"id":2,"bal":0,"note":"x"}`}) {
		t.Errorf("kept %.300q", kept)
	}
	if left := m.countInCopies(bson.M{}); left > 0 {
		t.Errorf("%d documents are left", left)
	}
}

func TestCopyThatIsTooLargeToCompareOutlastsAbortsAndStarts(t *testing.T) {
	m := migrate(t, setup{schema: acct + "UPDATE acct SET note = repeat('x', 1 << 20) WHERE id > 935"})
	m.cli.Ready()
	m.cli.Must("pause")
	m.unlogged("DELETE FROM acct WHERE id = 1")
	if output := m.cli.Must("abort"); !strings.Contains(output, "copy is kept") {
		t.Errorf("abort printed: %s", output)
	}
	m.sql("UPDATE acct SET note = 'x'")
	if output := m.cli.Must("check", "-f", m.file()); !strings.Contains(output, "a copy that an abort has kept") {
		t.Errorf("check printed: %s", output)
	}
	m.start()
	m.cli.Ready()
	m.cli.Must("abort")
	if left, lost := m.countInCopies(bson.M{}), m.countInCopies(bson.M{"_id": 1}); left != 1000 || lost != 1 {
		t.Errorf("%d documents are left, and %d of the lost row; want the first copy alone", left, lost)
	}
}
