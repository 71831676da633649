package postgres_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// tool runs one of PostgreSQL's programs on the database.
func (f *fixture) tool(user, program string, args ...string) {
	f.Helper()
	output, err := exec.CommandContext(f.ctx, program, append([]string{"--dbname", f.url(user)}, args...)...).CombinedOutput()
	f.require(err == nil, "%s %v as %s: %v\n%s", program, args, user, err, output)
}

// backUp dumps the database as a user, and has the application restore that into a new database of a server.
func (f *fixture) backUp(user string, to *pgtest.Server, flags ...string) *fixture {
	f.Helper()
	dump, restored := filepath.Join(f.TempDir(), "dump"), *f
	f.tool(user, "pg_dump", append(flags, "--format", "custom", "--file", dump)...)
	restored.database = newDatabase(f, to)
	restored.withoutEventTriggers().tool(pgtest.App, "pg_restore", "--single-transaction", "--no-owner", "--no-acl", dump)
	return &restored
}

func TestOwnersToolsWorkThroughoutAMigration(t *testing.T) {
	t.Parallel()
	elsewhere := pgtest.New(t)
	for name, rights := range map[string]string{"plain": "REPLICATION IN ROLE " + pgtest.Migrator, "superuser": "SUPERUSER"} {
		t.Run(name, func(t *testing.T) {
			f := unprepared(t, sharedDatabase(t), acct+pay)
			f.config.URL = f.url(f.user("migrator", rights)) // a user that the other server lacks
			f.side = f.open()
			f.exec("CREATE TABLE settings AS SELECT 1 AS id")
			f.admin("ALTER DATABASE " + f.name + " OWNER TO payments")
			backup := f.user("backup", "")
			f.exec("GRANT SELECT ON ALL TABLES IN SCHEMA public TO " + backup + "; GRANT SELECT ON ALL SEQUENCES IN SCHEMA public TO " + backup)
			wantLive := func() {
				t.Helper()
				for _, user := range []string{pgtest.App, backup} {
					f.backUp(user, elsewhere).session(pgtest.App).do("SELECT _tidemark.confirm_run()").do("SELECT 1/count(*) FROM acct; UPDATE acct SET bal = 1")
				}
				f.tool(pgtest.App, "vacuumdb", "--analyze")
				f.tool(pgtest.App, "reindexdb")
			}
			wantRestBackedUp := func(flags ...string) {
				t.Helper()
				f.backUp(pgtest.App, elsewhere, append(flags, "-T", "acct", "-T", "pay*", "-N", "_tidemark*")...).want("SELECT count(*) FROM settings", "1")
				f.tool(pgtest.App, "pg_dump", "-T", "acct", "-T", "pay*")
				f.tool(pgtest.App, "vacuumdb", "--analyze")
			}
			f.prepare()
			wantLive()

			f.cutOver()
			f.ok(f.side.NoteDeletions(f.ctx, 1, []side.Change{f.remove("acct", 1)}))
			f.session(backup).refused(denied, "TABLE _tidemark.deletions")
			wantRestBackedUp("-t", "settings") // which leaves out the event triggers
			f.move(side.Sealed, side.Live)
			f.want("SELECT count(*) FROM _tidemark.deletions", "0")
			wantLive()

			f.cutOver()
			f.ok(f.side.Retire(f.ctx, false))
			wantRestBackedUp()
		})
	}
}

func TestUpgradeLetsTheOwnerDumpAgain(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct)
	f.installOldAs(pgtest.Admin, "format4").do("SELECT _tidemark.publish('m1'); SELECT _tidemark.enlist('m1', 'public.acct', 0)")
	f.config.URL = f.url(pgtest.Admin)
	f.open()
	f.backUp(pgtest.App, f.server).want("SELECT count(*) FROM acct", "1000")
}

