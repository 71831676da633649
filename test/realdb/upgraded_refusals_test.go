package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestWhatRefusesACutoverSinceTheUpgradeRefusesNoRollback(t *testing.T) {
	t.Parallel()
	earlier := clitest.Release(t, "v0.6.0")
	m := prepareNow(t, setup{schema: acct + "REVOKE SELECT ON acct FROM payments; GRANT SELECT (id, bal) ON acct TO payments; GRANT SELECT ON acct TO tidemark"})
	m.restartAs(earlier, (*local.Node).Wipe)
	m.startFromInit()
	m.pg.NewStandby(t, "reports", "cluster_name = 'reports'")
	m.cutover()
	m.restartAs(clitest.Binary, func(*local.Node) error { return m.pg.Exec(t.Context(), pgtest.Admin, pgtest.ForbidEventTriggers) })
	m.set("acct", 1, bson.M{"bal": 500})
	m.rollback()
	m.wantRows("SELECT bal FROM acct WHERE id = 1", "(500)")

	m.awaitBlocker("no event triggers")
	m.asAdmin(pgtest.AllowEventTriggers)
	for _, risk := range []string{"standby.reports", "acct.column_grants"} {
		m.awaitBlocker(risk)
		m.cli.Must("waive", risk)
	}
	m.cutover()
	m.cli.Must("finish")
	m.wantSourceClosed()
}
