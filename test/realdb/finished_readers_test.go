package realdb

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestFinishPrintsTheGrantThatKeepsAReader(t *testing.T) {
	m := prepare(t, setup{schema: acct})
	m.asAdmin("CREATE USER backup PASSWORD '" + pgtest.Password + "' IN ROLE " + pgtest.App)
	m.cli.Must("start", "-f", m.cli.File(fmt.Sprintf("name: ledger\nsource: {url: %q, app_users: [%s], readers: [backup]}\ntarget: {url: %q, app_users: [%s]}\n",
		m.sourceURL, pgtest.App, m.targetURL, mongotest.AppUser)))
	m.cutover()
	m.pg.MustExec(t, "backup", "TABLE acct")
	grant := regexp.MustCompile(`GRANT SELECT ON .* TO backup`).FindString(m.cli.Must("finish", "--dry-run"))
	if output := m.cli.Must("finish"); grant == "" || !strings.Contains(output, grant) || m.pg.Exec(t.Context(), "backup", "TABLE acct") == nil {
		t.Fatalf("the reader kept its loan, or no grant was printed: %s", output)
	}
	m.pg.MustExec(t, pgtest.Migrator, grant)
	m.pg.MustExec(t, "backup", "TABLE acct")
}
