package leader

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/numbers"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// handOverCounters leaves the sequences to the target's counters. It comes before the source is retired, which forgets the numbers that replay has brought.
func (l *Leader) handOverCounters(ctx context.Context, state *plan.State, p *plan.Plan) error {
	if p.File.Source.BuiltIn() || p.File.Target.BuiltIn() {
		return nil
	}
	if !state.SourceLeft {
		return l.handOver(ctx, state, p, true)
	}
	brief, cancel := context.WithTimeout(ctx, briefLook)
	defer cancel()
	if l.handOver(brief, state, p, true) == nil {
		return nil
	}
	return l.handOver(ctx, state, p, false)
}

// closeLeftSequences is for a source that has come back after a finish without it.
func (l *Leader) closeLeftSequences(ctx context.Context, state *plan.State, p *plan.Plan) {
	if state.Live != side.Target || p.File.Source.BuiltIn() || p.File.Target.BuiltIn() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, endTimeout)
	defer cancel()
	if err := l.handOver(ctx, state, p, true); err != nil {
		slog.Warn("could not close the source's sequences", "error", err)
	}
}

// refuseSharedSequences keeps finish from ending the numbers that the application draws. A counter that went on would give those of a table that stays.
func refuseSharedSequences(ctx context.Context, now schedule.Situation) error {
	source, target := now.Sides.Source.As.Noter, now.Sides.Target.As.Schemaless
	if source == nil || target == nil {
		return nil
	}
	needed, err := numbers.Keeper{Migration: now.State.Migration, Epoch: now.State.Epoch, Source: source, Target: target}.Needed(ctx)
	if len(needed) == 0 {
		return err
	}
	refusal := &api.Refusal{Message: "cannot finish while the application draws from a sequence that a table outside the migration may share; " +
		"give that table a sequence of its own, in a range that the other will not reach, or if only migrated tables use it, make it OWNED BY one of their columns"}
	for _, c := range needed {
		refusal.Reasons = append(refusal.Reasons, fmt.Sprintf("%s also numbers %s", c.Sequence, c.SharedWith))
	}
	return refusal
}

func (l *Leader) handOver(ctx context.Context, state *plan.State, p *plan.Plan, withSource bool) error {
	keeper := numbers.Keeper{Migration: state.Migration, Epoch: state.Epoch, Witness: l.term.NoteNumbers}
	if withSource {
		source, err := l.term.Open(ctx, p.Config(side.Source))
		if err != nil {
			return err
		}
		defer source.Close()
		if source.As.Noter == nil {
			return nil
		}
		// With no sequence, the source does not wait for the target.
		if sequences, err := source.As.Noter.LastNumbers(ctx); len(sequences) == 0 {
			return err
		}
		keeper.Source = source.As.Noter
	}
	target, err := l.term.Open(ctx, p.Config(side.Target))
	if err != nil {
		return err
	}
	defer target.Close()
	if target.As.Schemaless == nil {
		return nil
	}
	keeper.Target = target.As.Schemaless
	if err := keeper.HandOver(ctx); err != nil {
		return fmt.Errorf("leave the sequences to the target's counters: %w", err)
	}
	return nil
}
