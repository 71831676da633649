package status

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/latency"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// The latency of compared reads is that of the current latencyWindow, and the one before.
const latencyWindow = time.Minute

// compared sums up the gateways' comparisons since a switch.
type compared struct {
	mu sync.Mutex
	comparedSince
}

type comparedSince struct {
	epoch                   migration.Attempt
	equal, unequal, dropped int64
	// misread is what the keeper had counted before.
	misread        int64
	accused, began time.Time
	windows        [2]map[side.Role]latency.Counts
}

// HearComparisons takes a gateway's, and returns the percentage of reads that it is to compare. Only a key's
// lane can tell drift from a write on its way, so the doubted keys of one report in each Tick become suspects.
func (r *Reporter) HearComparisons(ctx context.Context, report api.Comparisons) (percent float64) {
	state, sides := r.term.Latest(), r.term.Board.OpenSides()
	// New suspects would keep a cutover from committing.
	if sides == nil || sides.File.CompareReadsPercent == 0 || !state.Working() || len(state.Jobs) > 0 || state.Switch != nil || r.term.Board.Hushing() {
		return 0
	}
	if r.compared.add(migration.Attempt{Migration: state.Migration, Number: state.Epoch}, report, r.drift.Misread()) {
		for i, s := range report.Doubted { // A gateway may not ask for a repair.
			report.Doubted[i] = plan.Suspect{Table: s.Table, Key: s.Key, Sampled: true}
		}
		_, err := r.drift.Accuse(ctx, api.Accusation{Migration: state.Migration, Suspects: report.Doubted})
		r.term.Note(ctx, "have compared reads judged", err)
	}
	return sides.File.CompareReadsPercent
}

func (c *compared) add(epoch migration.Attempt, report api.Comparisons, misread int64) (accuse bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.epoch != epoch {
		c.comparedSince = comparedSince{epoch: epoch, misread: misread}
	}
	if time.Since(c.began) > latencyWindow {
		c.began, c.windows[1], c.windows[0] = time.Now(), c.windows[0], map[side.Role]latency.Counts{side.Source: {}, side.Target: {}}
	}
	for role, counts := range c.windows[0] {
		latency.Merge(counts, report.Latency[role])
	}
	c.equal, c.unequal, c.dropped = c.equal+report.Equal, c.unequal+report.Unequal, c.dropped+report.Dropped
	if accuse = len(report.Doubted) > 0 && time.Since(c.accused) > duty.Tick; accuse {
		c.accused = time.Now()
	}
	return accuse
}

func (c *compared) sum(misread int64) *api.ComparedReads {
	c.mu.Lock()
	defer c.mu.Unlock()
	of := func(role side.Role) api.Quantiles {
		counts := latency.Counts{}
		for _, window := range c.windows {
			latency.Merge(counts, window[role])
		}
		return api.Quantiles{P50Seconds: latency.Quantile(counts, 0.5).Seconds(), P99Seconds: latency.Quantile(counts, 0.99).Seconds()}
	}
	different := min(misread-c.misread, c.unequal)
	return &api.ComparedReads{Equal: c.equal, Different: different, Inconclusive: c.unequal - different, Dropped: c.dropped, Source: of(side.Source), Target: of(side.Target)}
}
