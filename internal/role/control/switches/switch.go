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
	"math"
	"strings"
	"sync"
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
	"github.com/tidemark/tidemark/internal/role/control/stranded"
	"github.com/tidemark/tidemark/internal/role/control/warden"
)

// Switcher makes one attempt at a time.
type Switcher struct {
	term      *duty.Term
	finisher  Finisher
	drift     *drift.Keeper
	guard     *integrity.Guard
	warden    *warden.Warden
	schema    *schema.Follower
	rehearser *rehearsal.Rehearser
	status    *status.Reporter

	valve valve
	// onSource has each gateway's latest api.Traffic.OnSource, by its name.
	onSource  sync.Map
	switching chansync.Lock
	// attempts are run under the term's context, so that they outlive their callers.
	attempts chan func(context.Context)
}

// New returns a term's switcher.
func New(term *duty.Term, finisher Finisher, keeper *drift.Keeper, guard *integrity.Guard, sides *warden.Warden, tables *schema.Follower, rehearser *rehearsal.Rehearser, reporter *status.Reporter) *Switcher {
	return &Switcher{
		term: term, finisher: finisher, drift: keeper, guard: guard, warden: sides, schema: tables, rehearser: rehearser, status: reporter,
		switching: chansync.NewLock(), attempts: make(chan func(context.Context)), valve: valve{demands: map[string]demand{}},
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
	if err := request.Validate(); err != nil {
		return api.SwitchReport{}, err
	}
	if err := s.switching.Acquire(ctx); err != nil {
		return api.SwitchReport{}, err
	}
	defer s.switching.Release()
	defer s.term.Board.Hush()()
	defer s.valve.set(0)
	defer s.keepEndingAlterations(ctx, request)()
	ctx = under(ctx, request)
	o, report := order{SwitchRequest: request, id: api.RequestID(ctx)}, api.SwitchReport{Live: request.To, DryRun: request.DryRun}
	if request.WithoutTarget {
		err := s.rescue(ctx, request, &report)
		return report, err
	} else if err := migration.RefuseDuringRescue(s.term.Latest().State, "switch"); err != nil {
		return report, s.noteRefusal(ctx, request, err)
	}
	_ = s.schema.CatchUp(ctx) // If this fails, awaitClearance still finds the change.
	if err := s.refuseAlterations(ctx, request); err != nil {
		return report, s.noteRefusal(ctx, request, err)
	}
	o.tables = new(schema.Guard)
	now, err := s.awaitClearance(ctx, o, &report)
	if err == nil && !request.DryRun && now.Direction.Standby.As.Noter != nil {
		var advanced bool
		if advanced, err = advanceSequences(ctx, now); advanced && err == nil { // it may have taken a while
			now, err = s.awaitClearance(ctx, o, &report)
		}
	}
	if state := s.term.Latest(); o.id != "" && state.Request == o.id {
		// An earlier leader committed this very request.
		err := s.finisher.CarryOut(ctx, func() {})
		report.Attempt, report.PauseSeconds = state.Epoch, s.term.Latest().Pause.Length.Seconds()
		return report, err
	}
	if err != nil {
		return report, s.noteRefusal(ctx, request, err)
	}
	report.Warnings = s.status.Warnings(now.State, request.Waivers)
	if lag := s.term.Board.Replication().Lag; request.DryRun {
		if lag > status.MaxLag {
			report.Warnings = append(report.Warnings, fmt.Sprintf("lag is %.1f s, and a dry run cannot tell how soon replay would catch up", lag.Seconds()))
		}
		return report, nil
	}
	if err = s.pause(ctx, now, o, &report); err == nil && request.To == side.Source {
		// Tables that could not join while the target was live do so now, before anybody is told that all is ready.
		s.term.Note(ctx, "check the schema", s.schema.CatchUp(ctx))
	} else if err == nil {
		report.Warnings = append(report.Warnings, keepFence(ctx, now.Sides.Target)...)
		setCounters(ctx, now.Sides, s.term.Latest().State)
	}
	return report, err
}

// under returns the context in which the sides hear of a request's options.
func under(ctx context.Context, request api.SwitchRequest) context.Context {
	return side.WithOvertime(side.WithoutRouters(ctx, request.WithoutRouters), overtime(request))
}

// order is what an attempt is to do, and for whom.
type order struct {
	api.SwitchRequest
	// id is the request's, if it has one.
	id     string
	tables *schema.Guard
	// leavers, if there are any, are the only tables that go back. leaving and yielded are then those of migration.SwitchFenced.
	leavers []string
	leaving *migration.Revised
	yielded []string
}

// rollsBack reports whether the source is to serve every table. Any other attempt waits for the proof, and accepts nothing.
func (o order) rollsBack() bool { return o.To == side.Source && o.leavers == nil }

// inspect has the checks that are made in the pause.
func (o order) inspect(ctx context.Context, now schedule.Situation) error {
	if err := o.tables.Check(ctx, now); err != nil || o.leaving == nil {
		return err
	}
	if err := now.Sides.Target.As.Yielder.CanYield(ctx, o.yielded); err != nil {
		return err
	}
	return now.Sides.Source.As.TableFencer.CanRelease(ctx, o.leavers)
}

// granted reports whether an attempt was decided as ordered.
func (o order) granted(attempt migration.Attempt, state *plan.State) bool {
	return attempt.Committed(state) || o.leaving != nil && o.leaving.Plan.Matches(state)
}

// pause makes an attempt that has been cleared.
func (s *Switcher) pause(ctx context.Context, now schedule.Situation, o order, report *api.SwitchReport) (err error) {
	var lookout side.Lookout
	if live := now.Direction.Live.As.Readier; live != nil {
		if lookout, err = postLookout(ctx, live, o.SwitchRequest); err != nil && o.leavers == nil {
			return s.noteRefusal(ctx, o.SwitchRequest, err)
		} else if err != nil {
			return err
		}
	}
	if lookout != nil {
		defer lookout.Close()
	}
	return s.detach(ctx, func(ctx context.Context) error { return s.attempt(ctx, now, o, lookout, report) })
}

// detach runs an attempt under the term's context, unless ctx ends before it has begun.
func (s *Switcher) detach(ctx context.Context, attempt func(context.Context) error) error {
	done := make(chan error)
	select {
	case s.attempts <- func(ctx context.Context) { done <- attempt(ctx) }:
		return <-done
	case <-ctx.Done():
		return ctx.Err()
	}
}

// noteRefusal returns a refusal with any outage first, and puts it in the history.
// It notes the first clause of each reason, since the rest may name a user's keys.
func (s *Switcher) noteRefusal(ctx context.Context, request api.SwitchRequest, err error) error {
	refused, ok := errors.AsType[*api.Refusal](err)
	if !ok {
		return err
	} else if !request.WithoutTarget {
		refused.Reasons = append(s.status.Outage(s.term.Latest().State), refused.Reasons...)
	}
	if request.DryRun {
		return err
	}
	var clauses []string
	for _, reason := range refused.Reasons {
		clauses = append(clauses, reason[:strings.IndexAny(reason+";", ":;")])
	}
	text := fmt.Sprintf("refused to switch to the %s: %s", request.To, strings.Join(clauses, "; "))
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, failure := s.term.Apply(ctx, migration.Noted{By: request.By, Text: text})
	s.term.Note(ctx, "record a refused switch", failure)
	return err
}

// keepTime is how long a cutover's answer waits for keepFence.
const keepTime = 15 * time.Second

// keepFence does for a side that has just opened what the leader's next look would, before the operator is told that it is live.
// Until then a revoke there may be lost.
func keepFence(ctx context.Context, opened side.Side) (warnings []string) {
	keeper := opened.As.Keeper
	if keeper == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, keepTime)
	defer cancel()
	err := retry.Pace{First: 10 * time.Millisecond, Longest: time.Second}.Until(ctx, func() (bool, error) {
		err := keeper.KeepFence(ctx)
		return err == nil, err
	})
	if err != nil {
		return []string{fmt.Sprintf("the target's users may not have their own roles back yet, so see that a user has a role before you revoke it: %v", err)}
	}
	return nil
}

