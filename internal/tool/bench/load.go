package bench

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/tool/ledger"
)

// LoadReport is a stretch of traffic, and its check.
type LoadReport struct {
	Outcome
	Traffic ledger.Window `json:"traffic"`
}

// Load runs traffic until a period after some switches, which others make, and checks it. It measures all but the warm-up.
func Load(ctx context.Context, c *Cluster, w Workload, switches int, warmup, period time.Duration, say Narrator) *LoadReport {
	report := &LoadReport{}
	play(ctx, c, w, say, &report.Outcome, func(r *run) error {
		say("Running traffic.")
		r.load.Start(ctx)
		if err := retry.Sleep(ctx, warmup); err != nil {
			return err
		}
		r.load.Window()
		err := r.awaitSwitches(ctx, switches)
		if err == nil {
			err = retry.Sleep(ctx, period)
		}
		report.Traffic = r.load.Window()
		return err
	})
	return report
}

func (r *run) awaitSwitches(ctx context.Context, switches int) error {
	table := r.data.Tables()[0].Name
	route, err := r.app.RouteOf(ctx, table)
	for err == nil && switches > 0 {
		before := route
		if route, err = r.app.NextRouteOf(ctx, table, before); route.Live != before.Live {
			switches--
		}
	}
	return err
}
