package realdb

import (
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// A commit that the example gives up on is visible, though no standby has it, and the next try finds its id.
func TestExampleAcknowledgesNoResentTransferThatTheSynchronousStandbyLacks(t *testing.T) {
	m := prepare(t, setup{busy: true})
	standby := m.pg.NewStandby(t, "standby", "cluster_name = standby")
	m.asAdmin("ALTER SYSTEM SET synchronous_standby_names = standby", "SELECT pg_reload_conf()")
	b := m.openBank(m.pg.URL(pgtest.App))
	standby.Kill()
	admin, waited := m.pg.Connect(t, pgtest.Admin), map[string]bool{}
	const clients = 4
	clitest.Eventually(t, "three commits of each client to wait for the standby", func() bool {
		var waiting []string
		m.ok(admin.QueryRow(t.Context(), "SELECT array_agg(pid || ' ' || xact_start) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = $1", pgtest.App).Scan(&waiting))
		for _, commit := range waiting {
			waited[commit] = true
		}
		return len(waited) >= 3*clients
	})
	m.pg.Kill()
	m.ok(standby.Start(t.Context()))
	m.ok(standby.Promote(t.Context()))
	var ids []string
	for _, r := range b.since(0) {
		ids = append(ids, r.id)
	}
	var kept int
	m.ok(standby.Connect(t, pgtest.App).QueryRow(t.Context(), "SELECT count(*) FROM transfers WHERE id = ANY($1)", ids).Scan(&kept))
	if kept != len(ids) {
		t.Errorf("the promoted standby has %d of %d acknowledged transfers", kept, len(ids))
	}
}
