package realdb

import (
	"fmt"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// failCommands sets that fail point on the first member of each of the target's replica sets.
func (m *migration) failCommands(mode string, data bson.M) {
	m.Helper()
	for _, set := range m.mongo.Sets {
		m.did(set.Members[0].Run(m.Context(), bson.D{{Key: "configureFailPoint", Value: "failCommand"}, {Key: "mode", Value: mode}, {Key: "data", Value: data}}))
	}
}

// Each commit takes 100 ms to arrive, as at a distant server, so replay always has a transaction open on the collection.
func TestIndexIsBuiltOnATableThatReplayKeepsBusy(t *testing.T) {
	t.Parallel()
	for _, shards := range []int{0, 2} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			m := prepare(t, setup{
				mongo: mongotest.Options{Shards: shards, Args: []string{"--setParameter", "enableTestCommands=1"}},
				schema: `CREATE TABLE acct (id bigint PRIMARY KEY, bal bigint); CREATE INDEX ON acct (bal);
					INSERT INTO acct SELECT g, 0 FROM generate_series(0, 999) g`,
			})
			m.failCommands("alwaysOn", bson.M{"failCommands": bson.A{"commitTransaction"}, "failInternalCommands": true, "blockConnection": true, "blockTimeMS": 100})
			stop := m.keepWriting("UPDATE acct SET bal = bal + 1 WHERE id = # % 1000")
			m.start()
			clitest.Eventually(m, "the sweep", func() bool { return m.cli.Status().Sweep.Rows > 0 })
			stop()
			m.failCommands("off", bson.M{})
			m.cli.Must("verify", "--full")
		})
	}
}
