package realdb

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// gatewayOp is one op as JSON, on a table whose key is a number.
func gatewayOp(op, table string, id int, values string) string {
	return fmt.Sprintf(`{"op": %q, "table": %q, "key": [%d], "values": {%s}}`, op, table, id, values)
}

func (m *migration) transact(ops ...string) string {
	return m.ask(http.MethodPost, "/v1/txn", `{"ops": [`+strings.Join(ops, ",")+`]}`)
}

func (m *migration) expectReply(want string, ops ...string) {
	m.Helper()
	if reply := m.transact(ops...); !strings.Contains(reply, want) {
		m.Errorf("%.300s\n got %.300s, want %s", ops, reply, want)
	}
}

// expectReplyOnceFollowed is expectReply straight after a change of schema. It asks again only if the gateway has held the transaction for as long as it may.
func (m *migration) expectReplyOnceFollowed(want string, ops ...string) {
	m.Helper()
	var reply string
	clitest.Eventually(m, "the change to be followed", func() bool {
		reply = m.transact(ops...)
		return !strings.Contains(reply, "no side took the transaction within")
	})
	if !strings.Contains(reply, want) {
		m.Errorf("%.300s\n got %.300s, want %s", ops, reply, want)
	}
}

const forbidden = `"code":"forbidden"`

func TestGatewayHasTheApplicationsRightsAndNoMore(t *testing.T) {
	onEachVersion(t, func(t *testing.T, postgres pgtest.Options) {
		m := prepare(t, setup{schema: acct, postgres: postgres})
		m.pg.MustExec(t, pgtest.Admin, fmt.Sprintf(`
			CREATE ROLE keeper; GRANT keeper TO %[2]s; ALTER ROLE %[2]s BYPASSRLS;
			CREATE TABLE secrets (id int PRIMARY KEY, v text); CREATE TABLE rates (LIKE secrets INCLUDING ALL);
			CREATE TABLE tenants (LIKE secrets INCLUDING ALL); CREATE TABLE names (id int PRIMARY KEY, v text, fixed text);
			INSERT INTO secrets VALUES (1, 'hidden'); INSERT INTO rates VALUES (1, 'rate');
			INSERT INTO tenants VALUES (1, 'ours'), (2, 'theirs'); INSERT INTO names VALUES (1, 'name', 'fixed');
			ALTER TABLE secrets OWNER TO keeper; ALTER TABLE rates OWNER TO keeper; ALTER TABLE tenants OWNER TO keeper; ALTER TABLE names OWNER TO keeper;
			GRANT SELECT ON rates TO %[1]s; GRANT ALL ON tenants TO %[1]s; GRANT SELECT, UPDATE (v) ON names TO %[1]s;
			ALTER TABLE tenants ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON tenants USING (v = 'ours')`, pgtest.App, pgtest.Migrator))
		m.fileLines = "accept_lost: [own, names.column_grants]"
		m.start()
		m.cli.Ready()
		deposit := gatewayOp("add", "acct", 1, `"bal": 1`)

		m.expectReply(forbidden, gatewayOp("get", "secrets", 1, ""))
		m.expectReply(forbidden, deposit, gatewayOp("delete", "rates", 1, ""))
		m.expectReply(`"bal":1,`, deposit, gatewayOp("get", "rates", 1, ""))
		m.expectReply(`"ours"`, gatewayOp("get", "tenants", 1, ""))
		m.expectReply(`{"row":null}`, gatewayOp("get", "tenants", 2, ""))
		m.expectReply(`"not_found"`, gatewayOp("update", "tenants", 2, `"v": "ours"`))
		m.expectReply(forbidden, gatewayOp("put", "tenants", 2, `"v": "ours"`))
		m.expectReply(forbidden, gatewayOp("insert", "tenants", 3, `"v": "theirs"`))
		m.expectReply(`"renamed"`, gatewayOp("update", "names", 1, `"v": "renamed"`))
		m.expectReply(forbidden, gatewayOp("update", "names", 1, `"fixed": "moved"`))

		m.asAdmin("ALTER ROLE " + pgtest.App + " NOLOGIN")
		m.expectReply("may log in", deposit)
		m.asAdmin("ALTER ROLE "+pgtest.App+" LOGIN", fmt.Sprintf("REVOKE CONNECT ON DATABASE %s FROM PUBLIC, %s", pgtest.Database, pgtest.App))
		m.expectReply(forbidden, gatewayOp("get", "acct", 1, ""))
		m.asAdmin("GRANT CONNECT ON DATABASE " + pgtest.Database + " TO PUBLIC")

		// Tidemark's user can no longer act as the application's, and goes by the catalog.
		m.pg.MustExec(t, pgtest.Admin, fmt.Sprintf(`ALTER TABLE acct OWNER TO keeper; GRANT ALL ON acct TO %[1]s;
			GRANT pg_signal_backend TO %[2]s; REVOKE %[1]s FROM %[2]s`, pgtest.App, pgtest.Migrator))
		m.expectReply(`"bal":2,`, deposit, gatewayOp("get", "rates", 1, ""))
		m.expectReply(forbidden, gatewayOp("get", "secrets", 1, ""))
		m.expectReply("GRANT the application's user", gatewayOp("get", "tenants", 2, ""))

		m.cutover()
		m.expectReply(`"bal":3,`, deposit)
		on := func(collection string, actions ...string) bson.M {
			return bson.M{"resource": bson.M{"db": m.target.Name, "collection": collection}, "actions": actions}
		}
		m.ok(m.admin.RunCommand(t.Context(), bson.D{
			{Key: "createRole", Value: "teller"}, {Key: "roles", Value: bson.A{}},
			{Key: "privileges", Value: bson.A{on("acct", "find", "update"), on("rates", "find")}},
		}).Err())
		m.ok(m.admin.RunCommand(t.Context(), bson.D{{Key: "updateUser", Value: mongotest.AppUser}, {Key: "roles", Value: bson.A{"teller"}}}).Err())
		clitest.Eventually(t, "the gateway to lose a right", func() bool { return strings.Contains(m.transact(gatewayOp("get", "secrets", 1, "")), forbidden) })
		m.expectReply(forbidden, deposit, gatewayOp("delete", "acct", 2, ""))
		m.expectReply(`"bal":4,`, deposit, gatewayOp("get", "rates", 1, ""))
		m.cli.Ready()
		m.cli.Must("finish")
		m.expectReply(forbidden, gatewayOp("get", "secrets", 1, ""))
		m.expectReply(`"bal":5,`, deposit)
	})
}
