package realdb

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// stagedTable has a thousand rows with long values, and statistics that make it large.
func stagedTable(name string) string {
	return fmt.Sprintf(`
		CREATE TABLE %[1]s (id bigint PRIMARY KEY, old text, bal bigint, note text) WITH (autovacuum_enabled = off);
		CREATE INDEX ON %[1]s (bal);
		ALTER TABLE %[1]s ALTER note SET STORAGE EXTERNAL;
		INSERT INTO %[1]s SELECT g, '%[1]s', 0, repeat(g || 'z', 3000) FROM generate_series(1, 1000) g;`, name)
}

// startStaged starts a copy that does not end before it is unthrottled, and waits until it has loaded some rows of the first table under another name.
func (m *migration) startStaged(tables ...string) {
	m.Helper()
	for _, table := range tables {
		m.asAdmin(fmt.Sprintf("UPDATE pg_class SET reltuples = 1e8, relpages = 10 WHERE oid = '%s'::regclass", table))
	}
	m.start()
	m.awaitCopying()
	staging := m.collectionsLike("staged")
	if len(staging) != len(tables) {
		m.Fatalf("the staging collections are %q", staging)
	}
	clitest.Eventually(m, "staged rows", func() bool {
		return slices.ContainsFunc(staging, func(name string) bool { return m.count(name, bson.M{"old": tables[0]}) > 0 })
	})
}

func (m *migration) collectionsLike(kind string) []string {
	names, err := m.admin.ListCollectionNames(m.Context(), bson.M{"name": bson.M{"$regex": `^_tidemark\.` + kind}})
	m.ok(err)
	return names
}

func TestStagedCopyOutlastsWritesKillsAndChanges(t *testing.T) {
	m := prepare(t, setup{mongo: sharded, file: "max_rate: 50kB\n", schema: stagedTable("pay") + stagedTable("acct") + stagedTable("emptied") + stagedTable("leaver")})
	m.startStaged("pay", "acct", "emptied", "leaver")
	// The log leaves out the long value. Rows move between ranges that have been read and those that have not.
	m.sql("UPDATE pay SET bal = id WHERE id % 2 = 0; UPDATE pay SET id = -id WHERE id > 950; UPDATE pay SET id = id + 2000 WHERE id BETWEEN 1 AND 9; DELETE FROM pay WHERE id % 50 = 11")
	// The sweep that follows a change of columns mends rows, and would hide a lost note. So that has a table of its own.
	stop := m.keepWriting("UPDATE acct SET bal = # WHERE id = # % 1000",
		"UPDATE pay SET bal = # WHERE id IN (20, # * 7 % 1000)", "UPDATE pay SET id = -id WHERE abs(id) = 10 + # * 13 % 900",
		"DELETE FROM pay WHERE id = 3000 + (# + 10) % 20", "INSERT INTO pay (id, note) VALUES (3000 + # % 20, repeat('#', 4000))")
	clitest.Eventually(t, "notes", func() bool { return m.count(m.collectionsLike("notes")[0], bson.M{}) > 0 })
	m.followed(func() { m.sql("ALTER TABLE acct DROP old, ADD tier int NOT NULL DEFAULT 3") })
	m.cli.Must("leave", "leaver")
	m.leftOut = append(m.leftOut, "leaver")
	m.sql("UPDATE emptied SET bal = 1; TRUNCATE emptied; INSERT INTO emptied (id) VALUES (5), (5000)")
	for _, role := range []node.Role{node.Worker, node.Control} {
		for _, n := range m.cli.Role(role) {
			m.ok(n.Kill())
			m.ok(n.Start())
		}
	}
	clitest.Eventually(t, "a leader", func() bool { _, code := m.cli.Run("throttle", "--max-rate", "0"); return code == 0 })
	m.settle()
	stop()
	m.cli.Must("verify", "--full")
	if left := m.collectionsLike("staged"); len(left) > 0 {
		t.Fatalf("the copy has left %q", left)
	}
	m.wantDocuments(2, "emptied", bson.M{})
	m.prove()
}

