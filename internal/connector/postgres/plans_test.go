package postgres_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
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

// A quarter of the rows have one value in every column of the key but the one that differs, and each column has an index of its own.
// The key's index is loosely packed, so that it looks as much dearer to the planner as a large one does.
func TestPopularValueInAnotherIndexSlowsNoSearchByKey(t *testing.T) {
	const rows = 8000
	const parts = `PARTITION BY HASH (a); CREATE TABLE t0 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE t1 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 1)`
	for _, c := range []struct {
		key, parts string
		differs    int
	}{{"a, b", "", 0}, {"a, b", "", 1}, {"a, b, c", "", 0}, {"a, b, c", "", 1}, {"a, b, c", "", 2}, {"a, b", parts, 0}, {"a, b", parts, 1}} {
		t.Run(fmt.Sprint(c.key, " ", c.differs, " ", c.parts != ""), func(t *testing.T) {
			onEachVersion(t, func(t *testing.T, d database) {
				popular := []any{0, 0, 0}
				given := []any{"n", "n", "n"}
				given[c.differs] = "g"
				f := prepared(t, d, fmt.Sprintf(`CREATE TABLE t (a int8, b int8, c int8, PRIMARY KEY (%s) WITH (fillfactor = 10)) %s;
					INSERT INTO t SELECT %s FROM generate_series(1, %d) g, LATERAL (SELECT CASE WHEN g > %[4]d / 4 THEN g ELSE 0 END) AS v (n);
					CREATE INDEX ON t (a); CREATE INDEX ON t (b); CREATE INDEX ON t (c); ANALYZE t`, c.key, c.parts, fmt.Sprintf("%s, %s, %s", given...), rows))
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
				if c.parts == "" {
					f.cutOver()
					wantLinear("replay", func() { f.ok(f.apply(changes...)) })
					f.want("SELECT count(*) FROM t", strconv.Itoa(rows))
				}
			})
		})
	}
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
