package realdb

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// cursorOn returns the collection and the key of some lane's cursor that is on a shard.
func (m *migration) cursorOn(shard string) (collection string, key bson.M) {
	m.Helper()
	for _, collection := range m.collectionsLike("") {
		var lanes []bson.M
		found, err := m.admin.Collection(collection).Find(m.Context(), bson.M{"cursor": bson.M{"$exists": true}})
		m.ok(err)
		m.ok(found.All(m.Context(), &lanes))
		for _, lane := range lanes {
			if key := (bson.M{"_id": lane["_id"], "place": lane["place"]}); m.shardOf(collection, key) == shard {
				return collection, key
			}
		}
	}
	m.Fatalf("no cursor is on %s", shard)
	return "", nil
}

// A virtual machine that is put back with its memory shows no restart and no new timeline. All that is left
// of the lost history is a cursor past the bookmark, so the test writes that on one shard, which then dies.
func TestSourceThatWentBackWithoutARestartHaltsThoughOnlyADeadShardKnows(t *testing.T) {
	m := migrate(t, setup{schema: roundTables, mongo: mongotest.Options{Shards: 2}})
	_, other := m.homeAndOther()
	m.writeRound(1)
	m.settle()
	m.cli.Must("pause")
	m.awaitTrue("NOT bool_or(active) FROM pg_replication_slots")

	// It is far enough ahead that nothing but the writes below takes the log there.
	lost, err := strconv.ParseInt(strings.Trim(m.text("SELECT pg_current_wal_lsn() - '0/0' + 200000"), "()"), 10, 64)
	m.ok(err)
	guards, lane := m.cursorOn(other.Name)
	m.did(m.admin.Collection(guards).UpdateOne(t.Context(), lane, bson.M{"$set": bson.M{"cursor.commit": lost}}))
	m.did(other.Members[0].Run(t.Context(), bson.D{{Key: "fsync", Value: 1}}))
	other.Members[0].Kill()

	for round := 2; m.text(fmt.Sprint("SELECT pg_current_wal_lsn() - '0/0' > ", lost)) != "(t)"; round++ {
		m.writeRound(round)
	}
	m.cli.Must("resume")
	hidden := retry.Within(8*time.Second, func() bool {
		return m.text(fmt.Sprint("SELECT last_value >= ", lost, " FROM _tidemark.bookmark")) == "(t)"
	})
	t.Log("the bookmark has passed the dead shard's cursor:", hidden)
	m.ok(other.Members[0].Start(t.Context()))
	m.awaitBlocker("has lost data")
}
