package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const recorded = "SELECT count(*) FROM _tidemark.grants"

// readersOfAnAdministrator makes two readers of acct as a user with CREATEROLE would: one with a grant of its own, and one of a group.
func (f *fixture) readersOfAnAdministrator() (own, grouped string) {
	own, grouped = f.user("own", ""), f.user("grouped", "IN ROLE payments")
	f.admin("GRANT SELECT ON acct TO " + own + "; GRANT " + own + ", " + grouped + " TO " + f.user("maker", "") + " WITH ADMIN true, INHERIT false, SET false")
	f.config.Readers = []string{own, grouped}
	return own, grouped
}

func TestLooksAtAClosedSideAddNothingToItsRecord(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct)
	own, grouped := f.readersOfAnAdministrator()
	f.side = f.open()
	f.prepare()
	f.cutOver()
	deploy := func() {
		f.exec("GRANT ALL ON acct TO payments")
		f.ok(f.side.KeepFence(f.ctx))
	}
	deploy()
	first := f.text(recorded)
	for range 3 {
		deploy()
	}
	f.want(recorded, first)
	f.ok(f.session(own).dump("acct"))
	f.ok(f.session(grouped).dump("acct"))
}

func TestUpgradeFoldsThePileOfLoansAndKeepsEveryRight(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct+pay)
	own, grouped := f.readersOfAnAdministrator()
	heir := f.user("heir", "")
	f.admin("GRANT SELECT ON acct TO " + heir + " WITH GRANT OPTION; ALTER TABLE pay_a OWNER TO " + heir)
	want := f.text(privileges)
	f.admin("ALTER TABLE pay_a OWNER TO payments")
	f.installOldAs(pgtest.Admin, "format5").do("UPDATE _tidemark.migration SET readers = '{" + own + "," + grouped + `}';
		SELECT _tidemark.publish('m1'), _tidemark.enlist('m1', 'public.acct', 0), _tidemark.enlist('m1', 'public.pay', 0);
		SELECT _tidemark.move('m1', 1, 5) FROM generate_series(1, 30)`)
	f.admin("ALTER TABLE pay_a OWNER TO " + heir)
	f.want("SELECT ("+recorded+") > 100", "true")

	f.config.URL, f.attempt = f.url(pgtest.Admin), 1
	f.side = f.open()
	f.want("SELECT ("+recorded+") < 12", "true")
	f.ok(f.side.KeepFence(f.ctx))
	f.want("SELECT count(*) FROM _tidemark.forgotten_grants", "0")
	f.ok(f.session(own).dump("acct"))
	f.ok(f.session(grouped).dump("acct"))
	f.move(side.Sealed, side.Live)
	f.want(privileges, want)
}

func TestReaderIsLentOnlyWhatItsRolesNowGiveIt(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct)
	reader, other := f.user("reader", ""), f.user("other", "")
	f.admin("GRANT SELECT (id) ON acct TO " + reader + "; GRANT payments TO " + reader + " WITH INHERIT false, SET false; GRANT " + reader + " TO " + other)
	f.config.Readers = []string{reader}
	f.problem(f.check(), other+" has the rights of the reader "+reader)
	f.admin("REVOKE " + reader + " FROM " + other)
	f.wantNoRefusal()
	f.side = f.open()
	f.prepare()
	f.cutOver()
	reading, fenced := f.session(reader), f.session(other)
	for _, step := range []struct {
		change string
		reads  bool
	}{
		{"SELECT", false},
		{"GRANT payments TO " + reader + " WITH INHERIT true", true},
		{"GRANT " + reader + " TO " + other, false},
		{"REVOKE " + reader + " FROM " + other, true},
		{"REVOKE SELECT ON acct FROM payments", false},
		{"GRANT SELECT ON acct TO payments", true},
		{"REVOKE payments FROM " + reader, false},
	} {
		f.admin(step.change)
		f.ok(f.side.KeepFence(f.ctx))
		err := reading.dump("acct")
		f.require((err == nil) == step.reads, "after %s the reader's dump gave %v", step.change, err)
		f.require(fenced.dump("acct (id)") != nil, "after %s a fenced user dumped the table", step.change)
	}
	f.move(side.Sealed, side.Live)
	reading.do("SELECT id FROM acct").refused(denied, "SELECT bal FROM acct")
}
