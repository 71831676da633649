package postgres_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestScanPassesAnEmptyStretchWhateverTheStatisticsSay(t *testing.T) {
	f := parallel(t, acct+`ANALYZE acct; INSERT INTO acct SELECT g, 0, 'y' FROM generate_series(1001, 90000) g;
		DELETE FROM acct WHERE id BETWEEN 1001 AND 89000`)
	f.wantSplitToCover("acct", 2000)
}

// wantSplitToCover splits a table, and then its first part, and scans the parts in small chunks.
func (f *fixture) wantSplitToCover(name string, count int) {
	f.Helper()
	table, rows := f.table(name), content{}
	parts, err := f.side.Split(f.ctx, table, side.Range{}, 4)
	f.ok(err)
	finer, err := f.side.Split(f.ctx, table, parts[0], 2)
	f.ok(err)
	f.require(len(parts) == 4 && len(finer) == 2, "%s was split into %d and %d parts, want 4 and 2", name, len(parts), len(finer))
	for _, part := range append(finer, parts[1:]...) {
		for _, chunk := range f.scanRange(rows, side.ScanRequest{Table: table, Range: part, MaxBytes: 1000}) {
			f.require(len(chunk.Entries) <= 500, "a chunk of %s has %d rows", name, len(chunk.Entries))
		}
	}
	f.require(len(rows) == count, "%s gave %d rows, want %d", name, len(rows), count)
	f.wantFiniteScanToGive(table, count)
}

func (f *fixture) wantFiniteScanToGive(table *record.Table, count int) {
	f.Helper()
	rows := content{}
	chunks := f.scanRange(rows, side.ScanRequest{Table: table, MaxBytes: 5000, Finite: true})
	f.require(len(rows) == count && len(chunks[0].Rest.To) > 0, "a finite scan of %s gave %d rows, want %d, and ends at %q", table.Name, len(rows), count, chunks[0].Rest.To)
}

func TestFiniteScanLeavesLaterKeysToTheLog(t *testing.T) {
	f := parallel(t, acct)
	request, scanned := side.ScanRequest{Table: f.table("acct"), MaxBytes: 2000, Finite: true}, 0
	for round, last := 1, false; !last; round++ {
		chunk, err := f.side.Scan(f.ctx, request)
		f.ok(err)
		request.Range, last, scanned = chunk.Rest, chunk.Last, scanned+len(chunk.Entries)
		f.require(scanned <= 1000, "the scan follows the new rows")
		f.exec(fmt.Sprintf("INSERT INTO acct SELECT %d + g, 0, 'new' FROM generate_series(1, 1000) g", 1000*round))
	}
	f.require(scanned == 1000, "the scan gave %d of the 1000 rows that there were", scanned)
}

func TestAnyKeyIsSplitAndScannedInTheDatabasesOrder(t *testing.T) {
	t.Parallel()
	keys := map[string]string{
		`text COLLATE "en-x-icu"`: `(ARRAY['b', 'Q', 'é', '_'])[g % 4 + 1] || g`,
		"text COLLATE caseless":   `(ARRAY['b', 'Q'])[g % 2 + 1] || g`,
		"numeric":                 "(g - 1000) / 8.0", "float8": "(g - 1000) / 7.0", "uuid": "md5(g::text)::uuid", "bytea": "int4send(g)",
		"char(6)": "g", "interval": "g * interval '7 hours'", "inet": "'10.0.0.0'::inet + g", "int[]": "ARRAY[g % 7, g]",
		"date": "'0003-01-01'::date - g", "jsonb": "jsonb_build_array(g)", "pair": "ROW('epoch', ARRAY[g::text])::pair", "price": "g",
	}
	d := sharedDatabase(t)
	if err := d.run(t.Context(), pgtest.App, "CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)"); err != nil {
		t.Log("leaving out collated keys: ", err)
		maps.DeleteFunc(keys, func(typ, _ string) bool { return strings.Contains(typ, "COLLATE") })
	}
	schema := []string{userTypes + `CREATE SCHEMA "odd. schema"; CREATE TABLE "odd. schema"."a ""b""" ("x; y" feeling, t int, u text, PRIMARY KEY (u, "x; y", t));
		INSERT INTO "odd. schema"."a ""b""" SELECT (enum_range(NULL::mood))[g % 3 + 1], -g, g % 2 FROM generate_series(1, 2000) g`}
	for typ, value := range keys {
		schema = append(schema, fmt.Sprintf("CREATE TABLE k%d (k %s PRIMARY KEY); INSERT INTO k%[1]d SELECT %[3]s FROM generate_series(1, 2000) g", len(schema), typ, value))
	}
	f := prepared(t, d, strings.Join(schema, ";"))
	f.table(`"odd. schema"."a ""b"""`)
	f.require(len(f.config.Tables) == len(keys)+1, "got %d tables", len(f.config.Tables))
	var puts []side.Change
	for _, table := range f.config.Tables {
		f.wantSplitToCover(table.Name, 2000)
		few := content{}
		for key, row := range f.scan(table.Name) {
			puts = append(puts, side.Change{Table: table, Key: record.Key(key), Row: row})
			few[key] = row
		}
		f.wantEveryPathToGive(table, few)
	}
	f.cutOver()
	f.ok(f.apply(puts...))
	for _, table := range f.config.Tables {
		f.same(table.Name, f.scan(table.Name), f.replay(content{}, table.Name, puts))
	}
}