func TestStagedCopyIsAbortedAndThenMadeOnAReplicaSet(t *testing.T) {
	m := prepare(t, setup{file: "max_rate: 50kB\n", schema: stagedTable("acct") + "CREATE UNIQUE INDEX ON acct (bal) WHERE bal > 0; UPDATE acct SET bal = id"})
	m.startStaged("acct")
	// The source loses values that only the staging collection still has.
	m.cli.Must("pause")
	m.sql("UPDATE acct SET old = 'new'")
	m.cli.Must("abort")
	if kept := m.cli.Must("kept"); !strings.Contains(kept, `"old":"acct"`) {
		t.Fatalf("the abort has kept %.300s", kept)
	}
	if left := m.collectionsLike("staged"); len(left) > 0 {
		t.Fatalf("the abort has left %q", left)
	}
	m.sql("UPDATE acct SET old = 'acct'")
	m.startStaged("acct")
	// Loaded rows go on holding the values that later ones have taken.
	m.sql("UPDATE acct SET bal = -bal; UPDATE acct SET bal = 1001 + bal; DELETE FROM acct WHERE id % 10 = 0")
	m.unthrottle()
	m.settle()
	m.wantNoCopyAgain()
	m.prove()
}

func TestLiveTargetThatIsRestoredToItsStagedCopyIsReplayedAfterARollback(t *testing.T) {
	m := prepare(t, setup{file: "max_rate: 50kB\n", schema: stagedTable("acct")})
	m.startStaged("acct")
	putBack := m.keepMongo(m.mongo.Sets[0])
	m.unthrottle()
	m.cutover()
	putBack()
	m.awaitBlocker(liveLoss)
	m.cli.Must("recopy", "--accept-loss", "target")
	m.rollback()
	m.sql("INSERT INTO acct (id, old, note) SELECT g, 'later', repeat('z', 4000) FROM generate_series(2001, 2003) g")
	m.sql("UPDATE acct SET bal = 7 WHERE id = 2001; DELETE FROM acct WHERE id = 2002")
	m.awaitDocuments(1, "acct", bson.M{"bal": 7})
	m.cutover()
	m.wantDocuments(2, "acct", bson.M{})
}

func TestZoneThatRefusesAStagedTableHasAWayOn(t *testing.T) {
	m := haltedByZone(t)
	m.cli.Must("recopy", "acct")
	m.cutover()
	m.wantDocuments(1000, "acct", bson.M{"old": "acct"})
	m.wantShelved("kept")
}

func TestZoneThatRefusesAStagedTableLosesNoRowToAnAbort(t *testing.T) {
	m := haltedByZone(t)
	if said := m.cli.Must("abort"); !strings.Contains(said, "Its copy is kept") {
		t.Fatalf("the abort says %s", said)
	}
	m.wantShelved("aborted")
	m.start()
	m.unthrottle()
	m.cutover()
	m.wantShelved("aborted")
}

// wantShelved wants every row that was loaded of acct on a shelf.
func (m *migration) wantShelved(shelf string) {
	m.Helper()
	names, err := m.admin.ListCollectionNames(m.Context(), bson.M{"name": bson.M{"$regex": `^_tidemark_` + shelf + `\.acct\.`}})
	m.ok(err)
	if !slices.ContainsFunc(names, func(name string) bool { return m.count(name, bson.M{"old": "acct"}) == 1000 }) {
		m.Fatalf("none of %q has the rows that were loaded", names)
	}
}

// haltedByZone returns a migration that has loaded all of acct, and cannot give it its name.
func haltedByZone(t *testing.T) *migration {
	m := prepare(t, setup{mongo: sharded, file: "max_rate: 50kB\n", schema: stagedTable("acct")})
	m.startStaged("acct")
	admin, zone := m.mongo.Admin.Database("admin"), m.mongo.Sets[0].Name
	m.ok(admin.RunCommand(t.Context(), bson.D{{Key: "addShardToZone", Value: zone}, {Key: "zone", Value: zone}}).Err())
	m.ok(admin.RunCommand(t.Context(), bson.D{
		{Key: "updateZoneKeyRange", Value: m.target.Name + ".acct"},
		{Key: "min", Value: bson.M{"_id": bson.MinKey{}}}, {Key: "max", Value: bson.M{"_id": int64(-1 << 62)}}, {Key: "zone", Value: zone},
	}).Err())
	m.unthrottle()
	m.awaitBlocker("tidemark recopy acct")
	return m
}
