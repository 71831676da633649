package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const debiting = acct + `CREATE TABLE payment (id bigint PRIMARY KEY, amount bigint);
	CREATE FUNCTION debit() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$BEGIN
		IF new.amount > 0 THEN UPDATE public.acct SET bal = bal - new.amount WHERE id = 1; END IF;
		IF new.amount < 0 THEN new.amount := (SELECT bal FROM public.acct WHERE id = 1); END IF;
		RETURN new; END$$;
	CREATE TRIGGER debit BEFORE INSERT ON payment FOR EACH ROW EXECUTE FUNCTION debit()`

func (f *fixture) wantTriggersFenced() {
	f.Helper()
	f.admin("ALTER FUNCTION debit OWNER TO " + pgtest.Admin)
	f.ok(f.execute(f.op(record.Insert, "payment", 1, 0)).Err)
	for _, amount := range []int{30, -1} {
		f.fails(f.execute(f.op(record.Insert, "payment", 2, amount)).Err, side.ErrForbidden)
	}
	f.want("SELECT sum(bal) FROM acct", "0")
}

func TestGatewaysTriggersReachNoClosedTable(t *testing.T) {
	for _, user := range []string{pgtest.Migrator, pgtest.Admin} {
		t.Run(user, func(t *testing.T) {
			t.Parallel()
			f := unprepared(t, sharedDatabase(t), debiting)
			f.config.URL = f.url(user)
			f.wave("m1", "acct")
			f.prepare()
			f.cutOver()
			f.ok(f.side.Retire(f.ctx, false))
			f.wave("m2", "payment")
			f.prepare()
			f.wantTriggersFenced()
		})
	}
}

func TestUpgradeReachesTheGuardsOfEarlierWaves(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), debiting)
	f.installOld("format3").do(`SELECT _tidemark.publish('m1'); SELECT _tidemark.enlist('m1', 'public.acct', 0);
		SELECT _tidemark.retire('m1', false); SELECT _tidemark.uninstall('m1'); ALTER SCHEMA _tidemark RENAME TO _tidemark_m0`)
	f.installOld("format3").do("SELECT _tidemark.publish('m1'); SELECT _tidemark.enlist('m1', 'public.payment', 0)")
	f.wave("m1", "payment")
	f.wantTriggersFenced()
}
