package postgres_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestOpenTransactionOfAPoolerThatSetsARoleHearsOfTheClose(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct).impatient()
	pooled := f.session(pgtest.Admin).do("SET ROLE payments; BEGIN; PREPARE r AS SELECT FROM acct WHERE id = 1; EXECUTE r")
	backup := f.session(pgtest.Admin).do("BEGIN; LOCK acct IN ACCESS SHARE MODE")
	f.cutOver()
	f.eventually(func() bool { return state.Code(pooled.try("EXECUTE r")) == denied })
	f.ok(backup.dump("acct"))
}

func TestSnapshotOnAStandbyFromBeforeATableLeftIsEnded(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct+fees)
	f.exec("CREATE TABLE settings (id int)")
	standby := f.on(f.server.NewStandby(t, "reports"))
	f.cutOver()
	standby.awaitReplayOf(f)
	old := standby.session(pgtest.App).do(beginReport)
	f.ok(f.apply(f.put("acct", 0, 500, "paid")))
	f.move(side.Sealed)
	f.move(side.Standby)
	f.config.URL += fmt.Sprintf("&tidemark_standbys=127.0.0.1:%d", standby.server.Port)
	f.config.Tables = []*record.Table{f.table("fees")}
	f.side = f.open()
	standby.awaitReplayOf(f)
	f.ok(f.side.KeepFence(f.ctx))
	f.ok(f.side.Release(f.ctx, func(context.Context) error { return nil }))
	f.exec("INSERT INTO settings VALUES (1)")
	standby.awaitReplayOf(f)
	fresh := standby.session(pgtest.App).do(beginReport)
	f.ok(f.side.KeepFence(f.ctx))
	f.require(old.try("TABLE acct") != nil, "a snapshot that lacks a write was read")
	fresh.do("SELECT 1/count(*) FROM acct WHERE bal = 500")
}

func TestStandbyOutOfReachServesNoStaleRow(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.exec("CREATE TABLE settings (id int)")
	standby := f.follower(t, "reports", "reports")
	f.wantRisks("standby.reports")
	f.naming(standby)
	f.wantRisks()
	f.wantCursorEnded(standby)
	job := standby.session(pgtest.App).do(beginReport)
	f.ok(f.apply(f.put("acct", 0, 500, "paid")))
	f.move(side.Sealed, side.Live)
	standby.awaitReplayOf(f)
	f.ok(f.side.KeepFence(f.ctx))
	f.require(job.dump("acct") != nil, "the standby dumped a snapshot from before the rollback")
}

func TestSessionThatCannotBeEndedDumpsNoSnapshotFromBeforeTheOpening(t *testing.T) {
	f := parallel(t, acct)
	f.exec("CREATE TABLE settings (id int)")
	f.cutOver()
	old := f.session(f.user("stranger", "IN ROLE payments")).do(beginReport)
	f.ok(f.apply(f.put("acct", 0, 500, "paid")))
	outsider := f.session(f.user("outsider", "")).do("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
	f.session(pgtest.Admin).do(beginReport)
	f.attempt++
	_, err := f.side.MoveFence(f.ctx, 0, side.Fence{Attempt: f.attempt, Step: side.Sealed})
	f.require(strings.Contains(fmt.Sprint(err), "stranger") && strings.Contains(err.Error(), "pg_signal_backend"), "the seal gave %v", err)
	f.moveOn(side.Standby)
	f.require(old.dump("acct") != nil, "a snapshot that lacks a write was dumped")
	old.do("ROLLBACK").do("BEGIN; SELECT FROM settings")
	f.move(side.Sealed, side.Live)
	old.do("SELECT 1/count(*) FROM acct WHERE bal = 500")
	outsider.do("COMMIT")
}

func TestCloseWaitsForAStandbyThatIsALittleBehind(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.admin("GRANT pg_read_all_stats TO " + pgtest.Migrator)
	report := f.on(f.server.NewStandby(t, "reports", "recovery_min_apply_delay = 300ms")).session(pgtest.App).do("TABLE acct")
	f.await("EXISTS (SELECT FROM pg_stat_replication WHERE replay_lsn IS NOT NULL)")
	f.move(side.Frozen, side.Closed)
	report.refused(denied, "TABLE acct")
}

func TestStandbyThatIsFarBehindServesNoClosedTable(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.admin("GRANT pg_read_all_stats TO " + pgtest.Migrator)
	delayed := f.on(f.server.NewStandby(t, "delayed", "recovery_min_apply_delay = 1h"))
	f.cutOver()
	knownbug.Expect(t, "a standby that is far behind reads a closed table", "not refused", succeeded(delayed.session(pgtest.App).try("TABLE acct")))
}
