package switches

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spool"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

func spoolOf(now schedule.Situation) spool.Spool {
	return spool.Spool{Source: now.Sides.Source, Tables: now.Sides.Tables, State: now.State}
}

// rescueAt returns the rescue that opens the source at a cut.
func rescueAt(state *plan.State, cut side.Stamp) *plan.Rescue {
	return &plan.Rescue{Epoch: state.Epoch, Origin: state.Origin.Positions, Cut: cut}
}

// replayToCut fixes the cut, and has the source take exactly what is stamped up to it.
func (s *Switcher) replayToCut(ctx context.Context, now schedule.Situation, attempt uint64) (*plan.Rescue, error) {
	accuse := plan.Accuser(func(ctx context.Context, suspects []plan.Suspect) error {
		_, err := s.drift.Accuse(ctx, api.Accusation{Migration: now.State.Migration, Suspects: suspects})
		return err
	})
	var drained spool.Drained
	err := retry.Until(ctx, func() (_ bool, err error) {
		drained, err = spoolOf(now).Drain(ctx, attempt, accuse)
		return !replay.MayPass(err) || errors.Is(err, spool.ErrNoCut) || errors.As(err, new(*plan.Fault)) || errors.As(err, new(*side.FencedError)), err
	})
	return rescueAt(now.State, drained.Cut), err
}
