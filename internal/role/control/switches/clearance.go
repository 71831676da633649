package switches

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"github.com/tidemark/tidemark/internal/base/knob"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/integrity"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/status"
)

// A switch waits for blockers that pass by themselves, and longer where there
// are more nodes that can be slow.
const (
	patience        = 5 * time.Second
	patiencePerNode = 30 * time.Millisecond
	// Making a side ready takes several changes of its catalog in a row, each of seconds on a busy cluster, and may take a call for each table.
	readyPatience    = 15 * time.Second
	patiencePerTable = time.Second / 2
)

func patienceWith(sides *plan.Sides) time.Duration {
	if sides == nil {
		return patience
	}
	return patience + patiencePerNode*time.Duration(integrity.Nodes(sides))
}

// bringingBack reports whether the only jobs make some tables of the source equal
// to their collections. That is worth a wait, since a table that has just joined is small.
func bringingBack(state *plan.State) bool {
	return state.Live == side.Target && len(state.Jobs) > 0 &&
		!slices.ContainsFunc(state.Jobs, func(j plan.Job) bool { return j.Kind != plan.Sweep || !j.Repair })
}

func refusal(to side.Role, reasons ...string) error {
	return &api.Refusal{Message: fmt.Sprintf("cannot switch to the %s", to), Reasons: reasons}
}

// awaitUnblocked waits a little for the status to show nothing in a switch's way.
func (s *Switcher) awaitUnblocked(ctx context.Context, request api.SwitchRequest) (now schedule.Situation, err error) {
	defer knob.Span("control/switches.awaitUnblocked")()
	refuse := func(reasons ...string) error { return refusal(request.To, reasons...) }
	unblocked := func() (bool, error) {
		if now, err = s.term.Running(ctx); err != nil {
			if state := s.term.Latest(); state.Stage == plan.Running && state.Live == side.Target && request.To == side.Source {
				err = refuse(fmt.Sprintf("%v; if it is the target that is down: %v", err, api.ErrWithoutTarget))
			}
			return true, err
		}
		if now.State.Live == request.To && now.State.Switch == nil {
			return true, refuse(fmt.Sprintf("the %s is already live", request.To))
		}
		if wrong := checkLossNames(now.Sides, request.Waivers); wrong != nil {
			return true, refuse(wrong.Error())
		}
		lasting, passing := s.status.Blockers(now.State, request.Waivers)
		if len(lasting)+len(passing) == 0 {
			return true, nil
		}
		err = refuse(append(lasting, passing...)...)
		return len(lasting) > 0 && !bringingBack(now.State), err
	}
	waitCtx, cancel := context.WithTimeout(ctx, patienceWith(s.term.Board.OpenSides()))
	defer cancel()
	if failure := retry.Until(waitCtx, unblocked); failure != nil {
		return now, cmp.Or(err, failure)
	}
	return now, nil
}

func checkLossNames(sides *plan.Sides, waivers api.Waivers) error {
	for _, name := range waivers.AcceptLoss {
		switch {
		case sides.Table(name) != nil:
		case name != string(side.Target):
			return fmt.Errorf("--accept-loss names %q, and the migration has no such table", name)
		case !waivers.WithoutTarget:
			return api.ErrWithoutTarget
		}
	}
	return nil
}

// awaitClearance returns a situation in which nothing stands in a switch's way, or
// refuses with the reasons. All of it happens before the pause.
func (s *Switcher) awaitClearance(ctx context.Context, o order, report *api.SwitchReport) (schedule.Situation, error) {
	defer knob.Span("control/switches.awaitClearance")()
	request := o.SwitchRequest
	refuse := func(reasons ...string) error { return refusal(request.To, reasons...) }
	now, err := s.awaitUnblocked(ctx, request)
	if err == nil && request.To == side.Source {
		if report.Accepted, err = s.drift.Preview(ctx, now, request.Waivers); err != nil {
			return now, refuse(err.Error())
		}
	}
	if err == nil && request.SlowWrites && !request.DryRun {
		if err = s.slowWrites(ctx, request); err == nil {
			now, err = s.awaitUnblocked(ctx, request)
		}
	}
	if err != nil {
		return now, err
	}
	if err := makeReady(ctx, now, overtime(request)); err != nil {
		return now, refuse(fmt.Sprintf("the %s cannot be made ready: %v", request.To, ifSlow(request, err)))
	}
	checkCtx, cancel := context.WithTimeout(ctx, patienceWith(now.Sides)+overtime(request))
	defer cancel()
	if err := s.lookAgain(checkCtx, now, o); err != nil {
		return now, refuse(ifSlow(request, err).Error())
	}
	// This comes last, since those checks wait for a node that is replacing its files.
	if err := duty.OnBothSides(func(role side.Role) error { return s.guard.AskForLostRows(ctx, now, role) }); err != nil {
		return now, refuse(err.Error())
	}
	// The next leader lays out the other direction from what is saved.
	if err := s.term.Save(ctx); err != nil {
		return now, err
	}
	// Lag that has built up meanwhile would have to drain in the pause.
	var reasons []string
	anyLag := request.MaxPause > 0 || request.SlowWrites && request.DryRun
	_ = retry.Until(checkCtx, func() (bool, error) {
		reasons, _ = s.status.Blockers(now.State, request.Waivers)
		reasons = append(reasons, s.rehearser.Risks(now.State)...)
		return len(reasons) > 0 || anyLag || s.term.Board.Replication().DrainLag <= status.MaxLag, nil
	})
	if len(reasons) > 0 {
		return now, refuse(reasons...)
	}
	return now, nil
}

