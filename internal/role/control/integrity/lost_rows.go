package integrity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	// A node that may be passed over gets lostRowsTimeout to answer, and any other lostRowsPatience.
	lostRowsTimeout  = time.Second
	lostRowsPatience = 10 * time.Second
	acceptTimeout    = time.Minute
)

// AskForLostRows fails if a node of a side knows that it has lost rows, and puts
// that on record. The scrub would hear of it only at its next pass, or never if an
// earlier migration has. A silent node of the live side is passed over, since a switch leaves that side.
func (g *Guard) AskForLostRows(ctx context.Context, now schedule.Situation, role side.Role) error {
	return g.askForLostRows(ctx, now, role, role != now.State.Live)
}

// askForLostRows also fails over a silent node, if all must answer.
func (g *Guard) askForLostRows(ctx context.Context, now schedule.Situation, role side.Role, all bool) error {
	for _, f := range now.State.LiveDamage() {
		if f.Side == role && f.Refusing {
			return errLostRows(f.Node)
		}
	}
	nodes := scrubbedOf(now.Sides, role)
	lost := make([][]side.Damage, len(nodes))
	limit := lostRowsTimeout
	if all {
		limit = lostRowsPatience
	}
	askCtx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	failures := fanout.All(len(nodes), fanout.NoLimit, func(i int) error {
		return retry.Until(askCtx, func() (_ bool, err error) {
			lost[i], err = nodes[i].Lost(askCtx, nodes[i].node)
			return err == nil || !all, err
		})
	})
	for node, parts := range lost {
		if len(parts) > 0 {
			err := g.recordDamage(ctx, now, plan.Damage{Side: role, Node: node, Parts: parts[:min(len(parts), damagesPerJob)]})
			return errors.Join(errLostRows(node), err)
		}
	}
	for node, err := range failures {
		if err != nil && all {
			return fmt.Errorf("node %d of the %s does not say whether it has lost rows; try again once it answers: %w", node, role, err)
		}
	}
	return nil
}

func errLostRows(node int) error {
	return fmt.Errorf("node %d has lost rows to a damaged file; see `tidemark status`", node)
}

// AcceptLostRows has the live side's nodes answer again for the ranges that they have lost.
func (g *Guard) AcceptLostRows(ctx context.Context, now schedule.Situation) error {
	for _, finding := range now.State.Findings {
		scrubber := now.Sides.Side(finding.Side).As.Scrubber
		if scrubber == nil || !finding.Refusing {
			continue
		}
		if err := scrubber.Vouch(ctx, finding.Node); err != nil {
			return fmt.Errorf("accept the loss on node %d of the %s: %w", finding.Node, finding.Side, err)
		}
		if err := g.term.Decide(ctx, now, migration.LostRowsAccepted{Finding: finding}); err != nil {
			return err
		}
	}
	return nil
}

// AcceptLostRowsAfterEnd does the same for the side that the last migration left live.
// No scrub runs any more, so it asks the nodes. The other side is not touched.
// The caller keeps a new migration from running meanwhile, whose proof would not hear of the loss.
func (g *Guard) AcceptLostRowsAfterEnd(ctx context.Context) (api.RepairReport, error) {
	ctx, cancel := context.WithTimeout(ctx, acceptTimeout)
	defer cancel()
	p, err := g.term.Plan(ctx)
	if err != nil {
		return api.RepairReport{}, err
	}
	state, err := g.term.Refresh(ctx)
	if err != nil {
		return api.RepairReport{}, err
	} else if !state.Over() || p.Migration != state.Migration {
		return api.RepairReport{}, migration.ErrOvertaken
	}
	live, err := g.term.Open(ctx, p.Config(state.Live))
	if err != nil {
		return api.RepairReport{}, fmt.Errorf("open the %s of the last migration: %w", state.Live, err)
	}
	defer live.Close()
	nodes, failure := vouchForAll(ctx, live)
	if nodes == 0 {
		return api.RepairReport{}, cmp.Or(failure, fmt.Errorf("%w, and the %s has lost no rows of the last one's tables", migration.NotRunning(state.State), state.Live))
	}
	_, err = g.term.Apply(ctx, migration.LostRowsAcceptedAfterEnd{Nodes: nodes, All: failure == nil})
	return api.RepairReport{AcceptedNodes: nodes}, errors.Join(failure, err)
}

// vouchForAll ends every node's refusal of lost keys, and counts those that had one.
func vouchForAll(ctx context.Context, s side.Side) (int64, error) {
	scrubber := s.As.Scrubber
	if scrubber == nil {
		return 0, nil
	}
	var vouched atomic.Int64
	errs := fanout.All(scrubber.ScrubNodes(), fanout.NoLimit, func(node int) error {
		parts, err := scrubber.Lost(ctx, node)
		if err != nil || len(parts) == 0 {
			return err
		}
		for _, part := range parts {
			if err := scrubber.Mend(ctx, node, part); err != nil {
				return err
			}
		}
		if err = scrubber.Vouch(ctx, node); err == nil {
			vouched.Add(1)
		}
		return err
	})
	return vouched.Load(), cmp.Or(errs...)
}
