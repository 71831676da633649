package realdb

import (
	"fmt"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// A cutover that is refused or given up would be right too.
func TestStandbyThatIsSeenToLagServesNoOldRowAfterACutover(t *testing.T) {
	m := prepare(t, setup{schema: acct})
	standby := m.pg.NewStandby(t, "reports")
	m.sourceURL = bothHosts(pgtest.Migrator, m.pg, standby) + "&tidemark_standbys=none" // within reach, though the log is not read there
	m.start()
	m.settle()
	standby.MustExec(t, pgtest.Admin, "SELECT pg_wal_replay_pause()")
	m.awaitLooks(2)
	var verdict error
	if said, code := m.cli.Run("cutover"); code != 0 {
		t.Log(said)
	} else {
		m.set("acct", 1, bson.M{"bal": 7})
		m.awaitLooks(2)
		var balance int
		if err := standby.Connect(t, pgtest.App).QueryRow(t.Context(), "SELECT bal FROM acct WHERE id = 1").Scan(&balance); err == nil && balance != 7 {
			verdict = fmt.Errorf("the standby served the old balance %d", balance)
		}
	}
	knownbug.Expect(t, "a cutover goes ahead beside a standby that is seen to lag", "the old balance", verdict)
}