func TestChunksStayBoundedWhenRowsTurnHuge(t *testing.T) {
	f := parallel(t, acct+"INSERT INTO acct SELECT g, 0, repeat('w', 1 << 20) FROM generate_series(1001, 1040) g")
	const maxBytes = 2 << 20
	rows := content{}
	for _, chunk := range f.scanRange(rows, side.ScanRequest{Table: f.table("acct"), MaxBytes: maxBytes}) {
		size := 0
		for _, entry := range chunk.Entries {
			size += len(entry.Row)
		}
		f.require(size <= maxBytes+1<<20+100, "a chunk has %d bytes", size)
	}
	f.require(len(rows) == 1040, "got %d rows", len(rows))
}

func TestLookupTakesAKeyThatNoRowCanHaveAsAbsent(t *testing.T) {
	f := parallel(t, userTypes+"CREATE TABLE k (m mood, s char(2), n int2, PRIMARY KEY (m, s, n)); INSERT INTO k VALUES ('sad', 'a', 1)")
	keys := []record.Key{
		f.put("k", "glad", "a ", 1).Key, f.put("k", "sad", "\x00", 1).Key, f.put("k", "sad", "a ", 1<<20).Key,
		f.put("k", "sad", "a", 1).Key, record.ForeignKey("1"), f.put("k", "sad", "a ", 1).Key,
	}
	entries, _, err := f.side.Lookup(f.ctx, side.LookupRequest{Table: f.table("k"), Keys: keys})
	f.ok(err)
	var deletes []side.Change
	for i, entry := range entries {
		f.require(entry.Exists() == (i == len(keys)-1), "key %q: exists is %v", keys[i], entry.Exists())
		deletes = append(deletes, side.Change{Kind: side.Delete, Table: f.table("k"), Key: keys[i]})
	}
	f.cutOver()
	f.ok(f.apply(deletes[:len(keys)-1]...))
	f.want("SELECT count(*) FROM k", "1")
}

func TestScanRefusesAColumnOfAnotherType(t *testing.T) {
	f := parallel(t, acct)
	f.scan("acct")
	f.exec("ALTER TABLE acct ALTER bal TYPE float8")
	_, err := f.side.Scan(f.ctx, side.ScanRequest{Table: f.table("acct"), MaxBytes: 1000})
	f.fails(err, catalog.ErrChanged)
}

