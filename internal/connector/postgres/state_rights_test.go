package postgres_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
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
	f := unprepared(t, sharedDatabase(t), acct)
	reader := f.user("reader", "IN ROLE payments")
	f.config.Readers = []string{reader}
	f.side = f.open()
	f.prepare()
	f.cutOver()
	f.ok(f.side.Retire(f.ctx, false))
	f.admin("REVOKE payments FROM " + reader)
	knownbug.Expect(t, "a reader keeps its loan after finish", "not refused", succeeded(f.session(reader).try("TABLE acct")))
	f.admin("REVOKE SELECT ON acct FROM " + reader)
	f.session(reader).fenced("TABLE acct")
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
