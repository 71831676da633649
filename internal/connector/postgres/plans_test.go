package postgres_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// costs returns by how much some work raises one of the server's counts. The side is opened again, since a session reports its counts as it ends.
func (f *fixture) costs(count string, work func()) int {
	f.Helper()
	read := func() int {
		f.side.Close()
		f.await("NOT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend' AND pid <> pg_backend_pid())")
		f.side = f.open()
		n, err := strconv.Atoi(f.text(count))
		f.ok(err)
		return n
	}
	before := read()
	work()
	return read() - before
}

func inTwoBy(column string) string {
	if column == "" {
		return ""
	}
	return "PARTITION BY HASH (" + column + `); CREATE TABLE t0 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE t1 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 1)`
}

// A quarter of the rows have one value in every column of the key but the one that differs, and each column has an index of its own.
// The key's index is loosely packed, so that it looks as much dearer to the planner as a large one does.
func TestPopularValueInAnotherIndexSlowsNoSearchByKey(t *testing.T) {
	const rows = 8000
	type shape struct {
		key, by string
		differs int
	}
	var shapes []shape
	for _, s := range []shape{{key: "a, b"}, {key: "a, b, c"}, {key: "a, b", by: "a"}, {key: "a, b", by: "b"}, {key: "a, b, c", by: "a"}, {key: "a, b, c", by: "b"}, {key: "a, b, c", by: "c"}} {
		for s.differs = range strings.Count(s.key, ",") + 1 {
			shapes = append(shapes, s)
		}
	}
	for _, c := range shapes {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			onEachVersion(t, func(t *testing.T, d database) {
				popular := []any{0, 0, 0}
				given := []any{"n", "n", "n"}
				given[c.differs] = "g"
				f := prepared(t, d, fmt.Sprintf(`CREATE TABLE t (a int8, b int8, c int8, PRIMARY KEY (%s) WITH (fillfactor = 10)) %s;
					INSERT INTO t SELECT %s FROM generate_series(1, %d) g, LATERAL (SELECT CASE WHEN g > %[4]d / 4 THEN g ELSE 0 END) AS v (n);
					CREATE INDEX ON t (a); CREATE INDEX ON t (b); CREATE INDEX ON t (c); ANALYZE t`, c.key, inTwoBy(c.by), fmt.Sprintf("%s, %s, %s", given...), rows))
				var keys []record.Key
				var changes []side.Change
				for g := -rows / 8; g <= rows/8; g++ { // those up to 0 have no row
					popular[c.differs] = g
					keys = append(keys, f.put("t", popular...).Key)
					if changes = append(changes, f.put("t", popular...)); g%2 == 0 {
						changes[len(changes)-1] = f.remove("t", popular...)
					}
				}
				wantLinear := func(what string, work func()) {
					pages := f.costs("SELECT sum(idx_blks_hit + idx_blks_read)::int8 FROM pg_statio_user_indexes WHERE schemaname = 'public'", work)
					entries := f.costs("SELECT sum(idx_tup_read)::int8 FROM pg_stat_user_indexes WHERE schemaname = 'public'", work)
					if max(pages, entries) > 10*rows {
						f.Errorf("%s read %d pages and %d entries of the indexes of %d rows", what, pages, entries, rows)
					}
				}
				wantLinear("the audit", func() { f.require(f.audited("t") == "", "a sound table failed its audit") })
				wantLinear("a lookup", func() {
					entries, _, err := f.side.Lookup(f.ctx, side.LookupRequest{Table: f.table("t"), Keys: keys})
					f.ok(err)
					for i, entry := range entries {
						f.require((entry.Row != nil) == (i > rows/8), "key %d of the lookup has the row %v", i, entry.Row)
					}
				})
				f.cutOver()
				wantLinear("replay", func() { f.ok(f.apply(changes...)) })
				f.want("SELECT count(*) FROM t", strconv.Itoa(rows))
			})
		})
	}
}

