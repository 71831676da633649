package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// driftBothWays makes each kind of drift on the standby, before and after a cutover.
func (r *proofRig) driftBothWays() {
	r.Ready()
	r.keepHot()
	for i, verb := range []string{"cutover", "rollback"} {
		r.Ready()
		standby, gone := r.Status().Live.Other(), 10+i
		r.do(client.Delete("accounts", gone))
		r.Must("verify")
		began := time.Now()
		r.write(standby, 1, new(-1))
		r.write(standby, 2, nil)
		r.write(standby, 999, new(0))
		r.write(standby, gone, new(gone))
		r.write(standby, 5, new(6))
		r.write(standby, 6, new(5))
		r.awaitDrift(mismatches{
			"[1]": plan.Different, "[2]": plan.Missing, "[999]": plan.Extra, fmt.Sprintf("[%d]", gone): plan.Extra,
			"[5]": plan.Different, "[6]": plan.Different,
		})
		r.t.Logf("all were named %v after the first was made on the %s", time.Since(began).Round(time.Millisecond), standby)
		r.Refused("6 mismatched keys", verb)
		r.Must("repair")
		r.Must("dismiss")
		r.Must("verify", "--full")
		switchOver(r.t, r.Cluster, verb)
	}
}

func TestProofFindsEachKindOfDrift(t *testing.T) {
	eachPair(t, func(t *testing.T, start starter) { start(t, "").driftBothWays() })
}

func TestScrubFindsSilentDamageOnTheStandby(t *testing.T) {
	r := startBuiltIn(t, "")
	r.keepHot()
	for _, verb := range []string{"cutover", "rollback"} {
		r.Ready()
		standby := r.Status().Live.Other()
		r.tamper(standby, 1, new(-1), "--silent")
		r.tamper(standby, 2, nil, "--silent")
		r.tamper(standby, 999, new(0), "--silent")
		// The search goes on after a crash.
		control := r.Role("control")[0]
		check(t, control.Kill(), control.Start())
		r.awaitDrift(mismatches{"[1]": plan.Different, "[2]": plan.Missing, "[999]": plan.Extra})
		r.Refused("of the "+string(standby)+" had silent damage", "verify")
		r.Must("repair")
		r.Must("verify", "--full")
		switchOver(t, r.Cluster, verb)
	}
}

func TestRepairDoesNotSpreadTheLiveSidesDamage(t *testing.T) {
	r := startBuiltIn(t, "")
	for i, verb := range []string{"cutover", "rollback"} {
		r.Ready()
		live, id := r.Status().Live, 1+2*i
		r.tamper(live, id, new(-1), "--silent")
		r.tamper(live, id+1, nil, "--silent")
		// The sweep will often be ahead of the scrub.
		r.Refused("2 mismatched keys", "verify", "--full")
		r.Refused("the "+string(live)+", which is live, is the damaged side", "repair")
		r.Refused("only good copy", verb)
		r.do(client.Put("accounts", client.Values{"balance": id}, id))
		r.awaitDrift(mismatches{fmt.Sprintf("[%d]", id+1): plan.Extra})
		r.Must("repair", "--accept-damage")
		switchOver(t, r.Cluster, verb)
	}
}

func TestScrubMendsAReplicaFromASoundOne(t *testing.T) {
	r := startBuiltIn(t, "", "--replicas", "3", "--source-nodes", "1", "--target-shards", "1")
	r.Ready()
	r.tamper(side.Target, 1, new(-1), "--silent")
	clitest.Eventually(t, "the finding", func() bool { return len(r.Status().Damage) > 0 })
	r.Must("repair")
	r.Must("verify", "--full")
	if finding := r.Status().Damage[0]; finding.Side != side.Target || !slices.Contains(finding.Keys, "[1]") {
		t.Errorf("the finding is %+v", finding)
	}
}

func TestReportHasWhatAnAuditorNeeds(t *testing.T) {
	eachPair(t, func(t *testing.T, start starter) {
		r := start(t, "sums: {accounts: [id]}")
		for _, verb := range []string{"cutover", "rollback"} {
			r.Ready()
			r.checkReport()
			r.Must("repair")
			r.Must("dismiss")
			switchOver(t, r.Cluster, verb)
		}
		r.Refused("no_such_rule", "waive", "no_such_rule")
		history := r.Must("history")
		for entry, want := range map[string]int{"ran `repair`, by": 2, "ran `verify --full`": 2, "ran `waive no_such_rule`": 1, "ran `status": 0} {
			if strings.Count(history, entry) != want {
				t.Errorf("want %d of %q in the history:\n%s", want, entry, history)
			}
		}
	})
}

