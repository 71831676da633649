package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestGatedRoleServesEveryStageOfTwoWaves(t *testing.T) {
	m := prepare(t, setup{schema: twoWaves, file: "exclude_tables: [customers]"})
	m.cli.Accepts = nil
	m.cli.Refused(mongotest.GatedGrants, "start", "-f", m.file())
	m.ok(m.target.GateAppUser(t.Context()))
	leaver := m.newTargetUser("leaver", mongotest.GatedRole)
	if output, code := m.cli.Run("start", "-f", m.file()); code != 0 {
		t.Fatal(output)
	}
	m.wantTargetClosed(m.app)
	m.ok(m.admin.RunCommand(t.Context(), bson.D{{Key: "revokeRolesFromUser", Value: "leaver"}, {Key: "roles", Value: bson.A{mongotest.GatedRole}}}).Err())
	m.cutover()
	m.wantTargetClosed(leaver)
	m.sql("CREATE TABLE fee (id int PRIMARY KEY)")
	clitest.Eventually(t, "the new table's collection to take a write", func() bool {
		_, err := m.app.Collection("fee").InsertOne(t.Context(), bson.M{"_id": 1})
		return err == nil
	})
	m.rollback()
	m.wantTargetClosed(m.app)
	m.cutover()

	stop := m.keepAdding("acct", "bal")
	m.cli.Must("finish")
	m.ok(m.admin.RunCommand(t.Context(), bson.M{"dropRole": mongotest.GatedGrants}).Err())
	m.insert("fee", bson.M{"_id": 2})
	m.ok(m.admin.RunCommand(t.Context(), bson.D{{Key: "createRole", Value: mongotest.GatedGrants}, {Key: "roles", Value: bson.A{"readWrite"}}, {Key: "privileges", Value: bson.A{}}}).Err())
	m.fileLines = "tables: [customers]\naccept_lost: [shared_database]"
	if output, code := m.cli.Run("start", "-f", m.file()); code != 0 {
		t.Fatal(output)
	}
	m.cutover()
	m.set("customers", 1, bson.M{"visits": 1})
	m.wantReply(`{"op": "get", "table": "customers", "key": [1]}`, `"side":"target"`, `"visits":1`)
	m.rollback()
	m.insert("fee", bson.M{"_id": 3})
	if err := m.app.Collection("customers").FindOne(t.Context(), bson.M{}).Err(); err == nil {
		t.Error("the second wave was read after its rollback")
	}
	m.wantDocuments(1, "acct", bson.M{"_id": 1, "bal": stop()})
}
