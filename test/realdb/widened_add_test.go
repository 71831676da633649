package realdb

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestAddIsTakenRightAfterItsColumnIsWidened(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE tally (id int PRIMARY KEY, a int, b int); INSERT INTO tally VALUES (1, 2147483647, 2147483647)"})
	widen := func(column string) {
		add := gatewayOp("add", "tally", 1, `"`+column+`": 1`)
		m.awaitReply(`"overflow"`, add)
		m.asAdmin("ALTER TABLE tally ALTER " + column + " TYPE bigint")
		var reply string
		clitest.Eventually(t, "a final answer", func() bool { reply = m.transact(add); return !strings.Contains(reply, `"retryable":true`) })
		if !strings.Contains(reply, `"`+column+`":2147483648`) {
			t.Errorf("the add to %s gave %s", column, reply)
		}
	}
	widen("a")
	m.cli.Barrier()
	m.cli.Ready()
	m.cutover()
	widen("b")
}
