package realdb

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func (m *migration) eachControlNode(do func(*local.Node) error) {
	m.Helper()
	for _, n := range m.cli.Role(node.Control) {
		m.ok(do(n))
	}
}

func (m *migration) wantUnconfirmed(statement string) {
	m.Helper()
	err := m.pg.Exec(m.Context(), pgtest.App, statement)
	if failure, ok := errors.AsType[*pgconn.PgError](err); !ok || failure.Code != "40001" || !strings.Contains(failure.Hint, "confirm_run") {
		m.Fatalf("%s gave %v", statement, err)
	}
}

func TestRestartedSourceServesOnceAControlNodeHasConfirmedIt(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	const confirmed = "last_value = _tidemark.this_run() FROM _tidemark.confirmed_run"
	m.pg.Stop()
	m.ok(m.pg.Start(t.Context()))
	m.awaitTrue(confirmed)
	m.sql("INSERT INTO acct VALUES (-1)")

	m.eachControlNode((*local.Node).Kill)
	m.pg.Kill()
	m.ok(m.pg.Start(t.Context()))
	m.wantUnconfirmed("INSERT INTO acct VALUES (-2)")
	m.eachControlNode((*local.Node).Start)
	m.awaitTrue(confirmed)
	m.sql("INSERT INTO acct VALUES (-2)")
	m.cutover()
}

func TestBackupFromBeforeTheCutoverIsNeverOpen(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	putBack := m.keepPostgres()
	m.cutover()
	m.eachControlNode((*local.Node).Kill)
	putBack()
	m.wantUnconfirmed("INSERT INTO acct VALUES (-1)")
	m.wantUnconfirmed("TABLE acct")
	m.eachControlNode((*local.Node).Start)
	m.awaitSourceClosed()
	m.wantRows("SELECT last_value = _tidemark.this_run() FROM _tidemark.confirmed_run", "(f)")
}

// A standby that has missed the abort, and is promoted, is in the same state as this backup.
func TestSourceThatGoesBackIntoAnAbortedMigrationIsConfirmed(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	putBack := m.keepPostgres()
	m.cli.Must("abort")
	putBack()
	m.awaitTrue("last_value = _tidemark.this_run() FROM _tidemark.confirmed_run")
	m.sql("INSERT INTO acct VALUES (-1); TABLE acct")
	m.cli.Must("accept-loss")
	m.wantRows("SELECT to_regnamespace('_tidemark') IS NULL", "(t)")
}
