package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestWhatARollbackEndsOutsideTheMigrationIsAcceptedFirst(t *testing.T) {
	m := prepare(t, setup{schema: acct})
	m.insert("reports", bson.M{"_id": 0})
	m.cli.Refused("a rollback ends the application's cursors", "start", "-f", m.file())
	m.ok(m.admin.Collection("reports").Drop(t.Context()))
	m.startFromInit()
	m.did(m.admin.Collection("reports").InsertMany(t.Context(), bson.A{bson.M{"_id": 1}, bson.M{"_id": 2}, bson.M{"_id": 3}}))
	m.awaitBlocker("waive shared_database")
	m.cli.Refused("give them a pass", "cutover")
	m.cli.Must("waive", "shared_database")
	m.settle()
	m.awaitInserts("the block to go", "reports", bson.M{"_id": 4})
	m.cutover()
	cursor, err := m.app.Collection("reports").Find(t.Context(), bson.M{}, options.Find().SetBatchSize(1))
	m.ok(err)
	m.rollback()
	if err := cursor.All(t.Context(), new([]bson.M)); err == nil {
		t.Error("the cursor outlasted the rollback, so the refusal is needless")
	}
	m.insert("reports", bson.M{"_id": 5})
}

func TestATableThatHasJustLostItsKeyTakesAnUpdate(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	_, verdict := m.pg.Connect(t, pgtest.App).Exec(t.Context(), "ALTER TABLE acct DROP CONSTRAINT acct_pkey; UPDATE acct SET bal = 1")
	knownbug.Expect(t, "a table that loses its key refuses updates until it is unpublished", "replica identity", verdict)
}
