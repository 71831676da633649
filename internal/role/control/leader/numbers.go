package leader

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/numbers"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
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

func (l *Leader) handOver(ctx context.Context, state *plan.State, p *plan.Plan, withSource bool) error {
	keeper := numbers.Keeper{Migration: state.Migration, Epoch: state.Epoch}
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
