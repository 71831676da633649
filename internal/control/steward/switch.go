package steward

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/control/records"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/side"
	"github.com/tidemark/tidemark/internal/switchover"
)

// These only decide who tries, and keep the pause under five seconds.
const (
	// FenceTime is how long the node that runs an attempt has to reach a decision.
	FenceTime = 2500 * time.Millisecond
	// Any node aborts an attempt that it has seen undecided for abortAfter, and
	// carries out one that it has seen decided for helpAfter.
	abortAfter = 3 * time.Second
	helpAfter  = 400 * time.Millisecond
	// carryOutTime bounds one try at carrying out.
	carryOutTime  = 10 * time.Second
	checkInterval = 50 * time.Millisecond
)

// Proposal is what an attempt needs in order to commit.
type Proposal struct {
	// Noted has the positions of the new side's seals.
	Noted       side.Positions
	Request, By string
}

var errOvertaken = errors.New("the migration changed during the attempt")

// Commit decides an attempt in favour, unless it is decided already, or
// something has since come up that the switch must not pass.
func (s *Steward) Commit(ctx context.Context, attempt uint64, proposal Proposal) error {
	_, err := s.Records.Change(ctx, func(e *records.Edit) error {
		switch {
		case e.Epoch == attempt:
			return records.ErrNoChange
		case !undecided(e.State, attempt):
			return errors.New("another control node gave the attempt up")
		case e.Generation != e.Switch.Generation || e.Halt != "" || len(e.Jobs) > 0:
			return errOvertaken
		}
		e.Generation++
		e.Switch.Decision, e.Live, e.Epoch, e.Request = plan.Commit, e.Live.Other(), attempt, proposal.Request
		e.Origin = plan.Origin{Generation: e.Generation, Positions: proposal.Noted}
		e.IfProven = true
		e.Event = api.Event{By: proposal.By, Text: fmt.Sprintf("switched to the %s (attempt %d)", e.Live, attempt)}
		return nil
	})
	return err
}

// Abort decides an attempt against, unless it is decided already.
func (s *Steward) Abort(ctx context.Context, attempt uint64, why error) error {
	_, err := s.Records.Change(ctx, func(e *records.Edit) error {
		if !undecided(e.State, attempt) {
			return records.ErrNoChange
		}
		e.Switch.Decision = plan.Abort
		e.Event.Text = fmt.Sprintf("gave up attempt %d to switch to the %s: %v", attempt, e.Live.Other(), why)
		return nil
	})
	return err
}

func undecided(state *plan.State, attempt uint64) bool {
	return state.Switch != nil && state.Attempt == attempt && state.Switch.Decision == plan.Undecided
}

// CarryOut carries out the decided attempt, if there is one, and calls opened
// once the live side serves.
func (s *Steward) CarryOut(ctx context.Context, opened func()) error {
	ctx, cancel := context.WithTimeout(ctx, carryOutTime)
	defer cancel()
	now, err := s.Situation(ctx)
	if err != nil || now.State.Switch == nil || now.State.Switch.Decision == plan.Undecided {
		return err
	}
	if err := switchover.CarryOut(ctx, now.Direction, now.State, opened); err != nil {
		return err
	}
	_, err = s.Records.Change(ctx, func(e *records.Edit) error {
		if e.Switch == nil || e.Migration != now.State.Migration || e.Attempt != now.State.Attempt {
			return records.ErrNoChange
		}
		e.Switch = nil
		return nil
	})
	return err
}

// Oversee finishes any attempt that its own node does not, until ctx ends. It
// also keeps the sides open, so that this takes no time.
func (s *Steward) Oversee(ctx context.Context) {
	type stage struct {
		migration string
		attempt   uint64
		decision  plan.Decision
	}
	var seen stage
	var since time.Time
	for retry.Sleep(ctx, checkInterval) == nil {
		state := s.Records.Latest()
		if state.Switch == nil {
			// The leader reports sides that cannot be opened.
			_, _ = s.Situation(ctx)
			continue
		}
		if now := (stage{state.Migration, state.Attempt, state.Switch.Decision}); now != seen {
			seen, since = now, time.Now()
		}
		var err error
		switch {
		case seen.decision == plan.Undecided && time.Since(since) > abortAfter:
			err = s.Finish(ctx, seen.attempt, errors.New("it was not decided in time"))
		case seen.decision != plan.Undecided && time.Since(since) > helpAfter:
			err = s.CarryOut(ctx, func() {})
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("could not finish a switch, and will try again", "attempt", seen.attempt, "error", err)
		}
	}
}

// Finish aborts an attempt unless it is decided, and carries out the decision.
func (s *Steward) Finish(ctx context.Context, attempt uint64, why error) error {
	if err := s.Abort(ctx, attempt, why); err != nil {
		return err
	}
	return s.CarryOut(ctx, func() {})
}
