package warden

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/standing"
)

// Enlist takes a side into a migration. One that a restore has put back in an earlier
// migration refuses that, until the other has been ended there once more.
func (w *Warden) Enlist(ctx context.Context, sides *plan.Sides, role side.Role) error {
	return w.prepare(ctx, sides.Side(role), sides.Migration, role)
}

func (w *Warden) prepare(ctx context.Context, s side.Side, id string, role side.Role) error {
	refusal := s.Prepare(ctx)
	if refusal == nil {
		return nil
	}
	// The plan is read afresh, so that a call which is late opens nothing.
	p, err := w.term.Plan(ctx)
	if err != nil || p.Migration != id {
		return errors.Join(refusal, err)
	}
	if ended, err := w.endAgain(ctx, p, role, p.Past, true); err != nil || !ended {
		return errors.Join(refusal, err)
	}
	return s.Prepare(ctx)
}

// Discharge takes a side out of a migration that has ended in a state. It leaves the store free for the next one,
// unless that would open a side which went back to before it was live, or leave one open with older fields.
func (w *Warden) Discharge(ctx context.Context, state *plan.State, p *plan.Plan, role side.Role) error {
	config := p.Config(role)
	config.Private = false // Retire takes the names back.
	config.NeverRan, config.CopySpent = state.LastJob == 0, state.CopySpent
	return w.with(ctx, config, func(s side.Side) error {
		if _, err := s.Fence(ctx, 0); errors.Is(err, side.ErrNotPrepared) {
			if _, err := w.endAgain(ctx, p, role, p.Past, false); err != nil {
				return err
			}
		}
		if err := s.Retire(ctx, role == state.Live); err != nil || !state.SourceLeft || s.As.TableFencer == nil {
			return err
		}
		// A source that was lost may come back from a backup with no fence of this migration, which leaves Retire nothing to close.
		open, err := s.As.TableFencer.StillOpen(ctx, p.ClosedAfter(state.Live))
		if err == nil && len(open) > 0 {
			_, err = w.term.Apply(ctx, migration.Reclosing{Migration: state.Migration})
		}
		return err
	})
}

// Reopen puts the live side back in the migration and opens it, calling mend on each shard first.
// Only the operator's recopy asks for this, and so accepts the side as it then was.
func (w *Warden) Reopen(ctx context.Context, now schedule.Situation, mend func() error) error {
	if _, err := now.Sides.Source.Fence(ctx, 0); errors.Is(err, side.ErrNotPrepared) {
		// Once the source is back in this migration, it can be in no earlier one.
		if err := w.closeMoved(ctx, now.Sides); err != nil {
			return err
		}
	}
	return duty.EachShard(ctx, now.Direction.Live, func(ctx context.Context, shard int) error {
		return w.readmit(ctx, now, now.State.Live, shard, mend)
	})
}

// Readmit puts a shard of the standby back in the migration, for a reset.
func (w *Warden) Readmit(ctx context.Context, now schedule.Situation, shard int) error {
	return w.readmit(ctx, now, now.State.Live.Other(), shard, func() error { return nil })
}

// readmit leaves a shard under the record's fence, with a log that can be read from now on.
func (w *Warden) readmit(ctx context.Context, now schedule.Situation, role side.Role, shard int, mend func() error) error {
	s, fence := now.Sides.Side(role), standing.Recorded(now.State, role)
	found, err := s.Standing(ctx, shard)
	unfinished := !found.Prepared() || found.Unfinished
	if err == nil && unfinished {
		err = w.Enlist(ctx, now.Sides, role)
	}
	if err == nil {
		err = mend()
	}
	if err == nil && (unfinished || found.Fence != fence) {
		_, err = s.MoveFence(ctx, shard, fence)
	}
	if err == nil {
		err = s.RenewLog(ctx, shard)
	}
	return err
}

// takeBack prepares a standby that a restore has left with no fence of the migration.
func (w *Warden) takeBack(ctx context.Context, sides *plan.Sides, role side.Role) error {
	prepare := w.takeBackSource
	if role == side.Target {
		prepare = w.takeBackTarget
	}
	if err := prepare(ctx, sides); err != nil {
		return fmt.Errorf("close the %s again: %w", role, err)
	}
	return nil
}

// takeBackSource succeeds even if the source's tables are older than the plan's. Only a
// side.TableFencer needs more than Prepare: applications reach no other source but through the gateways.
func (w *Warden) takeBackSource(ctx context.Context, sides *plan.Sides) error {
	if sides.Source.As.TableFencer == nil {
		return w.Enlist(ctx, sides, side.Source)
	}
	if err := w.closeMoved(ctx, sides); err != nil {
		return err
	}
	prepare := func(tables []*record.Table) error {
		config := sides.Config(side.Source)
		config.Tables = tables
		return w.with(ctx, config, func(source side.Side) error { return w.prepare(ctx, source, sides.Migration, side.Source) })
	}
	if len(sides.Tables) == 0 { // Describe would take that for all
		return prepare(nil)
	}
	tables, _, err := sides.Source.As.Catalog.Describe(ctx, record.Names(record.WithEmbedded(sides.Tables)))
	if err != nil {
		return err
	}
	if refusal := prepare(tables); refusal != nil {
		// One table that it refuses must not keep the others open. A closed side's keeper fences each by its name.
		w.term.Note(ctx, "close the source again", refusal)
		return prepare(nil)
	}
	return nil
}

// takeBackTarget, unlike Enlist, opens no earlier wave that a backup has closed, which only the operator may.
func (w *Warden) takeBackTarget(ctx context.Context, sides *plan.Sides) error {
	if _, err := w.endAgain(ctx, sides.Plan, side.Target, sides.Past, false); err != nil {
		return err
	}
	config := sides.Config(side.Target)
	config.Restored = true
	return w.with(ctx, config, func(target side.Side) error { return target.Prepare(ctx) })
}
