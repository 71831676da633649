package postgres_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// withHeir returns a primary whose log waits for a physical slot. Only catchUp moves that, as a standby would.
func withHeir(t *testing.T, schema string) (f *fixture, catchUp func()) {
	t.Parallel()
	f = prepared(t, ownDatabase(t), schema)
	if f.text("current_setting('server_version_num')::int < 180000") == "true" {
		t.Skip("virtual columns came with PostgreSQL 18")
	}
	f.admin("SELECT pg_create_physical_replication_slot('heir', true)")
	f.admin("ALTER SYSTEM SET synchronized_standby_slots = heir")
	f.admin("SELECT pg_reload_conf()")
	f.await("current_setting('synchronized_standby_slots') = 'heir'")
	admin := f.session(pgtest.Admin)
	return f, func() { admin.do("SELECT pg_replication_slot_advance('heir', pg_current_wal_flush_lsn())") }
}

// onceKept fails if read ends before the heir has caught up. It returns the commit that read gives.
func (f *fixture) onceKept(catchUp func(), read func() (uint64, error)) (commit uint64) {
	f.Helper()
	since, ended := f.text("SELECT clock_timestamp()::text"), make(chan error, 1)
	go func() {
		var err error
		commit, err = read()
		ended <- err
	}()
	asks := fmt.Sprintf("EXISTS (SELECT FROM pg_stat_activity WHERE query_start > '%s' AND query ~ 'restart_lsn, .0/0.. <' AND pid <> pg_backend_pid())", since)
	f.eventually(func() bool { return len(ended) > 0 || f.text(asks) == "true" })
	f.require(len(ended) == 0, "a read has ended that a promotion could undo")
	f.eventually(func() bool { catchUp(); return len(ended) > 0 })
	f.ok(<-ended)
	return commit
}

const virtualFees = `CREATE TABLE fee (id int PRIMARY KEY, net int, gross int GENERATED ALWAYS AS (net * 2) VIRTUAL); INSERT INTO fee VALUES (1, 1), (2, 1)`

func TestNoReadIsAheadOfWhatAPromotionKeeps(t *testing.T) {
	f, catchUp := withHeir(t, virtualFees)
	fee := f.table("fee")
	lookUp := func(ctx context.Context) (uint64, error) {
		_, high, err := f.side.Lookup(ctx, side.LookupRequest{Table: fee, Keys: []record.Key{fee.AppendKey(nil, record.IntValue(1))}})
		return high[0].Commit, err
	}

	// The log gives the first change, and the table has the second.
	log := f.openLog(f.start)
	f.exec("UPDATE fee SET net = 10")
	sent := fmt.Sprint("SELECT bool_or(sent_lsn - '0/0' > ", f.head().Commit, ") FROM pg_stat_replication")
	f.eventually(func() bool { catchUp(); return f.text(sent) == "true" })
	f.exec("DELETE FROM fee WHERE id = 1")
	deleted := f.head()
	seen := f.onceKept(catchUp, func() (uint64, error) {
		for {
			if batch, err := log.Next(f.ctx); err != nil || len(batch.Changes) > 0 {
				return batch.Seen, err
			}
		}
	})
	f.require(seen >= deleted.Commit, "a restore to before %v would not show, since the batch has seen only %d", deleted, seen)
	log.Close()

	f.exec("UPDATE fee SET net = 20")
	f.onceKept(catchUp, func() (uint64, error) { return lookUp(f.ctx) })
	f.exec("DELETE FROM fee") // so that the chunk has no row to hold
	f.onceKept(catchUp, func() (uint64, error) {
		_, err := f.side.Scan(f.ctx, side.ScanRequest{Table: fee, MaxBytes: 1 << 20})
		return 0, err
	})

	// An heir that is gone fails the reads of a live side, and is passed on a closed one.
	f.admin("SELECT pg_drop_replication_slot('heir')")
	ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	_, err := lookUp(ctx)
	f.require(strings.Contains(fmt.Sprint(err), "the slot heir, which is away"), "the lookup ends with %v", err)
	f.cutOver()
	_, err = lookUp(ctx)
	f.ok(err)
}

func TestReadOfAFormerPrimaryGetsNoWatermark(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	standby := f.on(f.server.NewStandby(t, "standby"))
	f.config.URL = strings.Replace(f.config.URL, "@", fmt.Sprint("@127.0.0.1:", standby.server.Port, ","), 1)
	f.side = f.open()
	_, err := f.side.ReadKept(f.ctx, func() error {
		f.server.Kill()
		f.ok(standby.server.Promote(f.ctx))
		f.eventually(func() bool { return f.tryToCopy() == nil })
		return nil
	})
	f.require(err != nil, "the promoted server has vouched for what was read on the other")
}
