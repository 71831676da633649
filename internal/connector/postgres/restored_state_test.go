package postgres_test

import (
	"bytes"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/postgres"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestStateThatIsRestoredWithoutCommentsIsClosed(t *testing.T) {
	const uncomment = "COMMENT ON SCHEMA _tidemark IS NULL"
	for name, install := range map[string]func(*fixture){
		"this format": (*fixture).prepare,
		"an earlier one": func(f *fixture) {
			f.installOld("format5").do("SELECT _tidemark.publish('m1'), _tidemark.enlist('m1', 'public.acct', 0)")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := unprepared(t, sharedDatabase(t), acct)
			install(f)
			f.admin(uncomment)
			f.side = f.open()
			f.move(side.Standby)
			f.session(pgtest.App).fenced(acctWrites...)

			f.admin(uncomment + "; CREATE OR REPLACE FUNCTION _tidemark.state_format() RETURNS text LANGUAGE sql AS $$SELECT 'Tidemark state, format 99'$$")
			_, err := postgres.Open(f.ctx, f.config)
			f.require(err != nil && strings.Contains(err.Error(), "format 99"), "a later format gave %v", err)
		})
	}
}

// dropAndRestore drops tables, and restores a dump as if the new server gave the number of each to the table that it maps to.
func (f *fixture) dropAndRestore(heirs map[string]string, afterDrop func()) *fixture {
	f.Helper()
	rows := map[*regexp.Regexp]string{}
	for dropped, heir := range heirs {
		number := f.text("'" + dropped + "'::regclass::oid")
		rows[regexp.MustCompile(`(?m)^(TABLE\t|public\.\w+\t|)`+number+`\t`)] = "${1}public." + heir + "\t"
		f.admin("DROP TABLE " + dropped)
	}
	afterDrop()
	dump, err := exec.CommandContext(f.ctx, "pg_dump", "-N", "_tidemarkadmin", f.url(pgtest.Admin)).Output()
	f.ok(err)
	restored := *f
	restored.database = sharedDatabase(f)
	restore := exec.CommandContext(f.ctx, "psql", "-q", "-v", "ON_ERROR_STOP=1", restored.url(pgtest.Admin))
	for row, heir := range rows {
		dump = row.ReplaceAll(dump, []byte(heir))
	}
	restore.Stdin = bytes.NewReader(dump)
	output, err := restore.CombinedOutput()
	f.require(err == nil, "the restore failed: %s", output)
	restored.config.URL = restored.url(pgtest.Migrator)
	restored.side = restored.open()
	return &restored
}

func TestDumpRestoresThoughAPartitionGetsADroppedOnesNumber(t *testing.T) {
	f := parallel(t, acct+pay+zone+"CREATE TABLE pay_b PARTITION OF pay DEFAULT")
	restored := f.dropAndRestore(map[string]string{"pay_b": "pay_a", "zone": "acct"}, func() {})
	restored.replan()
	restored.ok(restored.side.RenewLog(f.ctx, 0))
	restored.cutOver()
	restored.session(pgtest.App).fenced("TABLE acct", "TABLE pay_a")
}

const secret = "CREATE TABLE secret AS SELECT 1 AS id; ALTER TABLE secret ENABLE ROW LEVEL SECURITY"

func TestTableThatGetsARetiredOnesNumberKeepsItsRowSecurity(t *testing.T) {
	for name, then := range map[string]func(*fixture){
		"reopened at once": func(*fixture) {},
		"ended again":      func(f *fixture) { f.ok(f.side.Retire(f.ctx, false)); f.exec("TABLE secret") },
	} {
		t.Run(name, func(t *testing.T) {
			f := parallel(t, acct+fees+zone)
			f.exec(secret)
			f.cutOver()
			f.admin("ALTER TABLE acct ENABLE ROW LEVEL SECURITY")
			f.ok(f.side.Retire(f.ctx, false))
			restored := f.dropAndRestore(map[string]string{"fees": "secret", "zone": "acct"}, func() {})
			then(restored)
			restored.admin("SELECT _tidemark.restore_privileges(); DROP SCHEMA _tidemark CASCADE")
			restored.want("SELECT string_agg(relname, ' ' ORDER BY relname) FROM pg_class WHERE relrowsecurity AND NOT relforcerowsecurity", "acct secret")
		})
	}
}

func TestTableThatGetsARemadeOnesNumberIsNotClosed(t *testing.T) {
	f := parallel(t, acct+zone)
	f.exec(secret)
	f.cutOver()
	restored := f.dropAndRestore(map[string]string{"zone": "secret"}, func() { f.exec(zone); f.ok(f.side.Reshape(f.ctx)) })
	f.ok(restored.side.KeepFence(f.ctx))
	restored.exec("TABLE secret")
}

func TestDumpFromAfterFinishIsRestoredClosed(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct)
	reader := f.user("reader", "IN ROLE payments")
	f.config.Readers = []string{reader}
	f.side = f.open()
	f.prepare()
	f.cutOver()
	f.ok(f.side.Retire(f.ctx, false))
	restored := f.dropAndRestore(nil, func() {})
	for _, deploy := range []string{"SELECT", "GRANT ALL ON acct TO payments"} {
		restored.session(pgtest.App).do(deploy).fenced("TABLE acct", "COPY acct TO STDOUT", "DELETE FROM acct")
	}
	f.ok(restored.session(reader).dump("acct"))
	restored.exec("DROP TABLE acct")
}
