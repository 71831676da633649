package postgres_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestMemberOfWriteAllDataChangesNothingInTheState(t *testing.T) {
	f := parallel(t, acct+pay)
	loader := f.session(f.user("loader", "IN ROLE pg_write_all_data"))
	f.exec("TRUNCATE pay_a")
	f.cutOver()
	for table := range strings.FieldsSeq(f.text("SELECT string_agg(tablename, ' ') || ' lost_partitions' FROM pg_tables WHERE schemaname = '_tidemark'")) {
		loader.refused(denied, "DELETE FROM _tidemark."+table)
	}
	loader.refused(denied, "UPDATE _tidemark.migration SET step = 4")
	loader.refused(denied, "INSERT INTO _tidemark.grants VALUES ('TABLE', 'acct', 0, current_user::regrole, true, '{SELECT}', false)")
	f.move(side.Sealed, side.Live)
}

func TestReaderThatLosesItsRoleAfterFinishLosesItsLoan(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct+pay+people)
	reader, own, team := f.user("reader", "IN ROLE payments"), f.user("own", ""), f.user("team", "")
	f.admin("GRANT SELECT ON acct TO " + own + "; GRANT SELECT (id, name) ON person TO " + team + "; GRANT " + team + " TO " + own)
	f.config.Readers = []string{reader, own}
	f.side = f.open()
	f.prepare()
	f.cutOver()
	f.session(reader).do("TABLE acct")
	f.ok(f.side.Retire(f.ctx, false))
	grants, err := f.side.ReaderGrants(f.ctx)
	f.ok(err)
	f.admin("REVOKE payments FROM " + reader)
	f.session(reader).fenced("TABLE acct", "TABLE pay", "TABLE pay_a")
	f.session(own).do("TABLE acct").refused(denied, "SELECT id FROM person")

	f.admin("GRANT payments TO " + reader)
	f.session(reader).fenced("TABLE acct")
	f.session(pgtest.Migrator).do(strings.Join(grants, ";"))
	f.session(reader).do("TABLE acct; TABLE pay; TABLE pay_a; TABLE person")
	f.session(own).do("SELECT id, name FROM person").refused(denied, "SELECT card FROM person")
	grants, err = f.side.ReaderGrants(f.ctx)
	f.require(len(grants) == 0 && err == nil, "the readers still lack %q, or %v", grants, err)
}

func TestEventTriggersThatAnEarlierReleaseLeftAreDropped(t *testing.T) {
	t.Parallel()
	for name, reach := range map[string]func(*fixture){
		"by the upgrade": func(f *fixture) { f.open() },
		"by a new wave":  func(f *fixture) { f.wave("m2", "pay"); f.prepare() },
	} {
		t.Run(name, func(t *testing.T) {
			f := unprepared(t, sharedDatabase(t), acct+pay)
			f.installOldAs(pgtest.Admin, "format4").do(`SELECT _tidemark.publish('m1'); SELECT _tidemark.enlist('m1', 'public.acct', 0);
				SELECT _tidemark.retire('m1', false); SELECT _tidemark.uninstall('m1')`)
			f.want("SELECT count(*) > 0 FROM pg_event_trigger", "true")
			f.config.URL = f.url(pgtest.Admin)
			reach(f)
			f.want("SELECT count(*) FROM pg_event_trigger", "0")
		})
	}
}
