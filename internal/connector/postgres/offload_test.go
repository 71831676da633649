package postgres_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const (
	streaming = "SELECT count(*) = 1 FROM pg_stat_activity WHERE usename = 'tidemark' AND query ^@ 'START_REPLICATION'"
	slotIdle  = "SELECT bool_and(NOT active) FROM pg_replication_slots WHERE slot_type = 'logical'"
)

// withStandby returns a prepared primary, and a standby that its URL lists.
func withStandby(t *testing.T) (f, standby *fixture) {
	t.Parallel()
	f = prepared(t, ownDatabase(t), acct)
	standby = f.on(f.server.NewStandby(t, "standby"))
	f.config.URL += fmt.Sprint("&tidemark_standbys=127.0.0.1:", standby.server.Port)
	f.side = f.open()
	return f, standby
}

// tap opens a log, and reads it until a standby decodes it.
func (f *fixture) tap(standby *fixture, after side.Position) (side.Log, []side.Change) {
	f.Helper()
	log, changes := f.openLog(after), []side.Change(nil)
	f.ok(state.Poll(f.ctx, 20*time.Millisecond, func() (bool, error) {
		changes = append(changes, f.drain(log, f.tick())...)
		return standby.text(streaming) == "true" && f.text(slotIdle) == "true", nil
	}))
	return log, changes
}

// tick writes a row, and returns a position after it.
func (f *fixture) tick() side.Position {
	f.exec("UPDATE acct SET bal = bal + 1 WHERE id = 1")
	return f.head()
}

func (f *fixture) wantThePrimarysLog(got []side.Change) {
	f.Helper()
	f.config.URL = f.url(pgtest.Migrator) + "&tidemark_standbys=none"
	f.side = f.open()
	want := f.changes(f.start)
	f.require(len(got) == len(want), "got %d changes, and the primary has %d", len(got), len(want))
	for i := range want {
		f.require(got[i].Position == want[i].Position && string(got[i].Row) == string(want[i].Row), "change %d differs from the primary's", i)
	}
}

func TestStandbyDecodesTheLogAndKeepsNothing(t *testing.T) {
	f, standby := withStandby(t)
	log, changes := f.tap(standby, f.start)
	f.exec("UPDATE acct SET note = 'y'; DELETE FROM acct WHERE id > 500")
	frozen := f.move(side.Frozen)
	for urgent := false; !urgent; {
		batch, err := log.Next(f.ctx)
		f.ok(err)
		changes, urgent = append(changes, batch.Changes...), batch.Urgent && !batch.Through.Before(frozen)
	}
	standby.want(streaming, "true")
	log.Close()
	standby.await("SELECT count(*) = 0 FROM pg_replication_slots")
	f.wantThePrimarysLog(changes)
}

// Without hot_standby_feedback, any snapshot on the standby stops its replay at a vacuum.
func TestWaitForASlotDoesNotHoldUpTheStandby(t *testing.T) {
	f, standby := withStandby(t)
	open := f.session(pgtest.App).do("BEGIN; SELECT pg_current_xact_id()")
	log := f.openLog(f.start)
	const slot = "SELECT min(slot_name::text) FROM pg_replication_slots"
	standby.await("(" + slot + ") IS NOT NULL")
	first := standby.text(slot)
	next := f.session(pgtest.App).do("BEGIN; SELECT pg_current_xact_id()")
	time.Sleep(4 * time.Second) // longer than a connection may be silent
	open.do("UPDATE acct SET bal = 1; COMMIT")
	next.do("COMMIT; BEGIN; SELECT pg_current_xact_id()")
	f.exec("VACUUM acct")
	next.do("COMMIT")
	for f.text(slotIdle) != "true" {
		f.drain(log, f.tick())
	}
	standby.want(slot, first)
	f.require(!strings.Contains(standby.server.Log(), "conflict with recovery"), "the standby's replay was held up")
}

