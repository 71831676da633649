package postgres_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
)

// readingFrom has the fixture's side use one standby.
func (f *fixture) readingFrom(standby *fixture) {
	f.config.URL += fmt.Sprint("&tidemark_standbys=127.0.0.1:", standby.server.Port)
	f.side = f.open()
}

func TestSweepWaitsForAStandbyToReachItsStart(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	standby := f.on(f.server.NewStandby(t, "standby"))
	f.readingFrom(standby)
	f.scan("acct")
	standby.await(acctWasScanned)
	standby.admin("SELECT pg_wal_replay_pause()")
	standby.await("pg_get_wal_replay_pause_state() = 'paused'")
	f.exec("DELETE FROM acct WHERE id = 1")
	rows := content{}
	f.scanRange(rows, side.ScanRequest{Table: f.table("acct"), MaxBytes: 1 << 20, Sample: true, AsOf: side.Positions{0: f.head()}})
	f.require(len(rows) == 999, "the sweep read a standby from before it began")
}

func TestStandbyOfAnotherHistoryIsNotRead(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	middle := f.on(f.server.NewStandby(t, "middle"))
	leaf := f.on(middle.server.NewStandby(t, "leaf"))
	f.ok(middle.server.Promote(f.ctx))
	middle.admin("DELETE FROM acct WHERE id > 500")
	middle.admin("CREATE TABLE longer AS SELECT repeat('x', 500) FROM generate_series(1, 50000)")
	leaf.await("to_regclass('longer') IS NOT NULL")
	leaf.await("pg_last_wal_replay_lsn() - '0/0' > " + fmt.Sprint(f.head().Commit+1<<20))
	f.readingFrom(leaf)
	f.require(len(f.scan("acct")) == 1000, "the scan read a standby of a promoted server")
}

// A server that is started from a copy of the files keeps the timeline's number.
func TestLogIsNotDecodedOnAStandbyOfAnotherHistory(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	clone := f.on(f.server.NewStandby(t, "clone"))
	clone.server.Stop()
	f.ok(os.Remove(filepath.Join(clone.server.Dir, "data", "standby.signal")))
	f.ok(clone.server.Start(f.ctx))
	clone.admin("CREATE TABLE longer AS SELECT repeat('x', 500) FROM generate_series(1, 50000)")
	leaf := f.on(clone.server.NewStandby(t, "leaf"))
	f.readingFrom(leaf)
	log, err := f.side.OpenLog(f.ctx, side.LogRequest{After: f.start})
	f.ok(err)
	defer log.Close()
	// Each try to use the standby begins with a beat.
	beats := map[string]bool{}
	f.ok(state.Poll(f.ctx, 20*time.Millisecond, func() (bool, error) {
		f.require(leaf.text("SELECT count(*) FROM pg_replication_slots") == "0", "the log is about to be decoded on a stranger")
		beats[f.text(state.LatestBeat)] = true
		return len(beats) > 2, nil
	}))
}
