package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestChangeThatIsCompletedFromTheTableSaysSo(t *testing.T) {
	f := parallel(t, toasted)
	f.exec(`UPDATE acct SET id = 3000 WHERE id = 9; UPDATE acct SET id = 3001 WHERE id = 8; DELETE FROM acct WHERE id = 3001; UPDATE acct SET id = 3002 WHERE id = 100`)
	var reread []bool
	for _, change := range f.changes(f.start) {
		reread = append(reread, change.Reread)
	}
	f.require(fmt.Sprint(reread) == "[false true false true false false false]", "the changes that say so are %v", reread)
}

// A table with every_version needs each of them.
func TestLogHasEveryVersionOfAMovedRowWithALargeValue(t *testing.T) {
	const large = "CREATE TABLE doc (id int PRIMARY KEY, gone int, body text)"
	const stored = "; ALTER TABLE doc DROP gone, ALTER body SET STORAGE EXTERNAL"
	for name, c := range map[string]struct{ schema, later string }{
		"plain":       {schema: large},
		"full":        {schema: large + "; ALTER TABLE doc REPLICA IDENTITY FULL"},
		"by an index": {schema: "CREATE TABLE doc (id int NOT NULL UNIQUE, gone int, body text); ALTER TABLE doc REPLICA IDENTITY USING INDEX doc_id_key"},
		"partitioned": {large + " PARTITION BY RANGE (id)", "CREATE TABLE doc_new PARTITION OF doc DEFAULT"},
	} {
		t.Run(name, func(t *testing.T) {
			onEachVersion(t, func(t *testing.T, d database) {
				f := unprepared(t, d, c.schema+stored)
				f.table("doc").EveryVersion = true
				f.prepare()
				f.exec(c.later)
				f.exec("INSERT INTO doc VALUES (1, repeat('a', 50000))")
				f.exec("UPDATE doc SET id = 1")
				f.exec("UPDATE doc SET id = 2")
				f.exec("UPDATE doc SET body = repeat('b', 50000)")
				f.exec("UPDATE doc SET id = 3")
				f.exec("DELETE FROM doc")
				// An update that keeps the key still leaves the large value alone.
				want := "1 aaaa, 1 " + map[bool]string{false: "=", true: "aaaa"}[name == "full"] + ", deleted, 2 aaaa, 2 bbbb, deleted, 3 bbbb, deleted"
				f.require(f.versions() == want, "got the versions %s, want %s", f.versions(), want)
				f.ok(f.side.Retire(f.ctx, true))
				f.want(leftovers, "")
			})
		})
	}
}

func TestTableWithEveryVersionTakesUpdatesThroughChangesOfSchema(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := unprepared(t, d, toasted+"ALTER TABLE acct ADD twice bigint GENERATED ALWAYS AS (bal * 2) STORED")
		f.table("acct").EveryVersion = true
		f.prepare()
		app := f.session(pgtest.App)
		for i, ddl := range []string{"", "ALTER TABLE acct ADD extra int DEFAULT 7", "ALTER TABLE acct ALTER id TYPE numeric", "ALTER TABLE acct RENAME id TO number"} {
			key := map[bool]string{false: "id", true: "number"}[i == 3]
			app.do(ddl).do("UPDATE acct SET " + key + " = -" + key + ", bal = bal + 1").do("UPDATE acct SET bal = bal + 1")
		}
		f.want("SELECT (number, bal, twice, extra, note = repeat('9', 50000)) FROM acct WHERE number = 9", "(9,8,16,7,t)")
	})
}

// versions prints the changes since the start: each row that is put, with = for a value that stays, or else "deleted".
func (f *fixture) versions() string {
	var all []string
	for _, change := range f.changes(f.start) {
		if change.Kind != side.Put {
			all = append(all, "deleted")
			continue
		}
		var values []string
		for i, v := range change.Row.Values(nil, len(change.Table.Columns)) {
			switch {
			case v.State != record.Present:
				values = append(values, map[record.State]string{record.Null: "null", record.Unchanged: "="}[v.State])
			case change.Table.Columns[i].Type.IsInteger():
				values = append(values, fmt.Sprint(v.Int()))
			default:
				values = append(values, fmt.Sprintf("%.4s", v.Bytes))
			}
		}
		all = append(all, strings.Join(values, " "))
	}
	return strings.Join(all, ", ")
}

func TestLogHasEveryVersionOfARowWithGeneratedColumns(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		kind := map[bool]string{false: "VIRTUAL", true: "STORED"}[d.server == oldest]
		f := unprepared(t, d, fmt.Sprintf(`CREATE TABLE job (id int PRIMARY KEY, n int, "Tag" text COLLATE "C", body text,
			third numeric(4, 1) GENERATED ALWAYS AS (n / 3.0) %[1]s, loud text GENERATED ALWAYS AS (upper("Tag") || id) %[1]s,
			size int GENERATED ALWAYS AS (length(body)) %[1]s, one int GENERATED ALWAYS AS (1) %[1]s);
			ALTER TABLE job ALTER body SET STORAGE EXTERNAL`, kind))
		f.table("job").EveryVersion = true
		f.prepare()
		for _, write := range []string{
			"INSERT INTO job VALUES (1, 1, 'aé', repeat('a', 50000)), (2, 4, 'b', 'b')", "UPDATE job SET n = n + 1", "UPDATE job SET body = 'cc', n = NULL", "DELETE FROM job WHERE id = 1",
		} {
			f.exec(write)
		}
		const want = "1 1 aé aaaa 0.3 Aé1 50000 1, 2 4 b b 1.3 B2 1 1, 1 2 aé = 0.7 Aé1 = 1, 2 5 b b 1.7 B2 1 1, 1 null aé cc null Aé1 2 1, 2 null b cc null B2 2 1, deleted"
		f.require(f.versions() == want, "got the versions\n%s, want\n%s", f.versions(), want)
	})
}

func TestVersionWhoseVirtualColumnCannotBeComputedStopsNoLog(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), "CREATE TABLE job (id int PRIMARY KEY, n int, share int GENERATED ALWAYS AS (6 / n) VIRTUAL)")
	f.table("job").EveryVersion = true
	f.prepare()
	f.exec("INSERT INTO job VALUES (1, 2); UPDATE job SET n = 0; UPDATE job SET n = 3; DELETE FROM job")
	f.require(f.versions() == "1 2 3, 1 0 null, 1 3 2, deleted", "got the versions %s", f.versions())
}

// The log does not show whether the row went with its partition, which is truncated in place, or by the delete.
func TestLogHasTheFirstRowOfANewPartitionThatIsSoonDeleted(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), "CREATE TABLE job (id int PRIMARY KEY, n int) PARTITION BY RANGE (id)")
	f.table("job").EveryVersion = true
	f.prepare()
	f.exec("CREATE TABLE job_new PARTITION OF job DEFAULT; INSERT INTO job VALUES (1, 1); TRUNCATE job_new; INSERT INTO job VALUES (2, 2), (3, 3)")
	f.exec("DELETE FROM job WHERE id = 2")
	f.require(f.versions() == "1 1, deleted, 2 2, deleted, 3 3, deleted", "got the versions %s", f.versions())
	first := f.changes(f.start)[0].Position
	f.require(f.changes(first)[0].Kind == side.Delete, "a version was given again")
}
