package postgres_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const fees = "CREATE TABLE fees (id int PRIMARY KEY, n int); GRANT SELECT (n) ON fees TO PUBLIC;"

// impatient fails a call that would wait for a transaction which the test keeps open.
func (f *fixture) impatient() *fixture {
	var cancel context.CancelFunc
	f.ctx, cancel = context.WithTimeout(f.ctx, time.Minute)
	f.Cleanup(cancel)
	return f
}

func TestSealEndsWhatAnOpeningWouldWaitFor(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := prepared(t, d, acct+fees).impatient()
		for _, change := range []string{"ALTER TABLE fees SET (fillfactor = 80)", "ALTER TABLE fees ALTER n SET STATISTICS 5", "GRANT UPDATE ON fees TO PUBLIC"} {
			f.cutOver()
			deploy := f.session(pgtest.App).do("BEGIN;" + change)
			f.move(side.Sealed)
			f.require(deploy.try("COMMIT") != nil, "%s outlasted the seal", change)
			f.moveOn(side.Live)
			f.exec("TABLE fees")
		}
		f.cutOver()
		f.session(pgtest.Admin).do("BEGIN; ALTER TABLE fees ADD note text")
		_, err := f.side.MoveFence(f.ctx, 0, side.Fence{Attempt: f.attempt + 1, Step: side.Sealed})
		f.require(strings.Contains(fmt.Sprint(err), pgtest.Admin), "a seal beside a superuser's ALTER gave %v", err)
		f.move(side.Standby)
	})
}

func TestOpeningLeavesATableThatIsBeingAlteredForLater(t *testing.T) {
	f := parallel(t, acct+fees+pay).withoutEventTriggers().impatient()
	before := f.text(privileges)
	for _, change := range []string{"ALTER TABLE fees ADD note text", "SAVEPOINT s; GRANT UPDATE ON fees TO PUBLIC; RELEASE s"} {
		for _, decide := range []func(){func() { f.move(side.Frozen, side.Closed) }, func() { f.cutOver(); f.move(side.Sealed) }} {
			decide()
			deploy := f.session(pgtest.Admin).do("BEGIN;" + change)
			f.moveOn(side.Live)
			f.ok(f.side.KeepFence(f.ctx))
			f.exec("UPDATE acct SET bal = bal + 1; TABLE pay_a")
			deploy.do("ROLLBACK")
			f.ok(f.side.KeepFence(f.ctx))
			f.want(privileges, before)
		}
	}
}

func TestOpeningEndsATransactionThatHoldsTheFenceByAnEventTrigger(t *testing.T) {
	t.Parallel()
	f := closedBy(t, pgtest.Admin, sharedDatabase(t), acct+pay).impatient()
	for _, change := range []string{"GRANT SELECT ON acct TO PUBLIC", "CREATE TABLE pay_b PARTITION OF pay DEFAULT"} {
		f.move(side.Sealed)
		f.session(pgtest.App).do("BEGIN;" + change)
		f.moveOn(side.Live)
		f.exec("TABLE acct; TABLE pay")
		f.cutOver()
	}
}

func TestArchivedPartitionIsNamedBeforeARollbackAndStopsNoOpening(t *testing.T) {
	f := parallel(t, acct+pay).impatient()
	f.cutOver()
	f.admin(detach + "; CREATE SCHEMA archive; ALTER TABLE pay_a SET SCHEMA archive")
	const fix = "GRANT USAGE ON SCHEMA archive TO tidemark"
	err := f.side.Rehearse(f.ctx)
	f.require(strings.Contains(fmt.Sprint(err), fix), "the rehearsal gave %v", err)
	f.move(side.Sealed, side.Live)
	f.exec("UPDATE acct SET bal = bal + 1")
	f.admin(fix)
	f.ok(f.side.KeepFence(f.ctx))
	f.ok(f.side.Rehearse(f.ctx))
	f.want("SELECT has_table_privilege('payments', 'archive.pay_a', 'SELECT')", "true")
}

func TestArchivedPartitionStopsNoAbort(t *testing.T) {
	f := parallel(t, acct+pay)
	f.admin(detach + "; CREATE SCHEMA archive; ALTER TABLE pay_a SET SCHEMA archive")
	f.ok(f.side.Reshape(f.ctx))
	f.ok(f.side.Retire(f.ctx, true))
	f.want(leftovers, "")
}

// Every control node joins in an opening that takes long.
func TestMoveOfTheFenceWaitsForAnotherAndDoesNotEndIt(t *testing.T) {
	f := parallel(t, acct).impatient()
	first := f.session(pgtest.Migrator).do("BEGIN; SELECT _tidemark.stop('keep')")
	second := f.session(pgtest.Migrator).do("SET statement_timeout = '1s'")
	f.require(second.try("SELECT _tidemark.stop('keep')") != nil, "the second move passed the first")
	first.do("COMMIT")
}

func TestGrantOnAllTablesOfAnotherSchemaMentionsNoClosedTable(t *testing.T) {
	f := parallel(t, acct)
	f.cutOver()
	for schema, count := range map[string]int{"mart": 0, "public": 1} {
		f.admin(fmt.Sprintf("DO $$BEGIN ASSERT cardinality(_tidemark.mentioned_tables()) = %d; END$$ -- GRANT SELECT ON ALL TABLES IN SCHEMA %s TO bob", count, schema))
	}
}

func TestGatewayMayRetryOnATableThatAnOpeningHasLeftForLater(t *testing.T) {
	f := parallel(t, acct+fees).withoutEventTriggers().impatient()
	add := func() error { return f.execute(f.op(record.Add, "acct", 1, 1)).Err }
	for _, decide := range []func(){func() { f.move(side.Frozen, side.Closed) }, func() { f.cutOver(); f.move(side.Sealed) }} {
		decide()
		deploy := f.session(pgtest.Admin).do("BEGIN; ALTER TABLE acct ALTER note SET STATISTICS 50")
		f.moveOn(side.Live)
		deploy.do("COMMIT")
		f.fails(add(), side.ErrUnavailable)
		f.fails(f.execute(f.op(record.Get, "acct", 1)).Err, side.ErrUnavailable)
		f.ok(f.execute(f.op(record.Get, "fees", 1)).Err)
		f.ok(f.side.KeepFence(f.ctx))
		f.ok(add())
	}
	f.admin("REVOKE UPDATE ON acct FROM " + pgtest.App)
	f.fails(add(), side.ErrForbidden)
}
