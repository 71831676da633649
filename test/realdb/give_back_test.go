package realdb

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// wantYielded fails unless nobody can read or write a collection, not even an administrator.
func (m *migration) wantYielded(collection string) {
	m.Helper()
	c := m.admin.Collection(collection)
	_, insert := c.InsertOne(m.Context(), bson.M{"_id": -1})
	_, remove := c.DeleteOne(m.Context(), bson.M{"_id": 1})
	if read := c.FindOne(m.Context(), bson.M{}).Err(); insert == nil || remove == nil || !strings.Contains(fmt.Sprint(read), "has left the migration") {
		m.Fatalf("in collection %q an insert gave %v, a delete %v and a read %v", collection, insert, remove, read)
	}
}

func TestTableLeavesALiveTargetWithEveryAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	for name, topology := range map[string]mongotest.Options{"replica set": {}, "sharded": {Shards: 2}} {
		t.Run(name, func(t *testing.T) {
			m := migrate(t, setup{schema: acct + "CREATE TABLE busy (id bigint PRIMARY KEY); CREATE TABLE idle (id bigint PRIMARY KEY)", mongo: topology})
			m.cutover()
			var acknowledged sync.Map
			write := func(first int, insert func(ctx context.Context, id int) bool) (stop func() int) {
				return m.repeat(func(ctx context.Context, n int) error {
					if id := first + 2*n; insert(ctx, id) {
						acknowledged.Store(fmt.Sprint(id), true)
					}
					return retry.Sleep(ctx, 20*time.Millisecond)
				})
			}
			stopDriver := write(0, func(ctx context.Context, id int) bool {
				_, err := m.app.Collection("busy").InsertOne(ctx, bson.M{"_id": id})
				return err == nil
			})
			stopGateway := write(1, func(_ context.Context, id int) bool {
				return strings.Contains(m.transact(gatewayOp("insert", "busy", id, "")), `"results"`)
			})
			m.awaitTrue("count(DISTINCT id % 2) = 2 FROM busy")
			m.giveBack("busy", "idle")
			stopDriver()
			stopGateway()

			var ids []string
			for id := range acknowledged.Range {
				ids = append(ids, fmt.Sprint(id))
			}
			m.wantRows("SELECT count(*) FROM busy WHERE id IN ("+strings.Join(ids, ",")+")", fmt.Sprintf("(%d)", len(ids)))
			m.wantYielded("busy")
			m.wantYielded("idle")
			m.awaitOpenOnSource("INSERT INTO idle VALUES (1)")
			m.cli.Must("leave", "busy", "idle") // as after an answer that was lost

			m.set("acct", 1, bson.M{"bal": 7})
			m.rollback()
			m.wantRows("SELECT bal FROM acct WHERE id = 1", "(7)")
			m.wantYielded("busy")
			m.cli.Must("leave", "busy")
		})
	}
}

func TestTableStaysOnALiveTargetThatCannotGiveItBack(t *testing.T) {
	m := migrate(t, setup{
		mongo:  mongotest.Options{Args: []string{"--setParameter", "enableTestCommands=1"}},
		schema: acct + "CREATE TABLE payer (id bigint PRIMARY KEY); CREATE TABLE docs (id bigint PRIMARY KEY, n bigint REFERENCES payer)",
	})
	m.cutover()
	m.insert("docs", bson.M{"_id": 1, "n": 9})
	m.awaitBlocker("breaks the foreign key")
	m.cli.Refused("breaks the foreign key", "leave", "payer", "docs")
	m.insert("payer", bson.M{"_id": 9})
	m.awaitNoBlocker()

	// MongoDB renames no collection during an index build, and every table would stay closed until its end.
	m.insert("notes", bson.M{"_id": 1}) // The write block, which is not used beside another collection, would end the build.
	m.cli.Must("leave", "notes")
	finish := m.ownersBuild()
	m.settle()
	m.cli.Refused("are being built", "leave", "payer", "docs")
	finish()
	if m.pg.Exec(t.Context(), pgtest.App, "INSERT INTO payer VALUES (11)") == nil {
		t.Error("the source takes writes to a table that has not left")
	}

	m.insert("docs", bson.M{"_id": 2, "n": 9})
	m.giveBack("payer", "docs")
	m.wantRows("SELECT count(*) FROM docs JOIN payer ON payer.id = n", "(2)")
}

func TestRenamedTableLeavesOnlyWithItsWrites(t *testing.T) {
	m := migrate(t, setup{schema: acct + jobsTable, file: "tables: [acct, jobs]"})
	m.cutover()
	m.sql("ALTER TABLE jobs RENAME TO tasks")
	m.awaitHalt("jobs")
	m.set("jobs", 1, bson.M{"n": 5})
	m.cli.Refused("rename it back", "leave", "jobs")
	m.sql("ALTER TABLE tasks RENAME TO jobs")
	m.cli.Must("recopy", "jobs")
	m.giveBack("jobs")
	m.wantRows("SELECT sum(n) FROM jobs", "(5)")
}

func TestTableThatLeavesOpensAtOnceAndToNewSnapshotsAlone(t *testing.T) {
	m := migrate(t, setup{schema: acct + "CREATE TABLE pay (id bigint PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE pay_0 PARTITION OF pay FOR VALUES FROM (0) TO (100)"})
	m.sql("CREATE TABLE pay_1 (LIKE pay INCLUDING ALL); ALTER TABLE pay ATTACH PARTITION pay_1 FOR VALUES FROM (100) TO (200)")
	m.cutover()
	report := m.pg.Connect(t, pgtest.Admin)
	m.did(report.Exec(t.Context(), "BEGIN; SELECT FROM pay_0"))
	m.settle()
	m.cli.Refused("a report's", "leave", "pay")
	m.ok(report.Close(t.Context()))

	old := m.pg.Connect(t, pgtest.App)
	m.did(old.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"))
	m.insert("pay", bson.M{"_id": 101})
	m.giveBack("pay")
	if _, err := old.Exec(t.Context(), "SELECT FROM pay_1"); err == nil {
		t.Error("a snapshot that lacks a write has read the table")
	}
	m.awaitOpenOnSource("SELECT 1 / count(*) FROM pay")
}