func TestReplaySearchesOnlyThePartitionOfEachKey(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := prepared(t, d, "CREATE TABLE t (a int8, b int8, n int8, PRIMARY KEY (a, b)) "+inTwoBy("b")+"; INSERT INTO t SELECT g, g % 9, 0 FROM generate_series(1, 900) g")
		f.cutOver()
		var changes []side.Change
		for a := 9; a <= 1800; a += 18 {
			changes = append(changes, f.put("t", a, 0, 1), f.remove("t", a+9, 0))
		}
		own := f.text("SELECT min(tableoid::int8) FROM t WHERE b = 0")
		others := f.costs("SELECT sum(heap_blks_hit + heap_blks_read + idx_blks_hit + idx_blks_read)::int8 FROM pg_statio_user_tables WHERE relname IN ('t0', 't1') AND relid <> "+own,
			func() { f.ok(f.apply(changes...)) })
		f.require(others < 20, "replay read %d pages of the other partition", others)
		f.want("SELECT concat(count(*), ' ', sum(n)) FROM t", "900 100")
	})
}

// Only there is the search left with an order that an index on a part of the key can give.
func TestIndexThatSkipsAColumnOfAPartitionedKeySlowsNoLookup(t *testing.T) {
	const rows = 8000
	onEachVersion(t, func(t *testing.T, d database) {
		f := prepared(t, d, fmt.Sprintf(`CREATE TABLE t (a int8, b int8, c int8, PRIMARY KEY (a, b, c) WITH (fillfactor = 10)) %s;
			INSERT INTO t SELECT n, g, n FROM generate_series(1, %d) g, LATERAL (SELECT CASE WHEN g > %[2]d / 4 THEN g ELSE 0 END) AS v (n);
			CREATE INDEX ON t (a, c); ANALYZE t`, inTwoBy("c"), rows))
		var keys []record.Key
		for b := range rows / 4 {
			keys = append(keys, f.put("t", 0, b, 0).Key)
		}
		var verdict error
		if entries := f.costs("SELECT sum(idx_tup_read)::int8 FROM pg_stat_user_indexes WHERE schemaname = 'public'", func() {
			_, _, err := f.side.Lookup(f.ctx, side.LookupRequest{Table: f.table("t"), Keys: keys})
			f.ok(err)
		}); entries > 10*rows {
			verdict = fmt.Errorf("a lookup read %d entries of the indexes of %d rows", entries, rows)
		}
		if f.text("current_setting('server_version_num')::int < 170000") == "true" {
			knownbug.Expect(t, "before PostgreSQL 17 a partitioned table's search can take an index that skips a column of its key", "a lookup read", verdict)
		} else {
			f.ok(verdict)
		}
	})
}

func TestDeletedParentsCostAFewScansOfAnUnindexedChild(t *testing.T) {
	const parents = 400
	for _, key := range []string{"(p) REFERENCES parent (id)", "(p, q) REFERENCES parent (id, q) MATCH FULL"} {
		t.Run(key, func(t *testing.T) {
			onEachVersion(t, func(t *testing.T, d database) {
				f := prepared(t, d, `CREATE TABLE parent (id int8 PRIMARY KEY, q int, UNIQUE (id, q)); INSERT INTO parent SELECT g, 0 FROM generate_series(1, 2000) g;
					CREATE TABLE child (id int8 PRIMARY KEY, p int8, q int); INSERT INTO child SELECT g, 1 + g % 1000, 0 FROM generate_series(1, 20000) g;
					ALTER TABLE child ADD FOREIGN KEY `+key+"; ANALYZE parent, child")
				f.admin("ALTER TABLE _tidemark.doubts SET (autovacuum_enabled = off)")
				f.cutOver()
				remove := func(first int) {
					var changes []side.Change
					for id := range parents {
						changes = append(changes, f.remove("parent", first+id))
					}
					f.ok(f.apply(changes...))
				}
				wantFew := func(what string, work func()) {
					scans := f.costs("SELECT seq_scan + idx_scan FROM pg_stat_user_tables WHERE relname = 'child'", work)
					f.require(scans < 10, "%s took %d scans of the child", what, scans)
				}
				remove(1001)
				wantFew("the vetting", func() { f.vetSays("") })
				remove(1401)
				wantFew("the list of orphans", func() {
					f.ok(f.side.Orphans(f.ctx, func(o side.Orphan) { f.Errorf("%s is no orphan", o.Name) }))
				})
				wantFew("the vetting in a pause", func() { f.vetted("") })
				remove(1000)
				f.vetted("breaks the foreign key")
			})
		})
	}
}
