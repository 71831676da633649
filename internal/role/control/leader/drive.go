package leader

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/role/control/duty"
)

// work names something that the state asks for: a job, or the work of
// the stage itself. A change of plan starts it again.
type work struct {
	migration    string
	planRevision uint64
	stage        plan.Stage
	job, attempt uint64
	standbyLeft  bool
	past, rescue bool
}

// drive keeps one goroutine on each piece of work until the state no longer has it.
// Each can be repeated from its beginning.
func (l *Leader) drive(ctx context.Context) {
	running := map[work]context.CancelFunc{}
	for {
		state := l.term.Latest()
		wanted := l.workOf(state.State)
		for key, cancel := range running {
			if _, ok := wanted[key]; !ok {
				cancel()
				delete(running, key)
			}
		}
		for key, r := range wanted {
			if running[key] == nil {
				workCtx, cancel := context.WithCancel(ctx)
				running[key] = cancel
				l.term.Go(func() { l.term.Persist(workCtx, r.name, r.do) })
			}
		}
		select {
		case <-state.Outdated:
		case <-ctx.Done():
			return
		}
	}
}

// routine is how a piece of work is done, and what the operator calls it.
type routine struct {
	name string
	do   func(context.Context, *duty.Steps) error
}

// oneStep makes a routine of work that has nothing to say about its steps.
func oneStep(name string, do func(context.Context) error) routine {
	return routine{name, func(ctx context.Context, _ *duty.Steps) error { return do(ctx) }}
}

// tablePatience is what each table adds to the time that a start or an end may take. A sharded MongoDB needs up to a third of it.
const tablePatience = 500 * time.Millisecond

// afterTransactions makes a routine of work that needs each table to itself for a moment.
func (l *Leader) afterTransactions(name string, do func(context.Context) error) routine {
	return routine{name, func(ctx context.Context, steps *duty.Steps) error {
		p, err := l.term.Plan(ctx)
		if err != nil {
			return err
		}
		steps.BeginLong("it takes a moment for each table, and waits for the databases' open transactions, prepared ones too; if one is old, commit or end it, and it goes on by itself",
			retry.Patience+time.Duration(len(p.Tables))*tablePatience)
		return do(ctx)
	}}
}

// follow has the board, and through it the workers, hear of each new state.
func (l *Leader) follow(ctx context.Context) {
	for {
		state := l.term.Latest()
		_ = retry.Steady.Until(ctx, func() (bool, error) {
			_, err := l.term.Situation(ctx)
			l.term.Keep(ctx, "open the sides", err)
			return err == nil, nil
		})
		select {
		case <-state.Outdated:
		case <-ctx.Done():
			return
		}
	}
}

func (l *Leader) workOf(state *plan.State) map[work]routine {
	key := work{migration: state.Migration, planRevision: state.PlanRevision, stage: state.Stage, standbyLeft: state.StandbyLeft()}
	wanted := map[work]routine{}
	switch {
	case state.Stage == plan.Starting:
		wanted[key] = l.afterTransactions("the start", l.prepare)
	case state.Stage == plan.Ending:
		wanted[key] = l.afterTransactions("the cleaning up", func(ctx context.Context) error { return l.retire(ctx, state) })
	case state.Stage == plan.Ended:
		wanted[key] = routine{"what follows the end", func(ctx context.Context, steps *duty.Steps) error {
			if state.StandbyLeft() {
				steps.Delegate()
			}
			return l.afterEnd(ctx, state)
		}}
	case state.Stage == plan.Running && state.Halt == nil:
		wanted[key] = routine{"the scrub", l.Guard.Scrub}
		for _, job := range state.Jobs {
			key.job = job.ID
			wanted[key] = routine{job.Name(), func(ctx context.Context, steps *duty.Steps) error {
				return l.jobs.Run(ctx, state.Migration, job, steps)
			}}
		}
	}
	if state.Stage == plan.Ended || state.Stage == plan.Running && !state.Halt.Is(plan.RecordBehind) {
		wanted[work{migration: state.Migration, stage: state.Stage, past: true}] = routine{"reading the earlier migrations", l.findPast}
	}
	if state.Rescue.LeftTarget() && state.Switch == nil {
		wanted[work{migration: state.Migration, attempt: state.Attempt, rescue: true}] = routine{"taking the target back", l.Stranded.TakeBack}
	}
	if state.Switch != nil && state.Switch.Decision != plan.Undecided {
		wanted[work{migration: state.Migration, attempt: state.Attempt}] = oneStep("the switch", l.Switcher.SeeThrough)
	}
	return wanted
}
