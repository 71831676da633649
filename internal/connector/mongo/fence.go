package mongo

import (
	"context"
	"github.com/tidemark/tidemark/internal/base/knob"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// MoveFence implements side.Fencer.
func (s *Side) MoveFence(ctx context.Context, _ int, to side.Fence) (side.Position, error) {
	at, err := s.Move(ctx, to)
	if err == nil && to.Step == side.Sealed {
		err = s.CompleteClaims(ctx)
	}
	return at, err
}

// ReadyToFreeze takes back the roles that are lent, at a command for each user. It fails if some server could go by old roles after the freeze.
func (s *Side) ReadyToFreeze(ctx context.Context) error {
	defer knob.Span("mongo/mongo.ReadyToFreeze")()
	if err := s.refuseUnfenceable(ctx); err != nil {
		return err
	}
	if err := s.releaseDeparted(ctx); err != nil {
		return err
	}
	if err := s.Readying(ctx, func() error { return s.Keeping(ctx, s.KeepUsers) }); err != nil {
		return err
	}
	if err := s.Keeping(ctx, s.ReadyToBlock); err != nil {
		return err
	}
	if err := s.RefuseStaleConfig(ctx); err != nil {
		return err
	}
	if _, err := s.Note(ctx); err != nil { // An idle member shows no lag.
		return err
	}
	return s.AwaitSecondaries(ctx, store.MemberPatience)
}
