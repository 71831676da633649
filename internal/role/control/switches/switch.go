// Package switches runs cutover and rollback. The leader's Switcher clears a
// switch and makes the attempt, whose steps are package switchover's. Every
// control node's Finisher stands ready to end an attempt that has lost its leader.
package switches

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/private"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/switchover"
	"github.com/tidemark/tidemark/internal/role/control/drift"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/integrity"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/rehearsal"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/schema"
	"github.com/tidemark/tidemark/internal/role/control/status"
)

// Switcher makes one attempt at a time.
type Switcher struct {
	term      *duty.Term
	finisher  Finisher
	drift     *drift.Keeper
	guard     *integrity.Guard
	schema    *schema.Follower
	rehearser *rehearsal.Rehearser
	status    *status.Reporter

	switching chansync.Lock
	// attempts are run under the term's context, so that they outlive their callers.
	attempts chan func(context.Context)
}

// New returns a term's switcher.
func New(term *duty.Term, finisher Finisher, keeper *drift.Keeper, guard *integrity.Guard, tables *schema.Follower, rehearser *rehearsal.Rehearser, reporter *status.Reporter) *Switcher {
	return &Switcher{
		term: term, finisher: finisher, drift: keeper, guard: guard, schema: tables, rehearser: rehearser, status: reporter,
		switching: chansync.NewLock(), attempts: make(chan func(context.Context)),
	}
}

// Start ends any attempt that an earlier leader left, and then runs this one's.
func (s *Switcher) Start(ctx context.Context) {
	if state := s.term.Latest(); state.Switch != nil {
		s.term.Go(func() {
			s.term.Note(ctx, "finish the switch", s.finisher.Finish(ctx, migration.AttemptOf(state.State), errors.New("its control node was lost")))
		})
	}
	s.term.Go(func() {
		for {
			select {
			case attempt := <-s.attempts:
				attempt(ctx)
			case <-ctx.Done():
				return
			}
		}
	})
}

// Switch implements api.Switch. Once begun, it does not depend on its caller.
func (s *Switcher) Switch(ctx context.Context, request api.SwitchRequest) (api.SwitchReport, error) {
	if request.To != side.Source && request.To != side.Target {
		return api.SwitchReport{}, fmt.Errorf("there is no side %q", request.To)
	}
	if err := s.switching.Acquire(ctx); err != nil {
		return api.SwitchReport{}, err
	}
	defer s.switching.Release()
	defer s.term.Board.Hush()()
	id := api.RequestID(ctx)
	_ = s.schema.CatchUp(ctx) // If this fails, awaitClearance still finds the change.
	tables := new(schema.Guard)
	now, err := s.awaitClearance(ctx, request, tables)
	if err == nil && !request.DryRun && now.Direction.Standby.As.Recounter != nil {
		var advanced bool
		if advanced, err = now.Direction.Standby.As.Recounter.Advance(ctx); advanced && err == nil { // it may have taken a while
			now, err = s.awaitClearance(ctx, request, tables)
		}
	}
	report := api.SwitchReport{Live: request.To, DryRun: request.DryRun}
	if state := s.term.Latest(); id != "" && state.Request == id {
		// An earlier leader committed this very request.
		err := s.finisher.CarryOut(ctx, func() {})
		report.Attempt, report.PauseSeconds = state.Epoch, s.term.Latest().Pause.Length.Seconds()
		return report, err
	}
	if err != nil || request.DryRun {
		return report, err
	}
	if err = s.run(ctx, now, order{tables: tables, request: id, by: request.By}, &report); err == nil && request.To == side.Source {
		// Tables that could not join while the target was live do so now, before anybody is told that all is ready.
		s.term.Note(ctx, "check the schema", s.schema.CatchUp(ctx))
	} else if err == nil {
		keepFence(ctx, now.Sides.Target)
	}
	return report, err
}

// order is what an attempt is to do, and for whom.
type order struct {
	tables      *schema.Guard
	request, by string
	// leaving and yielded are those of migration.SwitchFenced.
	leaving *migration.Revised
	yielded []string
}

// inspect has the checks that are made in the pause.
func (o order) inspect(ctx context.Context, now schedule.Situation) error {
	if err := o.tables.Check(ctx, now); err != nil || o.leaving == nil {
		return err
	}
	if err := now.Sides.Target.As.Yielder.CanYield(ctx, o.yielded); err != nil {
		return err
	}
	return now.Sides.Source.As.Releaser.CanRelease(ctx, o.leaving.Exclude)
}

// granted reports whether an attempt was decided as ordered.
func (o order) granted(attempt migration.Attempt, state *plan.State) bool {
	return attempt.Committed(state) || o.leaving != nil && o.leaving.Plan.Matches(state)
}