func (r *proofRig) checkReport() {
	t, live := r.t, r.Status().Live
	r.Must("verify", "--full")
	r.write(live.Other(), 1, nil)
	path := filepath.Join(t.TempDir(), "proof.json")
	credentials := t.TempDir()
	r.Must("credentials", "--dir", credentials)
	r.Refused("1 mismatched key", "verify", "--report", path, "--totals", "--sign", filepath.Join(credentials, "operator", "key.pem"))
	r.Must("signature", "--report", path, "--key", filepath.Join(credentials, "operator", "cert.pem"))
	r.Refused("does not match", "signature", "--report", path, "--key", filepath.Join(credentials, "node", "cert.pem"))
	var report struct {
		api.ProofReport
		Mismatches []api.Mismatch
	}
	check(t, json.Unmarshal(must(os.ReadFile(path))(t), &report))
	rows := int64(proofAccounts + *proofFiller)
	if table := report.Tables[0]; table.Rows != rows || table.Keys != rows || table.RowsFrom != live || table.Finished.Before(table.Started) {
		t.Errorf("the table's counts are %+v", table)
	}
	whole, short := report.Totals[0].Source, report.Totals[0].Target
	if live == side.Target {
		whole, short = short, whole
	}
	if gap := must(strconv.Atoi(whole.Sums["id"]))(t) - must(strconv.Atoi(short.Sums["id"]))(t); whole.Rows != rows || short.Rows != rows-1 || gap != 1 || report.Totals[0].Equal {
		t.Errorf("the totals are %+v", report.Totals)
	}
	if report.Positions[side.Source][0].Commit == 0 || len(report.Positions[side.Target]) != max(len(r.Role(node.Target)), 1) || len(report.Scrub) != 2 ||
		len(report.Unseen) == 0 || report.By == "" || report.URLs[side.Source] != spec.Redact(r.sourceURL) ||
		len(report.Mismatches) != 1 || string(report.Mismatches[0].Key) != "[1]" {
		t.Errorf("the report is %+v", report)
	}
	r.Refused("write the report", "verify", "--report", filepath.Join(path, "below"))
}

func TestTheCapHoldsTheCopyAndStatusSaysWhy(t *testing.T) {
	r := startBuiltIn(t, "max_rate: 1\nmax_slowdown: 25%\n")
	r.keepHot()
	clitest.Eventually(t, "the traffic, the hot key and every role in the status", func() bool {
		s := r.Status()
		return s.Production.Writes.P99Seconds > 0 && len(s.HotKeys) > 0 && string(s.HotKeys[0].Key) == fmt.Sprintf("[%d]", hotAccount) &&
			slices.ContainsFunc(s.Nodes, func(n api.Node) bool { return n.Role == "control" })
	})
	if s := r.Status(); s.Ready || s.Throttle.BytesPerSecond != 1 || s.Throttle.MaxSlowdownPercent != 25 || !strings.Contains(s.Throttle.Reason, "cap") {
		t.Fatalf("under a cap of a byte a second: ready %v, %+v", s.Ready, s.Throttle)
	}
	r.Must("throttle", "--max-rate", "0", "--max-slowdown", "off", "--hold", "1h")
	r.Barrier()
	if s := r.Status(); s.Ready || s.Throttle.BytesPerSecond != 1 || !strings.Contains(s.Throttle.Reason, "hold") {
		t.Fatalf("under a hold: ready %v, %+v", s.Ready, s.Throttle)
	}
	r.Must("throttle", "--hold", "100ms")
	r.Ready()
	if s := r.Status(); s.Throttle.BytesPerSecond != 0 || s.Throttle.MaxSlowdownPercent != 0 || !strings.Contains(s.History[0].By, "@") {
		t.Errorf("with no limit: %+v, after %+v", s.Throttle, s.History[0])
	}
}

func TestRecopyKeepsARowOfAnUnfinishedCopyThatTheSourceLost(t *testing.T) {
	r := startFilled(t, 20_000, "max_rate: 5kB\n")
	clitest.Eventually(t, "the first row", func() bool {
		rows, _ := r.Run("engine", "dump", "--url", r.Target, "--table", "accounts")
		return r.Status().Copy.Rows > 0 && strings.Contains(rows, `"balance":1}`)
	})
	if phase := r.Status().Phase; phase != api.Copying {
		t.Fatalf("the copy was meant to be slow, and the phase is %s", phase)
	}
	r.Must("pause") // no scrub runs
	r.tamper(side.Source, 1, nil, "--silent")
	r.Must("recopy")
	r.Must("throttle", "--max-rate", "0")
	r.Must("resume")
	clitest.Eventually(t, "the new copy", func() bool { return r.Status().Copy.Rows >= 20_000 })
	if kept := r.Must("kept"); strings.Count(kept, `"balance"`) != 1 || !strings.Contains(kept, `{"id":1,"balance":1}`) {
		t.Errorf("kept %.400s", kept)
	}
}

// outgrowTheLog pauses the migration and writes until it lets go of the log.
func (r *proofRig) outgrowTheLog(write func()) {
	r.Ready()
	r.Must("pause")
	clitest.Eventually(r.t, "the halt", func() bool { write(); return r.Status().Phase == api.Halted })
	r.Refused("max_retained_log", "wait", "--for", "ready")
	clitest.Eventually(r.t, "the log to be let go", func() bool { s := r.Status(); return s.RetainedLogBytes <= s.MaxRetainedLogBytes })
	r.Must("resume")
	r.Must("recopy")
	r.Ready()
	r.Must("verify", "--full")
}

func TestTheRetainedLogIsCapped(t *testing.T) {
	r := startBuiltIn(t, "max_retained_log: 200kB\n")
	for _, verb := range []string{"cutover", "rollback"} {
		r.outgrowTheLog(func() {
			r.do(slices.Repeat([]client.Op{client.Add("accounts", client.Values{"balance": 1}, hotAccount)}, 500)...)
			for id := 1; id < proofAccounts; id++ {
				r.app.Submit([]client.Op{client.Add("accounts", client.Values{"balance": 1}, id)}, func(client.Result, error) {})
			}
		})
		switchOver(t, r.Cluster, verb)
	}
}
