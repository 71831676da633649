package postgres_test

import (
	"bytes"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const beginReport = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM settings"

// The migration's user may not end these sessions.
func TestSnapshotFromBeforeTheOpeningReadsNoMigratedTable(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := prepared(t, d, acct)
		f.exec("CREATE TABLE settings (id int)")
		user := f.user("stranger", "IN ROLE payments")
		planned := f.session(user).do("PREPARE r AS SELECT FROM acct; EXECUTE r")
		f.cutOver()
		old, writer, report := f.session(user).do(beginReport), f.session(user).do(beginReport), f.session(user).do(beginReport)
		planned.do(beginReport)
		fresh := f.session(user).do("BEGIN; SELECT FROM settings")
		f.ok(f.apply(f.put("acct", 0, 500, "paid")))
		f.admin("REVOKE payments FROM " + user) // or the seal would wait for these sessions
		f.move(side.Sealed, side.Live)
		f.admin("GRANT payments TO " + user)
		f.ok(f.side.KeepFence(f.ctx))
		old.refused(retryable, "SELECT FROM acct")
		planned.refused(retryable, "EXECUTE r")
		fresh.do("SELECT 1/count(*) FROM acct WHERE bal = 500; COMMIT").do(beginReport).do("SELECT FROM acct; COMMIT")
		f.move(side.Frozen, side.Closed, side.Live) // a cutover that is given up
		writer.refused(retryable, "UPDATE acct SET bal = 1 WHERE id = 0")
		report.do("SELECT FROM settings; COMMIT")
	})
}

func TestOpenTransactionOnAStandbyIsEndedAfterTheClose(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	standbys := []*fixture{f.on(f.server.NewStandby(t, "first")), f.on(f.server.NewStandby(t, "second"))}
	f.config.URL += fmt.Sprintf("&tidemark_standbys=127.0.0.1:%d,127.0.0.1:%d", standbys[0].server.Port, standbys[1].server.Port)
	f.side = f.open()
	var jobs []session
	for _, standby := range standbys {
		jobs = append(jobs, standby.session(pgtest.App).do("BEGIN; PREPARE r AS SELECT FROM acct WHERE id = 1; EXECUTE r"))
	}
	bystander := standbys[0].session(pgtest.App).do("BEGIN; SELECT FROM pg_class")
	f.cutOver()
	deadline := time.Now().Add(time.Minute)
	for _, job := range jobs {
		for job.try("EXECUTE r") == nil {
			f.ok(f.side.KeepFence(f.ctx))
			f.require(time.Now().Before(deadline), "the closed table is still read on a standby")
			time.Sleep(50 * time.Millisecond)
		}
	}
	bystander.do("COMMIT")
}

func TestSnapshotOnAStandbyFromBeforeTheOpeningReadsNoMigratedTable(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.exec("CREATE TABLE settings (id int)")
	standby := f.on(f.server.NewStandby(t, "reports"))
	f.cutOver()
	old := standby.session(pgtest.App).do(beginReport)
	f.ok(f.apply(f.put("acct", 0, 500, "paid")))
	f.move(side.Sealed, side.Live)
	f.ok(f.side.KeepFence(f.ctx))
	f.exec("INSERT INTO settings VALUES (1)")
	f.ok(state.Poll(f.ctx, 50*time.Millisecond, func() (bool, error) { return standby.text("SELECT count(*) FROM settings") == "1", nil }))
	old.refused(retryable, "SELECT FROM acct")
	standby.session(pgtest.App).do("SELECT 1/count(*) FROM acct WHERE bal = 500")
}

// The standby has no slot, and is disconnected from before the rollback until after it.
func TestSnapshotOnAStandbyThatWasAwayReadsNoMigratedTable(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t, "wal_keep_size = 1GB"), acct)
	f.exec("CREATE TABLE settings (id int)")
	standby := f.on(f.server.NewStandby(t, "reports"))
	f.cutOver()
	standby.awaitReplayOf(f)
	old, link := standby.session(pgtest.App).do(beginReport), standby.text("SELECT quote_literal(current_setting('primary_conninfo'))")
	standby.session(pgtest.Admin).do("ALTER SYSTEM SET primary_conninfo = ''").do("SELECT pg_reload_conf()")
	f.await("NOT EXISTS (SELECT FROM pg_stat_replication)")
	f.admin("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_type = 'physical'")
	f.ok(f.apply(f.put("acct", 0, 500, "paid")))
	f.move(side.Sealed, side.Live)
	for range 3 {
		f.ok(f.side.KeepFence(f.ctx))
	}
	standby.session(pgtest.Admin).do("ALTER SYSTEM SET primary_slot_name = ''").do("ALTER SYSTEM SET primary_conninfo = " + link).do("SELECT pg_reload_conf()")
	standby.awaitReplayOf(f)
	old.refused(retryable, "SELECT FROM acct")
}

