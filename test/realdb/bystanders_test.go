package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestARollbackSparesACursorOutsideTheMigration(t *testing.T) {
	m := prepare(t, setup{schema: acct})
	m.insert("reports", bson.M{"_id": 1}, bson.M{"_id": 2}, bson.M{"_id": 3})
	m.start()
	m.cutover()
	cursor, err := m.app.Collection("reports").Find(t.Context(), bson.M{}, options.Find().SetBatchSize(1))
	m.ok(err)
	m.rollback()
	knownbug.Expect(t, "a rollback ends its writers' work outside the migration", "Cursor", cursor.All(t.Context(), new([]bson.M)))
}

func TestATableThatHasJustLostItsKeyTakesAnUpdate(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	_, verdict := m.pg.Connect(t, pgtest.App).Exec(t.Context(), "ALTER TABLE acct DROP CONSTRAINT acct_pkey; UPDATE acct SET bal = 1")
	knownbug.Expect(t, "a table that loses its key refuses updates until it is unpublished", "replica identity", verdict)
}
