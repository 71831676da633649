package leader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/control/records"
	"github.com/tidemark/tidemark/internal/control/schedule"
	"github.com/tidemark/tidemark/internal/control/steward"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/side"
	"github.com/tidemark/tidemark/internal/switchover"
)

// patience is how long a switch waits for blockers that pass by themselves.
const patience = 5 * time.Second

// Switch implements api.Switch. Once begun, it does not depend on its caller.
func (l *Leader) Switch(ctx context.Context, request api.SwitchRequest) (api.SwitchReport, error) {
	if request.To != side.Source && request.To != side.Target {
		return api.SwitchReport{}, fmt.Errorf("there is no side %q", request.To)
	}
	if err := l.switching.Acquire(ctx); err != nil {
		return api.SwitchReport{}, err
	}
	defer l.board.Hush()()
	id := api.RequestID(ctx)
	l.catchUpWithSchema(ctx)
	now, err := l.awaitClearance(ctx, request)
	report := api.SwitchReport{Live: request.To, DryRun: request.DryRun}
	if state := l.term.Latest(); id != "" && state.Request == id {
		// An earlier leader committed this very request, and only it knew the pause.
		defer l.switching.Release()
		report.Attempt = state.Epoch
		return report, l.steward.CarryOut(ctx, func() {})
	}
	if err != nil || request.DryRun {
		l.switching.Release()
		return report, err
	}
	done := make(chan error, 1)
	errand := func(ctx context.Context) {
		defer l.switching.Release()
		done <- l.attempt(ctx, now, steward.Proposal{Request: id, By: request.By}, &report)
	}
	select {
	case l.errands <- errand:
		err = <-done
		return report, err
	case <-ctx.Done():
		l.switching.Release()
		return report, ctx.Err()
	}
}

// catchUpWithSchema acts at once on a change made a moment ago, so that the switch
// follows it or gives the way on. If this fails, awaitClearance still finds the change.
func (l *Leader) catchUpWithSchema(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if now, err := l.running(ctx); err == nil {
		l.note(ctx, "check the schema", l.inspectSchema(ctx, now))
	}
}

// awaitClearance returns a situation in which nothing stands in a switch's way, or
// refuses with the reasons. All of it happens before the pause.
func (l *Leader) awaitClearance(ctx context.Context, request api.SwitchRequest) (now schedule.Situation, err error) {
	refuse := func(reasons ...string) error {
		return &api.Refusal{Message: fmt.Sprintf("cannot switch to the %s", request.To), Reasons: reasons}
	}
	unblocked := func() (bool, error) {
		if now, err = l.running(ctx); err != nil {
			return true, err
		}
		if now.State.Live == request.To && now.State.Switch == nil {
			return true, refuse(fmt.Sprintf("the %s is already live", request.To))
		}
		lasting, passing := l.blockers(now.State, request.AllowCrossShard)
		if len(lasting)+len(passing) == 0 {
			return true, nil
		}
		err = refuse(append(lasting, passing...)...)
		return len(lasting) > 0, err
	}
	waitCtx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if failure := retry.Until(waitCtx, unblocked); failure != nil {
		return now, cmp.Or(err, failure)
	}
	checkCtx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	group, checkCtx := errgroup.WithContext(checkCtx)
	group.Go(func() error { return describeFailure("the way back cannot be used", l.rehearse(checkCtx, now)) })
	group.Go(func() error { return describeFailure("the live side may have lost data", l.witnessLive(checkCtx, now)) })
	group.Go(func() error { return describeFailure("the schema is not as planned", unchanged(checkCtx, now)) })
	group.Go(func() error {
		err := retry.Until(checkCtx, func() (bool, error) { return l.board.Hushed(), nil })
		if err == nil {
			err = l.awaitProof(checkCtx, now, request.To)
		}
		return describeFailure("the proof is not current", err)
	})
	if err := group.Wait(); err != nil {
		return now, refuse(err.Error())
	}
	if lasting, _ := l.blockers(now.State, request.AllowCrossShard); len(lasting) > 0 {
		return now, refuse(lasting...)
	}
	// The next leader lays out the other direction from what is saved.
	return now, l.save(ctx)
}

func describeFailure(what string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}

// attempt records an attempt, fences, decides and carries out.
func (l *Leader) attempt(ctx context.Context, now schedule.Situation, proposal steward.Proposal, report *api.SwitchReport) error {
	number := now.State.Attempt + 1
	attempt := steward.Attempt{Migration: now.State.Migration, Number: number}
	report.Attempt = number
	fenceCtx, cancel := context.WithTimeout(ctx, steward.FenceTime)
	defer cancel()
	err := l.change(fenceCtx, now, func(e *records.Edit) error {
		if e.Attempt != now.State.Attempt || e.Generation != now.State.Generation || len(e.Jobs) > 0 || !e.Working() {
			return errOvertaken
		}
		e.Attempt, e.Switch = number, &plan.Switch{Generation: e.Generation}
		return nil
	})
	if errors.Is(err, errOvertaken) {
		return err
	}
	started := time.Now()
	if err == nil {
		proposal.Noted, err = switchover.Attempt{
			Direction: now.Direction, Number: number, Generation: now.State.Generation,
			Inspect: func(ctx context.Context) error { return unchanged(ctx, now) },
		}.Fence(fenceCtx)
	}
	if err == nil {
		if now.State.Live == side.Target {
			proposal.Stale = withGeneratedColumns(now.Sides.Tables)
		}
		err = l.steward.Commit(fenceCtx, attempt, proposal)
	}
	if err != nil {
		// A commit whose answer was lost stands, and this changes nothing.
		if failure := l.steward.Abort(ctx, attempt, err); failure != nil {
			return fmt.Errorf("the outcome of the switch is not known; see `tidemark status`: %w", failure)
		}
	}
	var opened time.Time
	failure := l.steward.CarryOut(ctx, func() { opened = time.Now() })
	if err != nil && !attempt.Committed(l.term.Latest().State) {
		return &api.Refusal{Message: fmt.Sprintf("the switch was given up, and the %s stays live", now.State.Live), Reasons: []string{err.Error()}}
	}
	if opened.IsZero() && failure != nil {
		return fmt.Errorf("the switch is decided, and the cluster keeps trying to open the %s: %w", report.Live, failure)
	}
	report.PauseSeconds = cmp.Or(opened, time.Now()).Sub(started).Seconds()
	return nil
}
