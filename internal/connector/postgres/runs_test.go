package postgres_test

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const unconfirmed = "40001"

// confirm does what a control node does for a live side that has been restarted or promoted.
func (f *fixture) confirm() {
	f.Helper()
	f.ok(f.run(f.ctx, pgtest.Migrator, "SELECT _tidemark.confirm_run() FROM set_config('synchronous_commit', 'local', true)"))
}

func (f *fixture) restart() {
	f.Helper()
	f.server.Stop()
	f.ok(f.server.Start(f.ctx))
}

// confirmIf calls ConfirmRun, until it has a connection to the present run.
func (f *fixture) confirmIf(live func() bool) {
	f.Helper()
	f.eventually(func() bool {
		return f.side.ConfirmRun(f.ctx, func(context.Context) (bool, error) { return live(), nil }) == nil
	})
}

func TestStatementsWaitUntilARestartedServerIsConfirmed(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.confirmIf(func() bool { t.Error("a server that has not restarted asked whether it is live"); return true })
	f.restart()
	statements := []string{"SET datestyle = 'SQL, DMY'; INSERT INTO acct VALUES (0)", "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE acct; COMMIT"}
	done := make(chan error, len(statements))
	f.confirmIf(func() bool {
		for _, sql := range statements {
			go func() { done <- f.run(f.ctx, pgtest.App, sql) }()
		}
		f.await("SELECT count(*) = 2 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
		return true
	})
	f.ok(errors.Join(<-done, <-done))
	f.want("SELECT count(*) FROM pg_proc WHERE proname IN ('guard', 'read_guard') AND strpos(prosrc, to_json(pg_postmaster_start_time()) #>> '{}') > 0", "2")
}

func TestServerThatNobodyConfirmsPrintsTheStatementThatDoes(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.restart()
	f.confirmIf(func() bool { return false })
	app := f.session(pgtest.App)
	failure, _ := errors.AsType[*pgconn.PgError](app.try("INSERT INTO acct VALUES (0)"))
	f.require(failure != nil && failure.Code == unconfirmed, "the insert gave %v", failure)
	_, statement, _ := strings.Cut(failure.Hint, "run: ")
	app.refused(denied, statement)
	f.session(pgtest.Migrator).do(statement)
	app.do("INSERT INTO acct VALUES (0); TABLE acct")
	f.cutOver()
	f.session(pgtest.Migrator).refused("55000", statement)
}

func TestAnswerForOneRunConfirmsNoLaterOne(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.restart()
	first := true
	f.confirmIf(func() (live bool) {
		if live, first = first, false; live {
			f.restart()
		}
		return live
	})
	f.session(pgtest.App).refused(unconfirmed, "TRUNCATE acct")
}

func TestRollbackOpensAServerThatWasRestartedWhileItStoodBy(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.cutOver()
	f.restart()
	f.side = f.open()
	f.move(side.Sealed, side.Live)
	f.exec("INSERT INTO acct VALUES (0); TABLE acct")
}

func TestLiveStateOfTheLastFormatComesToKnowItsRun(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t), acct)
	f.installOld("format7").do("SELECT _tidemark.publish('m1'); SELECT _tidemark.enlist('m1', 'public.acct', 0)")
	f.side = f.open()
	f.exec("DELETE FROM acct WHERE id = 1")
	f.restart()
	f.session(pgtest.App).refused(unconfirmed, "DELETE FROM acct")
}

func TestStandbyThatIsPromotedBesideItsPrimaryIsConfirmed(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	promoted := f.on(f.server.NewStandby(t, "standby"))
	f.listFirst(promoted.server.Port)
	f.ok(f.note("before"))
	f.ok(promoted.server.Promote(f.ctx))
	f.eventually(func() bool { return inDoubt(f.side.Rehearse(f.ctx)) })
	f.ok(f.side.ConfirmRun(f.ctx, func(context.Context) (bool, error) { return true, nil }))
	promoted.exec("INSERT INTO acct VALUES (0)")
}

// Statements that waited would hold their tables, and so keep the abort from ever dropping the guards.
func TestServerThatRestartsDuringAnAbortNeedsNoConfirmation(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.session(pgtest.App).do("BEGIN; TABLE acct")
	ctx, giveUp := context.WithCancel(f.ctx)
	retired := make(chan error)
	go func() { retired <- f.side.Retire(ctx, true) }()
	f.await("SELECT ending FROM _tidemark.migration")
	giveUp()
	f.require(<-retired != nil, "the guards were dropped under an open transaction")
	f.restart()
	f.exec("INSERT INTO acct VALUES (0); TABLE acct")
}

