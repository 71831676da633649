package postgres_test

import (
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// wantCursorEnded cuts over while a standby has a cursor on a table.
func (f *fixture) wantCursorEnded(standby *fixture) {
	f.Helper()
	job := standby.session(pgtest.App).do("BEGIN; DECLARE c CURSOR FOR SELECT FROM acct")
	f.cutOver()
	standby.awaitReplayOf(f)
	f.ok(f.side.KeepFence(f.ctx))
	f.require(job.try("FETCH c") != nil, "a cursor on the standby reads a closed table")
}

// naming opens the side again, with a URL that names only these standbys.
func (f *fixture) naming(standbys ...*fixture) {
	var addresses []string
	for _, standby := range standbys {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", standby.server.Port))
	}
	f.config.URL = f.url(pgtest.Migrator) + "&tidemark_standbys=" + strings.Join(addresses, ",")
	f.side = f.open()
}

// follower makes a standby with a name, and waits until it streams.
func (f *fixture) follower(t *testing.T, slot, name string) *fixture {
	t.Helper()
	standby := f.on(f.server.NewStandby(t, slot, "cluster_name = '"+name+"'"))
	f.await("EXISTS (SELECT FROM pg_stat_replication JOIN pg_replication_slots ON pid = active_pid WHERE slot_name = '" + slot + "' AND replay_lsn IS NOT NULL)")
	return standby
}

func TestStandbyThatPromisesFreshReadsHasToBeWithinReach(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	standby := f.follower(t, "reports", "reports")
	f.session(pgtest.Admin).do("ALTER SYSTEM SET synchronous_standby_names = reports").do("SELECT pg_reload_conf()")
	f.await("SELECT sync_state = 'sync' FROM pg_stat_replication")
	f.admin("ALTER ROLE payments SET synchronous_commit = remote_apply")
	f.wantRisks("standby.reports")
	f.naming(standby)
	f.wantRisks()
	f.wantCursorEnded(standby)
}

func TestEveryStandbyHasToBeWithinReach(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	one, twin := f.follower(t, "one", "daily reports"), f.follower(t, "twin", "daily reports")
	cascaded := one.follower(t, "cascaded", "far")
	for _, role := range []string{"pg_read_all_stats", "pg_checkpoint"} { // without the first, the standbys do not show their names
		f.admin("REVOKE pg_read_all_stats FROM tidemark; GRANT " + role + " TO tidemark")
		for _, standby := range []*fixture{one, twin, cascaded} {
			standby.awaitReplayOf(f)
		}
		f.naming(twin)
		f.wantRisks("standby.daily reports")
		f.naming(one, twin)
		f.wantRisks(map[bool][]string{true: {"standby.far"}, false: {"standby.daily reports", "standby.far"}}[role == "pg_read_all_stats"]...)
		f.naming(one, twin, cascaded)
		f.wantRisks()
	}
}

func TestStandbyThatIsSparedTidemarksWorkIsClosedToo(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	standby := f.on(f.server.NewStandby(t, "reports"))
	f.config.URL = strings.Replace(f.config.URL, "@", fmt.Sprint("@127.0.0.1:", standby.server.Port, ","), 1) + "&target_session_attrs=read-write&tidemark_standbys=none"
	f.side = f.open()
	f.wantCursorEnded(standby)
}

func TestListedStandbyThatHasFrozenBlocksNoCutover(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	standby := f.follower(t, "reports", "reports")
	f.naming(standby)
	receiver, err := strconv.Atoi(standby.text("SELECT pid FROM pg_stat_wal_receiver"))
	f.ok(err)
	for _, pid := range []int{standby.server.PID(), receiver} {
		f.ok(syscall.Kill(pid, syscall.SIGSTOP))
		defer func() { f.ok(syscall.Kill(pid, syscall.SIGCONT)) }()
	}
	f.exec("DELETE FROM acct WHERE id = 1")
	f.wantRisks()
}
