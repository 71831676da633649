package postgres_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const toasted = acct + `ALTER TABLE acct ALTER note SET STORAGE EXTERNAL;
	UPDATE acct SET note = repeat(id::text, 50000) WHERE id < 10;`

func TestUnchangedLargeValuesAreMarkedOrFilledIn(t *testing.T) {
	f := parallel(t, toasted)
	copied := f.scan("acct")
	f.exec(`UPDATE acct SET bal = 1 WHERE id = 8; UPDATE acct SET id = 3000 WHERE id = 9;
		ALTER TABLE acct REPLICA IDENTITY FULL; UPDATE acct SET bal = 2 WHERE id = 7`)
	changes := f.changes(f.start)
	f.require(len(changes) == 4 && changes[1].Kind == side.Delete, "got %d changes", len(changes))
	f.require(changes[0].Row.Partial(), "an update carried a value that the log does not have")
	f.require(!changes[2].Row.Partial() && !changes[3].Row.Partial(), "a moved row, or one with its old version, is partial")
	f.require(len(f.changes(changes[1].Position)) == 2, "resuming within a key change did not give its second half")
	f.same("copy and log", f.replay(copied, "acct", changes), f.scan("acct"))
}

func TestLogOfMovedRowsThatAreLargeComesInBoundedBatches(t *testing.T) {
	const rows = 150
	f := parallel(t, fmt.Sprintf(`CREATE TABLE doc (id int PRIMARY KEY, body text);
		INSERT INTO doc SELECT g, CASE WHEN g > 10 THEN repeat(g::text, 1 << 19) END FROM generate_series(1, %d) g`, rows))
	copied := f.scan("doc")
	f.exec(`UPDATE doc SET id = -id`)
	log, head := f.openLog(f.start), f.head()
	var changes []side.Change
	for batch := (side.LogBatch{}); batch.Through.Before(head); changes = append(changes, batch.Changes...) {
		var err error
		batch, err = log.Next(f.ctx)
		f.ok(err)
		bytes := 0
		for _, change := range batch.Changes {
			bytes += len(change.Row)
		}
		f.require(bytes <= 33<<20, "a batch has %d bytes", bytes)
	}
	f.require(len(changes) == 2*rows, "got %d changes", len(changes))
	f.same("copy and log", f.replay(copied, "doc", changes), f.scan("doc"))
}

func TestChainsOfKeyChangesConvergeWheneverTheyAreRead(t *testing.T) {
	f := parallel(t, toasted)
	copied, log, app, random := f.scan("acct"), f.openLog(f.start), f.session(pgtest.App), rand.New(rand.NewPCG(1, 2))
	for step := range 600 {
		a, b := random.IntN(6)+1, random.IntN(6)+1
		move := fmt.Sprintf("UPDATE acct SET id = %d WHERE id = %d AND NOT EXISTS (SELECT FROM acct WHERE id = %[1]d)", a, b)
		app.do([]string{
			move, move, move,
			fmt.Sprintf("UPDATE acct SET bal = %d WHERE id = %d", step, a),
			fmt.Sprintf("DELETE FROM acct WHERE id = %d", a),
			fmt.Sprintf("INSERT INTO acct VALUES (%d, 0, repeat('%d', 9000)) ON CONFLICT (id) DO UPDATE SET note = excluded.note", a, step),
		}[random.IntN(6)])
		if random.IntN(20) == 0 {
			app.do("UPDATE acct SET bal = bal + 1 WHERE id = 100")
			f.same("copy and log", f.replay(copied, "acct", f.drain(log, f.head())), f.scan("acct"))
		}
	}
}

func TestLargeKeyIsTakenFromTheOldRow(t *testing.T) {
	f := parallel(t, `CREATE TABLE k (k text PRIMARY KEY, n int); ALTER TABLE k ALTER k SET STORAGE EXTERNAL;
		INSERT INTO k VALUES (repeat('k', 2500), 0)`)
	f.exec("UPDATE k SET n = 1")
	f.same("the log", f.replay(content{}, "k", f.changes(f.start)), f.scan("k"))
}

func TestGeneratedColumnsReachTheLog(t *testing.T) {
	f := parallel(t, "CREATE TABLE g (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (n * 2) STORED, n int)")
	if f.text("current_setting('server_version_num')::int >= 180000") == "true" {
		f.exec("ALTER TABLE g ADD thrice int GENERATED ALWAYS AS (n * 3) VIRTUAL")
		f.replan()
	}
	f.exec(`INSERT INTO g (id, n) SELECT g, g FROM generate_series(1, 1000) g;
		UPDATE g SET n = -n WHERE id < 10; DELETE FROM g WHERE id = 5; UPDATE g SET id = 0 WHERE id = 6`)
	f.same("the log", f.replay(content{}, "g", f.changes(f.start)), f.scan("g"))
}

