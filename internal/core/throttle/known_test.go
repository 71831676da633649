package throttle

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// Probes come at about 420 a second, so a count of p99 takes 24 s.
func TestReplaysCostDoesNotHoldAHarmlessCopyThatProbesWatch(t *testing.T) {
	t.Parallel()
	const appetite, work = 2, 84
	seconds := func(replaysCost float64) float64 {
		_, middle, _ := spread(420, func(p *plant) (took float64) {
			p.probed, p.noise, p.appetite = true, 0.05, appetite
			p.start()
			for done := 0.0; done < work; took++ {
				p.slowness = 1 + min(took/10, replaysCost)
				_, share := p.run(time.Second)
				done += share
			}
			return took
		})
		return middle
	}
	alone, beside := seconds(0), seconds(0.5)
	if alone > 1.2*work/appetite {
		t.Fatalf("with no cost of replay the copy took %v s", alone)
	}
	var verdict error
	if alone/beside < 0.75 {
		verdict = fmt.Errorf("the copy was held: it took %v s in place of %v", beside, alone)
	}
	knownbug.Expect(t, "a cut for replay's cost takes counts of 24 s to undo", "was held", verdict)
}
