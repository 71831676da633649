package postgres_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const acctWasScanned = "SELECT idx_tup_fetch >= 999 FROM pg_stat_user_tables WHERE relname = 'acct'"

// on returns the fixture as it is on another server.
func (f *fixture) on(server *pgtest.Server) *fixture {
	other := *f
	other.server = server
	other.config.URL = other.url(pgtest.Migrator)
	return &other
}

func TestScansUseAStandbyOnlyWhileItKeepsUp(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	standby := f.on(f.server.NewStandby(t, "standby"))
	f.config.URL += fmt.Sprint("&tidemark_standbys=127.0.0.1:", standby.server.Port)
	f.side = f.open()
	f.exec("DELETE FROM acct WHERE id = 1")
	f.require(len(f.scan("acct")) == 999, "the scan missed a commit")
	standby.await(acctWasScanned)

	standby.admin("SELECT pg_wal_replay_pause()")
	standby.await("pg_get_wal_replay_pause_state() = 'paused'")
	f.exec("DELETE FROM acct WHERE id = 2")
	f.require(len(f.scan("acct")) == 998, "the scan read a stale standby")
}

func TestScanOfAStandbyKeepsNoSnapshotForAWholeChunk(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), "CREATE TABLE wide (id int PRIMARY KEY, note text); INSERT INTO wide SELECT g, repeat('x', 1000) FROM generate_series(1, 5000) g")
	f.admin("CREATE EXTENSION pg_stat_statements")
	whole, rows := f.scan("wide"), content{}
	standby := f.on(f.server.NewStandby(t, "standby", "shared_preload_libraries = pg_stat_statements"))
	f.config.URL += fmt.Sprint("&tidemark_standbys=127.0.0.1:", standby.server.Port)
	f.side = f.open()
	chunks := f.scanRange(rows, side.ScanRequest{Table: f.table("wide"), MaxBytes: 4 << 20})
	f.same("wide", rows, whole)
	f.require(len(chunks) == 2, "5 MB came in %d chunks", len(chunks))
	standby.want("SELECT sum(calls) >= 6 FROM pg_stat_statements WHERE query ~ 'wide.* ORDER BY'", "true")
}

func TestIndexThatOnlyAStandbySearchesIsInUse(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t), acct+"CREATE INDEX by_note ON acct (id) WHERE length(note) > 9")
	f.table("acct").Collection = "acct"
	standby := f.on(f.server.NewStandby(t, "standby"))
	f.config.URL += fmt.Sprint("&tidemark_standbys=127.0.0.1:", standby.server.Port)
	atRisk := func() bool {
		risks, err := f.open().Risks(f.ctx)
		f.ok(err)
		return slices.ContainsFunc(risks, func(p side.Problem) bool { return strings.Contains(p.Text, "by_note on acct picks rows") })
	}
	f.require(!atRisk(), "an index that nothing has searched is a risk")
	standby.admin("SET LOCAL enable_seqscan = off; SELECT FROM acct WHERE length(note) > 9; SELECT pg_stat_force_next_flush()")
	standby.await("SELECT idx_scan > 0 FROM pg_stat_user_indexes WHERE indexrelname = 'by_note'")
	f.require(atRisk(), "the standby's search does not count")
}

func (f *fixture) tryToCopy() error {
	_, err := f.side.Scan(f.ctx, side.ScanRequest{Table: f.table("acct"), MaxBytes: 1 << 20})
	return err
}

func TestCopyReadsEveryStandbyAndOutlivesEach(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	first, second := f.server.NewStandby(t, "first", "log_statement = all"), f.server.NewStandby(t, "second", "log_statement = all")
	f.config.URL += fmt.Sprint("&tidemark_standbys=127.0.0.1:", first.Port, ",127.0.0.1:", second.Port)
	f.side = f.open()
	for range 30 {
		f.ok(f.tryToCopy())
	}
	f.require(strings.Contains(first.Log(), `"acct"`) && strings.Contains(second.Log(), `"acct"`), "only one standby was read")

	first.Kill()
	for range 10 {
		f.ok(f.tryToCopy())
		f.require(len(f.scan("acct")) == 1000, "the scan lost rows with its standby")
	}
	second.Kill()
	f.require(len(f.scan("acct")) == 1000, "the scan lost rows with the last standby")
	f.side = f.open()
	f.ok(f.tryToCopy())
}

func TestPromotionWithoutAFailoverSlotLosesHistory(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.changes(f.start)
	f.want("SELECT coalesce(to_jsonb(s) ->> 'failover', 'false') FROM pg_replication_slots s", "false")
	promoted := f.on(f.server.NewStandby(t, "standby"))
	f.server.Kill()
	f.ok(promoted.server.Promote(f.ctx))
	_, err := promoted.open().OpenLog(f.ctx, side.LogRequest{After: f.start})
	f.fails(err, side.ErrHistoryLost)
}

