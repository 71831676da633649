package leader

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tidemark/tidemark/internal/control/records"
	"github.com/tidemark/tidemark/internal/control/schedule"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/side"
)

const jobRetryPause = 200 * time.Millisecond

// undertaking names something that the state asks for: a job, or the work of
// the stage itself. A change of plan starts it again.
type undertaking struct {
	migration    string
	planRevision uint64
	stage        plan.Stage
	job          uint64
}

// drive keeps one goroutine on each undertaking until the state no longer has it.
// Every undertaking can be repeated from its beginning.
func (l *Leader) drive(ctx context.Context) {
	running := map[undertaking]context.CancelFunc{}
	for {
		state := l.term.Latest()
		wanted := l.undertakings(state.State)
		for key, cancel := range running {
			if wanted[key] == nil {
				cancel()
				delete(running, key)
			}
		}
		for key, work := range wanted {
			if running[key] == nil {
				workCtx, cancel := context.WithCancel(ctx)
				running[key] = cancel
				l.duties.Go(func() { l.persist(workCtx, string(phaseOf(state.State)), work) })
			}
		}
		// Workers hear of the new state from the board.
		l.duties.Go(func() { l.persist(ctx, "reach the sides", l.follow) })
		select {
		case <-state.Outdated:
		case <-ctx.Done():
			return
		}
	}
}

func (l *Leader) follow(ctx context.Context) error {
	_, err := l.situation(ctx)
	return err
}

func (l *Leader) undertakings(state *plan.State) map[undertaking]func(context.Context) error {
	key := undertaking{migration: state.Migration, planRevision: state.PlanRevision, stage: state.Stage}
	wanted := map[undertaking]func(context.Context) error{}
	switch {
	case state.Stage == plan.Starting:
		wanted[key] = l.prepare
	case state.Stage == plan.Ending:
		wanted[key] = func(ctx context.Context) error { return l.retire(ctx, state) }
	case state.Stage == plan.Ended:
		wanted[key] = l.term.ForgetDrift
	case state.Stage == plan.Running && state.Halt == "":
		wanted[key] = l.scrub
		for _, job := range state.Jobs {
			key.job = job.ID
			wanted[key] = func(ctx context.Context) error { return l.runJob(ctx, state.Migration, job) }
		}
	}
	return wanted
}

func (l *Leader) persist(ctx context.Context, what string, work func(context.Context) error) {
	for {
		err := work(ctx)
		if l.note(ctx, what, err); err == nil || retry.Sleep(ctx, jobRetryPause) != nil {
			return
		}
	}
}

func (l *Leader) runJob(ctx context.Context, migration string, job plan.Job) error {
	now, err := l.situation(ctx)
	if _, wanted := now.State.Job(job.ID); err != nil || !wanted || now.State.Migration != migration || now.State.Stage != plan.Running {
		return err
	}
	if now.State.Switch != nil {
		return errors.New("a switch is being finished")
	}
	slog.Info("a job begins", "job", job.ID, "kind", job.Kind)
	switch job.Kind {
	case plan.Reset, plan.Rewatch:
		err = l.reset(ctx, now, job)
	case plan.Copy:
		err = l.copy(ctx, now, job)
	case plan.Sweep:
		err = l.sweep(ctx, now, job)
	default:
		err = fmt.Errorf("a later release queued a job of kind %q", job.Kind)
	}
	if fault, ok := errors.AsType[*plan.Fault](err); ok {
		l.note(ctx, "handle a fault", l.handle(ctx, schedule.Fault{Fault: *fault, Generation: l.term.Latest().Generation, Job: job.ID}))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", job.Kind, err)
	}
	return nil
}

// complete removes a job, and queues the one that follows it, if any.
func (l *Leader) complete(ctx context.Context, now schedule.Situation, job plan.Job, next *plan.Job) error {
	if err := l.save(ctx); err != nil {
		return err
	}
	return l.change(ctx, now, func(e *records.Edit) error {
		if _, ok := e.Job(job.ID); !ok {
			return records.ErrNoChange
		}
		e.RemoveJobs(func(j plan.Job) bool { return j.ID == job.ID })
		if job.Kind == plan.Reset || job.Kind == plan.Rewatch {
			// These watches now start at the head, and have nothing to pass over.
			for _, shard := range job.Shards {
				e.LimitSkips(e.Live.Other(), side.Positions{shard: {}})
			}
		}
		if next != nil {
			e.AddJob(*next)
		}
		return nil
	})
}
