package postgres_test

import (
	"fmt"
	"os"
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
