package realdb

import (
	"sync"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestDownInASwitchLeavesASideOpen(t *testing.T) {
	m := migrate(t, setup{schema: acct, up: []string{"--control-nodes", "3"}})
	m.settle()
	// The freeze waits for a superuser's write, so the switch cannot end early.
	if _, err := m.pg.Connect(m, pgtest.Admin).Exec(t.Context(), "BEGIN; UPDATE acct SET bal = bal WHERE id = 1"); err != nil {
		t.Fatal(err)
	}
	var switching sync.Mutex
	defer switching.Lock()
	clitest.Eventually(t, "the freeze", func() bool {
		frozen := m.text("SELECT step FROM _tidemark.migration") == "(1)"
		if !frozen && switching.TryLock() {
			go func() { defer switching.Unlock(); m.cli.Run("cutover") }()
		}
		return frozen
	})
	m.cli.Must("down", "--dir", m.cli.Dir)
	m.sql("UPDATE acct SET bal = bal + 1 WHERE id = 2")
}

func TestDownInALeaveLeavesItsTableOpenOnASide(t *testing.T) {
	m := migrate(t, setup{schema: acct + jobsTable, up: []string{"--control-nodes", "3"}})
	m.cutover()
	m.awaitRouteOf("jobs", "target")
	m.settle()
	defer m.leaveUntil("jobs", `"switching":true`, `"live":"source"`)()
	m.cli.Must("down", "--dir", m.cli.Dir)
	if _, err := m.pg.Connect(m, pgtest.App).Exec(t.Context(), "UPDATE jobs SET n = 1 WHERE id = 1"); err != nil {
		t.Log("PostgreSQL is closed:", err)
		m.set("jobs", int64(1), bson.M{"n": int64(1)})
	}
}
