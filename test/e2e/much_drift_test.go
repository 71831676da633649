package e2e

import (
	"maps"
	"testing"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestDriftPastMaxMismatchesIsAllListed(t *testing.T) {
	eachPair(t, func(t *testing.T, start starter) {
		r := start(t, "max_mismatches: 50\n")
		r.Ready()
		want := r.lose(1, 51)
		r.Run("verify", "--full")
		clitest.Eventually(t, "the halt", func() bool { return r.Status().Phase == api.Halted })
		r.write(side.Target, 52, nil)
		r.write(side.Target, 53, new(-1))
		r.write(side.Target, 999, new(0))
		want["[52]"], want["[53]"], want["[999]"] = plan.Missing, plan.Different, plan.Extra
		var report struct{ Mismatches []api.Mismatch }
		r.JSON(&report, "verify")
		got := mismatches{}
		for _, m := range report.Mismatches {
			got[string(m.Key)] = m.Kind
		}
		if !maps.Equal(got, want) || len(report.Mismatches) != len(want) {
			t.Fatalf("%d keys differ, and %d are listed: %v", len(want), len(report.Mismatches), got)
		}
	})
}
