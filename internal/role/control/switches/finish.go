package switches

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/switchover"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// These only decide who tries, and keep the pause under five seconds. An attempt's overtime is added to the first two.
const (
	// fenceTime is how long the node that runs an attempt has to reach a decision.
	fenceTime = 2500 * time.Millisecond
	// Any node aborts an attempt that it has seen undecided for abortAfter, and
	// carries out one that it has seen decided for helpAfter.
	abortAfter = 3 * time.Second
	helpAfter  = 400 * time.Millisecond
	// The source opens the tables of a leave by itself once the target has taken releaseAfter.
	releaseAfter = 2 * time.Second
	// carryOutTime bounds one try at carrying out.
	carryOutTime  = 10 * time.Second
	checkInterval = 50 * time.Millisecond
)

// routesEnd is how long after its decision a rollback without the target keeps the source closed. The gateways have a second to hear
// of it, and the routes that they gave until then must expire, since a healthy shard of the target refuses no client.
const routesEnd = time.Second + wire.RouteLife

// Finisher is what every control node does, whether it leads or not: it sees
// each attempt through to its end.
type Finisher struct{ *duty.Connections }

// CarryOut carries out the decided attempt, if there is one, and calls opened
// once the live side serves.
func (f Finisher) CarryOut(caller context.Context, opened func()) (err error) {
	if state := f.Records.Latest().State; state.Switch != nil && state.Switch.Decision == plan.Abort && len(state.Switch.Yielded) > 0 {
		late := time.AfterFunc(releaseAfter, func() { f.releaseYielded(caller, state) })
		defer func() {
			if late.Stop() && err != nil {
				f.releaseYielded(caller, state)
			}
		}()
	}
	ctx, cancel := context.WithTimeout(caller, carryOutTime)
	defer cancel()
	if state := f.Records.Latest().State; state.Switch != nil && state.Rescue.LeftTarget() { // The sides may take long to fail to open.
		if state.Switch.Decision == plan.Commit {
			if err := retry.Sleep(ctx, routesEnd); err != nil { //nolint:forbidigo // Only time ends the routes, and nothing is repeated.
				return err
			}
		}
		return f.Alone(ctx, state, side.Source, func(ctx context.Context, _ *plan.Plan, source side.Side) error {
			return f.carryOut(ctx, plan.Direction{Live: source}, state, opened)
		})
	}
	now, err := f.Situation(ctx)
	if now.State.Switch == nil || now.State.Switch.Decision == plan.Undecided {
		return err
	} else if err != nil { // the live side does not wait for a standby that is down
		return errors.Join(err, f.Alone(caller, now.State, now.State.Live, func(ctx context.Context, _ *plan.Plan, live side.Side) error {
			return switchover.OpenLive(ctx, live, now.State)
		}))
	}
	return f.carryOut(ctx, now.Direction, now.State, opened)
}

func (f Finisher) carryOut(ctx context.Context, d plan.Direction, state *plan.State, opened func()) error {
	done := migration.SwitchCarriedOut{Attempt: migration.AttemptOf(state)}
	if err := switchover.CarryOut(ctx, d, state, func() { done.Opened = time.Now(); opened() }); err != nil {
		return err
	}
	_, err := f.Records.Apply(ctx, done)
	return err
}

// releaseYielded opens the tables of a decided leave on the source, without the target. That is closed, and yields them before it opens again.
func (f Finisher) releaseYielded(ctx context.Context, state *plan.State) {
	err := f.Alone(ctx, state, side.Source, func(ctx context.Context, p *plan.Plan, source side.Side) error {
		if _, err := source.MoveFence(ctx, 0, side.Fence{Attempt: state.Attempt, Step: side.Standby}); err != nil { //nolint:forbidigo // It is a step of the switch, and a refusal must end it.
			return err
		}
		strays, err := source.As.TableFencer.Strays(ctx)
		// Any other stray may have joined since this record, if that was put back.
		if err != nil || len(strays) == 0 || slices.ContainsFunc(strays, func(name string) bool { return !p.File.Excludes(name) }) {
			return err
		}
		return source.As.TableFencer.Release(ctx, func(ctx context.Context) error {
			latest, err := f.Records.Refresh(ctx)
			if err == nil && (latest.Switch == nil || !p.Matches(latest.State)) {
				err = migration.ErrOvertaken
			}
			return err
		})
	})
	if err != nil && !errors.Is(err, migration.ErrOvertaken) {
		slog.Warn("could not open the tables that have left, and will try again", "error", err)
	}
}

// Oversee finishes any attempt that its own node does not, until ctx ends. It
// also keeps the sides open, so that this takes no time.
func (f Finisher) Oversee(ctx context.Context) {
	type stage struct {
		attempt  migration.Attempt
		decision plan.Decision
	}
	var seen stage
	var since time.Time
	f.Loop(ctx, duty.Chore{What: "finish a switch", Needs: duty.NoSide, Every: checkInterval, Limit: retry.Forever, Do: func(ctx context.Context, now schedule.Situation) error {
		if now.State.Switch == nil {
			// The leader reports sides that cannot be opened.
			_, _ = f.Situation(ctx)
			return nil
		}
		if at := (stage{migration.AttemptOf(now.State), now.State.Switch.Decision}); at != seen {
			seen, since = at, time.Now()
		}
		switch {
		case seen.decision == plan.Undecided && time.Since(since) > abortAfter+now.State.Switch.Overtime:
			return f.Finish(ctx, seen.attempt, errors.New("it was not decided in time"))
		case seen.decision != plan.Undecided && time.Since(since) > helpAfter:
			return f.CarryOut(ctx, func() {})
		}
		return nil
	}})
}

// Finish aborts an attempt unless it is decided, and carries out the decision.
func (f Finisher) Finish(ctx context.Context, attempt migration.Attempt, why error) error {
	if _, err := f.Records.Apply(ctx, migration.SwitchGivenUp{Attempt: attempt, Why: why}); err != nil {
		return err
	}
	return f.CarryOut(ctx, func() {})
}
