package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestTableThatIsMadeAgainLeavesTheTargetItsCopy(t *testing.T) {
	m := migrate(t, setup{schema: acct + "CREATE TABLE fee (id int PRIMARY KEY, n int); INSERT INTO fee VALUES (1, 1)"})
	m.sql(`DROP TABLE acct; CREATE TABLE acct (id bigint PRIMARY KEY, bal bigint, note text); INSERT INTO acct VALUES (2000, 0, 'x');
		ALTER TABLE fee ALTER n TYPE int USING n + 1`)
	m.awaitHalt("acct")
	m.awaitDocuments(1, "fee", bson.M{"n": 2}) // a rewrite halts nothing
	m.cli.Refused("only copy", "cutover")
	m.wantDocuments(1000, "acct", bson.M{"_id": bson.M{"$lte": 1000}})
	m.cli.Must("recopy", "acct")
	if kept := m.kept(); len(kept) != 1000 {
		t.Errorf("%d rows were kept", len(kept))
	}
	m.prove()
}

func TestMappingFollowsItsColumnThroughRenamesAndRewrites(t *testing.T) {
	var schema, mapping string
	for _, name := range []string{"a", "b", "c", "d", "late", "x"} {
		schema += fmt.Sprintf("CREATE TABLE %[1]s (id int PRIMARY KEY, %[1]s_n int, hash text); INSERT INTO %[1]s VALUES (1, 1, 'secret');", name)
		mapping += name + ": {columns: {hash: {exclude: true}}}, "
	}
	m := migrate(t, setup{
		schema: schema + `CREATE TABLE y (id int PRIMARY KEY, hash text);
			CREATE TABLE pay (id int PRIMARY KEY, memo text, n int); INSERT INTO pay VALUES (1, 'm', 1)`,
		file: "mapping: {" + mapping + "pay: {columns: {memo: {field: note}}}}",
	})
	const replace = "ALTER TABLE %[1]s RENAME hash TO legacy; ALTER TABLE %[1]s ADD hash text, ALTER %[1]s_n TYPE bigint;"
	m.sql(fmt.Sprintf(replace, "d") + `
		ALTER TABLE a RENAME a_n TO n; ALTER TABLE a RENAME TO a_new;
		ALTER TABLE b DROP b_n; ALTER TABLE b RENAME TO b_new;
		ALTER TABLE c RENAME hash TO digest; ALTER TABLE c RENAME TO c_new;
		ALTER TABLE x RENAME TO z; ALTER TABLE y RENAME TO x; ALTER TABLE z RENAME TO y;
		ALTER TABLE pay RENAME memo TO remark; ALTER TABLE pay ALTER n TYPE bigint`)
	for _, name := range []string{"a", "b", "c"} {
		m.awaitHalt(name)
		m.awaitDocuments(1, name+"_new", bson.M{})
	}
	m.cli.Refused("both names", "recopy", "x")
	m.cli.Must("recopy", "a", "b", "c", "x", "y")
	m.awaitSchema()
	m.cutover()
	for _, name := range []string{"a_new", "b_new", "c_new", "d", "y"} {
		if found := m.find(name, bson.M{}); len(found) != 1 || strings.Contains(fmt.Sprint(found), "secret") {
			t.Errorf("%s has %v", name, found)
		}
	}
	m.wantDocuments(1, "pay", bson.M{"note": "m"})

	m.asAdmin(fmt.Sprintf(replace, "late"))
	m.awaitHalt("late")
	m.cli.Must("recopy", "late")
	m.rollback()
	m.wantRows("SELECT legacy FROM late", "(secret)")
}
