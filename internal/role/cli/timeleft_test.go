package cli

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/api"
)

func TestStatusSaysWhenTheWorkEndsAndWhatTheBrakeCosts(t *testing.T) {
	for want, status := range map[string]api.Status{
		"Time left  not known":                 {},
		"Time left  about 10 min at this pace": {RemainingSeconds: 600},
		"about 60 s with a `tidemark throttle": {RemainingSeconds: 600, Throttle: api.Throttle{Braking: true, UsedBytesPerSecond: 1e6, FastestBytesPerSecond: 1e7}},
		"would gain nothing":                   {RemainingSeconds: 600, Throttle: api.Throttle{MaxSlowdownPercent: 10}},
		"`off` is faster":                      {RemainingSeconds: 600, Throttle: api.Throttle{MaxSlowdownPercent: 10, Aside: true}},
		"by how much is not known":             {RemainingSeconds: 600, Throttle: api.Throttle{Braking: true}},
		"about 10 min by the start's estimate": {Throttle: api.Throttle{ForetoldSeconds: 600}},
		"about 60 s with `tidemark throttle --max-slowdown off`": {
			RemainingSeconds: 600, Copy: api.Progress{Fraction: 1}, Throttle: api.Throttle{Braking: true, ForetoldSeconds: 120},
		},
		"about 20 min at the latest":   {Throttle: api.Throttle{LatestSeconds: 1200}},
		"finish_within gives way: why": {Throttle: api.Throttle{GivesWay: "finish_within", Advice: "why"}},
		"+50% since the start":         {Production: api.Production{Writes: api.Load{PerSecond: 1, P99Seconds: 0.012, BeforeP99Seconds: 0.008}}},
	} {
		status.Phase = api.Copying
		if text := statusText(status); !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
}
