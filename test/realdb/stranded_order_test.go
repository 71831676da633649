package realdb

import (
	"context"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// A sharded cluster logs a parent between its children by itself. Here the application does.
func TestStrandedParentThatIsLoggedBetweenItsChildrenIsApplied(t *testing.T) {
	m := migrate(t, setup{schema: `
		CREATE TABLE payment (id bigint PRIMARY KEY); CREATE TABLE leg (id bigint PRIMARY KEY, payment bigint REFERENCES payment);
		INSERT INTO payment VALUES (1); INSERT INTO leg VALUES (1, 1), (2, 1)`})
	m.cutover()
	for _, worker := range m.cli.Role(node.Worker) {
		m.ok(worker.Kill())
	}
	m.ok(m.app.Client().UseSession(t.Context(), func(ctx context.Context) error {
		_, err := mongo.SessionFromContext(ctx).WithTransaction(ctx, func(ctx context.Context) (_ any, err error) {
			replace := func(table string, id int64, by bson.M) {
				if err == nil {
					_, err = m.app.Collection(table).BulkWrite(ctx, []mongo.WriteModel{
						mongo.NewDeleteOneModel().SetFilter(bson.M{"_id": id}), mongo.NewInsertOneModel().SetDocument(by),
					})
				}
			}
			replace("leg", 1, bson.M{"_id": int64(3), "payment": int64(2)})
			replace("payment", 1, bson.M{"_id": int64(2)})
			replace("leg", 2, bson.M{"_id": int64(4), "payment": int64(2)})
			return nil, err
		})
		return err
	}))
	m.rollBackWith("--without-target", "--accept-loss", "target")
	clitest.Eventually(t, "the list", func() bool { return m.cli.Status().Stranded == 1 })
	m.cli.Must("stranded", "--apply")
	m.wantRows("SELECT p.id, l.id FROM payment p FULL JOIN leg l ON p.id = payment ORDER BY 1, 2", "(2,3) (2,4)")
}
