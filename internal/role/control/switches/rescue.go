package switches

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/switchover"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/schema"
	"github.com/tidemark/tidemark/internal/role/control/standing"
)

// This file is the rollback without the target. It needs neither a worker nor an open target, so any of them may have restarted since that died.

const (
	// rescueTime is how long its attempt may take. Writes have stopped anyway.
	rescueTime = time.Minute
	// confirmTime is how long the gateways have to say that they know of it.
	confirmTime = 1500 * time.Millisecond
)

func (s *Switcher) rescue(ctx context.Context, request api.SwitchRequest, report *api.SwitchReport) error {
	if _, err := s.term.Refresh(ctx); err != nil {
		return err
	}
	// An attempt that has lost its leader is about to be given up.
	decided, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	state, id := s.term.Latest(), api.RequestID(ctx)
	_ = retry.Until(decided, func() (bool, error) {
		state = s.term.Latest()
		return state.Switch == nil || state.Switch.Decision != plan.Undecided, nil
	})
	var err error
	if id != "" && state.Request == id { // An earlier leader committed this very request.
		err, report.Attempt = s.finisher.CarryOut(ctx, func() {}), state.Epoch
		if state.Rescue != nil {
			report.LeftBehind = &api.LeftBehind{From: state.Rescue.From()}
		}
	} else if stops := migration.RescueStops(state.State, request.AcceptLoss); len(stops) > 0 {
		err = s.noteRefusal(ctx, request, refusal(side.Source, stops...))
	} else {
		err = s.term.WithSource(ctx, state.State, func(sides *plan.Sides) error {
			now := schedule.Situation{State: state.State, Revision: state.Revision, Sides: sides, Direction: sides.Direction(side.Target)}
			err := s.clearRescue(ctx, now, request, report)
			if err == nil { // The chore that does this needs both sides.
				err = s.guard.AuditMisses(ctx, now)
			}
			if err != nil {
				return s.noteRefusal(ctx, request, refusal(side.Source, err.Error()))
			} else if request.DryRun {
				return nil
			}
			return s.detach(ctx, func(ctx context.Context) error { return s.attemptRescue(ctx, now, id, request, report) })
		})
	}
	if err == nil && !request.DryRun && report.LeftBehind != nil {
		report.LeftBehind.Unconfirmed = s.unconfirmed(ctx, report.Attempt)
	}
	return err
}

// clearRescue makes the checks that need only the source, and says what would be left behind.
func (s *Switcher) clearRescue(ctx context.Context, now schedule.Situation, request api.SwitchRequest, report *api.SwitchReport) error {
	ctx, cancel := context.WithTimeout(ctx, readyPatience)
	defer cancel()
	if err := checkUnjoined(ctx, now, request.Waivers); err != nil {
		return err
	}
	if err := s.vouchForSource(ctx, now); err != nil {
		return fmt.Errorf("the source may have lost data: %w", err)
	}
	if now.Sides.Source.As.Spooler == nil {
		return errors.New("this source does not store the target's log, so it may hold parts of transactions")
	}
	stamp, err := spoolOf(now).Cut(ctx)
	if err != nil {
		return err
	}
	cut := rescueAt(now.State, stamp)
	if report.LeftBehind = (&api.LeftBehind{From: cut.From()}); now.Sides.Source.As.Noter != nil {
		report.LeftBehind.SkipNumbers = *cmp.Or(request.SkipNumbers, new(int64(api.UsualSkip)))
	}
	if !request.DryRun && !slices.Contains(request.AcceptLoss, string(side.Target)) {
		return fmt.Errorf("it would leave writes behind: the source would open without %s; to accept that, add `--accept-loss target`", cut.Span())
	}
	report.Accepted, err = s.drift.Unsettled(ctx, now, request.Waivers)
	return err
}

// checkUnjoined wants each table and collection named that would keep its writes on the target, and checks the other names.
func checkUnjoined(ctx context.Context, now schedule.Situation, waivers api.Waivers) error {
	unjoined, err := schema.Unjoined(ctx, now)
	if err != nil {
		return fmt.Errorf("look for new tables: %w", err)
	}
	for _, name := range unjoined {
		if !slices.Contains(waivers.AcceptLoss, name) {
			err = errors.Join(err, fmt.Errorf("%q was made after the cutover, and has not joined the migration; %s", name, migration.WithoutWritesTo(name)))
		}
	}
	waivers.AcceptLoss = slices.DeleteFunc(slices.Clone(waivers.AcceptLoss), func(name string) bool { return name != string(side.Target) && slices.Contains(unjoined, name) })
	return cmp.Or(checkLossNames(now.Sides, waivers), err)
}

// vouchForSource first does the source's half of an attempt that the target has kept from being carried out.
func (s *Switcher) vouchForSource(ctx context.Context, now schedule.Situation) error {
	if pending := now.State.Switch; pending != nil && pending.Decision == plan.Undecided {
		return migration.ErrSwitching
	} else if pending != nil {
		if err := switchover.StandBy(ctx, now.Direction, now.State, pending.Decision == plan.Commit); err != nil {
			return err
		}
	}
	if fence, err := now.Sides.Source.Fence(ctx, 0); err != nil {
		return err
	} else if fence != standing.Recorded(now.State, side.Source) {
		return &side.FencedError{Fence: fence}
	}
	return s.warden.Vouch(ctx, now, side.Source)
}

func (s *Switcher) attemptRescue(ctx context.Context, now schedule.Situation, id string, request api.SwitchRequest, report *api.SwitchReport) error {
	return s.run(ctx, now, order{SwitchRequest: request, id: id}, report, func(ctx context.Context, attempt switchover.Attempt, fenced *migration.SwitchFenced) (err error) {
		noter := now.Sides.Source.As.Noter
		fenced.Noted, err = attempt.FenceAlone(ctx, func(ctx context.Context) (err error) {
			if fenced.Rescue, err = s.replayToCut(ctx, now, attempt.Number); err == nil {
				err = s.guard.AuditMisses(ctx, now)
			}
			if err == nil && noter != nil {
				_, err = noter.Advance(ctx)
			}
			return err
		})
		if err != nil {
			return err
		}
		fenced.Stale, fenced.Judged, report.LeftBehind.From = generatedColumns(now.Sides.Tables), true, fenced.Rescue.From()
		if report.Accepted, err = s.drift.Unsettled(ctx, now, request.Waivers); err == nil && report.LeftBehind.SkipNumbers > 0 {
			err = noter.Skip(ctx, report.LeftBehind.SkipNumbers)
		}
		return err
	})
}

// unconfirmed waits a moment for the gateways to serve from the source under an attempt, and names those that are not heard to.
func (s *Switcher) unconfirmed(ctx context.Context, attempt uint64) (names []string) {
	ctx, cancel := context.WithTimeout(ctx, confirmTime)
	defer cancel()
	_ = retry.Until(ctx, func() (bool, error) {
		names = nil
		for _, node := range s.status.Nodes() {
			if known, _ := s.onSource.Load(node.Name); node.Role == "gateway" && known != attempt {
				names = append(names, node.Name)
			}
		}
		return len(names) == 0, nil
	})
	slices.Sort(names)
	return names
}
