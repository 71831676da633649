package switches

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

type slowReadier struct {
	side.Readier
	takes time.Duration
}

func (r slowReadier) ReadyToSeal(ctx context.Context) error { return retry.Sleep(ctx, r.takes) }

func TestBusySideHasTimeToGetReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for takes, inTime := range map[time.Duration]bool{10 * time.Second: true, time.Minute: false} {
			now := schedule.Situation{Sides: &plan.Sides{Plan: &plan.Plan{}}}
			now.Direction.Live.As, now.Direction.Standby.As = &side.Capabilities{}, &side.Capabilities{Readier: slowReadier{takes: takes}}
			if err := makeReady(t.Context(), now, 0); (err == nil) != inTime {
				t.Errorf("a side that needs %v gave %v", takes, err)
			}
		}
	})
}
