package fence

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/primary"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// StillOpen implements side.TableFencer.
func (s *Keeper) StillOpen(ctx context.Context, names []string) (open []string, err error) {
	tables, err := s.State.OpenTables(ctx, store.InParts(names))
	for _, t := range tables {
		open = append(open, names[t.Place])
	}
	return open, err
}

// CloseForGood implements side.TableFencer.
func (s *Keeper) CloseForGood(ctx context.Context, names []string) error {
	return s.State.CloseForGood(ctx, s.Config, store.InParts(names))
}

// Sight implements side.TableFencer.
func (s *Keeper) Sight(ctx context.Context, names []string, earlier side.Sighting) (side.Sighting, bool, error) {
	return s.State.Sight(ctx, store.InParts(names), earlier)
}

// ConfirmRun implements side.TableFencer.
func (s *Keeper) ConfirmRun(ctx context.Context, live func(context.Context) (bool, error)) error {
	err := s.State.ConfirmRun(ctx, live)
	if !errors.Is(err, primary.ErrDisputed) {
		return err
	}
	// A dispute refuses every switch, so the application need not wait for it to be settled.
	return s.Pools.Primary.EachHeir(ctx, s.Pools.Control, func(pool *pgxpool.Pool) error {
		return state.State{Pool: pool, Migration: s.Config.Migration}.ConfirmRun(ctx, live)
	})
}

// ReaderGrants implements side.TableFencer.
func (s *Keeper) ReaderGrants(ctx context.Context) ([]string, error) {
	return s.State.ReaderGrants(ctx)
}

// Proposals implements side.TableFencer.
func (s *Keeper) Proposals(ctx context.Context) ([]side.Proposal, error) {
	return s.State.Proposals(ctx)
}

// EndAlterations implements side.TableFencer.
func (s *Keeper) EndAlterations(ctx context.Context) error { return s.State.EndAlterations(ctx) }

// Answer implements side.TableFencer.
func (s *Keeper) Answer(ctx context.Context, p side.Proposal, verdict side.Verdict) error {
	return s.State.Answer(ctx, p, verdict)
}
