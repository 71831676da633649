package gateway

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
)

type pinged struct {
	side.Store
	pings *atomic.Int64
}

func (pinged) Silent(context.Context) []side.Part { return nil }

func (p pinged) Ping(context.Context) error {
	p.pings.Add(1)
	return nil
}

func TestAGatewayConnectsToTheStandbyBeforeAnySwitch(t *testing.T) {
	r := newRig(t)
	r.migrate()
	var pings atomic.Int64
	r.startGateway(plainNetwork(), func(ctx context.Context, config side.Config) (side.Side, error) {
		opened, err := r.open(ctx, config)
		if config.URL == string(side.Target) {
			opened = side.Of(pinged{opened, &pings})
		}
		return opened, err
	})
	r.eventually("the target is pinged", func() bool { return pings.Load() > 0 })
}
