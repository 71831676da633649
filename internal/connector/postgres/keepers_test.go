package postgres_test

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// A superuser makes the fence's event triggers itself, and the other through the administrator's function.
var migrators = []string{pgtest.Admin, pgtest.Migrator}

func asEachMigrator(t *testing.T, test func(t *testing.T, d database, migrator string)) {
	t.Parallel()
	for _, migrator := range migrators {
		t.Run(migrator, func(t *testing.T) { onEachVersion(t, func(t *testing.T, d database) { test(t, d, migrator) }) })
	}
}

// closedBy is a closed side that has the fence's event triggers.
func closedBy(t *testing.T, migrator string, d database, schema string) *fixture {
	t.Helper()
	f := unprepared(t, d, schema)
	if migrator == pgtest.Admin {
		f.withoutEventTriggers()
	}
	f.config.URL = f.url(migrator)
	f.side = f.open()
	f.prepare()
	f.wantRisks()
	f.cutOver()
	return f
}

func TestEventTriggersCloseANewTableInItsOwnTransaction(t *testing.T) {
	asEachMigrator(t, func(t *testing.T, d database, migrator string) {
		const columns = "(id bigint PRIMARY KEY, bal bigint, note text)"
		f := closedBy(t, migrator, d, acct+pay)
		app, service := f.session(pgtest.App), f.session(f.user("service", "IN ROLE pg_write_all_data"))
		for _, replace := range []string{
			"ALTER TABLE acct RENAME TO old; ALTER INDEX acct_pkey RENAME TO old_pkey; CREATE TABLE acct " + columns,
			"DROP TABLE acct; CREATE TABLE acct AS SELECT 1 AS id, 1 AS bal",
			"DROP TABLE acct; CREATE SCHEMA staging CREATE TABLE acct " + columns + "; ALTER TABLE staging.acct SET SCHEMA public",
			"CREATE TABLE next " + columns + "; DROP TABLE acct; ALTER TABLE next RENAME TO acct",
		} {
			app.do(replace).do("GRANT ALL ON acct TO payments").fenced("TABLE acct", "INSERT INTO acct VALUES (0)", "UPDATE acct SET bal = 1", "TRUNCATE acct")
			app.refused(denied, "ALTER TABLE acct DISABLE TRIGGER USER")
			service.fenced("INSERT INTO acct VALUES (0)")
			f.require(app.dump("acct") != nil, "the table was dumped after %s", replace)
		}
		app.do("CREATE TABLE pay_b PARTITION OF pay FOR VALUES FROM (1000) TO (2000); CREATE TABLE pay_c (LIKE pay); ALTER TABLE pay ATTACH PARTITION pay_c DEFAULT")
		app.fenced("TABLE pay_b", "TABLE pay_c")
		f.require(app.dump("pay_b") != nil && app.dump("pay_c") != nil, "a new partition was dumped")

		app.do("CREATE TABLE other (id int); INSERT INTO other VALUES (1); CREATE TEMP TABLE acct (id int); TABLE acct; DROP TABLE pg_temp.acct")
		app.do("BEGIN; CREATE TABLE pay_d PARTITION OF pay FOR VALUES FROM (2000) TO (3000); SELECT 1/(current_setting('session_replication_role') = 'origin')::int; COMMIT")
		f.ok(f.side.KeepFence(f.ctx))
		f.move(side.Sealed, side.Live)
		app.do("INSERT INTO acct VALUES (0); TABLE pay_b; TABLE pay_c")
		f.ok(f.side.Retire(f.ctx, true))
		f.want(leftovers, "")
	})
}

func TestEventTriggersLetAClosedTableBeRestored(t *testing.T) {
	t.Parallel()
	for _, migrator := range migrators {
		f := closedBy(t, migrator, sharedDatabase(t), acct)
		dump := filepath.Join(t.TempDir(), "dump")
		for _, flags := range [][]string{{"--table", "acct"}, {"--table", "acct"}, nil} {
			f.tool(pgtest.Admin, "pg_dump", append(flags, "--format", "custom", "--file", dump)...)
			f.tool(pgtest.Admin, "pg_restore", "--clean", "--if-exists", "--single-transaction", dump)
			f.want("SELECT count(*) FROM acct", "1000")
			f.session(pgtest.App).fenced(acctWrites...)
			f.ok(f.side.KeepFence(f.ctx))
		}
	}
}

func TestEventTriggersGiveWayToADumpOfTheLiveSide(t *testing.T) {
	asEachMigrator(t, func(t *testing.T, d database, migrator string) {
		f := closedBy(t, migrator, d, acct)
		f.move(side.Sealed, side.Live)
		dump := filepath.Join(t.TempDir(), "dump")
		f.tool(pgtest.Admin, "pg_dump", "--format", "custom", "--file", dump)
		f.cutOver()
		// What a newer pg_restore sets at its start is unknown to the oldest server.
		script, err := exec.CommandContext(f.ctx, "pg_restore", "--clean", "--if-exists", "--file", "-", dump).Output()
		f.ok(err)
		f.ok(os.WriteFile(dump, bytes.ReplaceAll(script, []byte("SET transaction_timeout = 0;"), nil), 0o600))
		f.tool(pgtest.Admin, "psql", "--set", "ON_ERROR_STOP=1", "--file", dump)
		f.want("SELECT count(*) FROM acct", "1000")
		f.ok(f.side.Reshape(f.ctx))
		f.cutOver()
		f.session(pgtest.App).refused(denied, "ALTER TABLE acct DISABLE TRIGGER USER")
	})
}

func TestEventTriggersSpareANameThatHasLeftThePlan(t *testing.T) {
	t.Parallel()
	f := closedBy(t, pgtest.Admin, sharedDatabase(t), acct+"CREATE TABLE scratch (id int PRIMARY KEY)")
	f.exec("DROP TABLE scratch")
	f.replan()
	f.ok(f.side.Release(f.ctx, func(context.Context) error { return nil }))
	f.exec("CREATE TABLE scratch (id int PRIMARY KEY); INSERT INTO scratch VALUES (1); TABLE scratch")
}

// They run with a superuser's rights, and a search path that leaves out the temporary schema looks there first.
func TestEventTriggersTakeNoTemporaryTableForACatalog(t *testing.T) {
	t.Parallel()
	f := closedBy(t, pgtest.Admin, sharedDatabase(t), acct+pay)
	app := f.session(pgtest.App).do("CREATE TEMP TABLE pg_trigger (); CREATE TEMP TABLE pg_roles (); CREATE TEMP TABLE pg_class (); CREATE TEMP TABLE pg_attribute ()")
	app.refused(denied, "ALTER TABLE acct DISABLE TRIGGER USER")
	app.do("GRANT ALL ON acct TO payments; CREATE TABLE pay_b PARTITION OF pay DEFAULT").fenced("TABLE pay_b")
	f.require(app.dump("acct") != nil, "a closed table was dumped")
}
