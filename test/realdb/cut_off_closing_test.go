package realdb

import (
	"testing"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// The first leader may end no session, so it is killed between storing a fence and ending what that forbids.
func TestClosingOfARestoredSourceEndsItsTransactionsThoughTheLeaderChanges(t *testing.T) {
	m := migrate(t, setup{schema: acct, up: []string{"--control-nodes", "1"}})
	putBack := m.keepPostgres()
	m.cutover()
	m.onControlNodes((*local.Node).Kill)
	putBack()
	m.asAdmin("SELECT _tidemark.confirm_run()") // by mistake, or no write would begin
	writer := m.pg.Connect(t, pgtest.App)
	m.did(writer.Exec(t.Context(), "BEGIN; UPDATE acct SET bal = 9 WHERE id = 1"))
	m.asAdmin("REVOKE EXECUTE ON FUNCTION pg_terminate_backend FROM PUBLIC")
	m.onControlNodes((*local.Node).Start)
	m.awaitSourceClosed()
	m.onControlNodes((*local.Node).Kill)
	m.asAdmin("GRANT EXECUTE ON FUNCTION pg_terminate_backend TO PUBLIC")
	m.onControlNodes((*local.Node).Start)
	m.awaitBlocker("has lost data")
	m.awaitTrue("step = 5 FROM _tidemark.migration") // a standby's
	if _, err := writer.Exec(t.Context(), "COMMIT"); err == nil {
		t.Fatal("a transaction committed on the closed source")
	}
	m.cli.Must("recopy")
	m.rollback()
	m.wantRows("SELECT sum(bal) FROM acct", "(0)")
}
