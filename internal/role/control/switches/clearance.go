package switches

import (
	"cmp"
	"context"
	"fmt"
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
	"github.com/tidemark/tidemark/internal/role/control/schema"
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

// awaitClearance returns a situation in which nothing stands in a switch's way, or
// refuses with the reasons. All of it happens before the pause.
func (s *Switcher) awaitClearance(ctx context.Context, request api.SwitchRequest, tables *schema.Guard) (now schedule.Situation, err error) {
	refuse := func(reasons ...string) error { return refusal(request.To, reasons...) }
	unblocked := func() (bool, error) {
		if now, err = s.term.Running(ctx); err != nil {
			return true, err
		}
		if now.State.Live == request.To && now.State.Switch == nil {
			return true, refuse(fmt.Sprintf("the %s is already live", request.To))
		}
		lasting, passing := s.status.Blockers(now.State)
		if len(lasting)+len(passing) == 0 {
			return true, nil
		}
		err = refuse(append(lasting, passing...)...)
		return len(lasting) > 0 && !bringingBack(now.State), err
	}
	limit := patienceWith(s.term.Board.OpenSides())
	waitCtx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if failure := retry.Until(waitCtx, unblocked); failure != nil {
		return now, cmp.Or(err, failure)
	}
	if err := makeReady(ctx, now); err != nil {
		return now, refuse(fmt.Sprintf("the %s cannot be made ready: %v", request.To, err))
	}
	checkCtx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if err := s.lookAgain(checkCtx, now, request.To, tables); err != nil {
		return now, refuse(err.Error())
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
	_ = retry.Until(checkCtx, func() (bool, error) {
		reasons, _ = s.status.Blockers(now.State)
		reasons = append(reasons, s.rehearser.Risks(now.State)...)
		return len(reasons) > 0 || s.term.Board.Replication().Lag <= status.MaxLag, nil
	})
	if len(reasons) > 0 {
		return now, refuse(reasons...)
	}
	return now, nil
}

// makeReady has the sides do what would do harm if it were done earlier.
func makeReady(ctx context.Context, now schedule.Situation) error {
	ctx, cancel := context.WithTimeout(ctx, readyPatience+patiencePerTable*time.Duration(len(now.Sides.Tables)))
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
func postLookout(ctx context.Context, live side.Porous, to side.Role) (side.Lookout, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	lookout, err := live.PostLookout(ctx)
	if err != nil {
		return nil, refusal(to, fmt.Sprintf("the live side's log cannot be read: %v", err))
	}
	return lookout, nil
}

// lookAgain makes, all at once, the checks that must be fresh.
func (s *Switcher) lookAgain(ctx context.Context, now schedule.Situation, to side.Role, tables *schema.Guard) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return describeFailure("the way back cannot be used", s.rehearser.BeforeSwitch(ctx, now))
	})
	group.Go(func() error {
		return describeFailure("the live side may have lost data", duty.Persevere(ctx, now.Direction.Live, func() error { return s.guard.WitnessLive(ctx, now) }))
	})
	group.Go(func() error {
		return describeFailure("the standby may have lost data", duty.Persevere(ctx, now.Direction.Standby, func() error { return s.guard.WitnessStandby(ctx, now) }))
	})
	group.Go(func() error {
		return describeFailure("the live side may have lost data", s.guard.InspectHistory(ctx, now))
	})
	group.Go(func() error { return describeFailure("the schema is not as planned", tables.Check(ctx, now)) })
	group.Go(func() error {
		err := retry.Until(ctx, func() (bool, error) { return s.term.Board.Hushed(), nil })
		if err == nil {
			err = s.drift.AwaitProof(ctx, now, to)
		}
		if err == nil {
			err = s.guard.AuditMisses(ctx, now)
		}
		return describeFailure("the proof is not current", err)
	})
	return group.Wait()
}

func describeFailure(what string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}
