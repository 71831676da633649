package e2e

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestDriftPastMaxMismatchesIsAllListed(t *testing.T) {
	r := startBuiltIn(t, "max_mismatches: 50\n")
	r.Ready()
	r.lose(1, 51)
	r.Run("verify", "--full")
	clitest.Eventually(t, "the halt", func() bool { return r.Status().Phase == api.Halted })
	r.write(side.Target, 52, nil)
	var report struct{ Mismatches []api.Mismatch }
	var verdict error
	if r.JSON(&report, "verify"); len(report.Mismatches) < 51 {
		t.Fatalf("the keys from before the halt are not all listed: %v", report.Mismatches)
	}
	if !slices.ContainsFunc(report.Mismatches, func(m api.Mismatch) bool { return bytes.Contains(m.Key, []byte("52")) }) {
		verdict = fmt.Errorf("only %d of 52 keys are listed", len(report.Mismatches))
	}
	knownbug.Expect(t, "the list of drift ends at max_mismatches", "keys are listed", verdict)
}
