package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestCopyOwesADeadShardItsRows(t *testing.T) {
	const rows = 12_000
	m := prepare(t, setup{file: "max_rate: 100kB\n", mongo: mongotest.Options{Shards: 2}, schema: `
		CREATE TABLE page (id bigint PRIMARY KEY, round bigint, body text);
		INSERT INTO page SELECT g, 0, repeat('x', 100) FROM generate_series(1, 12000) g`})
	m.start()
	m.awaitCopying()
	home, other := m.homeAndOther()
	var late bson.A // These are spread over every task's range, and the application leaves them alone.
	for id := int64(rows - 1); id > 0; id -= 100 {
		if m.shardOf("page", bson.M{"_id": id}) == home.Name {
			late = append(late, id)
		}
	}
	stop := m.keepWriting("UPDATE page SET round = # WHERE id = # * 14 % 12000", "DELETE FROM page WHERE id = # * 202 % 12000 AND # < 300")
	other.Members[0].Kill()
	m.awaitDocuments(int64(len(late)), "page", bson.M{"_id": bson.M{"$in": late}})
	stop()
	m.ok(other.Members[0].Start(t.Context()))
	m.unthrottle()
	m.cli.Ready()
	m.wantNoneSetAside()
	m.prove()
}
