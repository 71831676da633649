package fence

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Fence implements side.Fencer.
func (s *Keeper) Fence(ctx context.Context, _ int) (side.Fence, error) { return s.State.Fence(ctx) }

// KeepFence implements side.Keeper.
func (s *Keeper) KeepFence(ctx context.Context) error {
	fence, err := s.State.Fence(ctx)
	if err == nil && fence.Step == side.Live {
		reopened, err := s.State.Reopened(ctx)
		if reopened {
			s.closeStandbys(ctx, fence)
		}
		return errors.Join(err, s.State.FinishOpening(ctx), s.ungate(ctx, fence))
	} else if err != nil || fence.Step != side.Standby {
		return err
	}
	defer s.closeStandbys(ctx, fence)
	err = store.Once(ctx, s.Reclosed, s.State, "", func() error {
		if err := errors.Join(s.State.Reclose(ctx), s.State.EnlistNamesakes(ctx, s.Planned())); err != nil {
			return err
		}
		return s.gateClosed(ctx)
	})
	if state.Code(err) == state.LockNotAvailable { // the next call tries again
		return nil
	}
	return err
}

// EndAbandoned implements side.Keeper.
func (s *Keeper) EndAbandoned(ctx context.Context) error { return s.State.EndAbandoned(ctx) }
