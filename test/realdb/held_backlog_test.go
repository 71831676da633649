package realdb

import (
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// The clock's first updates are left out for its last, so no horizon lets the lanes into the backlog. It has several runs of events, and each asks for the source's rows.
func TestVersionsAreRecalledFromABacklogThatTheSpoolHoldsBack(t *testing.T) {
	m := migrate(t, setup{mongo: sharded, file: "mapping: {accounts: {every_version: true}}\naccept_lost: [accounts.late_versions]", schema: `
		CREATE TABLE accounts (id int PRIMARY KEY, extra jsonb); ALTER TABLE accounts REPLICA IDENTITY FULL;
		INSERT INTO accounts SELECT generate_series(1, 1000), '{"n": 0, "kept": true}';
		CREATE TABLE clock (id int PRIMARY KEY, at timestamptz); INSERT INTO clock VALUES (1, '2020-01-01')`})
	m.cutover()
	m.cli.Must("pause")
	m.awaitLooks(1)
	for round := range 20 {
		m.set("clock", 1, bson.M{"at": time.Date(2021, 1, 1+round, 0, 0, 0, 0, time.UTC)})
		m.did(m.app.Collection("accounts").UpdateMany(t.Context(), bson.M{}, bson.M{"$inc": bson.M{"extra.n": 1}}))
	}
	m.loseSnapshots()
	m.cli.Must("resume")
	m.awaitTrue(`bool_and(extra = '{"n": 20, "kept": true}') FROM accounts`)
	m.rollback()
	m.wantRows("SELECT extract(day FROM at AT TIME ZONE 'UTC') FROM clock", "(20)")
}
