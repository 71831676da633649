package postgres_test

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestReplayToManyPartitionsLocksOnlyThoseOfItsKeys(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t), `CREATE DOMAIN day AS int2;
		CREATE TABLE pay (id int, day day, a int, b int, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
		CREATE INDEX ON pay (a); CREATE INDEX ON pay (b); CREATE INDEX ON pay (a, b); CREATE INDEX ON pay (b, a)`)
	for i := range 170 {
		f.exec(fmt.Sprintf("CREATE TABLE pay_%d PARTITION OF pay FOR VALUES IN (%[1]d)", i))
	}
	f.exec("INSERT INTO pay VALUES (1, 1, 0, 0), (2, 2, 0, 0), (3, 2, 0, 0)")
	f.prepare()
	f.cutOver()
	f.session(pgtest.Admin).do("BEGIN; LOCK pay_9")

	updated, replaced, deleted := f.put("pay", 1, 1), f.put("pay", 2, 2, 5, 6), f.remove("pay", 3, 2)
	updated.Row = row(1, 1, 7).Append(record.Value{State: record.Unchanged})
	updated.Existed, replaced.Existed, deleted.Existed = true, true, true
	f.ok(f.apply(updated, replaced, deleted, f.put("pay", 4, 3, 8, 9), f.remove("pay", 5, 999)))
	want := []record.Row{nil, row(1, 1, 7, 0), replaced.Row, nil, nil}
	keys := []record.Key{record.ForeignKey("x"), updated.Key, replaced.Key, deleted.Key, f.remove("pay", 1, 1<<20).Key}
	entries, _, err := f.side.Lookup(f.ctx, side.LookupRequest{Table: f.table("pay"), Keys: keys, Glance: true})
	f.ok(err)
	for i, entry := range entries {
		f.require(string(entry.Row) == string(want[i]), "key %d has the row %q, want %q", i, entry.Row, want[i])
	}
	f.want("SELECT count(*) FROM _tidemark.misses", "0")
}