func TestPrimaryLetsGoOfTheLogThatAStandbyDecodes(t *testing.T) {
	f, standby := withStandby(t)
	log, _ := f.tap(standby, f.start)
	released := f.tick()
	f.drain(log, released)
	log.Release(released)
	later := f.tick()
	f.drain(log, later)
	f.await(fmt.Sprint("SELECT bool_or(confirmed_flush_lsn - '0/0' > ", released.Commit, ") FROM pg_replication_slots"))
	standby.want(streaming, "true")
	standby.server.Kill()
	f.require(len(f.changes(released)) == 1, "the primary did not keep what was not released")
}

// A slot passes over each record of running transactions that comes while an earlier one awaits its release.
func TestPrimaryKeepsTheCatalogRowsThatAStandbysSlotClaims(t *testing.T) {
	f, standby := withStandby(t)
	log, _ := f.tap(standby, f.start)
	const slots = "SELECT string_agg(slot_name || conflicting, ' ') FROM pg_replication_slots"
	before := standby.text(slots)
	for range 2 {
		f.admin("CREATE TYPE brief AS ENUM ('a')")
		f.admin("DROP TYPE brief")
		f.admin("SELECT pg_log_standby_snapshot()")
	}
	released := f.tick()
	f.drain(log, f.tick())
	log.Release(released)
	f.await(fmt.Sprint("SELECT bool_or(confirmed_flush_lsn - '0/0' > ", released.Commit, ") FROM pg_replication_slots"))
	time.Sleep(17 * time.Second) // for the next skip, if there is one
	f.admin("VACUUM pg_enum")
	standby.await(fmt.Sprint("pg_last_wal_replay_lsn() - '0/0' > ", f.tick().Commit))
	standby.want(slots, before)
}

func TestLogGoesOnFromThePrimaryWhateverBefallsTheStandby(t *testing.T) {
	for name, harm := range map[string]func(standby *fixture){
		"crash": func(standby *fixture) { standby.server.Kill() },
		"lag":   func(standby *fixture) { standby.admin("SELECT pg_wal_replay_pause()") },
		"promotion": func(standby *fixture) {
			standby.ok(standby.server.Promote(standby.ctx))
			standby.admin("UPDATE acct SET note = 'only on the standby'")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, standby := withStandby(t)
			log, changes := f.tap(standby, f.start)
			harm(standby)
			f.exec("UPDATE acct SET note = 'y'")
			changes = append(changes, f.drain(log, f.tick())...)
			log.Close()
			f.wantThePrimarysLog(changes)
		})
	}
}

func TestStandbysLogWaitsForThoseThatMayBePromoted(t *testing.T) {
	f, standby := withStandby(t)
	heir := f.server.NewStandby(t, "heir")
	f.admin("ALTER SYSTEM SET synchronized_standby_slots = heir")
	f.admin("SELECT pg_reload_conf(), pg_sleep(0.1)")
	log, _ := f.tap(standby, f.start)
	heir.Stop()
	held, drained := f.tick(), make(chan int, 1)
	go func() { drained <- len(f.drain(log, held)) }()
	standby.await(fmt.Sprint("pg_last_wal_replay_lsn() - '0/0' > ", held.Commit))
	time.Sleep(500 * time.Millisecond)
	f.require(len(drained) == 0, "a commit was returned that a promotion could undo")
	f.ok(heir.Start(f.ctx))
	f.require(<-drained == 1, "the commit did not come")
}

// The standby has the primary's port at another address, as it would on another machine.
func TestStandbyIsFoundWithoutBeingNamed(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("it needs a second loopback address")
	}
	sharedDatabase(t) // skips without PostgreSQL
	server := pgtest.NewWith(t, pgtest.Options{Apart: true})
	f := prepared(t, database{server, pgtest.Database}, acct)
	says := func(words string) bool { return strings.Contains(fmt.Sprint(f.check()), words) }
	f.require(says("no standby to use"), "check does not say what a lone server costs")
	standby := f.on(f.server.NewStandby(t, "standby"))
	f.await("SELECT count(replay_lsn) = 1 FROM pg_stat_replication")
	f.admin("REVOKE pg_read_all_stats FROM tidemark")
	f.runFixes("no standby to use")
	f.require(len(f.scan("acct")) == 1000, "the scan is short")
	standby.await(acctWasScanned)
	f.tap(standby, f.start)
	f.config.URL += "&tidemark_standbys=none"
	f.require(says("no standby to use"), "the standby cannot be turned down")
}
