package realdb

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const primaryInDoubt = "in doubt which PostgreSQL server is the primary"

func TestNoSwitchIsMadeWhileAStandbyHasBeenPromotedBesideThePrimary(t *testing.T) {
	t.Parallel()
	for _, verb := range []string{"cutover", "rollback"} {
		t.Run(verb, func(t *testing.T) {
			m := prepare(t, setup{schema: acct, up: []string{"--control-nodes", "1"}})
			standby := m.pg.NewStandby(t, "standby")
			m.sourceURL = bothHosts(pgtest.Migrator, m.pg, standby)
			m.start()
			if m.cli.Ready(); verb == "rollback" {
				m.cutover()
			}
			m.ok(standby.Promote(t.Context()))
			m.awaitBlocker(primaryInDoubt)
			m.cli.Refused(primaryInDoubt, verb)

			// Only the saved marks now know of the promotion.
			m.cli.Barrier()
			standby.Stop()
			m.restartAs(clitest.Binary, (*local.Node).Kill)
			m.awaitBlocker("another server has been made the primary since")
			if reply := m.transact(getAccount); verb == "cutover" && strings.Contains(reply, `"row"`) {
				t.Fatalf("the gateway has read the former primary: %s", reply)
			}

			m.pg.MustExec(t, pgtest.Migrator, "CREATE SCHEMA tidemark_primary_1")
			m.awaitNoBlocker()
			m.switchOver(verb)
		})
	}
}
