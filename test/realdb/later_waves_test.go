package realdb

import (
	"fmt"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const (
	countVisit    = `{"op": "add", "table": "customers", "key": [1], "values": {"visits": 1}}`
	creditAccount = `{"op": "add", "table": "acct", "key": [1], "values": {"bal": 1}}`
	fromTarget    = `"side":"target"`
	fromSource    = `"side":"source"`
)

// waveFile returns the file of a migration of one table, with these settings beside the target's URL.
func (m *migration) waveFile(table, target string) string {
	return m.cli.File(fmt.Sprintf("name: %s\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q, %s}\ntables: [%[1]s]\n", table, m.sourceURL, pgtest.App, m.targetURL, target))
}

func (m *migration) moveWave(table, target string) {
	m.Helper()
	m.cli.Must("start", "-f", m.waveFile(table, target))
	m.cutover()
	m.cli.Must("finish")
}

// addUserOf makes a MongoDB user who may do some things to one collection.
func (m *migration) addUserOf(name, collection string, actions ...string) {
	privilege := bson.M{"resource": bson.M{"db": m.target.Name, "collection": collection}, "actions": actions}
	m.ok(m.admin.RunCommand(m.Context(), bson.D{{Key: "createRole", Value: name}, {Key: "privileges", Value: bson.A{privilege}}, {Key: "roles", Value: bson.A{}}}).Err())
	m.newTargetUser(name, name)
}

func TestEachWavesTablesAreServedWithTheRightsOfItsOwnUsers(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves})
	m.addUserOf("viewer", "acct", "find")
	m.moveWave("customers", "app_users: ["+mongotest.AppUser+"]")
	m.cli.Must("start", "-f", m.waveFile("acct", "app_users: [viewer]"))
	m.awaitReply(fromSource, getAccount)
	m.expectReply(fromTarget, countVisit)
	m.cutover()
	m.cli.Must("finish")
	m.expectReply(fromTarget, countVisit)
	m.expectReply(fromTarget, getAccount)
	m.expectReply(forbidden, creditAccount)
}

func TestAnEarlierWaveKeepsItsRightsUnderAnotherKindOfFence(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves + "; CREATE TABLE rates (id int PRIMARY KEY)"})
	m.addUserOf("viewer", "customers", "find")
	m.moveWave("customers", "app_users: [viewer]")
	m.moveWave("acct", "fence: gateway")
	m.expectReply(fromTarget, creditAccount)
	m.expectReply(forbidden, countVisit)
	m.moveWave("rates", "app_users: [viewer]")
	m.expectReply(fromTarget, creditAccount, getCustomer)
}

func TestAnAbortedMigrationToAnotherTargetLeavesTheWavesAsTheyWere(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves})
	users := "app_users: [" + mongotest.AppUser + "]"
	m.moveWave("customers", users)
	m.targetURL = m.mongo.Database(t).MigratorURL
	m.cli.Must("start", "-f", m.waveFile("acct", users))
	m.cli.Must("abort")
	m.targetURL = m.target.MigratorURL
	m.cli.Must("start", "-f", m.waveFile("acct", users))
	m.cutover()
	m.expectReply(fromTarget, creditAccount, countVisit)
}
