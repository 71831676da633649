package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// lose takes the accounts from first to last from the standby, with no trace in its log.
func (r *proofRig) lose(first, last int64) mismatches {
	table, lost := openSides(r.t, r.Cluster).Table("accounts"), mismatches{}
	var keys []record.Key
	for id := first; id <= last; id++ {
		keys = append(keys, keyOf(table, id))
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
		code := r.JSON(&known, "verify")
		known.Mismatches = slices.DeleteFunc(known.Mismatches, func(m api.Mismatch) bool {
			return string(m.Key) == fmt.Sprintf("[%d]", hotAccount) && strings.Contains(m.Detail, "since replay halted")
		})
		if code != 1 || len(known.Mismatches) != 51 || len(known.Error.Reasons) == 0 {
			t.Fatalf("under the halt, verify exits %d with %+v", code, known)
		}
		r.Must("recopy")
		r.Must("dismiss")
		r.Ready()
		r.Must("verify", "--full")
		switchOver(t, r.Cluster, verb)
	}
}
