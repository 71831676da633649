package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// Each server gives its drop the same transaction number, so their catalogs have the same xmins.
func TestDescriptionOfAFormerPrimaryIsNotRemembered(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), "CREATE TABLE pair (id int PRIMARY KEY, lost int, dropped int)")
	standby := f.on(f.server.NewStandby(t, "standby"))
	standby.server.Stop()
	f.config.URL = strings.Replace(f.config.URL, "@", fmt.Sprint("@127.0.0.1:", standby.server.Port, ","), 1)
	f.side = f.open()
	second := func() string {
		tables, _, err := f.side.Describe(f.ctx, []string{"pair"})
		if err != nil {
			return err.Error()
		}
		return tables[0].Columns[1].Name
	}
	dropAs5000 := func(server *pgtest.Server, column string) {
		server.MustExec(t, pgtest.Admin, "DO $$ BEGIN WHILE pg_current_xact_id()::text::int < 5000 LOOP COMMIT; END LOOP; ALTER TABLE pair DROP "+column+"; END $$")
	}
	dropAs5000(f.server, "lost")
	f.require(second() == "dropped", "the primary has %s", second())

	f.server.Kill()
	f.ok(standby.server.Start(f.ctx))
	f.ok(standby.server.Promote(f.ctx))
	dropAs5000(standby.server, "dropped")
	f.eventually(func() bool { return second() == "lost" || second() == "dropped" })
	f.require(second() == "lost", "the promoted server is said to have %s", second())
}
