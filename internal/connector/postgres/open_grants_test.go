package postgres_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestOpenGrantHoldsUpNoRehearsal(t *testing.T) {
	f := parallel(t, acct+pay+"CREATE FUNCTION share() RETURNS void LANGUAGE sql AS 'GRANT SELECT ON acct TO PUBLIC'").impatient()
	for _, change := range []string{"GRANT SELECT ON acct TO PUBLIC", "SELECT share()", "REVOKE INSERT ON ALL TABLES IN SCHEMA public FROM PUBLIC"} {
		f.cutOver()
		deploy := f.session(pgtest.App).do("BEGIN;" + change)
		f.ok(f.side.KeepFence(f.ctx))
		f.ok(f.side.Rehearse(f.ctx))
		deploy.do("SELECT")
		f.move(side.Sealed, side.Live)
		f.exec("TABLE acct")
	}
}

func TestSuperusersOpenGrantLeavesNoSwitchHalfMade(t *testing.T) {
	const grant = "BEGIN; GRANT SELECT ON acct TO PUBLIC"
	f := parallel(t, acct).impatient()
	f.cutOver()
	admin := f.session(pgtest.Admin).do(grant)
	_, err := f.side.MoveFence(f.ctx, 0, side.Fence{Attempt: f.attempt + 1, Step: side.Sealed})
	f.require(strings.Contains(fmt.Sprint(err), "let it finish"), "the seal gave %v", err)
	f.move(side.Standby)
	admin.do("COMMIT")
	f.move(side.Sealed)
	admin.refused(retryable, grant)
	f.session(pgtest.Admin).do("SET SESSION AUTHORIZATION payments").refused(retryable, grant)
	f.moveOn(side.Live)
	f.ok(f.session(f.user("anyone", "")).dump("acct"))
}

func TestAbortKeepsTheRightsThatItCannotYetGiveBack(t *testing.T) {
	const fix = "GRANT USAGE ON SCHEMA archive TO tidemark"
	f := parallel(t, acct+pay)
	f.cutOver()
	f.admin(detach + "; CREATE SCHEMA archive; ALTER TABLE pay_a SET SCHEMA archive")
	f.move(side.Sealed, side.Live)
	err := f.side.Retire(f.ctx, true)
	f.require(strings.Contains(fmt.Sprint(err), fix), "the abort gave %v", err)
	f.admin(fix)
	f.ok(f.side.Retire(f.ctx, true))
	f.want("SELECT has_table_privilege('payments', 'archive.pay_a', 'SELECT')", "true")
	f.want(leftovers, "")
}

func TestReaderThatLosesItsRoleLosesTheKeysToo(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct)
	group := f.user("analysts", "")
	reader := f.user("reader", "IN ROLE "+group)
	f.exec("GRANT SELECT ON acct TO " + group)
	f.config.Readers = []string{reader}
	f.side = f.open()
	f.prepare()
	f.cutOver()
	f.admin(noteKeys)
	f.ok(f.side.KeepFence(f.ctx))
	f.require(f.keysShownTo(reader), "a reader of every table cannot dump the state")
	f.admin("REVOKE " + group + " FROM " + reader)
	f.ok(f.side.KeepFence(f.ctx))
	f.require(!f.keysShownTo(reader), "the keys are shown to a user who may read no table")
}

func TestOpenGrantKeepsNoTableClosedThatHasLeft(t *testing.T) {
	f := parallel(t, acct+fees).impatient()
	f.cutOver()
	f.session(pgtest.App).do("BEGIN; GRANT SELECT ON acct TO PUBLIC")
	f.config.Tables = []*record.Table{f.table("acct")}
	f.ok(f.open().Release(f.ctx, func(context.Context) error { return nil }))
	f.exec("INSERT INTO fees VALUES (1)")
}

func TestOpeningWithEventTriggersWaitsForNoOpenChange(t *testing.T) {
	f := parallel(t, acct+fees+pay).impatient()
	before := f.text(privileges)
	for user, change := range map[string]string{pgtest.Admin: "ALTER TABLE fees ADD note text", pgtest.App: "SAVEPOINT s; GRANT UPDATE ON fees TO PUBLIC; RELEASE s"} {
		for _, decide := range []func(){func() { f.move(side.Frozen, side.Closed) }, func() { f.cutOver(); f.move(side.Sealed) }} {
			decide()
			deploy := f.session(user).do("BEGIN;" + change)
			f.moveOn(side.Live)
			f.exec("UPDATE acct SET bal = bal + 1; TABLE pay_a")
			err := deploy.try("ROLLBACK")
			f.require((err != nil) == (user == pgtest.App), "only the GRANT is to be ended, and after %s ROLLBACK gave %v", change, err)
			f.ok(f.side.KeepFence(f.ctx))
			f.want(privileges, before)
		}
	}
}
