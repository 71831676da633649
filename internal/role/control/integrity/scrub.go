package integrity

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle/yield"
	"github.com/tidemark/tidemark/internal/role/control/cut"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	// Little data is read hardly faster than it must be while a copy or a sweep could use the budget, or a reader's time.
	scarceScrubBytesPerSecond = 1 << 20
	// A step reads scrubStepTime's worth, and at most scrubStepBytes. With many
	// nodes the steps are longer, so that the leader makes no more calls.
	scrubStepTime    = 100 * time.Millisecond
	scrubStepPerNode = 6 * time.Millisecond
	scrubStepBytes   = 16 << 20
)

// scrubbed is a node whose stored bytes are checked.
type scrubbed struct {
	side.Scrubber
	role side.Role
	node int
}

// whole is the pass over all that the node stores.
func (n scrubbed) whole(ctx context.Context, resume []byte, maxBytes int) (side.ScrubStep, error) {
	return n.Scrub(ctx, n.node, resume, maxBytes)
}

func scrubbedOf(sides *plan.Sides, role side.Role) (nodes []scrubbed) {
	if scrubber := sides.Side(role).As.Scrubber; scrubber != nil {
		for node := range scrubber.ScrubNodes() {
			nodes = append(nodes, scrubbed{scrubber, role, node})
		}
	}
	return nodes
}

// Nodes counts the nodes of both sides, as far as they name them.
func Nodes(sides *plan.Sides) int {
	return len(scrubbedOf(sides, side.Source)) + len(scrubbedOf(sides, side.Target))
}

// Scrub searches both sides for damage that no log shows, until ctx ends. The
// nodes do the reading, so the leader drives them itself.
func (g *Guard) Scrub(ctx context.Context, steps *duty.Steps) error {
	now, err := g.term.Situation(ctx)
	if err != nil || now.State.Stage != plan.Running {
		return err
	}
	steps.Delegate()
	keep := func(what string, round duty.Round) {
		g.term.Loop(ctx, duty.Chore{What: what, Needs: duty.NoSide, Every: time.Second, Limit: retry.Forever}.SelfPaced(round))
	}
	source, target := scrubbedOf(now.Sides, side.Source), scrubbedOf(now.Sides, side.Target)
	for _, n := range append(source, target...) {
		keep(fmt.Sprintf("scrub node %d of the %s", n.node, n.role), func(ctx context.Context, _ schedule.Situation) (time.Duration, error) {
			return g.scrubOn(ctx, now, n)
		})
	}
	if source == nil || target == nil {
		keep("sweep again", func(ctx context.Context, _ schedule.Situation) (time.Duration, error) {
			return time.Second, g.repeatSweep(ctx)
		})
	}
	<-ctx.Done()
	return nil
}

// scrubOn takes a node's scrub one step on, at the pace that its period needs.
func (g *Guard) scrubOn(ctx context.Context, now schedule.Situation, n scrubbed) (pause time.Duration, _ error) {
	passes := g.term.Board.Passes(n.role, n.node)
	state := g.term.Latest()
	// All that a whole copy loads is read by the sweep that follows it.
	loading := n.role != state.Live && slices.ContainsFunc(state.Jobs, func(j plan.Job) bool { return j.Kind == plan.Copy && j.Tables == nil && j.Shards == nil })
	if !state.Working() || loading || g.term.Board.Hushing() || passes.Resume == nil && time.Since(passes.Last.Started).Abs() < plan.ScrubInterval {
		return plan.ScrubInterval / 5, nil
	}
	expected := max(passes.Last.Bytes, passes.Current.Bytes)
	if passes.Last.Bytes == 0 || passes.Current.Bytes > passes.Last.Bytes {
		expected = max(expected, g.term.Board.Size().Bytes/int64(n.ScrubNodes()), passes.Current.Bytes*2)
	}
	least := float64(plan.LeastScrubBytesPerSecond)
	if g.governor.Scarce() || g.governor.Serving() && g.term.Board.Demand().Busy {
		least = scarceScrubBytesPerSecond
	}
	rate, began := max(float64(expected)/plan.ScrubPeriod.Seconds(), least), time.Now()
	stepTime := max(scrubStepTime, scrubStepPerNode*time.Duration(n.ScrubNodes()))
	step, err := g.scrubStep(ctx, now, n, n.whole, passes.Resume, int(min(rate*stepTime.Seconds(), scrubStepBytes)))
	if err != nil {
		return 0, err
	}
	g.term.Board.SetPasses(now.State.Migration, n.role, n.node, passes.After(began, step))
	return time.Duration(float64(step.Bytes)/rate*float64(time.Second)) - time.Since(began), nil
}

