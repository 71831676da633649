package realdb

import "testing"

func TestTableThatHasLeftIsNeverClosedForGood(t *testing.T) {
	m := migrate(t, setup{schema: acct + jobsTable})
	putBack := m.keepPostgres()
	m.cutover()
	m.giveBack("jobs")
	m.cli.Must("finish")
	m.sql("UPDATE jobs SET n = 1")

	putBack()
	m.awaitClosedAgain()
	m.awaitOpenOnSource("UPDATE jobs SET n = 2")
	m.wantSourceClosed()
}
