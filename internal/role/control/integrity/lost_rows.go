package integrity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"github.com/tidemark/tidemark/internal/base/knob"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	// A node that may be passed over gets lostRowsTimeout to answer, and any other lostRowsPatience.
	lostRowsTimeout  = time.Second
	lostRowsPatience = 10 * time.Second
	// acceptTimeout leaves time for a whole pass of the scrub, in steps of acceptStepBytes.
	acceptTimeout   = 10 * time.Minute
	acceptStepBytes = 16 << 20
)

// reading stands for all the jobs that have read a live side.
type reading struct {
	migration      string
	epoch, lastJob uint64
}

func readingOf(state *plan.State) reading {
	return reading{state.Migration, state.Epoch, state.LastJob}
}

// AskForLostRows fails if a node of a side knows that it has lost rows, and puts
// that on record. The scrub would hear of it only at its next pass, or never if an
// earlier migration has. A job passes over lost rows, so a switch leaves a silent
// node behind only if that had lost none when the last job had ended.
func (g *Guard) AskForLostRows(ctx context.Context, now schedule.Situation, role side.Role) error {
	defer knob.Span("control/integrity.AskForLostRows")()
	return g.askForLostRows(ctx, now, role, role != now.State.Live || g.whole.Load() != readingOf(now.State))
}

// AskAsJobEnds hears the live side's nodes if this is the last job, so that they have answered before the migration is ready.
func (g *Guard) AskAsJobEnds(ctx context.Context, now schedule.Situation, job plan.Job) {
	state := *g.term.Latest().State
	if state.Migration == now.State.Migration && state.Epoch == now.State.Epoch && len(state.Jobs) == 1 && state.Jobs[0].ID == job.ID {
		state.Jobs, now.State = nil, &state
		_ = g.askAfterJobs(ctx, now) // It never fails.
	}
}

// askAfterJobs hears every node of the live side once its jobs have ended.
func (g *Guard) askAfterJobs(ctx context.Context, now schedule.Situation) error {
	if len(now.State.Jobs) == 0 && now.State.Switch == nil && g.whole.Load() != readingOf(now.State) {
		_ = g.askForLostRows(ctx, now, now.State.Live, false) // A loss goes on record, and a silent node is asked again.
	}
	return nil
}

// AskTargetForLostRows is AskForLostRows before finish, when every node of the live target must answer.
func (g *Guard) AskTargetForLostRows(ctx context.Context, now schedule.Situation) error {
	return g.askForLostRows(ctx, now, side.Target, true)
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
	if cmp.Or(failures...) == nil && role == now.State.Live && len(now.State.Jobs) == 0 {
		g.whole.Store(readingOf(now.State))
	}
	return nil
}

func errLostRows(node int) error {
	return fmt.Errorf("node %d has lost rows to a damaged file; see `tidemark status`", node)
}

// AcceptLostRows has the live side's nodes answer again for the rows that they have lost, or hold damaged.
func (g *Guard) AcceptLostRows(ctx context.Context, now schedule.Situation) error {
	type place struct {
		side side.Role
		node int
	}
	vouched := map[place]bool{}
	for _, finding := range now.State.Findings {
		scrubber, at := now.Sides.Side(finding.Side).As.Scrubber, place{finding.Side, finding.Node}
		if scrubber == nil || !finding.Refusing && (finding.Side != now.State.Live || vouched[at]) {
			continue
		}
		vouched[at] = true
		if !finding.Refusing {
			// This is also the way past a node that is down, which then goes on refusing.
			call, cancel := context.WithTimeout(ctx, lostRowsPatience)
			if err := scrubber.Vouch(call, finding.Node); err != nil {
				slog.Warn("a node has not said that it accepts its damaged rows", "node", finding.Node, "error", err)
			}
			cancel()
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

// AcceptLostRowsAfterEnd does the same for the tables of ended migrations, each on the side that serves it.
// No scrub runs any more, so it asks the nodes.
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
	served := map[side.Role][]*record.Table{side.Target: p.Moved()}
	served[state.Live] = append(served[state.Live], p.Tables...)
	var nodes int64
	var failure error
	for _, role := range []side.Role{state.Live, state.Live.Other()} {
		config := p.Config(role)
		config.Tables, config.Migration = served[role], "" // A node would leave out what it has told the migration.
		vouched, err := g.vouchForAll(ctx, config)
		if nodes += vouched; err != nil {
			failure = errors.Join(failure, fmt.Errorf("the %s: %w", role, err))
		}
	}
	if nodes == 0 {
		return api.RepairReport{}, cmp.Or(failure, fmt.Errorf("%w, and the %s has lost no rows of the last one's tables", migration.NotRunning(state.State), state.Live))
	}
	_, err = g.term.Apply(ctx, migration.LostRowsAcceptedAfterEnd{Nodes: nodes, All: failure == nil})
	return api.RepairReport{AcceptedNodes: nodes}, errors.Join(failure, err)
}

// vouchForAll ends every node's refusal of lost keys, and counts those that had one.
func (g *Guard) vouchForAll(ctx context.Context, config side.Config) (int64, error) {
	if len(config.Tables) == 0 {
		return 0, nil
	}
	s, err := g.term.Open(ctx, config)
	if err != nil {
		return 0, err
	}
	defer s.Close()
	scrubber := s.As.Scrubber
	if scrubber == nil {
		return 0, nil
	}
	var vouched atomic.Int64
	errs := fanout.All(scrubber.ScrubNodes(), fanout.NoLimit, func(node int) error {
		parts, err := allDamage(ctx, scrubber, node)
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

// allDamage scrubs a node too, since it also refuses the keys whose sums have outlived their rows, or were lost.
func allDamage(ctx context.Context, scrubber side.Scrubber, node int) ([]side.Damage, error) {
	parts, err := scrubber.Lost(ctx, node)
	for step := (side.ScrubStep{}); err == nil; {
		step, err = scrubber.Scrub(ctx, node, step.Resume, acceptStepBytes)
		if parts = append(parts, step.Damaged...); step.Resume == nil {
			break
		}
	}
	return parts, err
}
