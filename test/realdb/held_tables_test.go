package realdb

import (
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// It measures what holding a new table's commit gains and costs.
func TestHeldTables(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	m.cutover()
	ctx, deploy := t.Context(), m.deployer()
	run := func(sql string) {
		began := time.Now()
		_, err := deploy.Exec(ctx, sql)
		t.Logf("%s: %v, %v", sql, time.Since(began), err)
	}
	read := func(name string) { t.Logf("  read %s: %v", name, m.app.Collection(name).FindOne(ctx, bson.M{}).Err()) }
	for _, name := range []string{"a", "b", "c"} {
		run("CREATE TABLE " + name + " AS SELECT 1 AS id")
		if read(name); !m.barred(name) {
			t.Errorf("%s is not barred", name)
		}
	}
	run("CREATE TABLE later (id int PRIMARY KEY)")
	run("INSERT INTO later VALUES (1)")
	read("later")
	run("ALTER TABLE a RENAME TO renamed")
	read("renamed")

	run("SET tidemark.hold_empty = on")
	for _, name := range []string{"d", "e", "f"} {
		run("CREATE TABLE " + name + " (id int PRIMARY KEY)")
		began := time.Now()
		_, first := m.app.Collection(name).InsertOne(ctx, bson.M{"_id": 1})
		for err := first; err != nil && time.Since(began) < 20*time.Second; time.Sleep(50 * time.Millisecond) {
			_, err = m.app.Collection(name).InsertOne(ctx, bson.M{"_id": 1})
		}
		t.Logf("  first insert: %v; taken after %v", first, time.Since(began))
	}
	run("SET tidemark.rule_timeout = '3 s'")
	m.betweenLooks(func() { run("CREATE TABLE scratch AS SELECT 1 AS id") })
}
