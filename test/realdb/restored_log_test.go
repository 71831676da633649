package realdb

import (
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// The watch has read past the backup's end, so no search from there finds the superuser's write.
func TestRestoredSourceLeavesAGapOnRecord(t *testing.T) {
	t.Parallel()
	const muchLog = "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 8 << 20))"
	for _, name := range []string{"a base backup, which has no slot", "a volume whose log soon passes the watch"} {
		t.Run(name, func(t *testing.T) {
			m := migrate(t, setup{schema: acct, up: []string{"--control-nodes", "1"}})
			putBack := m.keepPostgres()
			m.cutover()
			m.asAdmin(muchLog)
			m.set("acct", 1, bson.M{"bal": 500})
			m.cli.Must("verify")
			m.killWorkers()
			m.onControlNodes((*local.Node).Kill)
			putBack()
			m.asAdmin("UPDATE acct SET bal = 7 WHERE id = 2")
			if name == "a base backup, which has no slot" {
				m.asAdmin("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
			} else {
				m.asAdmin(muchLog, muchLog)
			}
			m.onControlNodes((*local.Node).Start)
			m.startWorkers()
			clitest.Eventually(t, "the gap to be listed under the halt", func() bool { text, _ := m.cli.Run("verify"); return strings.Contains(text, "lost a part of its log") })
			clitest.Eventually(t, "a recopy", func() bool { _, code := m.cli.Run("recopy"); return code == 0 })
			m.cli.Ready()
			m.wantForeign("verify", 1, "source gap")
			m.cli.Refused("lost a part of its log", "finish")
			m.cli.Must("dismiss")
			m.cli.Must("finish")
		})
	}
}
