package throttle

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// The brake compares work with lulls. Replay goes on in both, so the brake allows its whole limit on top of what that costs.
func TestHarmOfReplayCountsTowardsTheLimit(t *testing.T) {
	t.Parallel()
	p := newPlant(1, 2500, 0)
	p.drag = 2
	before := p.start()
	p.slowness = 1.1
	p.run(20 * time.Second)
	var verdict error
	if p99, _ := p.run(2 * time.Minute); p99 > 1.15*before {
		verdict = fmt.Errorf("p99 grew by %.0f%%", 100*(p99/before-1))
	}
	knownbug.Expect(t, "the throttle misses its limit", "p99 grew", verdict)
}
