package postgres

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/primary"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
)

var _ side.TableFencer = (*Side)(nil)

// StillOpen implements side.TableFencer.
func (s *Side) StillOpen(ctx context.Context, names []string) (open []string, err error) {
	tables, err := s.state.OpenTables(ctx, inParts(names))
	for _, t := range tables {
		open = append(open, names[t.Place])
	}
	return open, err
}

// CloseForGood implements side.TableFencer.
func (s *Side) CloseForGood(ctx context.Context, names []string) error {
	return s.state.CloseForGood(ctx, s.config, inParts(names))
}

// Sight implements side.TableFencer.
func (s *Side) Sight(ctx context.Context, names []string, earlier side.Sighting) (side.Sighting, bool, error) {
	return s.state.Sight(ctx, inParts(names), earlier)
}

// ConfirmRun implements side.TableFencer.
func (s *Side) ConfirmRun(ctx context.Context, live func(context.Context) (bool, error)) error {
	err := s.state.ConfirmRun(ctx, live)
	if !errors.Is(err, primary.ErrDisputed) {
		return err
	}
	// A dispute refuses every switch, so the application need not wait for it to be settled.
	return s.pools.primary.EachHeir(ctx, s.pools.control, func(pool *pgxpool.Pool) error {
		return state.State{Pool: pool, Migration: s.config.Migration}.ConfirmRun(ctx, live)
	})
}

// ReaderGrants implements side.TableFencer.
func (s *Side) ReaderGrants(ctx context.Context) ([]string, error) { return s.state.ReaderGrants(ctx) }

func inParts(names []string) (p state.Planned) {
	p.Schemas, p.Names = catalog.SplitNames(names)
	return p
}
