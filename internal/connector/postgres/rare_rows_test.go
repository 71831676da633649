package postgres_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestRowOfANewPartitionIsDeletedOnce(t *testing.T) {
	t.Parallel()
	// The look ahead has a time limit, and would decode every other test's log on the shared server.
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
	knownbug.Expect(t, "a new partition's row is deleted twice where the log cannot be read ahead", "2 deletes", deletedOnce(5, 20_000, "", updated))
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
