package realdb

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestRecopyOverADroppedCollectionHasToBeAcceptedByName(t *testing.T) {
	m := migrate(t, setup{schema: acct + "CREATE TABLE fee (id int PRIMARY KEY); INSERT INTO fee VALUES (1);"})
	m.cutover()
	m.ok(m.admin.Collection("acct").Drop(t.Context()))
	m.insert("acct", bson.M{"_id": int64(5000), "bal": int64(1), "note": "later"})
	m.awaitBlocker("truncated or dropped")
	m.cli.Refused(`["acct"]`, "recopy", "acct")
	m.cli.Refused(`["acct"]`, "recopy", "--accept-loss", "fee", "--accept-loss", "source")

	m.cli.Must("pause")
	m.killWorkers() // one that has yet to hear of the pause would read of the drop
	m.ok(m.admin.Collection("fee").Drop(t.Context()))
	m.cli.Refused(`table "fee" is empty on the target`, "recopy", "--accept-loss", "acct")
	m.wantRows("SELECT count(*) FROM fee", "(1)")
	m.cli.Must("recopy", "--accept-loss", "acct", "--accept-loss", "fee")
	m.startWorkers()
	m.cli.Must("resume")
	m.rollback()
	m.wantRows("SELECT id FROM acct", "(5000)")
}

func TestRecopyKeepsTheRowsThatAreKnownToDiffer(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.unlogged("DELETE FROM acct WHERE id = 1")
	m.cli.Refused("1 mismatched key", "verify", "--full")
	m.cli.Must("recopy")
	m.cli.Ready()
	if got := m.kept(); !slices.Equal(got, []string{`target acct {"id":1,"bal":0,"note":"x"}`}) {
		t.Errorf("kept %q", got)
	}
}

func TestRecopyLooksForALossThatHasYetToHaltTheMigration(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	putBack := m.keepPostgres()
	m.sql("UPDATE acct SET bal = 7 WHERE id = 1")
	m.awaitDocuments(1, "acct", bson.M{"bal": 7})
	m.cli.Must("pause")
	putBack()
	m.cli.Refused(`["source"]`, "recopy")
	m.wantDocuments(1, "acct", bson.M{"bal": 7})
}

func TestRecopyOfALargeTableThatWasMadeAgainHasToBeAcceptedByName(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE scan (id int PRIMARY KEY, body text); INSERT INTO scan SELECT g, repeat('x', 1 << 20) FROM generate_series(1, 34) g"})
	m.sql("DROP TABLE scan; CREATE TABLE scan (id int PRIMARY KEY, body text)")
	m.awaitHalt("scan")
	m.cli.Refused(`["scan"]`, "recopy", "scan")
	m.wantDocuments(34, "scan", bson.M{})
	m.cli.Must("recopy", "scan", "--accept-loss", "scan")
	m.cutover()
}

func (m *migration) wantKeptInAnyOrder(want ...string) {
	m.Helper()
	if got := slices.Sorted(slices.Values(m.kept())); !slices.Equal(got, want) {
		m.Errorf("kept %q, want %q", got, want)
	}
}

func TestRecopyKeepsARowThatTheLiveSideLostUnnoticed(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cli.Must("pause") // no sweep runs
	m.unlogged("DELETE FROM acct WHERE id = 1")
	m.unlogged("UPDATE acct SET bal = 9 WHERE id = 2")
	m.cli.Must("recopy")
	m.cli.Must("recopy") // it takes over what the first had yet to do
	m.cli.Must("resume")
	m.cli.Ready()
	m.wantDocuments(0, "acct", bson.M{"_id": 1})
	m.wantKeptInAnyOrder(`target acct {"id":1,"bal":0,"note":"x"}`, `target acct {"id":2,"bal":0,"note":"x"}`)
}

func TestRecopyOfAChangedTableKeepsOnlyTheRowsThatAreGone(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.sql("ALTER TABLE acct ALTER note TYPE bytea USING 'new'")
	m.awaitHalt("acct")
	m.unlogged("DELETE FROM acct WHERE id = 1")
	m.cli.Must("recopy", "acct")
	m.cli.Ready()
	if got := m.kept(); len(got) != 1 || !strings.Contains(got[0], `"note":"x"`) {
		t.Errorf("kept %q", got)
	}
}

func TestRecopyAfterACutoverKeepsTheRowsThatItOverwrites(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	m.killWorkers() // the recopy passes over these changes, as over damage
	m.did(m.admin.Collection("acct").DeleteOne(t.Context(), bson.M{"_id": 1}))
	m.set("acct", 2, bson.M{"bal": 9})
	m.cli.Must("recopy", "acct")
	m.startWorkers()
	m.rollback()
	m.wantRows("SELECT id, bal FROM acct WHERE id < 3", "(2,9)")
	m.wantKeptInAnyOrder(`source acct {"id":1,"bal":0,"note":"x"}`, `source acct {"id":2,"bal":0,"note":"x"}`)
}

