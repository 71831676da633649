package mongo

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestFenceClosesOnlyTheViewsThatReadAMigratedCollection(t *testing.T) {
	t.Parallel()
	f := withAudit(newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25})))
	stages := map[string]bson.D{
		"quoting": store.Doc("$match", store.Doc("kind", "accounts", "from", "accounts")),
		"united":  store.Doc("$unionWith", "accounts"),
		"nested":  store.Doc("$lookup", store.Doc("from", "audit", "as", "all", "pipeline", bson.A{store.Doc("$unionWith", store.Doc("coll", "accounts"))})),
		"faceted": store.Doc("$facet", store.Doc("all", bson.A{store.Doc("$graphLookup", store.Doc("from", "accounts", "startWith", "$a", "connectFromField", "a", "connectToField", "a", "as", "b"))})),
	}
	for name, stage := range stages {
		f.run(f.admin, "create", name, "viewOn", "audit", "pipeline", bson.A{stage})
	}
	f.copying()
	for name := range stages {
		f.wantReads("closed", f.entrances(), name, name == "quoting")
	}
}
