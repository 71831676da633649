package realdb

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
)

func TestGatewayThatMissedASwitchRefusesNothingThatTheLiveSideTakes(t *testing.T) {
	m := migrate(t, setup{schema: twoWaves, file: "tables: [customers]"})
	m.cutover()
	m.cli.Must("finish")
	m.fileLines = "tables: [acct]"
	m.start()
	const both = `{"ops": [{"op": "get", "table": "customers", "key": [1]}, {"op": "add", "table": "acct", "key": [1], "values": {"bal": 1}}]}`
	m.awaitReply("different databases", `{"op": "get", "table": "customers", "key": [1]}, {"op": "get", "table": "acct", "key": [1]}`)
	m.cli.Ready()
	gateway := m.cli.Role(node.Gateway)[0]
	m.ok(gateway.Pause())
	m.cutover()
	m.onControlNodes((*local.Node).Pause)
	defer m.onControlNodes((*local.Node).Resume)
	m.ok(gateway.Resume())
	if reply := m.ask(http.MethodPost, "/v1/txn", both); strings.Contains(reply, `"invalid"`) {
		t.Errorf("a transaction over both waves gave %s", reply)
	}
}