const pay = `CREATE TABLE pay (id int PRIMARY KEY, a text, b int) PARTITION BY RANGE (id);
	CREATE TABLE pay_a (b int, a text, id int NOT NULL); INSERT INTO pay_a VALUES (0, 'old', 0);
	ALTER TABLE pay ATTACH PARTITION pay_a FOR VALUES FROM (0) TO (10);`

func TestPartitionedTableIsOneTable(t *testing.T) {
	f := parallel(t, pay)
	copied := f.scan("pay")
	f.exec(`CREATE TABLE pay_b PARTITION OF pay FOR VALUES FROM (10) TO (20);
		INSERT INTO pay VALUES (1, 'x', 5), (2, 'y', 6); UPDATE pay SET id = 12 WHERE id = 2; UPDATE pay_a SET b = 7; DELETE FROM pay_a WHERE id = 0`)
	f.require(len(f.config.Tables) == 1 && len(f.scan("pay")) == 2, "want one table of two rows")
	f.same("copy and log", f.replay(copied, "pay", f.changes(f.start)), f.scan("pay"))
}

func TestResumingInsideABulkLoadSkipsNothing(t *testing.T) {
	f := parallel(t, acct)
	early := f.session(pgtest.App).do("BEGIN; INSERT INTO acct VALUES (9000, 1, 'early')")
	var lines strings.Builder
	for id := range 500 {
		fmt.Fprintln(&lines, 2000+id)
	}
	_, err := f.session(pgtest.App).conn.PgConn().CopyFrom(f.ctx, strings.NewReader(lines.String()), "COPY acct (id) FROM STDIN")
	f.ok(err)
	early.do("COMMIT")
	all := f.changes(f.start)
	f.require(len(all) == 501, "got %d changes", len(all))
	for _, done := range []int{250, 500} {
		rest := f.changes(all[done-1].Position)
		f.require(len(rest) == 501-done && rest[0].Position == all[done].Position, "after %d changes came %d more", done, len(rest))
	}
}

func TestRowsOfAnotherShapeDoNotStopTheLog(t *testing.T) {
	for _, ddl := range []string{
		"ALTER TABLE acct DROP bal", "ALTER TABLE acct ALTER bal TYPE numeric", "ALTER TABLE acct RENAME bal TO balance",
		"ALTER TABLE acct RENAME TO gone; INSERT INTO gone VALUES (-1); ALTER TABLE gone RENAME TO acct",
		"ALTER TABLE acct REPLICA IDENTITY NOTHING; INSERT INTO acct VALUES (-1); ALTER TABLE acct REPLICA IDENTITY DEFAULT",
	} {
		t.Run(ddl, func(t *testing.T) {
			f := parallel(t, acct+"CREATE TABLE other (id int PRIMARY KEY)")
			log := f.openLog(f.start)
			f.exec(ddl + "; INSERT INTO acct VALUES (0); INSERT INTO other VALUES (1)")
			for _, changes := range [][]side.Change{f.drain(log, f.head()), f.changes(f.start)} {
				first, last := changes[0], changes[len(changes)-1]
				f.require(first.Kind == side.Reshape && first.Table.Name == "acct" && first.Problem != "", "got %+v", first)
				f.require(last.Kind == side.Put && last.Table.Name == "other", "got %+v", last)
			}
		})
	}
}

func TestLostSlotIsNoticedAndRenewed(t *testing.T) {
	const slots = " FROM pg_replication_slots WHERE database = current_database()"
	for name, damage := range map[string][]string{
		"dropped":     {"SELECT pg_drop_replication_slot(slot_name)" + slots},
		"advanced":    {"SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn())" + slots},
		"recreated":   {"SELECT pg_drop_replication_slot(slot_name)" + slots},
		"invalidated": slices.Repeat([]string{"UPDATE acct SET bal = bal + 1; SELECT pg_switch_wal()", "CHECKPOINT"}, 3),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := prepared(t, ownDatabase(t, "max_slot_wal_keep_size = 16MB"), acct)
			f.exec("DELETE FROM acct WHERE id = 5")
			for _, sql := range damage {
				f.admin(sql)
			}
			if name == "recreated" {
				f.admin(f.slotCreation())
			}
			for range 2 {
				_, err := f.side.OpenLog(f.ctx, side.LogRequest{After: f.start})
				f.fails(err, side.ErrHistoryLost)
				f.ok(f.side.RenewLog(f.ctx, 0))
			}
			head := f.head()
			f.exec("DELETE FROM acct WHERE id = 6")
			f.require(len(f.changes(head)) == 1, "the renewed log does not have the next change")
		})
	}
}

