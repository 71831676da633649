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
	for _, identity := range []string{"FULL", "DEFAULT"} {
		t.Run(identity, func(t *testing.T) {
			t.Parallel()
			f := unprepared(t, sharedDatabase(t), toasted+"ALTER TABLE acct REPLICA IDENTITY "+identity)
			f.table("acct").EveryVersion = true
			f.prepare()
			if identity == "DEFAULT" {
				f.wantRisks("acct.large_values")
				return
			}
			f.wantRisks()
			f.exec(`UPDATE acct SET id = 3000 WHERE id = 9`)
			f.exec(`DELETE FROM acct WHERE id = 3000`)
			f.require(f.changes(f.start)[1].Kind == side.Put, "the version under the new key is missing from the log")
		})
	}
}

// A row trigger before the update would lock the row against foreign keys, since the statement names a unique column.
func TestSavingAWholeRowWithEveryVersionWaitsForNoForeignKey(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := unprepared(t, d, `CREATE TABLE acct (id int PRIMARY KEY, iban text UNIQUE, bal int); INSERT INTO acct VALUES (1, 'a', 0);
			CREATE TABLE entry (id int PRIMARY KEY, acct int REFERENCES acct)`)
		f.table("acct").EveryVersion = true
		f.prepare()
		payment := f.session(pgtest.App).do("BEGIN; INSERT INTO entry VALUES (1, 1)")
		f.session(pgtest.App).do("SET lock_timeout = '5s'; UPDATE acct SET id = 1, iban = 'a', bal = 5")
		payment.do("COMMIT")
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

func TestGeneratedColumnThatCallsTheApplicationsFunctionsStopsNoLog(t *testing.T) {
	for name, setup := range map[string]string{"on its search path": "", "out of reach": "REVOKE EXECUTE ON FUNCTION util.twice FROM PUBLIC"} {
		t.Run(name, func(t *testing.T) {
			onEachVersion(t, func(t *testing.T, d database) {
				f := unprepared(t, d, `CREATE SCHEMA util; GRANT USAGE ON SCHEMA util TO PUBLIC;
					CREATE FUNCTION util.twice(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 2 * n; END';
					CREATE FUNCTION doubled(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN twice(n); END';
					CREATE TABLE job (id int PRIMARY KEY, n int, total int GENERATED ALWAYS AS (doubled(n)) STORED)`)
				f.admin("ALTER ROLE " + pgtest.App + " IN DATABASE " + f.text("SELECT quote_ident(current_database())") + " SET search_path = public, util")
				f.table("job").EveryVersion = true
				f.side = f.open()
				f.prepare()
				if setup != "" {
					f.admin("ALTER FUNCTION util.twice OWNER TO " + pgtest.Admin + "; " + setup)
				}
				f.admin("SET search_path = public, util; INSERT INTO job VALUES (1, 1); UPDATE job SET n = 2")
				if setup == "" || d.server != oldest { // a later server's log has the values
					f.wantRisks()
				} else {
					f.wantRisks("job.total.versions")
					f.grantAtHalt("util.twice")
				}
				got := f.versions()
				f.require(got == "1 1 2, 1 2 4", "got the versions %s", got)
			})
		})
	}
}

// Only what follows in the log shows whether a row went with its partition, which is truncated in place, or by the delete.
func TestLogHasTheFirstRowOfANewPartitionThatIsSoonDeleted(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), "CREATE TABLE job (id int PRIMARY KEY, n int) PARTITION BY RANGE (id)")
	f.table("job").EveryVersion = true
	f.prepare()
	f.exec("CREATE TABLE job_new PARTITION OF job DEFAULT; INSERT INTO job VALUES (1, 1); TRUNCATE job_new; INSERT INTO job VALUES (2, 2), (3, 3)")
	f.exec("DELETE FROM job WHERE id = 2")
	f.require(f.versions() == "1 1, deleted, 2 2, 3 3, deleted", "got the versions %s", f.versions())
	first := f.changes(f.start)[0].Position
	f.require(f.changes(first)[0].Kind == side.Delete, "a version was given again")
}
