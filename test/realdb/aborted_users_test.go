package realdb

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestEachAbortedWaveIsServedAsItsOwnUsers(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves + "; CREATE TABLE third (id int PRIMARY KEY)"})
	m.asAdmin("CREATE USER batch", "GRANT batch TO "+pgtest.Migrator, "GRANT ALL ON acct, customers TO batch", "REVOKE DELETE ON acct FROM "+pgtest.App)
	m.cli.Must("start", "-f", m.waveFile("acct", appUsers))
	m.cli.Must("abort")
	m.cli.Must("start", "-f", m.cli.File(fmt.Sprintf("name: b\nsource: {url: %q, app_users: [batch]}\ntarget: {url: %q, %s}\ntables: [customers]\n", m.sourceURL, m.targetURL, appUsers)))
	m.cli.Must("abort")
	m.cli.Must("start", "-f", m.waveFile("third", appUsers))
	m.awaitReply(fromSource, gatewayOp("get", "third", 1, ""))

	m.expectReply(`"code":"forbidden"`, gatewayOp("delete", "acct", 1, ""))
	m.expectReply(fromSource, creditAccount)
	m.expectReply(fromSource, gatewayOp("delete", "customers", 1, ""))
	m.expectReply("served apart", creditAccount, countVisit)
}
