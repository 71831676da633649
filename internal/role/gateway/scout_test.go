package gateway

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestGatewayThatIsCutOffLeavesATargetThatStillServes(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.migrate()
	r.freeze()
	r.decide(true)
	serves := func(role side.Role) func() bool {
		return func() bool { return r.do(client.Get("accounts", 0)).Side == string(role) }
	}
	r.eventually("the target serves", serves(side.Target))
	r.control.change(func() { r.control.down = true })
	r.attempt++
	r.fence(side.Source, side.Live)
	r.eventually("the source serves", serves(side.Source))
}

// A rollback without the target may leave that frozen, and so serving reads, under the very attempt that opens the source.
func TestGatewayNeverGoesBackToATargetThatWasLeftFrozen(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.migrate()
	r.freeze()
	r.decide(true)
	r.freeze()
	r.fence(side.Source, side.Live)
	r.control.change(func() { r.control.route.Live, r.control.route.Attempt = side.Source, r.attempt })
	r.awaitRoute()

	// The source is out until the gateway has looked at the target a few times.
	var looks atomic.Int32
	r.intercept(side.Target, func(ctx context.Context, _ side.Txn, deliver func(context.Context) error) error {
		looks.Add(1)
		return deliver(ctx)
	})
	r.intercept(side.Source, func(ctx context.Context, _ side.Txn, deliver func(context.Context) error) error {
		if looks.Load() < 3 {
			return side.ErrUnavailable
		}
		return deliver(ctx)
	})
	if served := r.do(client.Get("accounts", 0)).Side; served != string(side.Source) {
		t.Errorf("the %s served a read", served)
	}
}
