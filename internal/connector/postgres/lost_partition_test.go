package postgres_test

import "testing"

const (
	detach = "ALTER TABLE pay DETACH PARTITION pay_a"
	visit  = "ALTER TABLE pay ATTACH PARTITION pay_a FOR VALUES FROM (0) TO (10); DELETE FROM pay; INSERT INTO pay VALUES (7);" + detach
)

// wantVisitsSeen takes a partition that was written and then lost. Reading that write must not change the revision, and each later visit must.
func (f *fixture) wantVisitsSeen(planned string) {
	f.Helper()
	for range 2 {
		f.changes(f.start)
		f.require(f.revision("pay") == planned, "a write from before the loss changed the revision")
		f.admin(visit)
		f.revision("pay") // a look before the log is read must not be remembered
		f.changes(f.start)
		f.require(f.revision("pay") != planned, "the revision is the same after another loss")
		planned = f.revision("pay")
		f.ok(f.side.Reshape(f.ctx))
	}
}

func TestEachLossOfAPartitionChangesTheRevision(t *testing.T) {
	f := parallel(t, pay)
	f.admin("INSERT INTO pay VALUES (7);" + detach)
	planned := f.revision("pay")
	f.ok(f.side.Reshape(f.ctx))
	f.wantVisitsSeen(planned)
}

func TestUpgradeKeepsTheRevisionOfATableThatLostAPartition(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), pay)
	old := f.installOld("format3").do("SELECT _tidemark.publish('m1'); SELECT _tidemark.enlist('m1', 'public.pay', 0)")
	old.do(f.slotCreation())
	f.start = f.head()
	f.admin("INSERT INTO pay VALUES (7);" + detach)
	planned := f.revision("pay")
	f.side = f.open()
	f.want("SELECT obj_description('_tidemark'::regnamespace)", "Tidemark state, format 10")
	f.wantVisitsSeen(planned)
}