func TestSnapshotFromBeforeTheOpeningDumpsNoMigratedTable(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := unprepared(t, d, acct)
		reader, outsider := f.user("reader", "IN ROLE payments"), f.user("outsider", "")
		f.config.Readers = []string{reader}
		f.side = f.open()
		f.prepare()
		f.exec("CREATE TABLE settings (id int); GRANT SELECT ON settings TO PUBLIC")
		f.admin("GRANT " + reader + ", " + outsider + " TO tidemark")
		report := f.session(pgtest.App).do(beginReport)
		f.move(side.Frozen, side.Closed, side.Live) // a cutover that is given up
		report.do("COMMIT")

		f.cutOver()
		old := f.session(pgtest.App).do(beginReport)
		spared := []session{f.session(reader).do(beginReport), f.session(outsider).do(beginReport), f.session(pgtest.App).do("BEGIN; SELECT FROM settings")}
		f.ok(f.apply(f.put("acct", 0, 500, "paid")))
		f.move(side.Sealed, side.Live)
		f.require(old.dump("acct") != nil, "a snapshot that lacks a write was dumped")
		for _, s := range spared {
			s.do("SELECT FROM settings; COMMIT")
		}
	})
}

func TestSnapshotOnAStandbyFromBeforeTheOpeningIsEnded(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.exec("CREATE TABLE settings (id int)")
	standby := f.on(f.server.NewStandby(t, "reports"))
	f.config.URL += fmt.Sprintf("&tidemark_standbys=127.0.0.1:%d", standby.server.Port)
	f.side = f.open()
	f.cutOver()
	old := standby.session(pgtest.App).do(beginReport)
	f.ok(f.apply(f.put("acct", 0, 500, "paid")))
	f.move(side.Sealed, side.Live)
	standby.awaitReplayOf(f)
	fresh := standby.session(pgtest.App).do(beginReport)
	f.ok(f.side.KeepFence(f.ctx))
	f.require(old.dump("acct") != nil, "a snapshot that lacks a write was dumped")
	f.ok(fresh.dump("acct"))
}

func TestDumpThatIsTakenAfterARollbackServesOnANewServer(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.admin("DO 'BEGIN FOR i IN 1..5000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END'")
	f.cutOver()
	f.move(side.Sealed, side.Live)
	dump, err := exec.CommandContext(f.ctx, "pg_dump", f.url(pgtest.Admin)).Output()
	f.ok(err)
	restored := f.on(pgtest.New(t))
	restore := exec.CommandContext(f.ctx, "psql", "-q", restored.url(pgtest.Admin))
	restore.Stdin = bytes.NewReader(dump)
	f.ok(restore.Run())
	restored.session(pgtest.App).refused(unconfirmed, "UPDATE acct SET bal = 1 WHERE id = 1")
	restored.confirm()
	restored.session(pgtest.App).do("SELECT 1/count(*) FROM acct; UPDATE acct SET bal = 1 WHERE id = 1")
}

// The standby has another port than the primary, and the URL does not name it. It never ends a transaction for a lock.
func TestOpenTransactionsOnAStandbyOutOfReachHearOfTheClose(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	standby := f.on(f.server.NewStandby(t, "reports", "max_standby_streaming_delay = -1"))
	var jobs []session
	for range 20 {
		jobs = append(jobs, standby.session(pgtest.App).do("BEGIN; PREPARE r AS SELECT FROM acct WHERE id = 1; EXECUTE r"))
	}
	f.cutOver()
	for _, job := range jobs {
		f.eventually(func() bool { return state.Code(job.try("EXECUTE r")) == denied })
	}
}

// Under remote_apply, every commit on the primary would wait with the standby.
func TestReportOnAStandbyOutOfReachHoldsUpNoReplayAfterTheClose(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	standby := f.on(f.server.NewStandby(t, "reports", "max_standby_streaming_delay = -1"))
	report := standby.session(pgtest.App).do("BEGIN; SELECT count(*) FROM acct")
	f.cutOver()
	f.ok(f.side.KeepFence(f.ctx))
	standby.awaitReplayOf(f)
	report.do("COMMIT")
}

// awaitReplayOf waits until a standby has all that its primary has committed, and fails if it waits for a lock instead.
func (f *fixture) awaitReplayOf(primary *fixture) {
	f.Helper()
	const blocked = "EXISTS (SELECT FROM pg_locks WHERE mode = 'AccessExclusiveLock' AND NOT granted)"
	f.await(blocked + " OR pg_last_wal_replay_lsn() >= '" + primary.text("SELECT pg_current_wal_flush_lsn()") + "'")
	f.want("SELECT "+blocked, "false")
}
