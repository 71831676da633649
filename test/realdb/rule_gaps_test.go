package realdb

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestLiveTargetKeepsARuleWhileItsIndexChanges(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE pay (id int PRIMARY KEY, ref text NOT NULL UNIQUE, till int NOT NULL UNIQUE); INSERT INTO pay VALUES (1, 'paid', 1)`})
	m.cutover()
	stop := m.repeat(func(ctx context.Context, n int) error {
		_, err := m.app.Collection("pay").InsertOne(ctx, bson.M{"_id": 100 + n, "ref": "paid", "till": 100 + n})
		if mongo.IsDuplicateKeyError(err) {
			return nil
		}
		return fmt.Errorf("a payment that was sent again got the error %w", err)
	})
	for _, change := range [][]string{
		{"ALTER TABLE pay RENAME CONSTRAINT pay_ref_key TO once"},
		{"ALTER TABLE pay ALTER ref DROP NOT NULL"},
		{"CREATE UNIQUE INDEX CONCURRENTLY twin ON pay (ref)", "ALTER TABLE pay DROP CONSTRAINT once"},
		{"ALTER TABLE pay ALTER ref SET NOT NULL"},
	} {
		m.asAdmin(change...)
		m.awaitSchema()
		m.cli.Ready()
	}
	stop()
	m.wantDocuments(1, "pay", bson.M{})

	m.asAdmin("ALTER TABLE pay DROP till")
	m.awaitSchema()
	// A rollback does not wait for indexes, so the status may be ready before this.
	clitest.Eventually(t, "the column's index to go", func() bool { return !strings.Contains(fmt.Sprint(m.indexKeys("pay")), "till") })
	m.insert("pay", bson.M{"_id": 2, "ref": "b"}, bson.M{"_id": 3, "ref": "c"})
	m.awaitTrue("count(*) = 3 FROM pay")

	// This is what a deposed leader may still send.
	m.ok(m.admin.RunCommand(t.Context(), bson.D{{Key: "collMod", Value: "pay"}, {Key: "validator", Value: bson.M{}}}).Err())
	clitest.Eventually(t, "the validator to be back", func() bool {
		listed, err := m.admin.RunCommand(t.Context(), bson.D{{Key: "listCollections", Value: 1}, {Key: "filter", Value: bson.M{"name": "pay"}}}).Raw()
		return err == nil && strings.Contains(listed.String(), "$jsonSchema")
	})
	m.proveByTheWayBack()
}
