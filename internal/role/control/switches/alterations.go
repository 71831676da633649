package switches

import (
	"context"
	"errors"
	"github.com/tidemark/tidemark/internal/base/knob"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A deploy's open transaction keeps replay out of the tables that it has altered. A rollback goes first.

const alterationsGap = 250 * time.Millisecond

// sourceToOpen returns the source that a request is to open, if it has a fence on each table, and nothing else will refuse the request.
func (s *Switcher) sourceToOpen(request api.SwitchRequest) side.TableFencer {
	sides, state := s.term.Board.OpenSides(), s.term.Latest().State
	if sides == nil || request.DryRun || request.To != side.Source || state.Live != side.Target {
		return nil
	} else if lasting, _ := s.status.Blockers(state, request.Waivers); len(lasting) > 0 && !request.WithoutTarget {
		return nil
	}
	return sides.Source.As.TableFencer
}

// keepEndingAlterations goes on until it is stopped, since a deploy that has been ended may try again within the pause.
func (s *Switcher) keepEndingAlterations(ctx context.Context, request api.SwitchRequest) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var ending sync.WaitGroup
	ending.Go(func() {
		_ = retry.Fixed(alterationsGap).Until(ctx, func() (bool, error) {
			if source := s.sourceToOpen(request); source != nil {
				return false, source.EndAlterations(ctx)
			}
			return false, nil
		})
	})
	return func() { cancel(); ending.Wait() }
}

// refuseAlterations spares the application a pause that could not drain. Any other trouble is for the other checks to name.
func (s *Switcher) refuseAlterations(ctx context.Context, request api.SwitchRequest) error {
	defer knob.Span("control/switches.refuseAlterations")()
	source := s.sourceToOpen(request)
	if source == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := source.EndAlterations(ctx); errors.Is(err, side.ErrBeingAltered) {
		return refusal(request.To, err.Error())
	}
	return nil
}
