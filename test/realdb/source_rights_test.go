package realdb

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/role/node"
)

func (m *migration) restartGateways() {
	m.Helper()
	for _, gateway := range m.cli.Role(node.Gateway) {
		m.ok(gateway.Kill())
		m.ok(gateway.Start())
	}
}

func TestGatewayAsFenceKeepsToTheApplicationsRights(t *testing.T) {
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
	m.asAdmin("GRANT SELECT ON customers TO shop; REVOKE pg_read_all_data FROM shop")
	m.awaitReply(forbidden, getAccount)
	m.pg.Stop()
	m.restartGateways()
	m.awaitReply(fromTarget, getCustomer)
	m.expectReply(forbidden, creditAccount)

	m.cli.Refused("until finish, grant and revoke on the source", "allow", "acct", "add")
	m.ok(m.pg.Start(m.Context()))
	m.cli.Ready()
	m.finishOnceFollowed()
	m.restartGateways()
	m.awaitReply(fromTarget, getCustomer)
	m.expectReply(forbidden, creditAccount)
	m.cli.Refused("is not one of", "allow", "acct", "credit")
	m.cli.Must("allow", "acct", "add")
	m.awaitReply(fromTarget, creditAccount)

	m.sql("CREATE TABLE later (id int PRIMARY KEY)")
	m.cli.Start(fmt.Sprintf("name: later\nsource: {url: %q, app_users: [shop]}\ntarget: {url: %q, fence: gateway}\ntables: [later]\n", m.sourceURL, m.targetURL))
	m.restartGateways()
	m.awaitReply(fromTarget, creditAccount)
	m.expectReply(forbidden, getAccount)
	m.expectReply(forbidden, `{"op": "delete", "table": "customers", "key": [1]}`)
}
