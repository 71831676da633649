package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestUpdateTooLargeToDescribeHaltsUntilARecopy(t *testing.T) {
	m := migrate(t, setup{mongo: mongotest.Options{Shards: 1}, schema: `
		CREATE TABLE meter (id int PRIMARY KEY, readings_under_a_name_that_each_changed_element_repeats_whole int[]);
		INSERT INTO meter SELECT 1, array_agg(g % 3) FROM generate_series(1, 400000) g;`})
	const field = "readings_under_a_name_that_each_changed_element_repeats_whole"
	m.cutover()
	raised := bson.M{"$map": bson.M{"input": "$" + field, "in": bson.M{"$max": bson.A{"$$this", 2}}}}
	m.did(m.app.Collection("meter").UpdateOne(m.Context(), bson.M{"_id": 1}, bson.A{bson.M{"$set": bson.M{field: raised}}}))
	m.awaitBlocker("whose description is over MongoDB's limit")
	m.cli.Must("recopy")
	m.rollback()
	m.wantRows("SELECT count(*) FROM meter, unnest("+field+") r WHERE r = 2", "(400000)")
}

func TestServerThatKeepsNoSnapshotsIsNamed(t *testing.T) {
	m := migrate(t, setup{schema: acct})
	keep := func(seconds int) {
		m.did(m.mongo.Sets[0].Members[0].Run(m.Context(), bson.D{{Key: "setParameter", Value: 1}, {Key: "minSnapshotHistoryWindowInSeconds", Value: seconds}}))
	}
	keep(0)
	m.cli.Must("recopy")
	m.awaitBlocker("minSnapshotHistoryWindowInSeconds")
	keep(300)
	m.awaitNoBlocker()
	m.cutover()
	m.wantDocuments(1000, "acct", bson.M{})
}

func (m *migration) awaitNoBlocker() {
	m.Helper()
	clitest.Eventually(m, "the blockers to go", func() bool { return len(m.cli.Status().Blockers) == 0 })
}
