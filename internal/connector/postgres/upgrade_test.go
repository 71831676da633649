package postgres_test

import (
	"os"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/connector/postgres"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func (f *fixture) installOld(format string) session {
	f.Helper()
	return f.installOldAs(pgtest.Migrator, format)
}

func (f *fixture) installOldAs(user, format string) session {
	f.Helper()
	script, err := os.ReadFile("testdata/" + format + ".sql")
	f.ok(err)
	return f.session(user).do(string(script))
}

// slotCreation returns a statement that makes the migration's slot. It reads no table, since PostgreSQL can lose track of that table's buffer meanwhile.
func (f *fixture) slotCreation() string {
	f.Helper()
	return "SELECT pg_create_logical_replication_slot('tidemark_m1_" + f.text("SELECT oid FROM pg_database WHERE datname = current_database()") + "', 'pgoutput')"
}

func TestStateOfAnEarlierFormatIsUpgradedInPlace(t *testing.T) {
	for _, format := range []string{"format1", "format2", "format3", "format4", "format5", "format7", "format8", "format9"} {
		t.Run(format, func(t *testing.T) { upgradeInPlace(t, format) })
	}
}

func upgradeInPlace(t *testing.T, format string) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct+family+"CREATE TABLE child (id serial PRIMARY KEY, p int REFERENCES parent)")
	before := f.text(privileges)
	old := f.installOld(format).do(`
		SELECT _tidemark.publish('m1'); SELECT _tidemark.enlist('m1', t, 0) FROM unnest('{public.acct,public.parent,public.child}'::regclass[]) AS t;
		ALTER ROLE tidemark IN DATABASE ` + f.name + ` SET application_name = 'tidemark, after m0'`)
	old.do(f.slotCreation())
	f.start, f.attempt = f.head(), 1
	f.exec("DELETE FROM parent WHERE id = 3")
	old.do(`SELECT _tidemark.move('m1', 1, 1), _tidemark.move('m1', 1, 3), _tidemark.move('m1', 1, 5);
		INSERT INTO _tidemark.cursors VALUES (0, 0, 1, 5, 0, 9);
		INSERT INTO _tidemark.sequence_marks VALUES (0, 0, 'public.child_id_seq'::regclass, 40, 40)`)
	revision := contentOf(f.table("child"))

	var processes errgroup.Group
	for range 4 {
		processes.Go(func() error {
			s, err := postgres.Open(f.ctx, f.config)
			if err == nil {
				s.Close()
			}
			return err
		})
	}
	f.ok(processes.Wait())
	f.side = f.open()
	f.want("SELECT obj_description('_tidemark'::regnamespace)", "Tidemark state, format 10")
	f.require(len(f.changes(f.start)) == 1 && f.revision("child") == revision, "the log or the revision did not survive")
	f.session(pgtest.App).refused(denied, "SELECT FROM parent")
	f.ok(f.side.Reshape(f.ctx))
	f.session(pgtest.App).fenced("GRANT ALL ON parent TO payments; TABLE parent")
	f.ok(f.apply(f.put("child", 7, 3)))
	f.want("SELECT batches FROM _tidemark.cursors", "10")
	f.vetted("at [7]")
	f.ok(f.apply(f.remove("child", 7)))
	f.wantSpoolToWork()
	f.move(side.Sealed, side.Live)
	f.want("SELECT nextval('child_id_seq')", "41")
	f.ok(f.side.Retire(f.ctx, true))
	f.want(leftovers, "")
	f.want(privileges, before)
}

func TestWaveFollowsOneThatAnEarlierVersionFinished(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct+pay)
	f.installOld("format2").do(`SELECT _tidemark.publish('m1'); SELECT _tidemark.enlist('m1', 'public.acct', 0);
		SELECT _tidemark.retire('m1', false); SELECT _tidemark.uninstall('m1')`)
	f.config.Migration = "m2"
	f.problem(f.check(), "left them closed")
	f.wave("m2", "pay")
	f.wantNoRefusal()
	f.prepare()
	app := f.session(pgtest.App).do("GRANT ALL ON acct TO payments; DELETE FROM pay")
	app.fenced(append(acctReads, acctWrites...)...)
}

func TestSequencesOfAnUpgradedMigrationAreReopened(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), "CREATE TABLE orders (id serial PRIMARY KEY); INSERT INTO orders DEFAULT VALUES")
	f.installOld("format8").do("SELECT _tidemark.publish('m1'); SELECT _tidemark.enlist('m1', 'public.orders', 0)")
	f.side = f.open()
	_, err := f.side.CloseSequence(f.ctx, side.Counter{Sequence: "orders_id_seq"})
	f.ok(err)
	f.ok(f.side.Retire(f.ctx, false))
	f.session(pgtest.Migrator).do("SELECT _tidemark.restore_privileges(); DROP SCHEMA _tidemark CASCADE")
	f.want("SELECT nextval('orders_id_seq')", "2")
}

func (f *fixture) wantSpoolToWork() {
	f.Helper()
	_, err := f.side.AppendSpool(f.ctx, side.SpoolAppend{Epoch: 1, Streams: 1, To: side.SpoolHead{Appends: 1}, Data: []byte("a row")})
	f.ok(err)
	parcel, err := f.side.ReadSpool(f.ctx, 1, 0, 0)
	f.require(err == nil && string(parcel.Data) == "a row", "the spool gave %q, %v", parcel.Data, err)
	f.session(pgtest.App).refused(denied, "DELETE FROM _tidemark.parcels")
}