// scrubStep checks some of a node within the budget, and returns once any
// damage there has been looked into.
func (g *Guard) scrubStep(ctx context.Context, now schedule.Situation, n scrubbed, pass side.ScrubPass, resume []byte, maxBytes int) (step side.ScrubStep, _ error) {
	var failure error
	err := g.governor.PaceScrub(ctx, maxBytes, func(pieceBytes int) int64 {
		ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
		defer cancel()
		if n.role == now.State.Live && g.governor.Serving() {
			// Nothing waits for a scrub, so it gives way even with the throttle off.
			ctx = yield.Ask(ctx)
		}
		step, failure = pass(ctx, resume, pieceBytes)
		return step.Bytes
	})
	if err = cmp.Or(err, failure); err != nil {
		return step, err
	}
	for parts := range slices.Chunk(step.Damaged, damagesPerJob) {
		if err := g.investigate(ctx, now, plan.Damage{Side: n.role, Node: n.node, Parts: parts}); err != nil {
			return step, err
		}
	}
	return step, nil
}

// scrubDrifted checks the mismatched keys on the live side now. It refuses over
// a node that cannot be scrubbed, which may be back in time to be read.
func (g *Guard) scrubDrifted(ctx context.Context, now schedule.Situation) error {
	live := now.Direction.Live.As.Scrubber
	if live == nil {
		return nil
	}
	// A loss that this finds goes on record, which is all that is wanted here.
	_ = g.AskForLostRows(ctx, now, now.State.Live)
	drifted, err := g.drift.Keys(ctx)
	if err != nil {
		return err
	}
	for _, t := range now.Sides.Tables {
		if drifted[t.Name] == nil {
			continue
		}
		if err := duty.Outlast(ctx, func() error { return g.scrubKeys(ctx, now, live, t, drifted[t.Name]) }); err != nil {
			return &api.Refusal{Reasons: []string{err.Error()}, Message: fmt.Sprintf(
				"the %s, which is live, could not be checked for damage; bring back what is down, or copy from it as it is with --accept-damage", now.State.Live)}
		}
	}
	return nil
}

func (g *Guard) scrubKeys(ctx context.Context, now schedule.Situation, live side.Scrubber, t *record.Table, keys []record.Key) error {
	passes, err := live.KeyPasses(ctx, t, keys)
	if err != nil {
		return err
	}
	nodes := scrubbedOf(now.Sides, now.State.Live)
	return fanout.Each(ctx, slices.Collect(maps.Keys(passes)), fanout.NoLimit, func(ctx context.Context, node int) error {
		step, err := g.scrubStep(ctx, now, nodes[node], passes[node], nil, scrubStepBytes)
		for err == nil && len(step.Resume) > 0 {
			step, err = g.scrubStep(ctx, now, nodes[node], passes[node], step.Resume, scrubStepBytes)
		}
		if err != nil {
			return fmt.Errorf("scrub node %d: %w", node, err)
		}
		return nil
	})
}

// repeatSweep starts the next pass of the repeated sweep, if it is due.
func (g *Guard) repeatSweep(ctx context.Context) error {
	now, err := g.term.Situation(ctx)
	if err != nil {
		return err
	}
	if now.State.Stage == plan.Running && g.term.Board.RepeatDue(plan.RepeatInterval) {
		planCtx, cancel := context.WithTimeout(ctx, plan.ScrubPeriod)
		defer cancel()
		sizes, tasks, err := g.term.Cut(planCtx, now, plan.Job{ID: now.State.LastJob, Kind: plan.Sweep, Repeated: true})
		if err == nil {
			err = cut.SetLow(ctx, now.Sides.Source, tasks)
		}
		if err != nil {
			return err
		}
		g.term.Board.Repeat(now.Revision, now.State.Live, sizes, tasks)
	}
	return nil
}
