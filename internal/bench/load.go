package bench

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/ledger"
	"github.com/tidemark/tidemark/internal/retry"
)

// LoadReport is a stretch of traffic, and its check.
type LoadReport struct {
	Outcome
	Traffic ledger.Window `json:"traffic"`
}

// Load runs traffic for a while, whatever others do to the cluster, and checks it.
func Load(ctx context.Context, c *Cluster, w Workload, period time.Duration, say Narrator) *LoadReport {
	report := &LoadReport{}
	play(ctx, c, w, say, &report.Outcome, func(r *run) error {
		say("Running traffic for %v.", period)
		r.load.Start(ctx)
		err := retry.Sleep(ctx, period)
		report.Traffic = r.load.Window()
		return err
	})
	return report
}
