package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestMovedCollectionCostsAnotherNoVersion(t *testing.T) {
	m := migrate(t, setup{mongo: mongotest.Options{Shards: 1}, file: "mapping: {kept: {every_version: true}}\naccept_lost: [kept.large_values, kept.late_versions]", schema: `
		CREATE TABLE kept (id int PRIMARY KEY, j jsonb); CREATE TABLE moved (LIKE kept INCLUDING ALL);
		INSERT INTO kept VALUES (1, '{"n": 0}'); INSERT INTO moved TABLE kept`})
	m.cutover()
	m.cli.Ready()
	m.killWorkers()
	for n := range 3 {
		m.set("moved", 1, bson.M{"j.n": n + 1})
		m.set("kept", 1, bson.M{"j.n": n + 1})
	}
	m.ok(m.mongo.AddShard(t.Context()))
	m.reshard("unshardCollection", "moved", bson.E{Key: "toShard", Value: m.mongo.Sets[1].Name})
	m.startWorkers()
	m.rollback()
	m.wantRows("SELECT j->'n' FROM kept UNION ALL SELECT j->'n' FROM moved", "(3) (3)")
}
