package precheck

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// The times are those of the narrow rows in journal/figures-of-the-throttle.md.
func TestTheForecastAllowsForABusySource(t *testing.T) {
	for _, test := range []struct {
		busy            bool
		maxSlowdown     *int
		fastest, latest float64
	}{{true, nil, 7.3, 13.5}, {true, new(0), 2.5, 2.7}, {false, nil, 2.5, 3.5}} {
		c := checker{scrubNodes: map[side.Role]int{side.Source: 2, side.Target: 2}, replicas: 1}
		c.Size, c.plan.Tables = side.Size{Rows: 1_500_000, Bytes: 450e6}, make([]*record.Table, 900)
		c.sample, c.plan.File.MaxSlowdownPercent = scanSample{estimated: c.Size, bytes: 450e6, scanSeconds: 1.8}, test.maxSlowdown
		if c.estimate(Cluster{Slots: 16, Busy: test.busy}); c.Seconds < test.latest/2 || c.Seconds > 2*test.fastest {
			t.Errorf("%+v: %.1f s are foretold", test, c.Seconds)
		}
	}
}

func TestOnlyAPeriodThatTheMachinesCannotKeepIsNamed(t *testing.T) {
	for _, test := range []struct {
		bytes  int64
		warned bool
	}{{3e12, true}, {3e9, false}, {1e8, false}} {
		c := checker{scrubNodes: map[side.Role]int{}}
		c.Size = side.Size{Rows: test.bytes / 1000, Bytes: test.bytes}
		c.estimate(Cluster{Slots: 16})
		if warned := len(c.Problems) == 1 && strings.Contains(c.Problems[0].Text, "looked for only every"); warned != test.warned || !warned && c.Problems != nil {
			t.Errorf("%+v: the warnings are %v", test, c.Problems)
		}
	}
}
