package postgres_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
)

func (f *fixture) outlook() side.LogOutlook {
	f.Helper()
	outlook, err := f.side.TendLog(f.ctx)
	f.ok(err)
	return outlook
}

func TestSlotIsFollowedThroughASwitchover(t *testing.T) {
	t.Parallel()
	old := prepared(t, ownDatabase(t), acct)
	old.admin("ALTER SYSTEM SET max_slot_wal_keep_size = '128MB'")
	old.admin("SELECT pg_reload_conf()")
	old.eventually(func() bool { return old.outlook().MaxBytes == 128<<20 })

	f := old.on(old.server.NewStandby(t, "standby"))
	f.config.URL = strings.Replace(f.config.URL, "@", fmt.Sprint("@127.0.0.1:", old.server.Port, ","), 1)
	f.side = f.open()
	outlook := f.outlook()
	f.require(len(outlook.Warnings) == 1 && strings.Contains(outlook.Warnings[0], "no copy") && outlook.Leftovers == nil, "before the switchover: %+v", outlook)

	old.server.Stop()
	// Another server has had the next timeline, so this one skips it.
	f.ok(os.WriteFile(filepath.Join(f.server.Dir, "data", "pg_wal", "00000002.history"), []byte("1\t0/1000000\ta test\n"), 0o644))
	f.ok(f.server.Promote(f.ctx))
	f.side = f.open()
	outlook = f.outlook()
	f.require(len(outlook.Leftovers) == 1 && strings.Contains(outlook.Leftovers[0], "pg_drop_replication_slot"), "with the old primary down: %+v", outlook)

	f.ok(os.WriteFile(filepath.Join(old.server.Dir, "data", "standby.signal"), nil, 0o644))
	f.ok(old.server.Start(f.ctx))
	const slots = "SELECT count(*) FROM pg_replication_slots WHERE slot_name ^@ 'tidemark'"
	old.want(slots, "1")
	f.require(f.outlook().Leftovers == nil, "the old primary is up, and is still named")
	old.want(slots, "0")
}

// Aurora is reported to return another position from this function than the log has.
func TestPositionsDoNotRestOnWhatAMessageReturns(t *testing.T) {
	f := parallel(t, acct)
	f.admin(`DO $$ DECLARE f regprocedure; BEGIN
		FOR f IN SELECT oid FROM pg_proc WHERE proname = 'pg_logical_emit_message' LOOP EXECUTE format('ALTER FUNCTION %s RENAME TO real_emit', f); END LOOP; END $$;
		CREATE FUNCTION pg_catalog.pg_logical_emit_message(t boolean, p text, m text) RETURNS pg_lsn LANGUAGE sql AS 'SELECT pg_catalog.real_emit(t, p, m) + 1073741824'`)
	f.side = f.open()
	reached := func(p side.Position) {
		f.want(fmt.Sprint("SELECT pg_current_wal_insert_lsn() - '0/0' > ", p.Commit), "true")
	}
	f.exec("SET synchronous_commit = off; DELETE FROM acct WHERE id = 1")
	reached(f.head())
	frozen := f.move(side.Frozen)
	reached(frozen)
	f.require(len(f.drain(f.openLog(f.start), frozen)) == 1, "the drain lacks the last write")
}

func TestCopyOfTheSlotThatAToolKeepsOnAStandbyStays(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	standby := f.on(f.server.NewStandby(t, "standby"))
	standby.server.Stop()
	slots := func(of *fixture) string { return filepath.Join(of.server.Dir, "data", "pg_replslot") }
	const ours = " FROM pg_replication_slots WHERE slot_name ^@ 'tidemark'"
	f.ok(exec.CommandContext(f.ctx, "cp", "-a", filepath.Join(slots(f), f.text("SELECT slot_name"+ours)), slots(standby)).Run()) // as Patroni does
	f.ok(standby.server.Start(f.ctx))
	f.listFirst(standby.server.Port)
	f.outlook()
	standby.want("SELECT count(*)"+ours, "1")
}

func TestSlotThatNobodyReadsDoesNotCountAsIdle(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t, "idle_replication_slot_timeout = '1d'"), acct)
	f.exec("DELETE FROM acct WHERE id = 1")
	before := f.text("now()")
	f.outlook()
	f.want("SELECT inactive_since > '"+before+"' FROM pg_replication_slots", "true")
	f.require(len(f.changes(f.start)) == 1, "the slot has moved")
}
