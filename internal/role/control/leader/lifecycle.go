package leader

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/governor"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/records"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	migrationIDLength = 12
	// prepareTries is how often a start tries to prepare the sides before it gives up.
	prepareTries = 3
	// endTimeout is how long finish and abort wait. The leader goes on trying.
	endTimeout = time.Minute
)

var (
	preparePace  = retry.Pace{First: 1500 * time.Millisecond, Longest: 2 * time.Second}
	leftSidePace = retry.Pace{First: time.Second, Longest: 10 * time.Second}
)

// Start implements api.Start.
func (l *Leader) Start(ctx context.Context, file spec.File) (api.CheckReport, error) {
	request := api.RequestID(ctx)
	state, err := l.term.Refresh(ctx)
	if err != nil {
		return api.CheckReport{}, err
	}
	report := api.CheckReport{Problems: []side.Problem{}}
	if request == "" || state.Request != request {
		if err := migration.RefuseSecond(state.State); err != nil {
			return report, err
		}
		p, outset := &plan.Plan{}, governor.Outset{}
		if report, *p = l.check(ctx, l.probingFirst(&outset), file, state.State); !report.OK() {
			return report, nil
		}
		p.Migration, p.Revision = strings.ToLower(rand.Text()[:migrationIDLength]), 1
		if state, err = l.term.Apply(ctx, migration.Started{Plan: p, After: state.Migration, Request: request, At: time.Now()}); err != nil {
			return report, err
		}
		if file.MaxBytesPerSecond == 0 { // A cap is in the estimate, and may be lifted.
			outset.ForetoldSeconds = report.Seconds
		}
		l.governor.Begin(outset)
	}
	state, err = l.awaitStage(ctx, state, plan.Starting)
	if err == nil && state.Stage != plan.Running {
		_ = l.awaitEnd(ctx, state)
		err = fmt.Errorf("the migration did not start: %s", state.Halt)
	}
	return report, err
}

// awaitStage waits until a migration has left a stage.
func (l *Leader) awaitStage(ctx context.Context, state records.Snapshot, stage plan.Stage) (records.Snapshot, error) {
	for id := state.Migration; state.Stage == stage && state.Migration == id; state = l.term.Latest() {
		select {
		case <-state.Outdated:
		case <-ctx.Done():
			return state, ctx.Err()
		}
	}
	return state, nil
}

func (l *Leader) awaitEnd(ctx context.Context, state records.Snapshot) error {
	ctx, cancel := context.WithTimeout(ctx, endTimeout)
	defer cancel()
	if _, err := l.awaitStage(ctx, state, plan.Ending); err != nil {
		return &api.Refusal{Message: "the databases are not yet cleaned up; the cluster keeps trying", Reasons: l.term.Notices.Failures()}
	}
	return nil
}

// prepare takes both sides into the migration, or ends it if they refuse.
func (l *Leader) prepare(ctx context.Context) error {
	prepared := migration.Prepared{Migration: l.term.Latest().Migration}
	prepared.Failure = preparePace.Times(ctx, prepareTries, func() (err error) {
		prepared.TargetHeads, err = l.prepareSides(ctx)
		return err
	})
	if ctx.Err() != nil {
		return cmp.Or(prepared.Failure, ctx.Err())
	}
	_, err := l.term.Apply(ctx, prepared)
	return err
}

// prepareSides returns the target's positions, after which any write there that is not Tidemark's is foreign.
func (l *Leader) prepareSides(ctx context.Context) (side.Positions, error) {
	if err := l.preparing.Acquire(ctx); err != nil {
		return nil, err
	}
	defer l.preparing.Release()
	now, err := l.term.Situation(ctx)
	if err != nil || now.State.Stage != plan.Starting {
		return nil, err
	}
	if err := duty.OnBothSides(func(role side.Role) error { return l.Warden.Enlist(ctx, now.Sides, role) }); err != nil {
		return nil, err
	}
	return duty.Heads(ctx, now.Sides.Target)
}

// Abort implements api.Abort.
func (l *Leader) Abort(ctx context.Context, request api.AbortRequest) (api.AbortReport, error) {
	if err := l.Warden.InspectRecord(ctx); err != nil {
		return api.AbortReport{}, err
	}
	if err := l.Warden.RefuseStranding(ctx); err != nil {
		return api.AbortReport{}, err
	}
	fate, err := l.Schema.SpendCopy(ctx, request, func(ctx context.Context, now schedule.Situation) error {
		ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
		defer cancel()
		return (&lastChecks{Leader: l}).searchStandbyLog(ctx, now)
	})
	if err != nil {
		return api.AbortReport{}, err
	}
	aborted := migration.Aborted{LeaveTarget: request.WithoutTarget, CopySpent: fate.Spent}
	if request.WithoutTarget {
		aborted.Opened = l.Warden.OpenedAttempt(ctx)
	}
	err = l.end(ctx, aborted)
	return api.AbortReport{TargetLeft: l.term.Latest().TargetLeft, CopyKept: fate.Doubt}, err
}

func (l *Leader) end(ctx context.Context, event migration.Event) error {
	state, err := l.term.Apply(ctx, event)
	if err != nil {
		return err
	}
	return l.awaitEnd(ctx, state)
}

// retire takes each side out of the migration, even if the other cannot be reached.
func (l *Leader) retire(ctx context.Context, state *plan.State) error {
	if err := l.preparing.Acquire(ctx); err != nil {
		return err
	}
	defer l.preparing.Release()
	p, err := l.term.Plan(ctx)
	if err != nil || p.Migration != state.Migration {
		return err
	}
	retired := migration.Retired{Migration: state.Migration}
	err = duty.OnBothSides(func(role side.Role) error {
		var undone, err error
		if role == side.Source && state.SourceLeft {
			undone, err = l.handOverBriefly(ctx, state, p)
		} else if role == side.Source {
			_, err = l.handOver(ctx, state, p)
		}
		if err != nil {
			return err
		}
		if role != state.Live && state.StandbyLeft() {
			brief, cancel := context.WithTimeout(ctx, briefLook)
			defer cancel()
			retired.StandbyFailure = cmp.Or(l.Warden.Discharge(brief, state, p, role), undone)
			return nil
		}
		return l.Warden.Discharge(ctx, state, p, role)
	})
	if err == nil {
		_, err = l.term.Apply(ctx, retired)
	}
	return err
}

// afterEnd removes the drift, and cleans up a side that the end has left, if that ever comes back.
func (l *Leader) afterEnd(ctx context.Context, state *plan.State) error {
	if err := l.term.ForgetDrift(ctx); err != nil || !state.StandbyLeft() {
		return err
	}
	p, err := l.term.Plan(ctx)
	if err != nil || p.Migration != state.Migration {
		return err
	}
	err = leftSidePace.Until(ctx, func() (bool, error) {
		handing, cancel := context.WithTimeout(ctx, endTimeout)
		defer cancel()
		_, undone := l.handOver(handing, state, p)
		return l.Warden.Discharge(ctx, state, p, state.Live.Other()) == nil && undone == nil, nil
	})
	if err == nil {
		_, err = l.term.Apply(ctx, migration.Retired{Migration: state.Migration})
	}
	return err
}

// Adjust implements api.Adjust.
func (l *Leader) Adjust(ctx context.Context, adjustment api.Adjustment) (api.Nothing, error) {
	_, err := l.term.Apply(ctx, migration.Adjusted{Adjustment: adjustment, At: time.Now()})
	if paused := adjustment.Paused; err == nil && paused != nil && !*paused {
		l.term.Progress.Restart()
	}
	return api.Nothing{}, err
}
