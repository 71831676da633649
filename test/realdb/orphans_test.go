package realdb

import (
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// leaveOrphans moves the lowest half of a shard's range of pay to the other shard, and keeps the donor's copies until release.
func (m *migration) leaveOrphans() (release func()) {
	m.Helper()
	suspend := func(mode string) {
		for _, set := range m.mongo.Sets {
			m.did(set.Members[0].Run(m.Context(), bson.D{{Key: "configureFailPoint", Value: "suspendRangeDeletion"}, {Key: "mode", Value: mode}}))
		}
	}
	suspend("alwaysOn")
	config, namespace := m.mongo.Admin.Database("config"), m.target.Name+".pay"
	collection, err := config.Collection("collections").FindOne(m.Context(), bson.M{"_id": namespace}).Raw()
	m.ok(err)
	var lowest struct{ Shard string }
	m.ok(config.Collection("chunks").FindOne(m.Context(), bson.M{"uuid": collection.Lookup("uuid"), "min": bson.M{"ref": bson.MinKey{}}}).Decode(&lowest))
	to := m.mongo.Sets[0].Name
	if to == lowest.Shard {
		to = m.mongo.Sets[1].Name
	}
	m.ok(m.mongo.Admin.Database("admin").RunCommand(m.Context(), bson.D{
		{Key: "moveRange", Value: namespace}, {Key: "toShard", Value: to},
		{Key: "min", Value: bson.M{"ref": bson.MinKey{}}}, {Key: "max", Value: bson.M{"ref": int64(math.MinInt64 / 2)}},
	}).Err())
	return func() { suspend("off") }
}

func migrateByRef(t *testing.T) *migration {
	return migrate(t, setup{
		mongo:  mongotest.Options{Shards: 2, Args: []string{"--setParameter", "enableTestCommands=1", "--setParameter", "orphanCleanupDelaySecs=0"}},
		schema: "CREATE TABLE pay (id bigint PRIMARY KEY, ref bigint NOT NULL); INSERT INTO pay SELECT g, g FROM generate_series(0, 99) g",
		file:   "mapping: {pay: {shard_key: [ref]}}\naccept_lost: [pay_pkey]",
	})
}

func TestReplayWaitsOutARowsOwnOrphanAndSaysSo(t *testing.T) {
	m := migrateByRef(t)
	release := m.leaveOrphans()
	m.sql("UPDATE pay SET ref = ref + 1000")
	m.awaitBlocker("it is written by itself")
	if output, _ := m.cli.Run("verify"); !strings.Contains(output, "a chunk's move") || strings.Contains(output, "correct or delete") {
		t.Errorf("verify says:\n%s", output)
	}
	release()
	m.awaitDocuments(100, "pay", bson.M{"ref": bson.M{"$gte": 1000}})
	m.cutover()
}

func TestGatewayHasAWriteTriedAgainThatItsOwnOrphanBlocks(t *testing.T) {
	m := migrateByRef(t)
	m.cutover()
	release := m.leaveOrphans()
	for id := range 100 {
		update := fmt.Sprintf(`{"op": "update", "table": "pay", "key": [%d], "values": {"ref": %d}}`, id, id+1000)
		reply := m.ask(http.MethodPost, "/v1/txn", `{"ops": [`+update+`]}`)
		if !strings.Contains(reply, `"error"`) {
			continue
		}
		if !strings.Contains(reply, `"retryable":true`) || !strings.Contains(reply, "a chunk's move") {
			t.Fatalf("a sound update got %s", reply)
		}
		release()
		clitest.Eventually(t, "the update to be taken", func() bool {
			return !strings.Contains(m.ask(http.MethodPost, "/v1/txn", `{"ops": [`+update+`]}`), `"error"`)
		})
		m.rollback()
		m.wantRows(fmt.Sprint("SELECT ref - id FROM pay WHERE id = ", id), "(1000)")
		return
	}
	t.Fatal("no update met an orphan")
}
