package realdb

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// The cursors are at first those of a release that knew no widening. Each side is slowed, so that one lane falls behind on any machine. The writes go on through the move.
func TestQuietTableThatTurnsHotIsWidenedInBothDirections(t *testing.T) {
	earlier := clitest.Release(t, "v0.7.0")
	var schema strings.Builder
	for n := range placement.ManyTables {
		fmt.Fprintf(&schema, "CREATE TABLE t%d (id bigint PRIMARY KEY, n bigint); INSERT INTO t%[1]d SELECT g, 0 FROM generate_series(1, 50) g;", n)
	}
	m := prepare(t, setup{schema: schema.String(), mongo: mongotest.Options{Shards: 2, Args: []string{"--setParameter", "enableTestCommands=1"}}})
	m.ok(m.target.GrantZones(t.Context()))
	m.restartAs(earlier, (*local.Node).Wipe)
	m.asAdmin(pgtest.AllowEventTriggers)
	m.start()
	m.cli.Ready()
	m.restartAs(clitest.Binary)
	m.settle()
	awaitMore := func(query func() int64) {
		before := query()
		clitest.Eventually(m, "more rows", func() bool { return query() > before+1000 })
	}

	stop := m.keepWriting("INSERT INTO t7 SELECT 100 * (# + 1) + g, 0 FROM generate_series(0, 99) g; UPDATE t7 SET n = n + 1 WHERE id % 100 = # % 100; SELECT pg_sleep(0.1)")
	m.failCommands("alwaysOn", bson.M{"failCommands": bson.A{"commitTransaction"}, "failInternalCommands": true, "blockConnection": true, "blockTimeMS": 1200})
	clitest.Eventually(m, "the lanes of the table's shard to list it", func() bool {
		var lanes int64
		for _, name := range m.collectionsLike("") {
			lanes += m.count(name, bson.M{"cursor.wide": bson.M{"$exists": true}})
		}
		return lanes == 8
	})
	m.failCommands("off", bson.M{})
	awaitMore(func() int64 { return m.count("t7", bson.M{}) })
	stop()
	m.cutover()

	stop = m.repeat(func(ctx context.Context, round int) error {
		documents := make([]bson.M, 100)
		for i := range documents {
			documents[i] = bson.M{"_id": int64(-100*round - i), "n": int64(0)}
		}
		_, err := m.app.Collection("t7").InsertMany(ctx, documents)
		if time.Sleep(100 * time.Millisecond); err == nil {
			_, err = m.app.Collection("t7").UpdateMany(ctx, bson.M{"_id": bson.M{"$in": bson.A{int64(1), int64(-round), int64(-50 * round)}}}, bson.M{"$inc": bson.M{"n": int64(1)}})
		}
		return err
	})
	locker := m.pg.Connect(m, pgtest.Admin)
	unlock := m.repeat(func(ctx context.Context, _ int) error {
		_, err := locker.Exec(ctx, "BEGIN; LOCK t7 IN SHARE MODE; SELECT pg_sleep(2); COMMIT")
		return err
	})
	m.awaitTrue("bool_and(wide <> '{}') FROM _tidemark.cursors")
	unlock()
	awaitMore(func() int64 {
		var rows int64
		m.ok(locker.QueryRow(t.Context(), "SELECT count(*) FROM t7").Scan(&rows))
		return rows
	})
	stop()
	var count, sum int64
	for _, document := range m.find("t7", bson.M{}) {
		count, sum = count+1, sum+document.Lookup("n").AsInt64()
	}
	m.rollback()
	m.wantNoneSetAside()
	m.wantRows("SELECT count(*), sum(n) FROM t7", fmt.Sprintf("(%d,%d)", count, sum))
}
