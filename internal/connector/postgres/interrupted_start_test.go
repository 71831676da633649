package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const (
	sixTables = "DO $$BEGIN FOR i IN 1..6 LOOP EXECUTE format('CREATE TABLE t%s (id int PRIMARY KEY)', i); END LOOP; END$$"
	enlisted  = `SELECT count(*) FROM pg_trigger JOIN pg_publication_rel ON prrelid = tgrelid JOIN pg_statistic_ext ON stxrelid = tgrelid
		WHERE tgname = 'tidemark_fence' AND tgenabled = 'A'`
)

// prepareUpTo begins to prepare the side, and returns once so many tables are enlisted. The next one waits for the gate's advisory lock.
func (f *fixture) prepareUpTo(tables int) (gate session, done <-chan error) {
	f.ok(f.side.State.Install(f.ctx, f.config))
	f.admin(`CREATE FUNCTION stall() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0 AS 'BEGIN PERFORM pg_advisory_xact_lock(count(*)) FROM _tidemark.tables; RETURN NEW; END';
		CREATE TRIGGER stall BEFORE INSERT ON _tidemark.tables FOR EACH ROW EXECUTE FUNCTION stall();
		ALTER TABLE _tidemark.tables ENABLE ALWAYS TRIGGER stall`)
	gate = f.session(pgtest.Admin).do(fmt.Sprintf("SELECT pg_advisory_lock(%d)", tables))
	result := make(chan error, 1)
	go func() { result <- f.side.Prepare(f.ctx) }()
	f.eventually(func() bool {
		return len(result) > 0 || f.text("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted") != "0"
	})
	if len(result) > 0 {
		f.Fatalf("preparing did not wait, and gave %v", <-result)
	}
	return gate, result
}

func (f *fixture) wantAllLoggedAndFenced() {
	f.Helper()
	f.want(enlisted, "6")
	start := f.head()
	for i := range 6 {
		f.exec(fmt.Sprintf("INSERT INTO t%d VALUES (1)", i+1))
	}
	changes := f.changes(start)
	f.require(len(changes) == 6, "the log has %d of 6 rows", len(changes))
	f.move(side.Frozen)
	for i := range 6 {
		f.session(pgtest.App).refused(retryable, fmt.Sprint("DELETE FROM t", i+1))
	}
}

// The server writes an asynchronous commit only every ten seconds, so a crash can undo it.
func TestCrashWhileTablesAreEnlistedLeavesNoneOut(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t, "wal_writer_delay = 10s", "wal_writer_flush_after = 1GB"), sixTables)
	_, done := f.prepareUpTo(3)
	f.want(enlisted, "3")
	f.server.Kill()
	f.ok(f.server.Start(f.ctx))
	f.require(<-done != nil, "the side was prepared across a crash")
	f.side = f.open()
	f.prepare()
	f.confirm()
	f.wantAllLoggedAndFenced()
}

// The synchronous standby is away while the tables are enlisted, so it is promoted with none of them.
func TestFailoverWhileTablesAreEnlistedLeavesNoneOut(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t), sixTables)
	standby := f.on(f.server.NewStandby(t, "standby", "cluster_name = standby"))
	f.admin("ALTER SYSTEM SET synchronous_standby_names = standby")
	f.admin("SELECT pg_reload_conf()")
	f.await("SELECT bool_or(sync_state = 'sync') FROM pg_stat_replication")
	f.config.URL = strings.Replace(f.config.URL, "@", fmt.Sprint("@127.0.0.1:", standby.server.Port, ","), 1) + "&target_session_attrs=read-write&tidemark_standbys=none"
	f.side, standby.config.URL = f.open(), f.config.URL
	gate, done := f.prepareUpTo(0)
	standby.server.Stop()
	gate.do("SELECT pg_advisory_unlock_all()")
	f.eventually(func() bool {
		f.require(len(done) == 0, "the side was prepared with no wait for its standby")
		return f.text("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'") != "0"
	})
	f.want(enlisted, "6")
	f.server.Kill()
	f.ok(standby.server.Start(f.ctx))
	f.ok(standby.server.Promote(f.ctx))
	f.require(<-done != nil, "the side was prepared, though its standby had no table")
	standby.want(enlisted, "0")
	standby.side = standby.open()
	standby.prepare()
	standby.want(enlisted, "6")
	standby.confirm()
	standby.ok(standby.side.RenewLog(f.ctx, 0))
	standby.wantAllLoggedAndFenced()
}