// SeeThrough joins in carrying out a decided attempt that is taking long, so
// that the leader learns what holds it up.
func (s *Switcher) SeeThrough(ctx context.Context) error {
	if err := retry.Sleep(ctx, abortAfter); err != nil { //nolint:forbidigo // one wait
		return err
	}
	return s.finisher.CarryOut(ctx, func() {})
}

// attempt is one in which both sides take part.
func (s *Switcher) attempt(ctx context.Context, now schedule.Situation, o order, lookout side.Lookout, report *api.SwitchReport) error {
	var refused drift.Refused
	served := stranded.Served{After: now.State.Origin.Positions, Cut: math.MaxUint64}
	err := s.run(ctx, now, o, report, func(ctx context.Context, attempt switchover.Attempt, fenced *migration.SwitchFenced) (err error) {
		attempt.Inspect, attempt.Lookout = func(ctx context.Context) error { return o.inspect(ctx, now) }, lookout
		fenced.Frozen, fenced.Noted, err = attempt.Fence(ctx)
		if s.valve.set(0); err == nil && o.rollsBack() {
			fenced.Stale, fenced.Judged = generatedColumns(now.Sides.Tables), true
			report.Accepted, refused, err = s.drift.Settle(ctx, now, o.Waivers)
			fenced.Stranded, served.Through = refused.Batches, fenced.Frozen
			attempt.Passed("judge")
		}
		return err
	})
	if err == nil {
		stranded.KeepTorn(ctx, s.term, now.Sides, served, refused)
	}
	return err
}

