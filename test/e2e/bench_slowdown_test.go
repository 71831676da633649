package e2e

import (
	"testing"

	"github.com/tidemark/tidemark/internal/tool/bench"
	"github.com/tidemark/tidemark/internal/tool/testbed/budget"
)

func TestBenchSlowdown(t *testing.T) {
	t.Parallel()
	budget.Admit(t, 2)
	var report bench.SlowdownReport
	runStandalone(t, "bench slowdown --rows 5000 --tables 8 --writes 200 --reads 500 --rounds 1 --migrations default,off,replay"+
		" --rest 1s --settle 100ms --scan --timeout 5m", &report)
	if !report.OK || report.Check.Violations > 0 || report.Check.Acknowledged == 0 || report.Check.ScannedRows["source"] == 0 {
		t.Fatalf("the check is not whole and clean: %+v", report.Outcome)
	}
	if len(report.Findings) != 4 {
		t.Fatalf("want findings for the control and for three kinds of migration: %+v", report.Findings)
	}
	for _, f := range report.Findings {
		// A migration this small may be ready before a whole second of traffic has been timed.
		copies := f.Stretch == bench.AsFiled || f.Stretch == bench.Unthrottled
		if copies && len(f.ReadySeconds) != 1 || !copies && min(f.Reads.P99Seconds, f.Writes.P99Seconds) <= 0 {
			t.Errorf("nothing was measured: %+v", f)
		}
	}
}
