package leader

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/numbers"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// keeping opens the source for some work on its sequences, if it has any. The keeper has no Target.
func (l *Leader) keeping(ctx context.Context, state *plan.State, p *plan.Plan, do func(numbers.Keeper) error) error {
	if state.Live != side.Target || p.File.Source.BuiltIn() || p.File.Target.BuiltIn() {
		return nil
	}
	source, err := l.term.Open(ctx, p.Config(side.Source))
	if err != nil {
		return err
	}
	defer source.Close()
	if source.As.Noter == nil {
		return nil
	}
	if sequences, err := source.As.Noter.LastNumbers(ctx); len(sequences) == 0 {
		return err
	}
	return do(l.keeper(state, source.As.Noter))
}

func (l *Leader) keeper(state *plan.State, source side.Drawer) numbers.Keeper {
	return numbers.Keeper{Migration: state.Migration, Epoch: state.Epoch, Source: source, Witness: l.term.NoteNumbers}
}

// withCounters gives a keeper its Target, for some work.
func (l *Leader) withCounters(ctx context.Context, p *plan.Plan, k numbers.Keeper, do func(numbers.Keeper, context.Context) error) error {
	target, err := l.term.Open(ctx, p.Config(side.Target))
	if err != nil {
		return err
	}
	defer target.Close()
	if target.As.Schemaless == nil {
		return nil
	}
	k.Target = target.As.Schemaless
	if err := do(k, ctx); err != nil {
		return fmt.Errorf("leave the sequences to the target's counters: %w", err)
	}
	return nil
}

// handOver leaves the sequences to the target's counters. It comes before the source is retired, which forgets the numbers that replay has brought.
// It reports whether the source has shown them.
func (l *Leader) handOver(ctx context.Context, state *plan.State, p *plan.Plan) (shown bool, _ error) {
	err := l.keeping(ctx, state, p, func(k numbers.Keeper) error {
		shown = true
		return l.withCounters(ctx, p, k, func(k numbers.Keeper, ctx context.Context) error {
			if state.SourceLeft { // An earlier try may have done without the source.
				return errors.Join(k.CloseAgain(ctx), k.HandOver(ctx))
			}
			return k.HandOver(ctx)
		})
	})
	return shown || err == nil, err
}

// handOverBriefly is for a finish that may leave the source behind. It returns what is left undone there.
// The counters go on without the source only if that does not answer.
func (l *Leader) handOverBriefly(ctx context.Context, state *plan.State, p *plan.Plan) (undone, _ error) {
	brief, cancel := context.WithTimeout(ctx, briefLook)
	defer cancel()
	shown, undone := l.handOver(brief, state, p)
	if shown {
		return undone, nil
	}
	return undone, l.withCounters(ctx, p, l.keeper(state, nil), numbers.Keeper.HandOver)
}

// nameSequences puts in a report what finish does with each sequence. It refuses if the application draws from one that cannot be handed over.
func (l *Leader) nameSequences(ctx context.Context, now schedule.Situation, report *api.FinishReport) error {
	source, target := now.Sides.Source.As.Noter, now.Sides.Target.As.Schemaless
	if source == nil || target == nil {
		return nil
	}
	k := l.keeper(now.State, source)
	k.Target = target
	fates, err := k.Fates(ctx)
	if err != nil {
		return err
	}
	name(fates, report)
	var shared, grants []string
	for _, f := range fates {
		switch {
		case f.Goes || !f.Needed:
		case f.Grant != "":
			grants = append(grants, fmt.Sprintf("%s (fix: %s)", f.Sequence, f.Grant))
		default:
			shared = append(shared, fmt.Sprintf("%s also numbers %s", f.Sequence, f.SharedWith))
		}
	}
	if grants != nil {
		return &api.Refusal{Message: "cannot finish while the application draws from a sequence that the migration's user may not close", Reasons: grants}
	} else if shared != nil {
		return &api.Refusal{Message: "cannot finish while the application draws from a sequence that a table outside the migration may share; " +
			"give that table a sequence of its own, in a range that the other will not reach, or if only migrated tables use it, make it OWNED BY one of their columns", Reasons: shared}
	}
	return nil
}

func name(fates []numbers.Fate, report *api.FinishReport) {
	for _, f := range fates {
		if !f.Goes {
			report.OpenSequences = append(report.OpenSequences, f.Sequence)
		} else if !f.Cycles {
			report.ClosedSequences = append(report.ClosedSequences, f.Sequence)
		}
	}
	slices.Sort(report.OpenSequences)
	slices.Sort(report.ClosedSequences)
}

// finishSequences is for a finish that is repeated. It hands over those that a gateway has drawn from since, unless it is only a try.
func (l *Leader) finishSequences(ctx context.Context, state *plan.State, try bool, report *api.FinishReport) error {
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	p, err := l.term.Plan(ctx)
	if err != nil || p.Migration != state.Migration {
		return err
	}
	return l.keeping(ctx, state, p, func(k numbers.Keeper) error {
		return l.withCounters(ctx, p, k, func(k numbers.Keeper, ctx context.Context) error {
			fates, err := k.Fates(ctx)
			if name(fates, report); err != nil || try {
				return err
			}
			return k.HandOver(ctx)
		})
	})
}
