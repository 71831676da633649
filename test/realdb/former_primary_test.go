package realdb

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// promoteInPlace gives PostgreSQL a new timeline at its own address, as a failover behind a service's endpoint does.
func (m *migration) promoteInPlace() {
	m.pg.Stop()
	m.ok(os.WriteFile(filepath.Join(m.pg.Dir, "data", "standby.signal"), nil, 0o644))
	m.ok(m.pg.Start(m.Context()))
	m.ok(m.pg.Promote(m.Context()))
	clitest.Eventually(m, "a proof", func() bool { _, code := m.cli.Run("verify"); return code == 0 })
}

func TestSourceThatIsRestoredToBeforeAFailoverIsClosedAgain(t *testing.T) {
	m := prepare(t, setup{schema: acct})
	beforeStart := m.keepPostgres()
	m.start()
	m.cli.Ready()
	beforeCutover, again := m.keepPostgres(), m.keepPostgres()
	m.cutover()
	m.set("acct", 1, bson.M{"bal": 100})
	m.promoteInPlace()
	for _, putBack := range []func(){beforeStart, beforeCutover} {
		putBack()
		m.awaitSourceClosed()
	}

	// Its closed fence does not hide what it lacks.
	m.ok(m.pg.Exec(t.Context(), pgtest.Migrator, "CREATE SCHEMA tidemark_primary_1"))
	m.awaitBlocker("has lost data")
	clitest.Eventually(t, "a recopy", func() bool { _, code := m.cli.Run("recopy"); return code == 0 })
	m.cli.Ready()
	m.wantRows("SELECT sum(bal) FROM acct", "(100)")
	m.cli.Must("dismiss")
	m.cli.Must("finish")
	again()
	m.awaitTrue("count(*) = 1 FROM pg_class WHERE relforcerowsecurity")
	m.wantClosedForGood("acct")
	clitest.Eventually(t, "a note of it", func() bool {
		history := m.cli.Must("history")
		return strings.LastIndex(history, "former primary") > strings.LastIndex(history, "finish")
	})
	m.asAdmin("SELECT _tidemark.restore_privileges(); DROP SCHEMA _tidemark CASCADE")
	m.awaitLooks(3)
	m.sql("UPDATE acct SET bal = 1")
}

func TestEachOfTwoFormerPrimariesIsClosed(t *testing.T) {
	m := prepare(t, setup{schema: acct, up: []string{"--control-nodes", "1"}})
	backups := []*pgtest.Server{m.pg.NewStandby(t, "first"), m.pg.NewStandby(t, "second")}
	for _, backup := range backups {
		m.sourceURL = strings.Replace(m.sourceURL, "@", fmt.Sprint("@127.0.0.1:", backup.Port, ","), 1)
	}
	m.start()
	m.cli.Ready()
	for _, backup := range backups {
		backup.Stop()
	}
	m.cutover()
	m.promoteInPlace()
	for _, backup := range backups {
		m.ok(os.Remove(filepath.Join(backup.Dir, "data", "standby.signal")))
		m.ok(backup.Start(t.Context()))
	}
	for _, m.pg = range backups {
		m.awaitSourceClosed()
	}
}
