package postgres

import (
	"context"
	_ "embed" // for the checks
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/rules"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/side"
)

var (
	// standingChecks must hold throughout a migration, and startChecks before its slot is made.
	//go:embed sql/standing_checks.sql
	standingChecks string
	//go:embed sql/start_checks.sql
	startChecks string
)

// Check implements side.Lifecycle.
func (s *Side) Check(ctx context.Context) ([]side.Problem, error) {
	relations, problems, err := s.checkStanding(ctx)
	if err != nil {
		return nil, err
	}
	more, err := s.checkStart(ctx, relations)
	if err != nil {
		return nil, err
	}
	problems = append(problems, more...)
	installed, err := s.state.Installed(ctx)
	if installed {
		err = s.state.Vacant(ctx)
	}
	if occupied, ok := errors.AsType[*state.OccupiedError](err); ok {
		fix := "finish or abort that migration"
		if occupied.Step == side.Retired {
			fix = "if this stale copy is really the one to migrate: " + state.LiftFence
		}
		return append(problems, side.Problem{Text: occupied.Error(), Fix: fix}), nil
	}
	return problems, err
}

func (s *Side) checkStart(ctx context.Context, relations map[string]*catalog.Relation) ([]side.Problem, error) {
	server, err := s.state.Problems(ctx, startChecks, oidsOf(relations), s.config.AppUsers)
	if err != nil {
		return nil, err
	}
	connections, err := s.checkConnections(ctx)
	if err != nil {
		return nil, err
	}
	byOID := map[uint32]*catalog.Relation{}
	for _, r := range relations {
		byOID[r.OID] = r
	}
	_, sequences, err := rules.Counters(ctx, s.pools.control, byOID)
	return slices.Concat(server, connections, sequences), err
}

// checkStanding also returns the tables that fit.
func (s *Side) checkStanding(ctx context.Context) (map[string]*catalog.Relation, []side.Problem, error) {
	relations, problems, err := s.describeConfigured(ctx)
	if err != nil {
		return nil, nil, err
	}
	tables := oidsOf(relations)
	server, err := s.state.Problems(ctx, standingChecks, tables, s.config.AppUsers)
	if err != nil {
		return nil, nil, err
	}
	grants, err := s.state.StuckGrants(ctx, tables, s.config.AppUsers)
	return relations, slices.Concat(problems, server, grants), err
}

// requireSound fails on the first standing problem that is no warning.
func (s *Side) requireSound(ctx context.Context) ([]uint32, error) {
	relations, problems, err := s.checkStanding(ctx)
	for _, p := range problems {
		if !p.Warning && p.Table != "" {
			return nil, fmt.Errorf("table %q: %s (fix: %s)", p.Table, p.Text, p.Fix)
		} else if !p.Warning {
			return nil, fmt.Errorf("%s (fix: %s)", p.Text, p.Fix)
		}
	}
	return oidsOf(relations), err
}

// Prepare implements side.Lifecycle.
func (s *Side) Prepare(ctx context.Context) error {
	if s.config.Migration == "" {
		return errors.New("there is no migration to prepare for")
	}
	tables, err := s.requireSound(ctx)
	if err != nil {
		return err
	}
	if err := s.state.Install(ctx, s.config); err != nil {
		return err
	}
	// The publication must be older than the slot, which reads it as of each commit.
	if err := s.state.Enlist(ctx, tables); err != nil {
		return err
	}
	return s.ensureSlot(ctx)
}

// ensureSlot takes back a slot that it made too late, which nobody would drop.
func (s *Side) ensureSlot(ctx context.Context) error {
	if err := s.slot.Ensure(ctx); err != nil {
		return err
	}
	fence, err := s.state.Fence(ctx)
	if errors.Is(err, side.ErrNotPrepared) || fence.Step == side.Retired {
		return errors.Join(side.ErrNotPrepared, s.slot.Drop(ctx))
	}
	return err
}

// Reshape implements side.Lifecycle. It passes over tables that no longer fit, since those are halted.
func (s *Side) Reshape(ctx context.Context) error {
	relations, _, err := s.describeConfigured(ctx)
	if err != nil {
		return err
	}
	return s.state.Enlist(ctx, oidsOf(relations))
}

// RenewLog implements side.Streamer.
func (s *Side) RenewLog(ctx context.Context, _ int) error {
	if err := s.Reshape(ctx); err != nil {
		return err
	}
	if err := s.state.AcceptTimeline(ctx); err != nil {
		return err
	}
	return s.ensureSlot(ctx)
}

// DropLog implements side.Streamer. It drops the slot, which RenewLog makes again.
func (s *Side) DropLog(ctx context.Context, _ int) error { return s.slot.Drop(ctx) }

// Rehearse implements side.Lifecycle. It also gives new partitions their triggers, outside the pause.
func (s *Side) Rehearse(ctx context.Context) error {
	if _, err := s.state.Fence(ctx); err != nil {
		return err
	}
	tables, err := s.requireSound(ctx)
	if err != nil {
		return err
	}
	if err := s.state.Enlist(ctx, tables); err != nil {
		return err
	}
	if err := s.pools.replay.Ping(ctx); err != nil {
		return fmt.Errorf("connect for replay: %w", err)
	}
	if err := s.slot.Usable(ctx); err != nil {
		return err
	}
	return s.Vet(ctx)
}

// Retire implements side.Lifecycle.
func (s *Side) Retire(ctx context.Context, live bool) error {
	return s.state.Retire(ctx, live, func() error { return s.slot.Drop(ctx) })
}

// RetainedBytes implements side.Lifecycle.
func (s *Side) RetainedBytes(ctx context.Context) (int64, error) { return s.slot.RetainedBytes(ctx) }

// Settle implements side.Reader.
func (s *Side) Settle(ctx context.Context) error {
	relations, _, err := s.describeConfigured(ctx)
	if err != nil {
		return err
	}
	return s.state.Settle(ctx, oidsOf(relations))
}
