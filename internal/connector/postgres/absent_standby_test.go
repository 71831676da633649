package postgres_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestRehearsalNamesTheAbsentStandbyThatHoldsTheLogBack(t *testing.T) {
	f, standby, log, _ := withFailoverSlot(t)
	f.ok(f.side.Rehearse(f.ctx))
	standby.server.Kill()
	f.await("SELECT NOT active FROM pg_replication_slots WHERE slot_name = 'standby'")
	f.letGoAsAdvised(f.side.Rehearse(f.ctx))
	f.drain(log, f.move(side.Frozen))
}

func (f *fixture) letGoAsAdvised(refusal error) {
	f.Helper()
	advice := strings.Split(fmt.Sprint(refusal), "`")
	f.require(len(advice) == 5, "the rehearsal says %s", advice)
	f.admin(advice[1])
	f.admin(advice[3])
	f.eventually(func() bool { return f.side.Rehearse(f.ctx) == nil })
}

// reopen reads a log until it ends, and opens it again as a worker would.
func (f *fixture) reopen(log side.Log, after side.Position) side.Log {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	f.eventually(func() bool { _, err := log.Next(ctx); return err != nil })
	f.ok(ctx.Err())
	log.Close()
	return f.openLog(after)
}

func TestRollbackGoesAheadWithoutAnAbsentStandby(t *testing.T) {
	const failsOver = "SELECT failover FROM pg_replication_slots WHERE slot_type = 'logical'"
	f, standby, log, released := withFailoverSlot(t)
	f.cutOver()
	f.want(failsOver, "true")
	standby.server.Kill()
	log = f.reopen(log, released)
	f.ok(f.side.Rehearse(f.ctx))
	f.ok(f.apply(f.put("acct", 0, 500, "paid")))
	f.drain(log, f.move(side.Sealed))
	f.moveOn(side.Live)
	f.exec("UPDATE acct SET bal = 1 WHERE id = 0")

	log = f.reopen(log, released)
	f.want(failsOver, "true")
	f.ok(standby.server.Start(f.ctx))
	f.drain(log, f.head())
}

func TestRollbackGoesAheadWithOneOfTwoStandbysAway(t *testing.T) {
	const kept = "SELECT failover FROM pg_replication_slots WHERE slot_type = 'logical' AND NOT temporary"
	f, standby, log, released := withFailoverSlot(t)
	f.cutOver()
	admin := f.session(pgtest.Admin).do("SELECT pg_create_physical_replication_slot('gone')")
	admin.do("ALTER SYSTEM SET synchronized_standby_slots = 'standby,gone'").do("SELECT pg_reload_conf()")
	f.await("current_setting('synchronized_standby_slots') ~ 'gone'")
	admin.do("SELECT pg_drop_replication_slot('gone')") // so it counts as away at once
	log = f.reopen(log, released)
	f.ok(f.side.Rehearse(f.ctx))
	f.ok(f.apply(f.put("acct", 0, 500, "paid")))
	released = f.head()
	f.drain(log, released)
	f.want(fmt.Sprint("SELECT restart_lsn - '0/0' > ", released.Commit, " FROM pg_replication_slots WHERE slot_name = 'standby'"), "true")

	// The other standby's copy of the slot stays, and follows it.
	log.Release(released)
	f.await(fmt.Sprint("SELECT confirmed_flush_lsn - '0/0' > ", released.Commit, " FROM pg_replication_slots WHERE failover"))
	standby.await(fmt.Sprint("pg_last_wal_replay_lsn() - '0/0' > ", released.Commit))
	standby.admin("SELECT pg_sync_replication_slots()")
	standby.want("SELECT count(*) FROM pg_replication_slots WHERE synced AND NOT temporary AND invalidation_reason IS NULL", "1")

	f.drain(log, f.move(side.Sealed))
	f.moveOn(side.Live)
	f.exec("UPDATE acct SET bal = 1 WHERE id = 0")

	// A live side's log waits for both again.
	log = f.reopen(log, released)
	f.want(kept, "true")
	f.await("SELECT count(*) = 0 FROM pg_replication_slots WHERE temporary")
	f.letGoAsAdvised(f.side.Rehearse(f.ctx))
	f.require(len(f.drain(log, f.head())) > 0, "the log lacks the live side's write")
}
