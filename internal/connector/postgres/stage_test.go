package postgres_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// stage returns the transaction that it leaves open.
func (f *fixture) stage(ctx context.Context, step side.FenceStep) string {
	f.Helper()
	_, err := f.side.Stage(ctx, step)
	f.ok(err)
	return f.text("SELECT xmax FROM pg_class WHERE oid = 'acct'::regclass")
}

func (s session) cannotDump(table string) {
	s.Helper()
	err := s.dump(table)
	s.require(state.Code(err) == state.InsufficientPrivilege, "COPY of the closed table %s gave the error %v", table, err)
}

func TestStagedGrantsChangeOnlyWithTheFence(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct) // The stage would give way to another test's new slot.
	app := f.session(pgtest.App)
	const changedBy = "SELECT xmin FROM pg_class WHERE oid = 'acct'::regclass"

	staged := f.stage(f.ctx, side.Closed)
	app.do("INSERT INTO acct VALUES (0)")
	f.move(side.Frozen)
	f.ok(app.dump("acct"))
	f.moveOn(side.Closed)
	app.cannotDump("acct")
	f.want(changedBy, staged)

	f.moveOn(side.Standby)
	staged = f.stage(f.ctx, side.Live)
	f.move(side.Sealed)
	app.cannotDump("acct")
	f.moveOn(side.Live)
	f.ok(app.dump("acct"))
	f.want(changedBy, staged)
}

func TestGivenUpRollbackLeavesStagedGrantsClosed(t *testing.T) {
	f := parallel(t, acct)
	f.cutOver()
	ctx, cancel := context.WithCancel(f.ctx)
	staged := f.stage(ctx, side.Live)
	f.move(side.Sealed, side.Standby)
	cancel()
	f.await("SELECT pg_xact_status('" + staged + "') = 'aborted'")
	f.session(pgtest.App).cannotDump("acct")
}

func TestStageGivesWayAndTheMoveDoesItsWork(t *testing.T) {
	f := parallel(t, acct)
	late := f.user("late", "")
	f.stage(f.ctx, side.Closed)
	f.exec("SET lock_timeout = '10s'; GRANT SELECT ON acct TO " + late)
	f.cutOver()
	f.session(late).cannotDump("acct")

	f.stage(f.ctx, side.Live)
	f.side = f.open() // as when another control node carries the switch out
	f.move(side.Sealed, side.Live)
	f.ok(f.session(late).dump("acct"))
}

func TestPartitionMadeAfterTheStageIsClosedToo(t *testing.T) {
	f := parallel(t, "CREATE TABLE acct (id int PRIMARY KEY) PARTITION BY LIST (id)")
	f.stage(f.ctx, side.Closed)
	f.exec("CREATE TABLE late (id int PRIMARY KEY); ALTER TABLE acct ATTACH PARTITION late DEFAULT")
	f.move(side.Frozen, side.Closed)
	f.session(pgtest.App).cannotDump("late")
}

func TestStageTellsWhatIsLeftForThePause(t *testing.T) {
	f := parallel(t, acct)
	f.admin("CREATE OR REPLACE VIEW _tidemark.guard_versions AS SELECT pg_sleep(0.1)::text AS guards")
	left, err := f.side.Stage(f.ctx, side.Closed)
	f.require(err == nil && left >= 200*time.Millisecond, "%v are left, with the error %v", left, err)
}

func TestFreezeAndSealLeaveTheTablesDescribed(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t, "shared_preload_libraries = pg_stat_statements"), acct)
	f.admin("CREATE EXTENSION pg_stat_statements")
	descriptions := func() string {
		_, _, err := f.side.Describe(f.ctx, nil)
		f.ok(err)
		return f.text("SELECT sum(calls) FROM pg_stat_statements WHERE query ~ 'in_other_index'")
	}
	for _, steps := range [][]side.FenceStep{{side.Frozen, side.Closed, side.Standby}, {side.Sealed}} {
		before := descriptions()
		f.move(steps[0])
		after := descriptions()
		f.require(before != "" && after == before, "after %v, %s descriptions became %s", steps[0], before, after)
		f.moveOn(steps[1:]...)
	}
}