func TestStateThatOthersCanReadTakesNoChangeOfTheirs(t *testing.T) {
	f := parallel(t, acct)
	f.admin("CREATE TABLE _tidemark.notes ()") // which the migration's user may not grant
	f.cutOver()
	app := f.session(pgtest.App)
	for _, sql := range []string{
		"SELECT _tidemark.move('m1', 9, 4)", "SELECT _tidemark.retire('m1', true)", "SELECT _tidemark.restore_privileges()", "SELECT _tidemark.install_guards()",
		"SELECT _tidemark.raise_counter('_tidemark.bookmark', 0, 9)", "UPDATE _tidemark.migration SET step = 4", "CREATE TABLE _tidemark.t ()",
	} {
		app.refused(denied, sql)
	}
	app.fenced(append(acctReads, acctWrites...)...)
}

// keysShownTo has a user read all that it may of the state and of its statistics.
func (f *fixture) keysShownTo(user string) (shown bool) {
	f.Helper()
	s := f.session(user)
	for _, rows := range []string{"_tidemark.doubts", "_tidemark.deletions", "_tidemark.sequence_marks", "_tidemark.parcels", `pg_stats WHERE schemaname = '_tidemark'
		AND attname IN ('vals', 'key', 'low', 'high', 'data')`} {
		shown = shown || s.try("SELECT 1/count(*) FROM "+rows) == nil
	}
	return shown
}

// noteKeys stands for replay, and then for autovacuum.
const noteKeys = `INSERT INTO _tidemark.doubts (foreign_key, of_parent, vals, stream, commit_number) VALUES (1, false, '{4111}', 0, 1);
	INSERT INTO _tidemark.sequence_marks (stream, lane, sequence, low, high) VALUES (0, 0, 1, 7, 7); ANALYZE`

func TestClosedSidesKeysAreShownOnlyToThoseWhoMayReadEveryTable(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct+pay+"CREATE TABLE card (id int PRIMARY KEY); ALTER TABLE card ENABLE ROW LEVEL SECURITY;")
	backup, some, policed, stranger := f.user("backup", "BYPASSRLS"), f.user("some", "BYPASSRLS"), f.user("policed", ""), f.user("stranger", "")
	f.admin("ALTER DATABASE " + f.name + " OWNER TO " + stranger + "; GRANT SELECT ON ALL TABLES IN SCHEMA public TO " + backup + ", " + policed + "; GRANT SELECT ON acct TO " + some)
	f.config.Readers = []string{backup, some, policed}
	f.side = f.open()
	f.prepare()
	f.cutOver()
	f.ok(f.side.NoteDeletions(f.ctx, 1, []side.Change{f.remove("acct", 1)}))
	_, err := f.side.AppendSpool(f.ctx, side.SpoolAppend{Epoch: 1, Streams: 1, To: side.SpoolHead{Appends: 1}, Data: []byte("a row")})
	f.ok(err)
	f.admin(noteKeys)
	for _, user := range []string{backup, some, policed, stranger} {
		if shown := f.keysShownTo(user); shown != (user == backup) {
			t.Errorf("the closed side shows keys to %s: %t", user, shown)
		}
	}
	f.tool(backup, "pg_dump")
	f.ok(f.side.CloseSpool(f.ctx, f.attempt+1))
	f.move(side.Sealed, side.Live)
	f.require(!f.keysShownTo(stranger), "the keys are still shown after a rollback")
	f.require(f.keysShownTo(backup), "a spool that the rollback has closed is gone")
	f.tool(backup, "pg_dump")
	f.ok(f.side.DropSpool(f.ctx, 1))
	f.ok(f.session(stranger).try("TABLE _tidemark.parcels"))
}

func TestUpgradeForgetsTheStatisticsOfKeys(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct)
	f.installOld("format4").do("SELECT _tidemark.publish('m1'); SELECT _tidemark.enlist('m1', 'public.acct', 0)").do(noteKeys).do("DELETE FROM _tidemark.sequence_marks")
	f.open()
	f.require(!f.keysShownTo(f.user("stranger", "")), "the keys from before a rollback are shown")
}
