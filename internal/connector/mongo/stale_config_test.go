package mongo

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestLookAtTheConfigServersOutlastsARouterThatIsCutOff(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25, FailPoints: true}))
	for _, router := range f.cluster.Routers {
		f.okay(router.Run(f.ctx, store.Doc("configureFailPoint", "failCommand", "mode", store.Doc("times", 2),
			"data", store.Doc("failCommands", bson.A{"find"}, "namespace", "config.mongos", "closeConnection", true))))
	}
	f.ok(f.side.RefuseStaleConfig(f.ctx))
}
