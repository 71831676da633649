package postgres_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// In this file the migration's user is no superuser, and has event triggers only through the administrator's function.

// withoutEventTriggers takes the administrator's function away, and the event triggers that it has made.
func (f *fixture) withoutEventTriggers() *fixture {
	f.Helper()
	f.admin(`SELECT _tidemarkadmin.set_event_trigger(false, replace(evtname, 'tidemark_fence_', ''), '', '{}', '') FROM pg_event_trigger;` +
		pgtest.ForbidEventTriggers)
	return f
}

func TestOwnerInsertsNothingPastDisabledTriggers(t *testing.T) {
	f := parallel(t, acct)
	f.cutOver()
	app := f.session(pgtest.App).do("GRANT ALL ON acct TO payments")
	app.refused(denied, "ALTER TABLE acct DISABLE TRIGGER USER")
	f.admin("ALTER TABLE acct DISABLE TRIGGER USER")
	app.refused(denied, "INSERT INTO acct VALUES (0)")
}

func TestClosedTableIsNotDumpedAfterAGrant(t *testing.T) {
	f := parallel(t, acct)
	f.cutOver()
	late := f.user("late", "")
	for _, grantor := range []string{pgtest.App, pgtest.Admin} {
		f.session(grantor).do("GRANT SELECT ON acct TO payments, " + late)
		f.require(f.session(pgtest.App).dump("acct") != nil && f.session(late).dump("acct") != nil, "the table was dumped after a GRANT by %s", grantor)
	}
	f.move(side.Sealed, side.Live)
	f.ok(f.session(late).dump("acct"))
	f.want("SELECT count(*) FROM pg_event_trigger", "0")
}

func TestNewTableAndNewPartitionAreClosedAtOnce(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := prepared(t, d, acct+pay)
		f.cutOver()
		app := f.session(pgtest.App).do("DROP TABLE acct; CREATE TABLE acct (id bigint PRIMARY KEY); CREATE TABLE pay_b PARTITION OF pay DEFAULT")
		app.fenced("TABLE acct", "INSERT INTO acct VALUES (1)", "TABLE pay_b", "INSERT INTO pay_b VALUES (1000)")
		f.require(app.dump("acct") != nil && app.dump("pay_b") != nil, "a new table was dumped")
	})
}

func TestRevokeThatFindsNoPlaceholderCounts(t *testing.T) {
	f := parallel(t, people+"GRANT SELECT (id, card) ON person TO PUBLIC")
	f.cutOver()
	f.exec("REVOKE SELECT (card) ON person FROM PUBLIC; REVOKE TRUNCATE ON person FROM payments")
	f.move(side.Sealed, side.Live)
	f.session(f.user("analyst", "")).do("SELECT id FROM person").refused(denied, "SELECT card FROM person")
	f.session(pgtest.App).refused(denied, "TRUNCATE person")
}

func TestColumnKeepsItsGrantThroughADumpThatFollowsItsRename(t *testing.T) {
	f := parallel(t, people+"GRANT SELECT (name) ON person TO PUBLIC")
	f.cutOver()
	f.exec("ALTER TABLE person RENAME name TO known_as; ALTER TABLE person RENAME card TO name")
	dump := filepath.Join(t.TempDir(), "dump")
	f.tool(pgtest.Admin, "pg_dump", "--format", "custom", "--file", dump)
	f.tool(pgtest.Admin, "pg_restore", "--clean", "--if-exists", "--single-transaction", dump)
	f.move(side.Sealed, side.Live)
	f.session(f.user("analyst", "")).do("SELECT known_as FROM person").refused(denied, "SELECT name FROM person")
}

