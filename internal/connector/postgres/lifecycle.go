package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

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
	noted, err := s.state.Timeline(ctx)
	if err == nil && noted == 0 {
		err = s.acceptTimeline(ctx)
	}
	restored, enlister := false, s.state
	if err == nil && s.config.StandsBy != nil {
		restored, err = s.config.StandsBy(ctx)
	}
	if err != nil {
		return err
	} else if restored {
		enlister = enlister.Ousting()
	}
	// The publication must be older than the slot, which reads it as of each commit.
	if err := enlister.Enlist(ctx, tables); err != nil {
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
	tables, err := s.state.PassOverNewPartitions(ctx, oidsOf(relations))
	if err != nil {
		return err
	}
	return s.state.Enlist(ctx, tables)
}

// Release implements side.TableFencer.
func (s *Side) Release(ctx context.Context, confirm func(context.Context) error) error {
	return s.state.Release(ctx, s.planned(), confirm)
}

func (s *Side) planned() state.Planned { return inParts(record.Names(s.config.Tables)) }

// RenewLog implements side.Streamer.
func (s *Side) RenewLog(ctx context.Context, _ int) error {
	if err := s.Reshape(ctx); err != nil {
		return err
	}
	if err := s.state.NotePartitions(ctx); err != nil {
		return err
	}
	if err := s.acceptTimeline(ctx); err != nil {
		return err
	}
	if err := s.state.RewindBookmark(ctx); err != nil {
		return err
	}
	return s.ensureSlot(ctx)
}

func (s *Side) acceptTimeline(ctx context.Context) error {
	timeline, err := s.slot.Timeline(ctx)
	if err != nil {
		return fmt.Errorf("connect to read the log: %w", err)
	}
	return s.state.AcceptTimeline(ctx, timeline)
}

// DropLog implements side.Streamer. It drops the slot, which RenewLog makes again.
func (s *Side) DropLog(ctx context.Context, _ int) error { return s.slot.Drop(ctx) }

// Rehearse implements side.Lifecycle. It also gives new partitions their triggers, outside the pause.
func (s *Side) Rehearse(ctx context.Context) error {
	if err := s.pools.primary.Confirm(ctx, s.pools.standbys.Known()); err != nil {
		return err
	}
	fence, err := s.state.Fence(ctx)
	if err != nil {
		return err
	}
	err = once(ctx, s.rehearsed, s.state, fence.Step.String(), func() error {
		if fence.Step == side.Standby {
			s.tryToNoteCounters(ctx)
		}
		tables, err := s.requireSound(ctx)
		if err == nil {
			err = s.state.Enlist(ctx, tables)
		}
		if err != nil {
			return err
		} else if fence.Step != side.Live {
			return errors.Join(s.state.RequireReach(ctx), s.state.RequireGrants(ctx))
		}
		return errors.Join(s.requireClosable(ctx, tables), s.state.RequireReach(ctx), s.state.RequireNoStrays(ctx, s.planned()))
	})
	if err != nil {
		return err
	}
	if _, err := s.pools.replay.Exec(ctx, replicaRole); err != nil { // an open session keeps the role when the right is revoked
		return fmt.Errorf("connect for replay: %w", err)
	}
	if err := s.slot.Usable(ctx); err != nil {
		return err
	}
	if fence.Step == side.Standby {
		s.searchImported(ctx)
	}
	return s.Vet(ctx)
}

// Retire implements side.Lifecycle.
func (s *Side) Retire(ctx context.Context, live bool) error {
	release := func() error {
		return errors.Join(s.dropSlot(ctx), s.state.ReleaseExcluded(ctx, inParts(s.config.Excluded)))
	}
	for {
		// Dropping the state locks its tables in another order than late work on them does.
		if err := s.state.Retire(ctx, live, release); state.Code(err) != state.Deadlock {
			return err
		}
	}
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
