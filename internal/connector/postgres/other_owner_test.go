package postgres_test

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestMovedTableThatComesBackWithAnotherOwnerIsClosedAfterFinish(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := unprepared(t, d, acct+pay)
		former, clerk := f.user("former", ""), f.user("clerk", "")
		f.admin("ALTER TABLE acct OWNER TO " + former + "; ALTER TABLE pay OWNER TO " + pgtest.Admin + "; ALTER TABLE pay_a OWNER TO " + pgtest.Admin +
			"; GRANT ALL ON acct, pay TO payments WITH GRANT OPTION; GRANT SELECT (id) ON pay_a TO PUBLIC")
		f.exec("GRANT SELECT ON acct TO " + clerk)
		for range 2 {
			err := f.side.CloseForGood(f.ctx, []string{"acct", "pay"})
			f.require(errors.Is(err, side.ErrLeftOpen), "the closing gave %v, and asked for no grant", err)
		}
		for _, user := range []string{pgtest.App, former, clerk} {
			s := f.session(user)
			s.fenced("TABLE acct", "INSERT INTO acct VALUES (0)", "DELETE FROM acct", "TRUNCATE acct", "DELETE FROM pay", "SELECT id FROM pay_a")
			f.require(s.dump("acct") != nil, "%s dumped the table", user)
		}
		f.admin("GRANT " + former + " TO tidemark; ALTER TABLE pay OWNER TO payments; ALTER TABLE pay_a OWNER TO payments")
		f.ok(f.side.CloseForGood(f.ctx, []string{"acct", "pay"}))
		f.session(pgtest.Migrator).do("SELECT _tidemark.restore_privileges(); DROP SCHEMA _tidemark CASCADE")
		f.exec("UPDATE acct SET bal = bal + 1; TRUNCATE pay")
		f.session(clerk).do("TABLE acct; SELECT id FROM pay_a")
	})
}

func TestTableThatIsRestoredToAnotherOwnerIsClosedUntilTheRollback(t *testing.T) {
	f := parallel(t, acct)
	former := f.user("former", "")
	f.cutOver()
	f.admin("SET session_replication_role = replica; DROP TABLE acct;" + acct + "ALTER TABLE acct OWNER TO " + former + "; GRANT ALL ON acct TO payments")
	f.require(f.side.KeepFence(f.ctx) != nil, "the fence asked for no grant")
	f.session(pgtest.App).fenced("TABLE acct", "INSERT INTO acct VALUES (0)", "DELETE FROM acct")
	f.admin("GRANT " + former + " TO tidemark")
	f.ok(f.side.KeepFence(f.ctx))
	f.replan()
	f.ok(f.side.Rehearse(f.ctx))
	f.move(side.Sealed, side.Live)
	for _, user := range []string{pgtest.App, former} {
		f.session(user).do("INSERT INTO acct VALUES (0); DELETE FROM acct WHERE id = 0")
	}
}