func TestSuperusersPartitionFailsNobodysStatementOnAnotherTable(t *testing.T) {
	f := parallel(t, acct+pay)
	f.cutOver()
	f.admin("CREATE TABLE pay_b PARTITION OF pay DEFAULT; GRANT SELECT ON pay_b TO " + f.user("clerk", ""))
	f.exec("CREATE TABLE other (id int); GRANT SELECT ON other, acct TO PUBLIC")
	f.require(f.session(pgtest.App).dump("acct") != nil, "a closed table was dumped")
}

func TestNewTableThatCannotBeClosedIsRefused(t *testing.T) {
	f := parallel(t, acct+pay)
	f.cutOver()
	user := f.user("deploy", "IN ROLE payments")
	deploy := f.session(user)
	changes := []string{"DROP TABLE acct; CREATE TABLE acct (id bigint PRIMARY KEY)", "CREATE TABLE pay_b PARTITION OF pay DEFAULT"}
	for _, ddl := range changes {
		deploy.refused(denied, ddl)
	}
	deploy.do("CREATE TABLE other (id int); ALTER TABLE acct ADD extra int; ALTER TABLE pay ADD extra int")
	f.admin("GRANT " + user + " TO " + pgtest.Migrator)
	deploy.do(strings.Join(changes, ";")).fenced("TABLE acct", "INSERT INTO acct VALUES (0)", "TABLE pay_b")
}

// keepersFix returns what check advises for a lack of event triggers.
func (f *fixture) keepersFix() string {
	f.Helper()
	for _, p := range f.check() {
		if strings.Contains(p.Text, "no event triggers") {
			return p.Fix
		}
	}
	return ""
}

func TestCheckPrintsTheFunctionAndTurnsNobodyAway(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := unprepared(t, d, acct).withoutEventTriggers()
		f.wantNoRefusal()
		f.wantRisks()
		f.admin(f.keepersFix())
		f.require(f.keepersFix() == "", "the warning outlived its fix")
		f.prepare()
		f.cutOver()
		f.session(pgtest.App).refused(denied, "ALTER TABLE acct DISABLE TRIGGER USER")
	})
}

func TestFenceWithoutEventTriggersIsMendedAndGetsThemOnceAllowed(t *testing.T) {
	f := parallel(t, acct+pay).withoutEventTriggers()
	f.cutOver()
	app := f.session(pgtest.App).do("DROP TABLE acct; CREATE TABLE acct (id bigint PRIMARY KEY, bal bigint, note text); CREATE TABLE pay_b PARTITION OF pay DEFAULT")
	f.ok(f.side.KeepFence(f.ctx))
	app.fenced("TABLE acct", "INSERT INTO acct VALUES (1)", "TABLE pay_b", "INSERT INTO pay_b VALUES (1000)")
	f.ok(f.side.KeepFence(f.ctx))
	f.admin(pgtest.AllowEventTriggers)
	f.ok(f.side.KeepFence(f.ctx))
	app.refused(denied, "ALTER TABLE acct DISABLE TRIGGER USER")
}

func TestAdministratorsFunctionServesOnlyTheFence(t *testing.T) {
	f := parallel(t, acct)
	f.admin("GRANT USAGE ON SCHEMA _tidemarkadmin TO payments")
	f.session(pgtest.App).refused(denied, "SELECT _tidemarkadmin.set_event_trigger(true, 'x', 'sql_drop', '{DROP TABLE}', 'keep_guards')")
	migrator := f.session(pgtest.Migrator).do(`SELECT _tidemarkadmin.set_event_trigger(true, 'a"; b', 'sql_drop', '{DROP TABLE}', 'keep_guards')`)
	f.want("SELECT evtname FROM pg_event_trigger", `tidemark_fence_a"; b`)
	migrator.do(`SELECT _tidemarkadmin.set_event_trigger(false, 'a"; b', '', '{}', '')`)

	// A restore with --no-owner leaves the function to a user who could then rewrite it.
	f.admin("ALTER FUNCTION _tidemarkadmin.set_event_trigger OWNER TO payments")
	f.require(f.keepersFix() != "", "a function that a fenced user owns is trusted")
}
