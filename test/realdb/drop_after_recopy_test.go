package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestTableThatIsDroppedJustAfterARecopyHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	const pay = "CREATE TABLE pay (id serial PRIMARY KEY, n int);"
	for _, live := range []string{"source", "target"} {
		t.Run(live, func(t *testing.T) {
			m := migrate(t, setup{schema: acct + pay + "INSERT INTO pay (n) VALUES (1), (2)"})
			if live == "target" {
				m.cutover()
			}
			if m.killWorkers(); live == "target" {
				m.remove("pay", 1) // replay has yet to read this
			}
			holder := m.judge()
			m.did(holder.Exec(t.Context(), "BEGIN; LOCK _tidemark.history IN SHARE MODE")) // the setting up of replay writes there
			m.cli.Must("recopy")
			m.asAdmin("DROP TABLE pay")
			m.ok(holder.Close(t.Context()))
			m.startWorkers()
			m.awaitHalt("pay")
			if live == "source" {
				m.sql("UPDATE acct SET bal = 7 WHERE id = 1")
				m.awaitDocuments(1, "acct", bson.M{"bal": 7})
				m.cli.Must("recopy", "pay")
				m.cutover()
				return
			}
			m.set("acct", 1, bson.M{"bal": 7})
			m.awaitTrue("(SELECT bal = 7 FROM acct WHERE id = 1)")
			m.sql(pay)
			m.cli.Must("recopy", "pay")
			m.rollback()
			m.wantRows("SELECT * FROM pay", "(2,2)")
		})
	}
}
