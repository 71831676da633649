package postgres

import (
	"context"
	"errors"
	"fmt"
	"github.com/tidemark/tidemark/internal/base/knob"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Prepare implements side.Lifecycle.
func (s *Side) Prepare(ctx context.Context) error {
	if s.Config.Migration == "" {
		return errors.New("there is no migration to prepare for")
	}
	tables, err := s.requireSound(ctx)
	if err != nil {
		return err
	}
	if err := s.State.Install(ctx, s.Config); err != nil {
		return err
	}
	noted, err := s.State.Timeline(ctx)
	if err == nil && noted == 0 {
		err = s.acceptTimeline(ctx)
	}
	restored, enlister := false, s.State
	if err == nil && s.Config.StandsBy != nil {
		restored, err = s.Config.StandsBy(ctx)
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
	if err := s.Slot.Ensure(ctx); err != nil {
		return err
	}
	fence, err := s.State.Fence(ctx)
	if errors.Is(err, side.ErrNotPrepared) || fence.Step == side.Retired {
		return errors.Join(side.ErrNotPrepared, s.Slot.Drop(ctx))
	}
	return err
}

// Reshape implements side.Lifecycle. It passes over tables that no longer fit, since those are halted.
func (s *Side) Reshape(ctx context.Context) error {
	relations, _, err := s.DescribeConfigured(ctx)
	if err != nil {
		return err
	}
	tables, err := s.State.PassOverNewPartitions(ctx, store.OIDsOf(relations))
	if err != nil {
		return err
	}
	return s.State.Enlist(ctx, tables)
}

// Release implements side.TableFencer.
func (s *Side) Release(ctx context.Context, confirm func(context.Context) error) error {
	return s.State.Release(ctx, s.Planned(), confirm)
}

// RenewLog implements side.Streamer.
func (s *Side) RenewLog(ctx context.Context, _ int) error {
	if err := s.Reshape(ctx); err != nil {
		return err
	}
	if err := s.State.NotePartitions(ctx); err != nil {
		return err
	}
	if err := s.acceptTimeline(ctx); err != nil {
		return err
	}
	if err := s.State.RewindBookmark(ctx); err != nil {
		return err
	}
	return s.ensureSlot(ctx)
}

func (s *Side) acceptTimeline(ctx context.Context) error {
	timeline, err := s.Slot.Timeline(ctx)
	if err != nil {
		return fmt.Errorf("connect to read the log: %w", err)
	}
	return s.State.AcceptTimeline(ctx, timeline)
}

// DropLog implements side.Streamer. It drops the slot, which RenewLog makes again.
func (s *Side) DropLog(ctx context.Context, _ int) error { return s.Slot.Drop(ctx) }

// Rehearse implements side.Lifecycle. It also gives new partitions their triggers, outside the pause.
func (s *Side) Rehearse(ctx context.Context) error {
	defer knob.Span("postgres/postgres.Rehearse")()
	if err := s.Pools.Primary.Confirm(ctx, s.Pools.Standbys.Known()); err != nil {
		return err
	}
	fence, err := s.State.Fence(ctx)
	if err != nil {
		return err
	}
	err = store.Once(ctx, s.rehearsed, s.State, fence.Step.String(), func() error {
		if fence.Step == side.Standby {
			s.TryToNoteCounters(ctx)
		}
		tables, err := s.requireSound(ctx)
		if err == nil {
			err = s.State.Enlist(ctx, tables)
		}
		if err != nil {
			return err
		} else if fence.Step != side.Live {
			return errors.Join(s.State.RequireReach(ctx), s.State.RequireGrants(ctx))
		}
		return errors.Join(s.requireClosable(ctx, tables), s.State.RequireReach(ctx), s.State.RequireNoStrays(ctx, s.Planned()))
	})
	if err != nil {
		return err
	}
	if _, err := s.Pools.Replay.Exec(ctx, store.ReplicaRole); err != nil { // an open session keeps the role when the right is revoked
		return fmt.Errorf("connect for replay: %w", err)
	}
	if err := s.Slot.Usable(ctx); err != nil {
		return err
	}
	if fence.Step == side.Standby {
		s.SearchImported(ctx)
		if err := s.RequireKnownNumbers(ctx); err != nil {
			return err
		}
	}
	return s.Vet(ctx)
}

var _ side.Readier = (*Side)(nil)

// ReadyToFreeze implements side.Readier.
func (s *Side) ReadyToFreeze(ctx context.Context) error {
	defer knob.Span("postgres/postgres.ReadyToFreeze")()
	moved, err := s.GateForCutover(ctx)
	if moved && err == nil { // The catalogs have changed, and the checks that follow have no time to read them all again.
		err = s.Rehearse(ctx)
	}
	return err
}

// Retire implements side.Lifecycle.
func (s *Side) Retire(ctx context.Context, live bool) error {
	release := func() error {
		return errors.Join(s.DropSlot(ctx), s.State.ReleaseExcluded(ctx, store.InParts(s.Config.Excluded)))
	}
	for {
		// Dropping the state locks its tables in another order than late work on them does.
		if err := s.State.Retire(ctx, live, release); state.Code(err) != state.Deadlock {
			return err
		}
	}
}

// RetainedBytes implements side.Lifecycle.
func (s *Side) RetainedBytes(ctx context.Context) (int64, error) { return s.Slot.RetainedBytes(ctx) }
