package postgres_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestRowOfANewPartitionIsDeletedOnce(t *testing.T) {
	t.Parallel()
	// It takes all of the server's slots.
	f := unprepared(t, ownDatabase(t), "CREATE TABLE job (id int PRIMARY KEY, n int) PARTITION BY LIST (id); CREATE TABLE filler (id int PRIMARY KEY, body text)")
	f.table("job").EveryVersion = true
	f.prepare()
	deletedOnce := func(id, fillers int, atOnce, later string) error {
		before := f.head()
		f.exec(fmt.Sprintf("CREATE TABLE job%[1]d PARTITION OF job FOR VALUES IN (%[1]d); INSERT INTO job VALUES (%[1]d, 1); %s", id, atOnce))
		f.exec(fmt.Sprintf("INSERT INTO filler SELECT %d * 100000 + generate_series(1, %d), repeat('x', 1000); %s", id, fillers, later))
		if deletes := slices.DeleteFunc(f.changes(before), func(c side.Change) bool { return c.Kind != side.Delete }); len(deletes) != 1 {
			return fmt.Errorf("the log has %d deletes", len(deletes))
		}
		return nil
	}
	const updated = "UPDATE job SET n = 2; DELETE FROM job"
	f.ok(deletedOnce(1, 0, "", updated))
	f.ok(deletedOnce(2, 20_000, "", updated))
	f.ok(deletedOnce(3, 20_000, "", "DELETE FROM job"))
	f.ok(deletedOnce(4, 20_000, "TRUNCATE job4", ""))

	f.session(pgtest.Admin).do(`SELECT pg_create_physical_replication_slot('taken' || n)
		FROM generate_series(1, current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots)) AS n`)
	f.ok(deletedOnce(5, 20_000, "", updated))
	f.ok(deletedOnce(6, 20_000, "TRUNCATE job6", ""))
}

// The load spans many batches. Its first half is truncated, and of the rest a third is deleted later and a third stays.
func TestEachRowOfALargeNewPartitionHasItsOwnHistory(t *testing.T) {
	const half = 3000
	t.Parallel()
	f := unprepared(t, ownDatabase(t), "CREATE TABLE job (id int PRIMARY KEY, body text) PARTITION BY RANGE (id); CREATE TABLE filler (id int PRIMARY KEY, body text)")
	f.table("job").EveryVersion = true
	f.prepare()
	before := f.head()
	f.exec(fmt.Sprintf(`CREATE TABLE job1 PARTITION OF job DEFAULT; INSERT INTO job SELECT g, repeat('x', 1000) FROM generate_series(1, %d) g;
		TRUNCATE job1; INSERT INTO job SELECT %[1]d + g, repeat('x', 1000) FROM generate_series(1, %[1]d) g`, half))
	f.exec("INSERT INTO filler SELECT generate_series(1, 20000), repeat('x', 1000); UPDATE job SET body = '' WHERE id % 3 = 1; DELETE FROM job WHERE id % 3 > 0")
	histories := map[string]string{}
	for _, c := range f.changes(before) {
		if c.Table.Name == "job" {
			histories[string(c.Key)] += map[side.ChangeKind]string{side.Put: "p", side.Delete: "d"}[c.Kind]
		}
	}
	for id := 1; id <= 2*half; id++ {
		want := "pd"
		if id > half {
			want = []string{"p", "ppd", "pd"}[id%3]
		}
		got := histories[string(f.put("job", id).Key)]
		f.require(got == want, "row %d has the history %q, want %q", id, got, want)
	}
}

func TestXMLWithinACompositeComesBack(t *testing.T) {
	f := parallel(t, `CREATE TYPE letter AS (body xml); CREATE TYPE bag AS (old int, label text, letters letter[], notes xml[]); ALTER TYPE bag DROP ATTRIBUTE old;
		CREATE TABLE msg (id int PRIMARY KEY, sent letter, bags bag[]); INSERT INTO msg VALUES (1, ROW(E'<?xml version="1.0"?>\n\n<a/>'));
		INSERT INTO msg SELECT 2, NULL, ARRAY[ROW(E'\n,"', ARRAY[ROW(x)::letter, NULL, ROW(x)::letter], ARRAY[['', x]])::bag] FROM CAST(E'\n\n<a b="\\,"/>' AS xml) AS x`)
	rows := f.scan("msg")
	f.cutOver()
	for key, row := range rows {
		f.ok(f.apply(side.Change{Kind: side.Put, Table: f.table("msg"), Key: record.Key(key), Row: row}))
	}
}
