package realdb

import "testing"

func TestFinishedWavesTableIsRenamedDuringTheNext(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves, file: "exclude_tables: [customers]"})
	m.moveWave("customers", appUsers)
	m.start()
	m.asAdmin("ALTER TABLE customers RENAME TO customers_old")
	m.awaitLooks(2)
	m.cutover()
	m.wantClosedForGood("customers_old")
}

// The slot stands for the copy on a standby that is promoted before it has heard of the end.
func TestSlotThatComesBackAfterTheEndIsDropped(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	name := m.text("SELECT quote_literal(slot_name) FROM pg_replication_slots WHERE NOT temporary")
	m.cli.Must("abort")
	m.did(m.judge().Exec(t.Context(), "SELECT pg_create_logical_replication_slot("+name+", 'pgoutput')"))
	m.awaitTrue("NOT EXISTS (SELECT FROM pg_replication_slots)")
}