// withFailoverSlot returns a primary, its standby, an open log, and the position that the standby's slot has.
func withFailoverSlot(t *testing.T) (f, standby *fixture, log side.Log, released side.Position) {
	t.Parallel()
	f = unprepared(t, ownDatabase(t), acct)
	if f.text("current_setting('server_version_num')::int < 170000") == "true" {
		t.Skip("failover slots came with PostgreSQL 17")
	}
	standby = f.on(f.server.NewStandby(t, "standby", "hot_standby_feedback = on", "wal_receiver_status_interval = 1s"))
	f.admin("ALTER SYSTEM SET synchronized_standby_slots = standby")
	f.admin("SELECT pg_reload_conf()")
	f.await("current_setting('synchronized_standby_slots') = 'standby'")
	f.config.URL = strings.Replace(f.config.URL, "@", fmt.Sprint("@127.0.0.1:", standby.server.Port, ","), 1) + "&target_session_attrs=read-write&tidemark_standbys=none"
	f.side, standby.config.URL = f.open(), f.config.URL
	f.prepare()
	log, released = f.openLog(f.start), f.start
	// The standby keeps its copy only once the slot has moved past what the standby has let go of.
	for standby.text("SELECT count(*) FROM pg_replication_slots WHERE synced AND NOT temporary") != "1" {
		f.admin("CHECKPOINT")
		released = f.head()
		f.drain(log, released)
		log.Release(released)
		f.await(fmt.Sprint("SELECT confirmed_flush_lsn - '0/0' > ", released.Commit, " FROM pg_replication_slots WHERE failover"))
		standby.await(fmt.Sprint("pg_last_wal_replay_lsn() - '0/0' > ", released.Commit))
		standby.admin("SELECT pg_sync_replication_slots()")
	}
	return f, standby, log, released
}

// The slot survives on the standby, and the commits that were read past it do not.
func TestPromotionShortOfWhatWasReadLosesHistory(t *testing.T) {
	f, standby, log, released := withFailoverSlot(t)
	standby.server.Stop()
	f.admin("ALTER SYSTEM RESET synchronized_standby_slots")
	f.admin("SELECT pg_reload_conf()")
	f.exec("DELETE FROM acct WHERE id = 1")
	undone := f.drain(log, f.head())[0].Position
	f.server.Kill()
	f.ok(standby.server.Start(f.ctx))
	f.ok(standby.server.Promote(f.ctx))
	standby.side = standby.open()
	standby.confirm()
	standby.exec("UPDATE acct SET bal = 1")
	_, err := standby.side.OpenLog(f.ctx, side.LogRequest{After: released, Farthest: func(context.Context) (side.Position, error) { return undone, nil }})
	f.fails(err, side.ErrHistoryLost)
	f.ok(standby.side.RenewLog(f.ctx, 0))
	standby.changes(standby.head())
}

func TestLogGoesOnAfterAPromotionWithAFailoverSlot(t *testing.T) {
	f, standby, log, released := withFailoverSlot(t)
	f.exec("DELETE FROM acct WHERE id = 1")
	before := f.drain(log, f.head())
	f.server.Kill()
	f.ok(standby.server.Promote(f.ctx))
	standby.side = standby.open()
	standby.confirm()
	standby.exec("DELETE FROM acct WHERE id = 2")
	after := standby.changes(released)
	f.require(len(before) == 1 && len(after) == 2 && after[0].Position == before[0].Position, "got %d changes, and then %d", len(before), len(after))
	standby.move(side.Frozen)
	standby.session(pgtest.App).refused(retryable, "DELETE FROM acct")
}

func TestURLThatListsAStandbyFirstReachesThePrimary(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	f.config.URL = strings.Replace(f.config.URL, "@", fmt.Sprint("@127.0.0.1:", f.server.NewStandby(t, "standby").Port, ","), 1)
	f.side = f.open()
	f.exec("DELETE FROM acct WHERE id = 1")
	f.require(len(f.scan("acct")) == 999 && len(f.changes(f.start)) == 1, "a commit was missed")
}

// A promoted server has its slot marked for failover, and need not hold readers back for its own standbys.
func TestSlotStopsFailingOverWhenReadersCanPassTheStandbys(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	if f.text("current_setting('server_version_num')::int < 170000") == "true" {
		t.Skip("failover slots came with PostgreSQL 17")
	}
	name := f.text("SELECT slot_name FROM pg_replication_slots")
	f.admin("SELECT pg_drop_replication_slot('" + name + "')")
	f.admin("SELECT pg_create_logical_replication_slot('" + name + "', 'pgoutput', failover => true)")
	f.openLog(f.head())
	f.want("SELECT failover FROM pg_replication_slots", "false")
}