// fencing is the first half of an attempt. It fills in the event that commits it.
type fencing func(context.Context, switchover.Attempt, *migration.SwitchFenced) error

// run records an attempt, fences, decides and carries out.
func (s *Switcher) run(ctx context.Context, now schedule.Situation, o order, report *api.SwitchReport, fence fencing) error {
	request := o.SwitchRequest
	ctx = under(ctx, request)
	attempt := migration.Attempt{Migration: now.State.Migration, Number: now.State.Attempt + 1}
	report.Attempt = attempt.Number
	fenceCtx, cancel := context.WithTimeout(ctx, fenceTime+overtime(request))
	defer cancel()
	err := s.begin(fenceCtx, now, migration.SwitchBegun{
		Number: attempt.Number, Generation: now.State.Generation, Request: o.id, At: time.Now(), Overtime: overtime(request),
		WithoutTarget: request.WithoutTarget, AcceptLoss: request.AcceptLoss,
	})
	if errors.Is(err, migration.ErrOvertaken) {
		return err
	}
	started := time.Now()
	steps := &stopwatch{last: started}
	defer func() { slog.Info("an attempt to switch has ended", steps.laps...) }()
	fenced := migration.SwitchFenced{Attempt: attempt, By: request.By, Waivers: request.Flags(), Leaving: o.leaving, Yielded: o.yielded}
	if err == nil {
		err = fence(fenceCtx, switchover.Attempt{
			Direction: now.Direction, Number: attempt.Number, Generation: now.State.Generation, AcceptOrphans: request.AcceptDrift, Passed: steps.lap,
		}, &fenced)
	}
	if err == nil {
		_, err = s.finisher.Records.Apply(fenceCtx, fenced)
	}
	if deadline, _ := fenceCtx.Deadline(); err != nil && o.rollsBack() && time.Until(deadline) < duty.Tick {
		err = fmt.Errorf("%w; %s", err, status.LongerPause)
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
	if earlier := now.State.Pause; o.id != "" && earlier.Request == o.id {
		// The request's first attempt lost its leader, and held writes until it was given up.
		pause += earlier.Length
	}
	report.PauseSeconds = pause.Seconds()
	return nil
}

func (s *Switcher) begin(ctx context.Context, now schedule.Situation, begun migration.SwitchBegun) error {
	if !begun.WithoutTarget {
		return s.term.Decide(ctx, now, begun)
	}
	_, err := s.term.Apply(ctx, migration.During{Migration: now.State.Migration, Event: begun}) // Decide would wait for both sides to open.
	return err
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