func TestLogResumesAfterACrashAndDoesNotHoldUpAShutdown(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	log := f.openLog(f.start)
	f.exec("DELETE FROM acct WHERE id = 1")
	released := f.head()
	f.drain(log, released)
	log.Release(released)
	f.await(fmt.Sprint("SELECT confirmed_flush_lsn - '0/0' > ", released.Commit, " FROM pg_replication_slots"))
	f.exec("DELETE FROM acct WHERE id = 2")
	f.server.Kill()
	f.ok(f.server.Start(f.ctx))
	f.side = f.open()
	log = f.openLog(released)
	f.require(len(f.drain(log, f.head())) == 1, "want the one change after the release")
	log.Release(released)
	f.await(fmt.Sprint("SELECT confirmed_flush_lsn - '0/0' > ", released.Commit, " AND flush_lsn IS NULL AND write_lsn IS NOT NULL FROM pg_replication_slots, pg_stat_replication"))
	f.server.Stop() // with that change unreleased
	f.ok(f.server.Start(f.ctx))
	f.side = f.open()
	f.require(len(f.changes(released)) == 1, "the shutdown lost the unreleased change")
}

func TestQuietTablesDoNotPinTheLog(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	log, elsewhere := f.openLog(f.start), database{f.server, "postgres"}
	f.ok(elsewhere.run(f.ctx, pgtest.Admin, "CREATE TABLE churn AS SELECT repeat('c', 1000) FROM generate_series(1, 50000)"))
	retained, err := f.side.RetainedBytes(f.ctx)
	f.require(err == nil && retained > 40<<20, "retained %d bytes, error %v", retained, err)
	for retained > 1<<20 {
		f.admin("CHECKPOINT")
		head := f.head()
		f.drain(log, head)
		log.Release(head)
		f.await(fmt.Sprint("SELECT confirmed_flush_lsn - '0/0' > ", head.Commit, " FROM pg_replication_slots"))
		retained, err = f.side.RetainedBytes(f.ctx)
		f.ok(err)
	}
}

// It is not parallel, since it measures the process's heap.
func TestHugeTransactionStreamsToASlowReaderInBoundedMemory(t *testing.T) {
	const rows = 300_000
	f := prepared(t, ownDatabase(t, "wal_sender_timeout = 3s"), acct)
	f.exec(fmt.Sprintf("INSERT INTO acct SELECT g, 0, repeat('k', 400) FROM generate_series(1001, 1000 + %d) g", rows))
	head, log := f.head(), f.openLog(f.start)
	f.await("SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'WalSenderWriteData'")
	time.Sleep(4 * time.Second)
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	f.require(memory.HeapAlloc < 48<<20, "the heap has %d bytes", memory.HeapAlloc)
	f.require(len(f.drain(log, head)) == rows, "rows are missing")

	// A reader that has stopped reading leaves the server blocked on a full socket.
	f.openLog(f.start)
	f.await("SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'WalSenderWriteData'")
	f.require(len(f.drain(f.openLog(f.start), head)) == rows, "the new reader misses rows")
}

func TestRowLargerThanTheBufferIsWhole(t *testing.T) {
	f := parallel(t, acct)
	copied := f.scan("acct")
	f.exec("UPDATE acct SET note = repeat('w', 20000000) WHERE id = 1")
	f.same("copy and log", f.replay(copied, "acct", f.changes(f.start)), f.scan("acct"))
}

func TestLogTellsNewRowsFromOthers(t *testing.T) {
	f := parallel(t, acct)
	f.exec("INSERT INTO acct (id, bal) VALUES (5000, 1); UPDATE acct SET bal = 2 WHERE id = 5000; UPDATE acct SET id = 5001 WHERE id = 5000")
	var inserted []bool
	for _, change := range f.changes(f.start) {
		inserted = append(inserted, change.Inserted)
	}
	f.require(slices.Equal(inserted, []bool{true, false, false, false}), "an insert, an update and the halves of a change of key are new: %v", inserted)
}
