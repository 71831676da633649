package realdb

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestIsolationOfAUserThatOnlyReadsBindsNoWriteOfTheGateway(t *testing.T) {
	m := prepare(t, setup{schema: acct + `
		CREATE FUNCTION note_isolation() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.note = current_setting('transaction_isolation'); RETURN NEW; END$$;
		CREATE TRIGGER note_isolation BEFORE UPDATE ON acct FOR EACH ROW EXECUTE FUNCTION note_isolation()`})
	m.asAdmin("CREATE USER reports; GRANT SELECT ON acct TO reports; GRANT reports TO "+pgtest.Migrator, "ALTER ROLE reports SET default_transaction_isolation = 'repeatable read'")
	m.cli.Start(fmt.Sprintf("name: ledger\nsource: {url: %q, app_users: [%s, reports]}\ntarget: {url: %q, app_users: [%s]}\n", m.sourceURL, pgtest.App, m.targetURL, mongotest.AppUser))
	m.cli.Ready()
	m.awaitReply(`"results"`, gatewayOp("add", "acct", 1, `"bal": 1`))
	if level := m.text("SELECT note FROM acct WHERE id = 1"); level != `("read committed")` {
		t.Fatalf("the write ran as %s", level)
	}
}
