package realdb

import (
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestUniqueValuesThatAllMoveUpComeBack(t *testing.T) {
	const rows = 3000
	m := migrate(t, setup{schema: acct + "CREATE TABLE item (id bigint PRIMARY KEY, place int UNIQUE); INSERT INTO item SELECT g, g FROM generate_series(1, 3000) g"})
	m.cutover()
	m.cli.Ready()
	m.cli.Must("pause")
	var moves []mongo.WriteModel
	for id := rows; id > 0; id-- {
		moves = append(moves, mongo.NewUpdateOneModel().SetFilter(bson.M{"_id": id}).SetUpdate(bson.M{"$inc": bson.M{"place": 1}}))
	}
	m.did(m.app.Collection("item").BulkWrite(t.Context(), moves))
	m.set("acct", 1, bson.M{"bal": 1})
	m.cli.Must("resume")
	m.awaitTrue("count(*) = 3000 AND (SELECT sum(bal) = 1 FROM acct) FROM item WHERE place = id + 1")
	m.rollback()
}

func TestRowThatAnIndexOfTheTargetRefusesIsNamed(t *testing.T) {
	m := migrate(t, setup{schema: acct + "CREATE TABLE post (id int PRIMARY KEY, language text, body text, place jsonb)"})
	m.did(m.admin.Collection("post").Indexes().CreateMany(t.Context(), []mongo.IndexModel{{Keys: bson.M{"body": "text"}}, {Keys: bson.M{"place": "2dsphere"}}}))
	m.sql(`INSERT INTO post VALUES (1, 'en', 'a'), (2, 'ja', 'b'); INSERT INTO post VALUES (3, 'en', 'c', '{"type": "Point", "coordinates": [500, 500]}');
		UPDATE acct SET bal = 1`)
	m.awaitDocuments(1000, "acct", bson.M{"bal": 1})
	m.awaitMismatches("post [2]", "post [3]")
	m.sql("UPDATE post SET language = 'en', place = NULL")
	m.cutover()
	m.wantDocuments(3, "post", bson.M{"language": "en"})
}

// The documents are written past the validator, which refuses some of them.
func TestRowThatPostgresRefusesUnderAnOddCodeIsNamed(t *testing.T) {
	onEachVersion(t, func(t *testing.T, postgres pgtest.Options) {
		m := migrate(t, setup{postgres: postgres, schema: acct + `CREATE EXTENSION hstore;
			CREATE TABLE item (id int PRIMARY KEY, attrs hstore); CREATE TABLE tick (at timestamptz(0) PRIMARY KEY, n int)`})
		m.cutover()
		m.cli.Ready()
		m.cli.Must("pause")
		second := time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC)
		const ticks = 20
		for i := range ticks {
			m.forceInsert("tick", bson.M{"_id": second.Add(time.Duration(i+1) * time.Millisecond)})
		}
		m.forceInsert("item", bson.M{"_id": 1, "attrs": `{"colour": "red"}`}, bson.M{"_id": 2, "attrs": `"a"=>"b"`})
		m.did(m.app.Collection("acct").UpdateMany(t.Context(), bson.M{}, bson.M{"$set": bson.M{"bal": 1}}))
		m.cli.Must("resume")
		m.awaitTrue("sum(bal) = 1000 FROM acct")
		want := []string{"item [1]"}
		for range ticks {
			want = append(want, "tick [")
		}
		m.awaitMismatches(want...)
		m.did(m.app.Collection("tick").DeleteMany(t.Context(), bson.M{}))
		m.set("item", 1, bson.M{"attrs": `"colour"=>"red"`})
		m.rollback()
		m.wantRows("SELECT count(*) FROM item", "(2)")
	})
}

// The codes are those of a fault in a table's setup, and only these rows meet them.
func TestRowThatATypeRefusesUnderACodeOfTheSetupIsNamed(t *testing.T) {
	m := migrate(t, setup{schema: acct + `CREATE EXTENSION ltree; CREATE TABLE node (id int PRIMARY KEY, path ltree, query jsonpath);
		INSERT INTO node VALUES (3, 'top', NULL)`})
	m.cutover()
	m.insert("node", bson.M{"_id": 1, "path": strings.Repeat("a", 1001)}, bson.M{"_id": 2, "path": "top"})
	m.set("node", 3, bson.M{"query": `$?(@ like_regex "a" flag "x")`})
	m.set("acct", 1, bson.M{"bal": 7})
	m.awaitTrue("bal = 7 FROM acct WHERE id = 1")
	m.awaitMismatches("node [1]", "node [3]")
	m.set("node", 1, bson.M{"path": "top.a"})
	m.set("node", 3, bson.M{"query": nil})
	m.rollback()
	m.wantRows("SELECT id, path FROM node ORDER BY id", "(1,top.a) (2,top) (3,top)")
}
