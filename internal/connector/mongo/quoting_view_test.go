package mongo

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestFenceClosesOnlyTheViewsThatReadAMigratedCollection(t *testing.T) {
	t.Parallel()
	f := withAudit(newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25})))
	stages := map[string]bson.D{
		"quoting": doc("$match", doc("kind", "accounts", "from", "accounts")),
		"united":  doc("$unionWith", "accounts"),
		"nested":  doc("$lookup", doc("from", "audit", "as", "all", "pipeline", bson.A{doc("$unionWith", doc("coll", "accounts"))})),
		"faceted": doc("$facet", doc("all", bson.A{doc("$graphLookup", doc("from", "accounts", "startWith", "$a", "connectFromField", "a", "connectToField", "a", "as", "b"))})),
	}
	for name, stage := range stages {
		f.run(f.admin, "create", name, "viewOn", "audit", "pipeline", bson.A{stage})
	}
	f.copying()
	for name := range stages {
		f.wantReads("closed", f.entrances(), name, name == "quoting")
	}
}
