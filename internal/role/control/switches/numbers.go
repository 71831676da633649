package switches

import (
	"context"
	"github.com/tidemark/tidemark/internal/base/knob"
	"log/slog"
	"time"

	"github.com/tidemark/tidemark/internal/core/numbers"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// countersTime is how long a switch waits for the counters, outside its pause.
const countersTime = 3 * time.Second

func keeperOf(sides *plan.Sides, state *plan.State) (_ numbers.Keeper, ok bool) {
	source, target := sides.Source.As.Noter, sides.Target.As.Schemaless
	return numbers.Keeper{Migration: state.Migration, Epoch: state.Epoch, Source: source, Target: target}, source != nil && target != nil
}

// setCounters follows a cutover. If it fails, a counter is set by its first draw, or by finish.
func setCounters(ctx context.Context, sides *plan.Sides, state *plan.State) {
	defer knob.Span("control/switches.setCounters")()
	ctx, cancel := context.WithTimeout(ctx, countersTime)
	defer cancel()
	if keeper, ok := keeperOf(sides, state); ok {
		if err := keeper.Set(ctx); err != nil {
			slog.Warn("could not set the counters", "error", err)
		}
	}
}

// advanceSequences comes before a rollback, and reports whether it has moved any far.
func advanceSequences(ctx context.Context, now schedule.Situation) (bool, error) {
	defer knob.Span("control/switches.advanceSequences")()
	if err := honourCounters(ctx, now.Sides, now.State); err != nil {
		return false, err
	}
	return now.Direction.Standby.As.Noter.Advance(ctx)
}

// honourCounters goes on if it cannot read them, since the source has reserved their numbers.
func honourCounters(ctx context.Context, sides *plan.Sides, state *plan.State) error {
	keeper, ok := keeperOf(sides, state)
	if !ok {
		return nil
	}
	reading, cancel := context.WithTimeout(ctx, countersTime)
	defer cancel()
	counters, err := keeper.Target.Counters(reading)
	if err != nil {
		slog.Warn("could not read the counters", "error", err)
		return nil
	}
	return keeper.Honour(ctx, counters)
}
