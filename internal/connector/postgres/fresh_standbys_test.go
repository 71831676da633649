package postgres_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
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

func TestStandbyThatPromisesFreshReadsHasToBeWithinReach(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	standby := f.on(f.server.NewStandby(t, "reports"))
	f.await("EXISTS (SELECT FROM pg_stat_replication)")
	name := f.text("SELECT application_name FROM pg_stat_replication")
	wantRisk := func(want bool, setup string) {
		t.Helper()
		risks, err := f.side.Risks(f.ctx)
		f.ok(err)
		f.require(slices.ContainsFunc(risks, func(p side.Problem) bool { return p.Lost == "standby."+name }) == want, "%s: got the risks %+v", setup, risks)
	}
	wantRisk(false, "an asynchronous standby")
	f.session(pgtest.Admin).do("ALTER SYSTEM SET synchronous_standby_names = '" + name + "'").do("SELECT pg_reload_conf()")
	f.await("SELECT sync_state = 'sync' FROM pg_stat_replication")
	wantRisk(false, "a standby that only stores each commit")
	f.admin("ALTER ROLE payments SET synchronous_commit = remote_apply")
	wantRisk(true, "a standby that applies each commit")
	f.config.URL += fmt.Sprintf("&tidemark_standbys=127.0.0.1:%d", standby.server.Port)
	f.side = f.open()
	wantRisk(false, "one that the URL names")
	f.wantCursorEnded(standby)
}

func TestStandbyThatIsSparedTidemarksWorkIsClosedToo(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	standby := f.on(f.server.NewStandby(t, "reports"))
	f.config.URL = strings.Replace(f.config.URL, "@", fmt.Sprint("@127.0.0.1:", standby.server.Port, ","), 1) + "&target_session_attrs=read-write&tidemark_standbys=none"
	f.side = f.open()
	f.wantCursorEnded(standby)
}