// run makes an attempt that has been cleared.
func (s *Switcher) run(ctx context.Context, now schedule.Situation, o order, report *api.SwitchReport) (err error) {
	var lookout side.Lookout
	if live := now.Direction.Live.As.Porous; live != nil {
		if lookout, err = postLookout(ctx, live, now.State.Live.Other()); err != nil {
			return err
		}
		defer lookout.Close()
	}
	done := make(chan error)
	select {
	case s.attempts <- func(ctx context.Context) { done <- s.attempt(ctx, now, o, lookout, report) }:
		return <-done
	case <-ctx.Done():
		return ctx.Err()
	}
}

// keepFence does for a side that has just opened what the leader's next look would, before the operator is told that it is live.
func keepFence(ctx context.Context, opened side.Side) {
	ctx, cancel := context.WithTimeout(ctx, fenceTime)
	defer cancel()
	if keeper := opened.As.Keeper; keeper != nil {
		_ = keeper.KeepFence(ctx) // That look tries again.
	}
}

// SeeThrough joins in carrying out a decided attempt that is taking long, so
// that the leader learns what holds it up.
func (s *Switcher) SeeThrough(ctx context.Context) error {
	if err := retry.Sleep(ctx, abortAfter); err != nil {
		return err
	}
	return s.finisher.CarryOut(ctx, func() {})
}

// attempt records an attempt, fences, decides and carries out.
func (s *Switcher) attempt(ctx context.Context, now schedule.Situation, o order, lookout side.Lookout, report *api.SwitchReport) error {
	attempt := migration.Attempt{Migration: now.State.Migration, Number: now.State.Attempt + 1}
	report.Attempt = attempt.Number
	fenceCtx, cancel := context.WithTimeout(ctx, fenceTime)
	defer cancel()
	err := s.term.Decide(fenceCtx, now, migration.SwitchBegun{Number: attempt.Number, Generation: now.State.Generation, Request: o.request, At: time.Now()})
	if errors.Is(err, migration.ErrOvertaken) {
		return err
	}
	started := time.Now()
	steps := &stopwatch{last: started}
	defer func() { slog.Info("an attempt to switch has ended", steps.laps...) }()
	fenced := migration.SwitchFenced{Attempt: attempt, By: o.by, Leaving: o.leaving, Yielded: o.yielded}
	if err == nil {
		fenced.Frozen, fenced.Noted, err = switchover.Attempt{
			Direction: now.Direction, Number: attempt.Number, Generation: now.State.Generation,
			Inspect: func(ctx context.Context) error { return o.inspect(ctx, now) }, Lookout: lookout, Passed: steps.lap,
		}.Fence(fenceCtx)
	}
	if err == nil {
		if now.State.Live == side.Target {
			fenced.Stale = generatedColumns(now.Sides.Tables)
		}
		_, err = s.finisher.Records.Apply(fenceCtx, fenced)
	}
	if err != nil {
		// A commit whose answer was lost stands, and this changes nothing.
		if _, failure := s.finisher.Records.Apply(ctx, migration.SwitchGivenUp{Attempt: attempt, Why: errors.New(private.Withhold(err))}); failure != nil {
			return fmt.Errorf("the outcome of the switch is not known; see `tidemark status`: %w", failure)
		}
	}
	steps.lap("decide")
	var opened time.Time
	failure := s.finisher.CarryOut(ctx, func() { steps.lap("open"); opened = time.Now() })
	if err != nil && !o.granted(attempt, s.term.Latest().State) {
		return &api.Refusal{Message: fmt.Sprintf("the switch was given up, and the %s stays live", now.State.Live), Reasons: []string{err.Error()}}
	}
	if opened.IsZero() && failure != nil {
		return fmt.Errorf("the switch is decided, and the cluster keeps trying to open the %s: %w", report.Live, failure)
	}
	pause := cmp.Or(opened, time.Now()).Sub(started)
	if earlier := now.State.Pause; o.request != "" && earlier.Request == o.request {
		// The request's first attempt lost its leader, and held writes until it was given up.
		pause += earlier.Length
	}
	report.PauseSeconds = pause.Seconds()
	return nil
}

// generatedColumns returns, by table, the columns that the source computes.
func generatedColumns(tables []*record.Table) map[string]plan.Columns {
	generated := map[string]plan.Columns{}
	for _, t := range tables {
		var names []string
		for _, c := range t.Columns {
			if c.Generated {
				names = append(names, c.Name)
			}
		}
		if names != nil {
			generated[t.Name] = plan.ColumnsOf(names...)
		}
	}
	return generated
}

// stopwatch times the steps of a pause, for the log.
type stopwatch struct {
	last time.Time
	laps []any
}

func (s *stopwatch) lap(step string) {
	s.laps, s.last = append(s.laps, step, time.Since(s.last).Round(100*time.Microsecond).String()), time.Now()
}
