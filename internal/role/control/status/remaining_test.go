package status

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/api"
)

func TestTheTimeLeftCountsASweepThatHasNotBegun(t *testing.T) {
	half := api.Progress{Fraction: 0.5, RemainingSeconds: 10}
	for want, passes := range map[float64][2]api.Progress{
		0:  {},
		30: {half},
		15: {{Fraction: 0.5, RemainingSeconds: 10, Limit: api.WaitForTarget}},
		12: {half, {Fraction: 0.4, RemainingSeconds: 12}},
		10: {{Fraction: 1}, half},
	} {
		if got := remainingSeconds(passes[0], passes[1], true); got != want {
			t.Errorf("%+v: %v s, want %v", passes, got, want)
		}
	}
}
