package leader

import (
	"context"
	"errors"
	"github.com/tidemark/tidemark/internal/base/knob"
	"maps"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/control/governor"
)

// Check implements api.Check.
func (l *Leader) Check(ctx context.Context, file spec.File) (api.CheckReport, error) {
	defer knob.Span("control/leader.Check")()
	state, err := l.term.Refresh(ctx)
	if err != nil {
		return api.CheckReport{}, err
	}
	report, _ := l.check(ctx, l.term.Open, file, state.State)
	return report, nil
}

// probingFirst returns an opener that probes a database as soon as it is first open, before the check disturbs it. Gateways with traffic need no probes.
func (l *Leader) probingFirst(outset *governor.Outset) side.Opener {
	var once sync.Once
	return func(ctx context.Context, config side.Config) (side.Side, error) {
		s, err := l.term.Open(ctx, config)
		if err == nil && s.As.Prober != nil && !l.governor.Serving() {
			once.Do(func() { outset.ProbedP99Seconds = governor.ProbeIfBusy(ctx, s.As.Prober) })
		}
		return s, err
	}
}

// check returns the plan that a file has as the next migration after that of a state.
func (l *Leader) check(ctx context.Context, opener side.Opener, file spec.File, state *plan.State) (api.CheckReport, plan.Plan) {
	workers, slots := l.term.Board.Workers()
	open := func(ctx context.Context, config side.Config) (side.Side, error) {
		config.Processes = len(workers) + len(l.Reporter.Nodes())
		return opener(ctx, config)
	}
	report, p := precheck.Inspect(ctx, open, file, precheck.Cluster{Slots: max(slots, 1), Busy: l.governor.Busy()})
	if report.OK() {
		problems, err := l.followWaves(ctx, &p, state)
		if err == nil {
			err = l.notePartial(ctx, &p)
		}
		report.Problems = append(report.Problems, problems...)
		if doubt, ok := errors.AsType[doubtError](err); ok {
			report.Problems = append(report.Problems, doubt.problem())
		} else if err != nil {
			report.Problems = append(report.Problems, side.Problem{Text: err.Error(), Fix: "try again"})
		}
	} else {
		for _, text := range slices.Sorted(maps.Values(l.Warden.Relapses(ctx))) {
			report.Problems = append(report.Problems, side.Problem{Text: text, Fix: "put its latest disks back, or have `tidemark accept-loss` end that migration there as it ended before: after a finish, that closes the source's tables"})
		}
	}
	if slots == 0 {
		report.Problems = append(report.Problems, side.Problem{Text: "no worker is running", Fix: "start one with `tidemark node worker`", Warning: true})
	}
	return report, p
}

// notePartial notes whether a plan leaves tables on the source.
func (l *Leader) notePartial(ctx context.Context, p *plan.Plan) error {
	if p.Partial = new(false); len(p.File.Tables)+len(p.File.ExcludeTables) == 0 {
		return nil
	}
	source, err := l.term.Open(ctx, p.Config(side.Source))
	if err != nil {
		return err
	}
	defer source.Close()
	*p.Partial, err = precheck.LeavesTables(ctx, source, p.File, p.MovedNames())
	return err
}
