package e2e

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/testbed/clitest"
	"github.com/tidemark/tidemark/internal/testbed/pgtest"
)

// lose takes the accounts from first to last from the standby, with no trace in its log.
func (r *proofRig) lose(first, last int64) mismatches {
	table, lost := openSides(r.t, r.Cluster).Table("accounts"), mismatches{}
	var keys []record.Key
	for id := first; id <= last; id++ {
		keys = append(keys, table.AppendKey(nil, record.IntValue(id)))
		lost[fmt.Sprintf("[%d]", id)] = plan.Missing
	}
	loseFromStandby(r.t, r.Cluster, table.Name, keys)
	return lost
}

func TestTooMuchDriftHaltsUntilARecopy(t *testing.T) {
	r := startBuiltIn(t, "max_mismatches: 50\n")
	r.keepHot()
	for _, verb := range []string{"cutover", "rollback"} {
		r.Ready()
		lost := r.lose(1, 50)
		r.Refused("50 mismatched keys", "verify", "--full")
		r.awaitDrift(lost)
		r.write(r.Status().Live.Other(), 51, nil)
		clitest.Eventually(t, "the halt", func() bool { return r.Status().Phase == api.Halted })
		for _, refused := range []string{verb, "verify", "repair"} {
			r.Refused(`51 keys differ, over max_mismatches (50), the most in table "accounts"`, refused)
		}
		control := r.Role("control")[0]
		check(t, control.Kill(), control.Start())
		r.Refused("missing    accounts  [51]", "verify")
		var known struct {
			Mismatches []api.Mismatch
			Error      api.Refusal
		}
		if code := r.JSON(&known, "verify"); code != 1 || len(known.Mismatches) != 51 || len(known.Error.Reasons) == 0 {
			t.Fatalf("under the halt, verify exits %d with %+v", code, known)
		}
		r.Must("recopy")
		r.Ready()
		r.Must("verify", "--full")
		switchOver(t, r.Cluster, verb)
	}
}

func TestARangeThatTheCopyLeftOutIsNamedByTheFirstSweep(t *testing.T) {
	// The first chunk overdraws the cap, which holds the copy short of its end.
	r := startBuiltIn(t, "max_rate: 1\n", "--workers", "1")
	clitest.Eventually(t, "the rows", func() bool { return r.Status().Copy.Rows == proofAccounts })
	lost := r.lose(60, 120)
	r.Must("throttle", "--max-rate", "0")
	r.awaitDrift(lost)
	r.Refused("61 mismatched keys", "cutover")
	r.Must("repair")
	switchOver(t, r.Cluster, "cutover")
}

// hammer offers 10,000 adds a second to the hot account until the test ends.
func (r *proofRig) hammer() {
	const gap, mostOpen = 100 * time.Microsecond, 1000
	var writer sync.WaitGroup
	var open, done atomic.Int64
	r.t.Cleanup(writer.Wait)
	writer.Go(func() {
		began := time.Now()
		for due := began; r.t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			for ; time.Now().After(due) && open.Load() < mostOpen; due = due.Add(gap) {
				open.Add(1)
				r.app.Submit([]client.Op{client.Add("accounts", client.Values{"balance": 1}, hotAccount)}, func(_ client.Result, err error) {
					if open.Add(-1); err == nil {
						done.Add(1)
					}
				})
			}
		}
		r.t.Logf("the hot key took %.0f writes a second", float64(done.Load())/time.Since(began).Seconds())
	})
}

// A replica trigger fires for replay alone, so PostgreSQL itself spoils what replay writes.
// It is made late, since start refuses one.
func TestReplayThatSpoilsAVeryHotKeyIsReported(t *testing.T) {
	t.Parallel()
	pg := pgtest.New(t)
	onReplay := func(body string) {
		pg.MustExec(t, pgtest.Admin, "CREATE OR REPLACE FUNCTION spoil() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN "+body+"; END$$")
	}
	pg.MustExec(t, pgtest.App, fmt.Sprintf(
		"CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint); INSERT INTO accounts SELECT g, g FROM generate_series(1, %d) g", proofAccounts))
	r := newProofRig(t, "--source-nodes", "0")
	r.Start(fmt.Sprintf("name: proof\nsource: {url: %q, app_users: [%s]}\ntarget: {url: %q}\n", pg.URL(pgtest.Migrator), pgtest.App, r.Target))
	switchOver(t, r.Cluster, "cutover")
	onReplay("RETURN NEW")
	pg.MustExec(t, pgtest.Admin, "CREATE TRIGGER spoil BEFORE INSERT ON accounts FOR EACH ROW EXECUTE FUNCTION spoil(); ALTER TABLE accounts ENABLE REPLICA TRIGGER spoil")
	r.hammer()
	for kind, fault := range map[plan.MismatchKind]string{plan.Different: "NEW.balance := NEW.balance + 1; RETURN NEW", plan.Missing: "RETURN NULL"} {
		r.Must("verify")
		onReplay(fault)
		r.awaitDrift(mismatches{fmt.Sprintf("[%d]", hotAccount): kind})
		r.Refused("1 mismatched key", "rollback")
		onReplay("RETURN NEW")
		r.awaitDrift(mismatches{})
	}
}