func TestRecopyThatAcceptsALossKeepsNothingMore(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cli.Must("pause")
	m.unlogged("DELETE FROM acct WHERE id = 1")
	m.cli.Must("recopy")
	m.cli.Must("recopy", "acct", "--accept-loss", "acct")
	m.cli.Must("resume")
	m.cutover()
	m.wantKeptInAnyOrder()
}

func TestRecopyDeletesNoExcludedValueUnasked(t *testing.T) {
	m := migrate(t, setup{schema: acct, file: "mapping: {acct: {columns: {note: {exclude: true}}}}"})
	m.cutover()
	m.killWorkers() // no sweep finds the rows, and replay never reads the deletion
	m.remove("acct", 1)
	m.unlogged("INSERT INTO acct VALUES (3000, 7, 'only here'), (3001, 8, 'given up')")
	m.cli.Must("recopy")
	m.startWorkers()
	awaitStop := func(key string) {
		t.Helper()
		clitest.Eventually(t, "recopy to stop at "+key, func() bool {
			if m.text("SELECT count(*) FROM acct WHERE id >= 3000") != "(2)" {
				t.Fatalf("it has deleted an excluded value, and kept %q", m.kept())
			}
			return strings.Contains(strings.Join(m.cli.Status().Blockers, "\n"), "such as "+key)
		})
	}
	awaitStop("[3000]")
	m.insert("acct", bson.M{"_id": int64(3000), "bal": int64(7)})
	awaitStop("[3001]")
	m.cli.Must("recopy", "acct", "--accept-loss", "acct")
	m.rollback()
	m.wantRows("SELECT id, bal FROM acct WHERE id = 1 OR id >= 3000", "(3000,7)")
}

func TestRecopyTakesTheApplicationsDeletionsOfRowsWithExcludedValues(t *testing.T) {
	m := migrateLogins(t)
	m.killWorkers()
	m.remove("login", 1)
	m.cli.Must("recopy", "login")
	m.startWorkers()
	m.rollback()
	m.wantRows("TABLE login", "(2,2,kept)")
}

func TestRowsOfAnUnfinishedCopyAreComparedBeforeTheyGo(t *testing.T) {
	const direct = `
		CREATE TABLE %[1]s (id bigint PRIMARY KEY, bal bigint, note text);
		ALTER TABLE %[1]s ALTER note SET STORAGE EXTERNAL;
		INSERT INTO %[1]s SELECT g, 0, repeat('z', 9000) FROM generate_series(1, 1000) g;`
	m := prepare(t, setup{file: "max_rate: 200kB\n", schema: stagedTable("staged") + stagedTable("staged_leaver") + fmt.Sprintf(direct, "direct") + fmt.Sprintf(direct, "direct_leaver")})
	m.startStaged("staged", "staged_leaver")
	var want []string
	for _, table := range []string{"direct", "direct_leaver", "staged", "staged_leaver"} {
		var loaded []bson.Raw
		clitest.Eventually(t, "three rows of "+table, func() bool {
			if loaded = m.find(table, bson.M{}); strings.HasPrefix(table, "staged") {
				for _, staging := range m.collectionsLike("staged") {
					loaded = append(loaded, m.find(staging, bson.M{"old": table})...)
				}
			}
			return len(loaded) >= 3
		})
		id := func(i int) int64 { return loaded[i].Lookup("_id").Int64() }
		// Nothing is kept of what the application changes, whether it has been loaded or not.
		m.sql(fmt.Sprintf("DELETE FROM %[1]s WHERE id = %d; UPDATE %[1]s SET bal = 1 WHERE id NOT IN (%[3]d, %d) AND id NOT BETWEEN 10 AND 990", table, id(0), id(1), id(2)))
		m.unlogged(fmt.Sprintf("DELETE FROM %[1]s WHERE id = %d; UPDATE %[1]s SET bal = 9 WHERE id = %[3]d", table, id(1), id(2)))
		want = append(want, fmt.Sprintf(`target %s {"id":%d`, table, id(1)), fmt.Sprintf(`target %s {"id":%d`, table, id(2)))
	}
	m.cli.Must("leave", "direct_leaver", "staged_leaver")
	m.leftOut = append(m.leftOut, "direct_leaver", "staged_leaver")
	m.cli.Must("recopy", "direct", "staged")
	m.unthrottle()
	m.settle()
	var got []string
	for _, row := range m.kept() {
		key, _, _ := strings.Cut(row, ",")
		got = append(got, key)
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		t.Errorf("kept %d rows, %.400s, want %s", len(got), strings.Join(got, " "), want)
	}
	m.prove()
}
