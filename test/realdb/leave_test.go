package realdb

import (
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// giveBack takes tables out of a migration whose target is live.
func (m *migration) giveBack(tables ...string) {
	m.Helper()
	m.cli.Run("rollback", "--dry-run")
	m.settle()
	m.cli.Must(append([]string{"leave"}, tables...)...)
}

func TestTablesLeaveARunningMigration(t *testing.T) {
	m := migrate(t, setup{schema: acct + `
		CREATE TABLE early (id int PRIMARY KEY); CREATE TABLE versions (id int PRIMARY KEY); CREATE TABLE notes (id int PRIMARY KEY, acct bigint REFERENCES acct);
		INSERT INTO early VALUES (1); INSERT INTO versions VALUES (1)`})
	m.cli.Refused("foreign key", "leave", "notes")
	m.cli.Must("leave", "early")
	m.wantDocuments(0, "early", bson.M{})
	m.cutover()
	m.sql("INSERT INTO early VALUES (2)")

	m.insert("versions", bson.M{"_id": 2})
	m.giveBack("versions")
	m.awaitOpenOnSource("INSERT INTO versions VALUES (3)")
	m.wantRows("SELECT sum(id) FROM versions", "(6)")

	// Of two tables that come and go, the one with no documents leaves as it came.
	m.sql("CREATE TABLE scratch (id int PRIMARY KEY); CREATE TABLE used (id int PRIMARY KEY)")
	clitest.Eventually(t, "the tables to join", func() bool { return len(m.cli.Status().Tables) == 4 })
	m.cli.Ready()
	m.insert("used", bson.M{"_id": 1})
	m.sql("DROP TABLE scratch, used")
	m.awaitHalt("used")
	m.cli.Refused("tidemark leave used", "recopy", "used")
	m.cli.Must("leave", "used")
	m.rollback()
	m.cli.Must("verify", "--full")

	m.cli.Must("abort")
	m.insert("used", bson.M{"_id": 2})
	m.wantDocuments(2, "used", bson.M{})
	m.wantYielded("versions")
	kept, err := m.admin.ListCollectionNames(t.Context(), bson.M{"name": bson.M{"$regex": "^_tidemark_kept.versions"}})
	if m.ok(err); len(kept) != 1 {
		t.Fatalf("the kept collections are %q", kept)
	}
	m.wantDocuments(2, kept[0], bson.M{})
}

func TestTableThatLeavesAfterACutoverIsReadyForUse(t *testing.T) {
	m := migrate(t, setup{schema: acct + `
		CREATE TABLE near (id serial PRIMARY KEY); CREATE TABLE far (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
		CREATE TABLE cached (id bigint GENERATED ALWAYS AS IDENTITY (CACHE 20) PRIMARY KEY); CREATE TABLE stays (id serial PRIMARY KEY)`})
	m.cutover()
	for collection, id := range map[string]int{"near": 1, "far": 50_000, "cached": 3, "stays": 7} {
		m.insert(collection, bson.M{"_id": id})
	}
	m.giveBack("near", "far", "cached")
	m.sql("INSERT INTO near DEFAULT VALUES; INSERT INTO far DEFAULT VALUES; INSERT INTO cached DEFAULT VALUES")
	m.wantRows("SELECT (SELECT max(id) FROM near), (SELECT max(id) FROM far), (SELECT max(id) > 3 FROM cached)", "(2,50001,t)")

	m.rollback()
	m.sql("INSERT INTO stays DEFAULT VALUES")
	m.wantRows("SELECT max(id) FROM stays", "(8)")
}

func TestFinishLeavesNothingOnTheCollectionOfATableThatHasLeft(t *testing.T) {
	m := migrate(t, setup{schema: acct + "CREATE TABLE versions (id int PRIMARY KEY); CREATE TABLE dropped (id int PRIMARY KEY)"})
	m.cutover()
	m.giveBack("versions")
	m.insert("dropped", bson.M{"_id": 1})
	m.sql("DROP TABLE dropped")
	m.awaitHalt("dropped")
	m.cli.Must("leave", "dropped")
	m.cli.Must("finish")
	m.wantYielded("versions")
	m.insert("dropped", bson.M{"_id": "any", "field": 1})
	images, err := m.app.ListCollectionNames(t.Context(), bson.M{"options.changeStreamPreAndPostImages.enabled": true})
	if m.ok(err); len(images) > 0 {
		t.Errorf("post-images are still on for %q", images)
	}
}

func TestLeaveKeepsTheRowsThatOnlyTheCopyHas(t *testing.T) {
	m := migrate(t, setup{schema: acct + `
		CREATE TABLE damaged (id int PRIMARY KEY); CREATE TABLE remade (id int PRIMARY KEY); INSERT INTO damaged VALUES (1), (2); INSERT INTO remade VALUES (3)`})
	m.unlogged("DELETE FROM damaged WHERE id = 1")
	m.cli.Refused("1 mismatched key", "verify", "--full")
	m.sql("DROP TABLE remade; CREATE TABLE remade (id int PRIMARY KEY)")
	m.awaitHalt("remade")
	m.cli.Must("leave", "damaged", "remade")
	if got, want := slices.Sorted(slices.Values(m.kept())), []string{`target damaged {"id":1}`, `target remade {"id":3}`}; !slices.Equal(got, want) {
		t.Errorf("kept %q, want %q", got, want)
	}
}
