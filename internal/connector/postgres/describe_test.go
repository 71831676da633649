package postgres_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/postgres"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func (f *fixture) revision(name string) string {
	f.Helper()
	tables, problems, err := f.side.Describe(f.ctx, []string{name})
	f.require(err == nil && len(tables) == 1, "Describe: %v, %+v", err, problems)
	return contentOf(tables[0])
}

// contentOf has all of a description that tells of a change to the rows that are there.
func contentOf(t *record.Table) string {
	content := []any{t.Revision}
	for _, part := range t.Parts {
		content = append(content, part.ID, part.File, part.Link)
	}
	for i, c := range t.Columns {
		if c.Revision != "" || c.Fill != nil || c.Number != i+1 {
			content = append(content, c.Number, c.Revision, c.Fill)
		}
	}
	return fmt.Sprint(content)
}

func TestRevisionChangesWithWhatTheLogDoesNotShow(t *testing.T) {
	const newPartition = "CREATE TABLE pay_b PARTITION OF pay FOR VALUES FROM (10) TO (20);"
	for _, c := range []struct {
		table, ddl, then string
		changes          bool
	}{
		{"acct", "ANALYZE acct; GRANT SELECT, UPDATE (bal) ON acct TO PUBLIC; REINDEX TABLE acct", "VACUUM FREEZE", false},
		{"acct", "TRUNCATE acct", "VACUUM FULL acct", false},
		{"acct", "ALTER TABLE acct ADD extra int", "ALTER TABLE acct ALTER extra SET DEFAULT 1", false},
		{"acct", "ALTER TABLE acct ADD extra int DEFAULT 1", "ALTER TABLE acct ALTER extra DROP DEFAULT", true},
		{"acct", "ALTER TABLE acct ADD extra int DEFAULT 1", "VACUUM FULL acct", true},
		{"acct", "ALTER TABLE acct ADD extra float8 DEFAULT random()", "ALTER TABLE acct ALTER extra DROP DEFAULT", true},
		{"acct", "ALTER TABLE acct ADD extra int GENERATED ALWAYS AS (1) STORED", "", true},
		{"acct", "ALTER TABLE acct ALTER bal TYPE bigint USING bal + 1", "", true},
		{"acct", "ALTER TABLE acct DROP note, ADD note text", "", true},
		{"acct", "DROP TABLE acct;" + acct, "", true},
		{"acct", "ALTER PUBLICATION tidemark DROP TABLE acct", "", true},
		{"acct", "ALTER PUBLICATION tidemark DROP TABLE acct", "ALTER PUBLICATION tidemark ADD TABLE acct WHERE (id > 5)", true},
		{"acct", "ALTER PUBLICATION tidemark SET (publish = 'insert')", "", true},
		{"m", "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'", "", true},
		{"pay", newPartition + "INSERT INTO pay VALUES (11)", "ANALYZE pay", false},
		{"pay", "INSERT INTO pay VALUES (7); ANALYZE pay", "BEGIN; ALTER TABLE pay_a ALTER b SET STATISTICS 5; ROLLBACK", false},
		{"pay", newPartition, "DROP TABLE pay_b", false},
		{"pay", "ALTER TABLE pay ADD extra int", "", false},
		{"pay", "ALTER TABLE pay ADD extra int DEFAULT 1", "", true},
		{"pay", newPartition + "INSERT INTO pay VALUES (11)", "DROP TABLE pay_b", true},
		{"pay", newPartition + "INSERT INTO pay VALUES (11)", "TRUNCATE pay_b", true},
		{"pay", "ALTER TABLE pay DETACH PARTITION pay_a", "", true},
		{"pay", "ALTER TABLE pay DETACH PARTITION pay_a; DELETE FROM pay_a", "ALTER TABLE pay ATTACH PARTITION pay_a FOR VALUES FROM (0) TO (10)", true},
		{"pay", "CREATE TABLE pay_c (LIKE pay); INSERT INTO pay_c VALUES (30); ALTER TABLE pay ATTACH PARTITION pay_c DEFAULT", "", true},
		{"pay", "ALTER TABLE pay ALTER b TYPE int USING b + 1", "", true},
	} {
		t.Run(c.ddl+" "+c.then, func(t *testing.T) {
			f := parallel(t, acct+pay+userTypes+"CREATE TABLE m (id int PRIMARY KEY, m mood[])")
			planned := contentOf(f.table(c.table))
			f.require(f.revision(c.table) == planned, "Prepare changed the revision")
			f.admin("SET ROLE tidemark;" + c.ddl)
			if strings.HasPrefix(c.ddl, newPartition) && !strings.HasPrefix(c.then, "DROP") { // it stays, and is a change by itself
				planned = f.revision(c.table)
			}
			f.admin(c.then)
			f.changes(f.start)
			now := f.revision(c.table)
			f.require((now != planned) == c.changes, "the revision changed: %v", now != planned)

			f.replan()
			f.ok(f.side.Reshape(f.ctx))
			f.require(f.revision(c.table) == now, "Reshape changed the revision")
			head := f.head()
			f.admin("INSERT INTO acct VALUES (0); DELETE FROM acct WHERE id = 0")
			f.require(len(f.changes(head)) == 2, "after Reshape, the log does not follow the table")
		})
	}
}

