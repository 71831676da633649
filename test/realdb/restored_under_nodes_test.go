package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestRunningNodesFollowARecordThatIsPutBack(t *testing.T) {
	m := migrate(t, setup{schema: acct, up: []string{"--control-nodes", "1"}})
	putBack := m.keepCopy(func() { m.onControlNodes((*local.Node).Kill) }, func() {
		m.onControlNodes((*local.Node).Start)
		clitest.Eventually(t, "a leader", func() bool { _, code := m.cli.Run("status"); return code == 0 })
	}, node.DataDir(m.cli.Role(node.Control)[0].Dir))
	m.cli.Must("pause")
	m.cli.Must("resume")
	m.settle()
	heard := m.route(-1).Revision

	putBack()
	clitest.Eventually(t, "a route later than any of the lost record", func() bool { return m.route(heard).Revision > heard })
	m.sql("UPDATE acct SET bal = 7 WHERE id = 1")
	m.awaitDocuments(1, "acct", bson.M{"bal": 7})
	m.cutover()
	m.awaitRouteOf("acct", "target")
}
