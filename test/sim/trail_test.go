package sim

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
)

func TestTheSweepDoesNotWaitForTheIndexesButReadyDoes(t *testing.T) {
	calm(t, func(o *operator) {
		var swept atomic.Bool
		o.refuse.Store(new(func(ctx context.Context, m message) error {
			return retry.Until(ctx, func() (bool, error) { return !buildsIndexes(m) || swept.Load(), nil })
		}))
		o.start()
		o.insist("sweep beside the builds", func() bool {
			status, _ := o.status()
			return status.Sweep.Rows > 0 && status.Sweep.Fraction >= 0.99
		})
		if status, _ := o.status(); status.Ready || status.Phase != api.Copying {
			t.Errorf("with no index built, the phase is %s", status.Phase)
		}
		swept.Store(true)
	})
}