// overtime is how much longer than usual the checks may take, and then the pause.
func overtime(request api.SwitchRequest) time.Duration {
	if request.WithoutTarget && request.MaxPause == 0 {
		return rescueTime
	}
	return max(request.MaxPause-api.UsualPause, 0)
}

// ifSlow names the way through a rollback's check that has run out of time.
func ifSlow(request api.SwitchRequest, err error) error {
	if request.To == side.Source && errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w; to give the checks more time, %s", err, status.LongerPause)
	}
	return err
}

// makeReady has the sides do what would do harm if it were done earlier.
func makeReady(ctx context.Context, now schedule.Situation, overtime time.Duration) error {
	defer knob.Span("control/switches.makeReady")()
	ctx, cancel := context.WithTimeout(ctx, readyPatience+overtime+patiencePerTable*time.Duration(len(now.Sides.Tables)))
	defer cancel()
	if live := now.Direction.Live.As.Readier; live != nil {
		if err := live.ReadyToFreeze(ctx); err != nil {
			return fmt.Errorf("the live side: %w", err)
		}
	}
	if standby := now.Direction.Standby.As.Readier; standby != nil {
		return standby.ReadyToSeal(ctx)
	}
	return nil
}

// postLookout comes after all else that precedes the pause, since the lookout must read whatever is written from then on.
func postLookout(ctx context.Context, live side.Readier, request api.SwitchRequest) (side.Lookout, error) {
	defer knob.Span("control/switches.postLookout")()
	ctx, cancel := context.WithTimeout(ctx, patience+overtime(request))
	defer cancel()
	lookout, err := live.PostLookout(ctx)
	if err != nil {
		return nil, refusal(request.To, fmt.Sprintf("the live side's log cannot be read: %v", ifSlow(request, err)))
	}
	return lookout, nil
}

// lookAgain makes, all at once, the checks that must be fresh.
func (s *Switcher) lookAgain(ctx context.Context, now schedule.Situation, o order) error {
	defer knob.Span("control/switches.lookAgain")()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return describeFailure("the way back cannot be used", s.rehearser.BeforeSwitch(ctx, now, o.Waivers))
	})
	group.Go(func() error {
		return describeFailure("the live side may have lost data", s.warden.Vouch(ctx, now, now.State.Live))
	})
	group.Go(func() error {
		return describeFailure("the closed side may have lost data", s.warden.Vouch(ctx, now, now.State.Live.Other()))
	})
	group.Go(func() error {
		return describeFailure("the target cannot keep the plan", s.warden.DepositBeforeCutover(ctx, now))
	})
	group.Go(func() error { // With a shard down, the others would be frozen for nothing.
		_, err := duty.Heads(ctx, now.Direction.Live)
		return describeFailure("the live side does not answer", err)
	})
	group.Go(func() error { return describeFailure("the schema is not as planned", o.tables.Check(ctx, now)) })
	group.Go(func() error {
		err := s.awaitProof(ctx, now, o)
		if err == nil {
			err = s.guard.AuditMisses(ctx, now)
		}
		return describeFailure("the proof is not current", err)
	})
	return group.Wait()
}

// awaitProof waits for as much of the proof as a switch needs. A rollback rests on the drain, and so only asks what else has written to the source.
func (s *Switcher) awaitProof(ctx context.Context, now schedule.Situation, o order) error {
	defer knob.Span("control/switches.awaitProof")()
	if !o.rollsBack() {
		if err := retry.Until(ctx, func() (bool, error) { return s.term.Board.Hushed(), nil }); err != nil {
			return err
		}
		began := time.Now()
		if err := s.drift.AwaitProof(ctx, now, o.To); err != nil {
			return err
		}
		return s.awaitReadBack(ctx, began)
	} else if o.AcceptUnchecked {
		return nil
	}
	err := s.drift.AwaitSearch(ctx, now)
	if err == nil && s.term.Board.Replication().Lag <= status.MaxLag { // A verdict takes as long as the lag.
		err = s.drift.AwaitPressing(ctx)
	}
	if err != nil {
		return fmt.Errorf("the source may have foreign writes that have yet to be checked: %w; %s", err, status.AcceptUnchecked)
	}
	return nil
}

// awaitReadBack gives the lanes time to read back what they had put off until the hush, so that a
// fault among it stops the switch. How old a proof may be is for the blockers to say.
func (s *Switcher) awaitReadBack(ctx context.Context, began time.Time) error {
	defer knob.Span("control/switches.awaitReadBack")()
	const fresh = 2 * time.Second
	current := func() (bool, error) { return s.term.Board.Replication().ProofAge <= fresh, nil }
	waitCtx, cancel := context.WithDeadline(ctx, began.Add(fresh))
	defer cancel()
	if retry.Until(waitCtx, current) != nil {
		return nil //nolint:nilerr // it is slow, and not just put off
	}
	return s.drift.AwaitVerdicts(ctx)
}

func describeFailure(what string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}
