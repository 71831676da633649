package realdb

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestRestoredShardThatWasAddedAfterTheStartHalts(t *testing.T) {
	m := migrate(t, setup{schema: acct, mongo: mongotest.Options{Shards: 1}})
	m.cutover()
	m.ok(m.mongo.AddShard(m.Context()))
	added := m.mongo.Sets[1]
	m.reshard("unshardCollection", "acct", bson.E{Key: "toShard", Value: added.Name})
	putBack := m.keepMongo(added)
	m.set("acct", 1, bson.M{"bal": 7})
	m.awaitTrue("(SELECT bal = 7 FROM acct WHERE id = 1)")
	putBack()
	m.wantDocuments(0, "acct", bson.M{"bal": 7})
	var verdict error
	if said, _ := m.cli.Run("finish"); !strings.Contains(said, "lost data") {
		verdict = fmt.Errorf("finish does not name the loss: %s", said)
	}
	knownbug.Expect(t, "a restore of only a shard that was added after the start is not noticed", "does not name the loss", verdict)
}