func TestCommitThatIsLoggedButInvisibleIsWaitedFor(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t, "synchronous_standby_names = absent", "synchronous_commit = local"), acct)
	idle := f.session(pgtest.App).do("BEGIN; UPDATE acct SET bal = 1 WHERE id = 1")
	f.ok(f.side.Settle(f.ctx)) // an open transaction is no commit

	// No later transaction ends, so this one's id is at or above the snapshot's xmax.
	committed, writer := make(chan error), f.session(pgtest.App).do("SET synchronous_commit = on")
	go func() { committed <- writer.try("UPDATE acct SET bal = 9 WHERE id = 7") }()
	f.await("SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	brief, cancel := context.WithTimeout(f.ctx, 500*time.Millisecond)
	defer cancel()
	f.fails(f.side.Settle(brief), context.DeadlineExceeded)

	log := f.openLog(f.start)
	brief, cancel = context.WithTimeout(f.ctx, 500*time.Millisecond)
	defer cancel()
	for brief.Err() == nil {
		batch, _ := log.Next(brief)
		f.require(len(batch.Changes) == 0, "the log gave a change that no query can see")
	}
	f.admin("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	f.ok(<-committed)
	f.ok(f.side.Settle(f.ctx))
	f.require(len(f.changes(f.start)) == 1, "the log does not have the change")
	idle.do("ROLLBACK")
}

func TestCommitsAroundTheStartAreCopiedOrLogged(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t), acct)
	early := f.session(pgtest.App).do("BEGIN; INSERT INTO acct VALUES (5000, 1, 'a')")
	stop, stopped, writer := make(chan struct{}), make(chan error), f.session(pgtest.App)
	go func() {
		var err error
		for id := 6000; err == nil; id++ {
			sql, by := fmt.Sprintf("INSERT INTO acct VALUES (%d, 0, 'b')", id), writer
			if id == 6300 { // Prepare is waiting for it, and has not held this writer up for good
				sql, by = "COMMIT", early
			}
			select {
			case <-stop:
				stopped <- nil
				return
			default:
				err = by.try(sql)
			}
		}
		stopped <- err
	}()
	f.prepare()
	f.ok(f.side.Settle(f.ctx))
	copied := f.scan("acct")
	close(stop)
	f.ok(<-stopped)
	f.require(copied[string(f.put("acct", 5000).Key)] != nil, "the copy misses the early row")
	f.same("copy and log", f.replay(copied, "acct", f.changes(f.start)), f.scan("acct"))
}

func TestRowsAreCountedInATableWithNoStatistics(t *testing.T) {
	f := parallel(t, `CREATE TABLE narrow (id bigint PRIMARY KEY) WITH (autovacuum_enabled = off);
		INSERT INTO narrow SELECT generate_series(1, 200000)`)
	sizes, err := f.side.Sizes(f.ctx)
	f.ok(err)
	f.require(sizes[0].Rows > 180_000 && sizes[0].Rows < 220_000, "the estimate is %+v", sizes)
	chunk, err := f.side.Scan(f.ctx, side.ScanRequest{Table: f.table("narrow"), MaxBytes: 100, Sample: true})
	f.ok(err)
	f.require(len(chunk.Entries) > 0 && chunk.High == nil, "a sample has %d rows and the watermark %v", len(chunk.Entries), chunk.High)
}

func TestOnlyWritersThatHadEndedAreBelowAChunksHorizon(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	scan := func() side.Chunk {
		chunk, err := f.side.Scan(f.ctx, side.ScanRequest{Table: f.table("acct"), MaxBytes: 1 << 20, Writers: true})
		f.ok(err)
		f.require(len(chunk.Entries) == 1000 && len(chunk.Writers) == 1000, "%d rows have %d writers", len(chunk.Entries), len(chunk.Writers))
		return chunk
	}
	f.exec("UPDATE acct SET bal = 1 WHERE id = 1")
	open := f.session(pgtest.App).do("BEGIN; UPDATE acct SET bal = 1 WHERE id = 2; SAVEPOINT s; UPDATE acct SET bal = 1 WHERE id = 3; RELEASE s")
	f.exec("CREATE TEMPORARY TABLE a_later_commit ()")
	earlier := scan()
	open.do("COMMIT")
	f.exec("UPDATE acct SET bal = 1 WHERE id = 4")
	f.admin("VACUUM FREEZE acct")
	var fresh []int
	for i, writer := range scan().Writers {
		if writer >= earlier.Ended {
			fresh = append(fresh, i+1)
		}
	}
	f.require(slices.Equal(fresh, []int{2, 3, 4}), "the rows written since the earlier chunk are %v", fresh)
}