// One of Tidemark's own commits holds the fence like this for as long as a synchronous standby is away.
func TestConfirmationTakesEffectWhileTheFenceIsHeld(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.restart()
	holder := f.session(pgtest.Migrator).do("BEGIN; SELECT _tidemark.hold('m1')")
	confirmed := make(chan error)
	go func() { confirmed <- f.run(f.ctx, pgtest.Migrator, "SELECT _tidemark.confirm_run()") }()
	f.await("EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
	f.exec("INSERT INTO acct VALUES (0); TABLE acct")
	holder.do("COMMIT")
	f.ok(<-confirmed)
}

// restoreDumpAfterCutover cuts over, and restores a dump from before that into the server that is still running.
func (f *fixture) restoreDumpAfterCutover() {
	f.Helper()
	dump := filepath.Join(f.TempDir(), "dump")
	f.tool(pgtest.Admin, "pg_dump", "--format", "custom", "--file", dump)
	f.cutOver()
	f.tool(pgtest.Admin, "pg_restore", "--clean", "--if-exists", "--single-transaction", dump)
}

func TestDumpThatIsRestoredIntoItsOwnRunServesNoStatementUntilItIsConfirmed(t *testing.T) {
	f := parallel(t, acct)
	f.restoreDumpAfterCutover()
	f.exec("ANALYZE acct; CREATE INDEX ON acct (bal)")
	f.wantServiceOnlyOnceConfirmed()
}

func (f *fixture) wantServiceOnlyOnceConfirmed() {
	f.Helper()
	app := f.session(pgtest.App)
	app.refused(unconfirmed, "INSERT INTO acct VALUES (0)")
	app.refused(unconfirmed, "TABLE acct")
	f.confirmIf(func() bool { return true })
	app.do("INSERT INTO acct VALUES (0); TABLE acct")
}

func TestOwnersRestoreChecksAndFillsWhatOnlyAConfirmedCopyServes(t *testing.T) {
	f := parallel(t, acct+"CREATE TABLE card (id int PRIMARY KEY, acct bigint REFERENCES acct); INSERT INTO card VALUES (1, 1)")
	f.exec("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM acct")
	app := f.backUp(pgtest.App, f.server).session(pgtest.App).do("SELECT 1/count FROM total")
	app.refused(unconfirmed, "TABLE card")
	app.do("SELECT _tidemark.confirm_run()").do("TABLE card")
}

func TestDumpOfTheSchemaAloneNeedsNoConfirmation(t *testing.T) {
	f := parallel(t, acct)
	f.backUp(pgtest.App, f.server, "--schema-only").exec("INSERT INTO acct VALUES (0); TABLE acct")
}

func TestRestoredSourceServesNoRowBeforeALeaderReachesIt(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	backup := f.on(f.server.NewStandby(t, "backup"))
	backup.server.Stop()
	f.cutOver()
	f.server.Stop()
	f.ok(backup.server.Start(f.ctx))
	knownbug.Expect(t, "a backup that is still in recovery answers a query", "not refused", succeeded(backup.session(pgtest.App).try("TABLE acct")))
	f.ok(backup.server.Promote(f.ctx))
	knownbug.Expect(t, "a restored table is dumped", "not refused", succeeded(backup.session(pgtest.App).dump("acct")))
}

func TestBackupFromBeforeTheUpgradeTakesNoWriteBeforeALeaderReachesIt(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t), acct)
	f.installOld("format7").do("SELECT _tidemark.publish('m1'); SELECT _tidemark.enlist('m1', 'public.acct', 0)")
	backup := f.on(f.server.NewStandby(t, "backup"))
	backup.server.Stop()
	f.side = f.open()
	f.move(side.Standby)
	f.server.Stop()
	f.ok(backup.server.Start(f.ctx))
	f.ok(backup.server.Promote(f.ctx))
	knownbug.Expect(t, "an earlier release's guards pass any run", "not refused", succeeded(backup.session(pgtest.App).try("INSERT INTO acct VALUES (0)")))
}

func TestCopyOfTheDatabaseThatTakesItsNameTakesNoWriteBeforeALeaderReachesIt(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	admin := f.on(f.server)
	admin.name = "template1"
	alone := func(statement string) {
		admin.admin("ALTER DATABASE " + f.name + " ALLOW_CONNECTIONS false")
		admin.session(pgtest.Admin).do("SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname = '" + f.name + "'").do(statement)
	}
	alone("CREATE DATABASE backup TEMPLATE " + f.name)
	admin.admin("ALTER DATABASE " + f.name + " ALLOW_CONNECTIONS true")
	f.side = f.open()
	f.cutOver()
	alone("ALTER DATABASE " + f.name + " RENAME TO closed; ALTER DATABASE backup RENAME TO " + f.name)
	f.wantServiceOnlyOnceConfirmed()
}
