package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const twoPartitions = pay + "CREATE TABLE pay_b PARTITION OF pay FOR VALUES FROM (10) TO (20); INSERT INTO pay VALUES (10);"

func TestNewFileOfAPartitionCountsOnlyIfItMayHaveOtherRows(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := prepared(t, d, twoPartitions)
		app, clerk := f.session(pgtest.App), f.user("clerk", "")
		app.do("GRANT TRUNCATE ON pay_a, pay_b TO " + clerk)
		wantChange := func(want bool, by session, statements ...string) {
			t.Helper()
			before := f.revision("pay")
			for _, sql := range statements {
				by.do(sql)
			}
			after := f.revision("pay")
			f.require((after != before) == want, "%q: a change of revision is %t", statements, !want)
			f.ok(f.side.Reshape(f.ctx))
			f.require(f.revision("pay") == after, "%q: a second look changed the revision", statements)
		}
		for range 2 {
			wantChange(false, app, "VACUUM FULL pay_a", "VACUUM FULL pay", "CLUSTER pay_b USING pay_b_pkey")
			wantChange(false, app, "BEGIN; TRUNCATE pay_a; ROLLBACK", "VACUUM FULL pay_a")
			wantChange(true, f.session(clerk), "TRUNCATE pay_b")
			wantChange(true, app, "TRUNCATE pay_a", "VACUUM FULL pay_a")
			wantChange(true, app, "ALTER TABLE pay_b DISABLE TRIGGER USER; TRUNCATE pay_b; ALTER TABLE pay_b ENABLE ALWAYS TRIGGER tidemark_fence")
			wantChange(true, app, "ALTER TABLE pay ALTER b TYPE int USING b + 1")
			wantChange(true, f.session(pgtest.Admin), "SET session_replication_role = replica; TRUNCATE pay_a")
		}
		f.ok(f.side.Rehearse(f.ctx))
		f.cutOver()
		wantChange(false, app, "VACUUM FULL pay")
		wantChange(true, f.session(pgtest.Admin), "TRUNCATE pay_a")
		f.want("SELECT count(*) FROM _tidemark.truncations", "2")
	})
}

func TestUpgradeKeepsTheRevisionOfATableWithAVacuumedPartition(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), twoPartitions)
	f.installOld("format4").do("SELECT _tidemark.publish('m1'); SELECT _tidemark.enlist('m1', 'public.pay', 0)")
	f.exec("VACUUM FULL pay")
	planned := f.revision("pay")
	f.side = f.open()
	f.ok(f.side.Reshape(f.ctx))
	f.exec("VACUUM FULL pay")
	f.require(f.revision("pay") == planned, "the revision has changed")
}
