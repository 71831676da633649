package warden

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/standing"
)

// mostPasses allows for a halt, for the attempts that are then skipped, and for the closing that follows those.
const mostPasses = 4

// round answers one question, and does what follows from the answer.
type round struct {
	*Warden
	// now has the plan, and those sides that are open. Any other is opened for each call.
	now      schedule.Situation
	question standing.Question
	// standbyPatience, if set, replaces cursorsPatience.
	standbyPatience time.Duration
}

// run returns the verdict on the record that it began with, and why an action failed.
// Each time that the record changes under a side's round, it looks again, so that a halt and the closing that it allows come together.
func (r *round) run(ctx context.Context) (first standing.Verdict, err error) {
	for pass := range mostPasses {
		verdict := r.judge(ctx, map[standing.Probe]standing.Reading{})
		if pass == 0 {
			first = verdict
		}
		if err = r.act(ctx, verdict.Actions); err != nil || verdict.Actions == nil || r.question.Of == "" || !r.follow() {
			break
		}
	}
	return first, err
}

// judge adds to some readings what the decision needs. The record is from before any of that, so a fence that is behind it has gone back.
func (r *round) judge(ctx context.Context, readings map[standing.Probe]standing.Reading) standing.Verdict {
	record := standing.Record{State: r.now.State, Plan: r.now.Sides.Plan}
	standings := standing.Standings{Question: r.question, Readings: readings}
	verdict := standing.Decide(record, standings)
	for ; verdict.Needs != nil; verdict = standing.Decide(record, standings) {
		r.observe(ctx, verdict.Needs, readings)
	}
	if r.question.Of == record.State.Live && !r.question.Past {
		r.shut.Store(&verdict.Shut)
	}
	return verdict
}

// follow takes up the latest record, and reports whether there is a new one that the round's plan and sides are good for.
func (r *round) follow() bool {
	latest, was := r.term.Latest(), r.now
	if latest.Revision == was.Revision || latest.Stage != was.State.Stage || !was.Sides.Matches(latest.State) {
		return false
	}
	r.now.State, r.now.Revision, r.now.Direction = latest.State, latest.Revision, was.Sides.Direction(latest.Live)
	return true
}

// config returns what opens a side for the round's migration, or for an ended one that is named.
func (r *round) config(role side.Role, wave string) side.Config {
	p := r.now.Sides.Plan
	if wave == "" {
		return p.Config(role)
	}
	past := r.past(wave)
	if role == side.Source || past.Live == side.Target {
		return p.ConfigOf(past, role)
	}
	config := p.Config(role) // which still has the tables of the copy that the abort left
	if wave != p.Migration {
		config = p.ConfigOf(past, role)
	}
	config.Aborted = true
	return config
}

func (r *round) past(wave string) plan.Past {
	waves := r.now.Sides.PastAfter(r.now.State)
	return waves[slices.IndexFunc(waves, func(past plan.Past) bool { return past.Migration == wave })]
}

// with opens a side for one piece of work.
func (w *Warden) with(ctx context.Context, config side.Config, do func(side.Side) error) error {
	s, err := w.open(ctx, config)
	if err != nil {
		return err
	}
	defer s.Close()
	return do(s)
}
