package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// The leader makes its state again soon after such a restore. Here it waits for a lock, so that the operator comes first.
func TestRecopyIsTakenBeforeARestoredSourceHasItsStateAgain(t *testing.T) {
	t.Parallel()
	for _, backup := range []string{"before the first wave", "between the waves"} {
		t.Run(backup, func(t *testing.T) {
			m := prepare(t, setup{schema: twoWaves})
			if backup == "between the waves" {
				m.moveWave("customers", appUsers)
			}
			const admit = "ALTER ROLE " + pgtest.Migrator + " LOGIN"
			m.asAdmin("ALTER ROLE " + pgtest.Migrator + " NOLOGIN")
			putBack := m.keepPostgres()
			m.asAdmin(admit)
			if backup == "before the first wave" {
				m.moveWave("customers", appUsers)
			}
			m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
			m.cutover()
			m.set("acct", 1, bson.M{"bal": 500})

			putBack()
			holder := m.pg.Connect(t, pgtest.Admin)
			m.did(holder.Exec(t.Context(), "SELECT pg_advisory_lock(x'746964656d6b0000'::bigint)"))
			m.asAdmin(admit)
			m.awaitBlocker("has lost data")
			m.cli.Must("recopy")
			m.ok(holder.Close(t.Context()))

			m.cli.Ready()
			m.sql("ALTER TABLE acct ADD iban text")
			m.awaitSchema()
			m.rollback()
			m.wantRows("SELECT bal, has_table_privilege('"+pgtest.App+"', 'customers', 'INSERT') FROM acct WHERE id = 1", "(500,f)")
		})
	}
}
