package realdb

import (
	"fmt"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestHaltedTableGivesOutNoKeyOfADeletedRow(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE fits (id serial PRIMARY KEY, n int); CREATE TABLE retyped (id serial PRIMARY KEY, n varchar(9));
		CREATE TABLE other (id int PRIMARY KEY)`})
	m.cutover()
	m.sql("ALTER TABLE fits ADD twice int GENERATED ALWAYS AS (n * 2) STORED; ALTER TABLE retyped ALTER n TYPE text USING n || ''")
	tables := []string{"fits", "retyped"}
	for _, table := range tables {
		m.awaitHalt(table)
	}
	m.killWorkers() // so that none still replays those tables
	m.startWorkers()
	for _, table := range tables {
		m.insert(table, bson.M{"_id": 7})
		m.remove(table, 7)
	}
	m.insert("other", bson.M{"_id": 1})
	m.awaitTrue("EXISTS (SELECT FROM other)")
	m.cli.Must(append([]string{"recopy"}, tables...)...)
	m.awaitSchema()
	m.rollback()
	m.wantRows("SELECT nextval('fits_id_seq')", "(8)")
	m.wantRows("SELECT nextval('retyped_id_seq')", "(8)")
}

// Workers that come back read the log again from where it was last proven, and so meet deletions that they have applied.
func TestSkippedDeletionOfAnImportedRowMovesNoSequence(t *testing.T) {
	tables := []string{"excluding", "retyped"}
	const imported = "CREATE TABLE %s (id serial PRIMARY KEY, n varchar(9), x int); INSERT INTO %[1]s SELECT generate_series(1000001, 1000100);"
	m := migrate(t, setup{file: "mapping: {excluding: {columns: {x: {exclude: true}}}}",
		schema: fmt.Sprintf(imported, tables[0]) + fmt.Sprintf(imported, tables[1]) + "CREATE TABLE other (id int PRIMARY KEY)"})
	m.cutover()
	for _, table := range tables {
		m.remove(table, 1000005)
		m.awaitTrue("(SELECT count(*) FROM " + table + ") = 99")
	}
	m.killWorkers()
	for _, table := range tables {
		m.sql("ALTER TABLE " + table + " ALTER n TYPE text USING n || ''")
		m.awaitHalt(table)
		m.remove(table, 1000010)
	}
	m.startWorkers()
	m.insert("other", bson.M{"_id": 1})
	m.awaitTrue("EXISTS (SELECT FROM other)")
	m.cli.Must(append([]string{"recopy"}, tables...)...)
	m.awaitSchema()
	m.rollback()
	m.wantRows("SELECT nextval('excluding_id_seq'), nextval('retyped_id_seq')", "(1,1)")
}

// awaitLanesOnSource waits until each lane of the way back is where the furthest is now.
func (m *migration) awaitLanesOnSource() {
	m.Helper()
	m.awaitTrue("(SELECT min(commit_number) FROM _tidemark.cursors) >= " + m.text("SELECT max(commit_number) FROM _tidemark.cursors"))
}

func TestHaltedTablesThatAreLockedHoldUpNoOther(t *testing.T) {
	tables := []string{"a", "b", "c", "d"}
	schema, rules := "CREATE TABLE other (id int PRIMARY KEY);", ""
	for _, table := range tables {
		schema += "CREATE TABLE " + table + " (id serial PRIMARY KEY, n int, x int);"
		rules += "\n  " + table + ": {columns: {x: {exclude: true}}}"
	}
	m := migrate(t, setup{schema: schema, file: "mapping:" + rules})
	m.cutover()
	m.killWorkers()
	for _, table := range tables {
		m.sql("ALTER TABLE " + table + " ALTER n TYPE int USING n + 0")
	}
	for _, table := range tables {
		m.awaitHalt(table)
	}
	m.startWorkers()
	m.insert("other", bson.M{"_id": 1})
	m.awaitTrue("EXISTS (SELECT FROM other)")
	holder := m.pg.Connect(t, pgtest.Admin)
	m.did(holder.Exec(t.Context(), "BEGIN; LOCK a, b, c, d"))
	for id := 2; id < 8; id++ {
		for _, table := range tables {
			m.insert(table, bson.M{"_id": id})
			m.remove(table, id)
		}
	}
	m.insert("other", bson.M{"_id": 2})
	m.awaitTrue("EXISTS (SELECT FROM other WHERE id = 2)")
	m.awaitLanesOnSource() // no worker meets those deletions anew
	m.did(holder.Exec(t.Context(), "ROLLBACK"))
	m.cli.Must(append([]string{"recopy"}, tables...)...)
	m.awaitSchema()
	m.rollback()
	m.wantRows("SELECT nextval('a_id_seq')", "(8)")
}

func TestOmittedFieldStandsForADefaultThatIsCast(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE post (id int PRIMARY KEY, tags text[] DEFAULT ARRAY[]::text[], codes varchar(3)[] NOT NULL DEFAULT ARRAY[]::varchar[],
		fee money DEFAULT 0, flags int[] DEFAULT ARRAY[0, 1 - 1], meta jsonb DEFAULT '{}'::json, zero numeric(5, 2) DEFAULT 0::numeric(9, 1), code text DEFAULT upper('x'),
		day date DEFAULT 'today'::text::date, luck float8 DEFAULT random(), broken int2 DEFAULT 40000 + 1)`})
	m.cutover()
	m.wantInvalid("flags")(m.app.Collection("post").InsertOne(t.Context(), bson.M{"_id": 1}))
	m.insert("post", bson.M{"_id": 1, "flags": nil})
	m.rollback()
	m.wantRows("SELECT tags, codes, fee::numeric, meta, zero, code, day, luck, broken FROM post", "({},{},0.00,{},0.00,X,,,)")
}

func TestSerialOutsideTheKeyGivesOutNoNumberOfAnUnwrittenVersion(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE deleted (id int PRIMARY KEY, no serial); CREATE TABLE renumbered (id int PRIMARY KEY, no serial);
		CREATE TABLE refused (id int PRIMARY KEY, no serial, during int4range);
		INSERT INTO deleted VALUES (9, 9000); INSERT INTO renumbered VALUES (1)`})
	m.cutover()
	m.killWorkers() // so that the changes fall in one batch
	m.insert("deleted", bson.M{"_id": 1, "no": 50})
	m.set("deleted", 9, bson.M{"no": 9000})
	m.remove("deleted", 1)
	m.remove("deleted", 9)
	m.set("renumbered", 1, bson.M{"no": 60000}) // so far ahead that it is moved before the pause
	m.set("renumbered", 1, bson.M{"no": 1})
	m.insert("refused", bson.M{"_id": 1, "no": 70, "during": "[5,2)"})
	m.startWorkers()
	m.awaitBlocker("refused")
	m.remove("refused", 1)
	m.rollback()
	m.wantRows("SELECT nextval('deleted_no_seq') AS a, nextval('renumbered_no_seq') AS b, nextval('refused_no_seq') AS c", "(51,60001,71)")
}