func TestUnfitTablesAreRefusedWithAFixThatWorks(t *testing.T) {
	for words, ddl := range map[string]string{
		"no primary key":     "CREATE TABLE t (n int); INSERT INTO t VALUES (1)",
		"unlogged":           "CREATE UNLOGGED TABLE t (n int PRIMARY KEY)",
		"deferrable":         "CREATE TABLE t (n int PRIMARY KEY DEFERRABLE)",
		"does not cover":     "CREATE TABLE t (n int PRIMARY KEY, u int NOT NULL UNIQUE); ALTER TABLE t REPLICA IDENTITY USING INDEX t_u_key",
		"identity of public": "CREATE TABLE t (n int PRIMARY KEY) PARTITION BY LIST (n); CREATE TABLE p PARTITION OF t DEFAULT; ALTER TABLE p REPLICA IDENTITY NOTHING",
		"compares its key": `CREATE EXTENSION citext; CREATE TABLE t (n int, k citext NOT NULL);
			CREATE UNIQUE INDEX i ON t (k text_ops); ALTER TABLE t REPLICA IDENTITY USING INDEX i`,
		"regclass": "CREATE TABLE t (n int PRIMARY KEY, r regclass[])",
	} {
		t.Run(words, func(t *testing.T) {
			f := parallel(t, acct+ddl)
			f.exec("UPDATE t SET n = 2") // it was not published
			tables, problems, err := f.side.Describe(f.ctx, nil)
			f.require(err == nil && len(tables) == 1, "got %d tables, error %v", len(tables), err)
			steps := strings.Split(f.problem(problems, words).Fix, "and then run: ")
			f.exec(steps[len(steps)-1])
			f.revision("t")
		})
	}
}

func TestOtherRelationsAreRefusedByName(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), pay+`CREATE VIEW v AS SELECT; CREATE TABLE derived (n int, k int GENERATED ALWAYS AS (n) STORED PRIMARY KEY);
		 CREATE TABLE parent (n int PRIMARY KEY); CREATE TABLE child () INHERITS (parent);
		CREATE TABLE secret (n int PRIMARY KEY); ALTER TABLE secret ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE TABLE booking (n int PRIMARY KEY, r int4range, EXCLUDE USING gist (r WITH &&) DEFERRABLE)`)
	for name, words := range map[string]string{
		"derived": "is generated", "v": "not a table", "pay_a": "is a partition", "parent": "inheritance", "secret": "row-level security", "booking": "deferrable",
		"PAY": "no such table", `a"; DROP`: "no such table", "": "no such table",
	} {
		tables, problems, err := f.side.Describe(f.ctx, []string{name})
		f.require(err == nil && len(tables) == 0 && f.problem(problems, words).Table == name, "%s: %+v, %v", name, problems, err)
	}
}

func TestCheckNamesEveryMissingPrivilege(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t), acct+"CREATE SCHEMA s; CREATE TABLE s.t (n serial PRIMARY KEY)")
	f.admin("CREATE ROLE newcomer LOGIN PASSWORD '" + pgtest.Password + "'")
	f.config.URL = f.url("newcomer")
	f.side = f.open()
	f.require(f.side.Prepare(f.ctx) != nil, "Prepare went ahead")
	f.want("SELECT to_regnamespace('_tidemark')", "")
	f.runFixes("read the log", "its schema", "without triggers", "may not end", "use the schema", "the sequence", "publish or fence", "no event triggers")
	f.prepare()
	f.ok(f.side.Rehearse(f.ctx))
	f.cutOver()
	f.ok(f.apply(f.put("s.t", 1)))
	f.move(side.Sealed, side.Live)
	f.exec("REVOKE INSERT ON acct FROM payments, newcomer")
	f.require(f.side.Rehearse(f.ctx) != nil, "Rehearse passed though replay could not insert")
}

func TestCheckRefusesWhatTheFenceCannotStop(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t), acct)
	f.admin(`CREATE ROLE team; CREATE ROLE reader LOGIN IN ROLE pg_read_all_data; CREATE ROLE climber LOGIN NOINHERIT IN ROLE admin`)
	for words, users := range map[string][]string{
		"is empty": nil, "does not exist": {"nobody"}, "cannot log in": {"team"}, "is a superuser": {"admin"}, "can become one": {"climber"},
		"is the migration's user": {"tidemark"}, "pg_read_all_data": {"reader"},
	} {
		f.config.AppUsers = users
		problems, err := f.open().Check(f.ctx)
		f.ok(err)
		f.problem(problems, words)
	}
}

func TestErrorsHoldNoPassword(t *testing.T) {
	t.Parallel()
	d := sharedDatabase(t)
	for _, url := range []string{d.url("stranger"), d.url(pgtest.App) + "&sslmode=%zz", d.url(pgtest.App) + "&connect_timeout=soon"} {
		if _, err := postgres.Open(t.Context(), side.Config{URL: url}); err == nil || strings.Contains(err.Error(), pgtest.Password) {
			t.Errorf("got error %v", err)
		}
	}
}

func TestStateOfAnotherFormatIsRefusedByName(t *testing.T) {
	f := parallel(t, acct)
	f.admin("COMMENT ON SCHEMA _tidemark IS 'Tidemark state, format 99'")
	_, err := postgres.Open(f.ctx, f.config)
	f.require(strings.Contains(fmt.Sprint(err), "format 99"), "got error %v", err)
}

func TestTablesWhoseRowsCanCollideKeepToOneLane(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct+`
		CREATE TABLE expression (id int PRIMARY KEY, s text); CREATE UNIQUE INDEX ON expression (lower(s));
		CREATE TABLE exclusion (id int PRIMARY KEY, r int4range, EXCLUDE USING gist (r WITH &&));
		CREATE TABLE loose (id bpchar PRIMARY KEY);`+pay+"CREATE UNIQUE INDEX ON pay_a (b)")
	for _, table := range f.config.Tables {
		var lanes []int
		for id := range 100 {
			lanes = append(lanes, f.side.LaneOf(table, f.put(table.Name, id).Key))
		}
		f.require((len(slices.Compact(lanes)) > 1) == (table.Name == "acct"), "%s has lanes %v", table.Name, lanes)
	}
}
