package realdb

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const creditOne = "UPDATE acct SET bal = bal + 1 WHERE id = 1"

// A refusal of down would be right too.
func TestLiveSourceThatRestartsAfterDownServes(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	var verdict error
	if said, code := m.cli.Run("down", "--dir", m.cli.Dir); code != 0 {
		t.Log(said)
	} else {
		m.sql(creditOne)
		m.pg.Stop()
		m.ok(m.pg.Start(t.Context()))
		verdict = m.pg.Exec(t.Context(), pgtest.App, creditOne)
	}
	knownbug.Expect(t, "a live PostgreSQL that restarts while the nodes are down stays shut", "40001", verdict)
}

func TestPromotedStandbyThatIsNoHostOfTheURLServes(t *testing.T) {
	m := prepare(t, setup{schema: acct})
	standby := m.pg.NewStandby(t, "standby")
	m.sourceURL += fmt.Sprint("&tidemark_standbys=127.0.0.1:", standby.Port)
	m.start()
	m.settle()
	m.pg.Stop()
	m.ok(standby.Promote(t.Context()))
	m.awaitLooks(3)
	knownbug.Expect(t, "a promoted standby that only tidemark_standbys names stays shut", "40001", standby.Exec(t.Context(), pgtest.App, creditOne))
}
