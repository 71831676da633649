package realdb

import (
	"fmt"
	"testing"
)

func TestGatewayAsFenceKeepsToTheRightsOnTheSource(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves})
	m.asAdmin("CREATE ROLE payer; CREATE USER shop IN ROLE payer ROLE tidemark; GRANT SELECT, UPDATE ON acct TO payer")
	m.cli.Start(fmt.Sprintf("name: ledger\nsource: {url: %q, app_users: [shop]}\ntarget: {url: %q, fence: gateway}\n", m.sourceURL, m.targetURL))
	m.cli.Ready()
	m.cutover()
	m.awaitReply(fromTarget, creditAccount)
	m.expectReply(forbidden, getCustomer)
	m.expectReply(forbidden, `{"op": "delete", "table": "acct", "key": [1]}`)
	m.asAdmin("GRANT pg_read_all_data TO shop")
	m.awaitReply(fromTarget, getCustomer)
	m.expectReply(fromTarget, creditAccount)
	m.asAdmin("REVOKE payer FROM shop")
	m.awaitReply(forbidden, creditAccount)
	m.pg.Stop()
	m.expectReply(forbidden, creditAccount)
	m.expectReply(fromTarget, getCustomer)
}
