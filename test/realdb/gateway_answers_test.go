package realdb

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestGatewayTakesNoRowForAnotherOrForNone(t *testing.T) {
	m := migrate(t, setup{file: "mapping: {line: {embed: {in: invoice}}}", schema: `
		CREATE TABLE acct (id int PRIMARY KEY, email text UNIQUE, bal int CHECK (bal >= 0), meta jsonb);
		INSERT INTO acct SELECT g, 'c' || g, 100, '{}' FROM generate_series(1, 3) g;
		CREATE TABLE request (id int PRIMARY KEY);
		CREATE TABLE invoice (id int PRIMARY KEY, meta jsonb); INSERT INTO invoice VALUES (7, '{}');
		CREATE TABLE line (invoice int REFERENCES invoice ON DELETE CASCADE, no int, PRIMARY KEY (invoice, no)); INSERT INTO line VALUES (7, 1);
		CREATE TABLE file (id int PRIMARY KEY); CREATE TABLE page (id int PRIMARY KEY, file int REFERENCES file ON DELETE CASCADE);
		CREATE TABLE mark (id int PRIMARY KEY, page int REFERENCES page ON DELETE CASCADE);
		INSERT INTO file VALUES (1); INSERT INTO page VALUES (1, 1); INSERT INTO mark VALUES (1, 1)`})
	line := func(op string) string { return fmt.Sprintf(`{"op": %q, "table": "line", "key": [7, 1]}`, op) }
	id := 0
	// The row that the ops insert is there before them, and their own delete takes it away.
	replaceAndPay := func(ops ...string) {
		m.awaitReply(`"results"`, gatewayOp("update", "acct", 1, `"bal": 100`))
		id++
		pay := func(cents int) []string {
			return append(ops[:len(ops):len(ops)], gatewayOp("add", "acct", 1, fmt.Sprintf(`"bal": %d`, -cents)), gatewayOp("insert", "request", id, ""))
		}
		m.expectReply(`"code":"invalid"`, pay(500)...)
		m.expectReply(`"results"`, pay(80)...)
		m.expectReply(`"code":"exists"`, pay(80)...)
	}
	amendment := []string{gatewayOp("delete", "invoice", 7, ""), gatewayOp("insert", "invoice", 7, `"meta": "{}"`), line("insert")}
	replaceAndPay(amendment...)
	replaceAndPay(gatewayOp("delete", "file", 1, ""), gatewayOp("insert", "mark", 1, ""), gatewayOp("insert", "file", 1, ""),
		gatewayOp("put", "page", 1, `"file": 1`), gatewayOp("update", "mark", 1, `"page": 1`))
	// Here the id itself is in a table that such a delete can reach.
	sale := []string{gatewayOp("add", "acct", 2, `"bal": -80`), gatewayOp("delete", "file", 2, ""), gatewayOp("insert", "page", 2, `"file": 1`)}
	m.expectReply(`"results"`, sale...)
	m.expectReply(`"code":"exists"`, sale...)
	m.cutover()
	replaceAndPay(amendment...)

	m.cli.Must("finish")
	// No row of jsonb can hold a date.
	spoil := func(collection string, id int) {
		m.did(m.app.Collection(collection).UpdateByID(t.Context(), id, bson.M{"$set": bson.M{"meta.sent": time.Now()}}))
	}
	spoil("invoice", 7)
	for _, op := range []string{"get", "delete", "insert"} {
		m.expectReply("the stored document is no row", line(op))
	}

	by := func(email string) string {
		return fmt.Sprintf(`{"op": "get", "table": "acct", "by": "acct_email_key", "key": [%q]}`, email)
	}
	m.did(m.app.Collection("acct").UpdateMany(t.Context(), bson.M{}, bson.M{"$set": bson.M{"tier": "gold"}}))
	reply := m.transact(by("c1"), by("nobody"), by("c2"))
	if strings.Count(reply, `"c1"`) != 1 || strings.Count(reply, `"c2"`) != 1 || !strings.Contains(reply, `"row":null`) {
		t.Errorf("three lookups gave %s", reply)
	}
	spoil("acct", 3)
	m.expectReply("the stored document is no row", by("c3"), by("nobody"))

	// The application may only append its ids.
	on := func(collection string, actions ...string) bson.M {
		return bson.M{"resource": bson.M{"db": m.target.Name, "collection": collection}, "actions": actions}
	}
	m.ok(m.admin.RunCommand(t.Context(), bson.D{
		{Key: "createRole", Value: "teller"}, {Key: "roles", Value: bson.A{}}, {Key: "privileges", Value: bson.A{on("acct", "find", "update"), on("request", "insert")}},
	}).Err())
	m.ok(m.admin.RunCommand(t.Context(), bson.D{{Key: "updateUser", Value: mongotest.AppUser}, {Key: "roles", Value: bson.A{"teller"}}}).Err())
	m.awaitReply(`"code":"forbidden"`, gatewayOp("get", "request", 1, ""))
	replaceAndPay()
}
