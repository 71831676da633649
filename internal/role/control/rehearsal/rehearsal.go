// Package rehearsal tries on both sides, ahead of time, what a switch and the way back will need.
package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"github.com/tidemark/tidemark/internal/base/knob"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	// retryTime is how long the rehearsal before a switch is tried again.
	retryTime         = 500 * time.Millisecond
	rehearsalInterval = 5 * time.Second
	// rehearsalTrust is how long a rehearsal of many nodes stands in for a new one.
	rehearsalTrust = 15 * time.Second
)

// Rehearser rehearses during one term.
type Rehearser struct {
	term      *duty.Term
	rehearsed atomic.Pointer[outcome]
	// barriers is how many the duty has seen.
	barriers uint64
}

// New returns a term's rehearser.
func New(term *duty.Term) *Rehearser { return &Rehearser{term: term} }

// Start starts the rehearsals.
func (r *Rehearser) Start(ctx context.Context) {
	r.term.Loop(ctx, duty.Chore{What: "try the way back", Do: r.keepRehearsing, Pace: func(failures int) time.Duration {
		return duty.Tick + time.Second*time.Duration(min(failures, 1))
	}})
}

// Latest reports whether a migration's way back has been tried, and how that failed. A rollback leaves the
// target, so a failure there is only a warning, unless it concerns the freeze.
func (r *Rehearser) Latest(state *plan.State, waivers api.Waivers) (tried bool, failure, warning error) {
	last := r.rehearsed.Load()
	if last == nil || last.migration != state.Migration {
		return false, nil, nil
	} else if state.Live == side.Source {
		return true, last.err, nil
	}
	if failure = last.source; waivers.AcceptDrift {
		failure = side.IgnoringOrphans(failure)
	}
	// Without some routers, the side is asked again as it is made ready.
	if _, unfenceable := errors.AsType[side.UnfenceableError](last.target); unfenceable && len(waivers.WithoutRouters) == 0 {
		return true, errors.Join(failure, last.target), nil
	}
	return true, failure, last.target
}

// outcome is that of one rehearsal.
type outcome struct {
	migration string
	at        time.Time
	// err has the failures of both sides, or else that of the search for risks.
	err, source, target error
	risks               []side.Problem
}

func rehearseOn(ctx context.Context, now schedule.Situation, role side.Role) error {
	defer knob.Span("control/rehearsal.rehearseOn")()
	if err := now.Sides.Side(role).Rehearse(ctx); err != nil {
		return fmt.Errorf("the %s: %w", role, err)
	}
	return nil
}

// rehearse tries on both sides what a switch and the way back will need.
func (r *Rehearser) rehearse(ctx context.Context, now schedule.Situation) error {
	defer knob.Span("control/rehearsal.rehearse")()
	// A rehearsal may set things up that would slow the copy down.
	if now.State.Switch != nil || now.State.Copying() {
		return nil
	}
	roles := []side.Role{side.Source, side.Target}
	failures := fanout.All(len(roles), fanout.NoLimit, func(i int) error { return rehearseOn(ctx, now, roles[i]) })
	err := errors.Join(failures...)
	var risks []side.Problem
	if err == nil {
		risks, err = findRisks(ctx, now)
	}
	if !errors.Is(ctx.Err(), context.Canceled) {
		r.rehearsed.Store(&outcome{migration: now.State.Migration, at: time.Now(), err: err, source: failures[0], target: failures[1], risks: risks})
	}
	return err
}

// rehearsedWithin reports whether the latest rehearsal succeeded, and is this recent.
func (r *Rehearser) rehearsedWithin(now schedule.Situation, age time.Duration) bool {
	last := r.rehearsed.Load()
	return last != nil && last.migration == now.State.Migration && last.err == nil && time.Since(last.at) < age
}

// BeforeSwitch is the last rehearsal before a switch. It leaves out a live target. It also leaves out a live
// side of many nodes that passed a moment ago: the switch does not wait for most of them, and one is always slow.
func (r *Rehearser) BeforeSwitch(ctx context.Context, now schedule.Situation, waivers api.Waivers) error {
	defer knob.Span("control/rehearsal.BeforeSwitch")()
	both := now.State.Live == side.Source && (now.Direction.Live.Layout().Nodes == 0 || !r.rehearsedWithin(now, rehearsalTrust))
	// A failure at once may be no more than a pooled connection that a restart has broken.
	began := time.Now()
	return retry.Until(ctx, func() (_ bool, err error) {
		if both {
			err = r.rehearse(ctx, now)
		} else if err = rehearseOn(ctx, now, now.State.Live.Other()); waivers.AcceptDrift {
			err = side.IgnoringOrphans(err)
		}
		return err == nil || time.Since(began) > retryTime, err
	})
}

// keepRehearsing rehearses as soon as it can, and then now and then.
func (r *Rehearser) keepRehearsing(ctx context.Context, now schedule.Situation) error {
	interval := rehearsalInterval
	if len(r.Risks(now.State)) > 0 { // The operator may be removing their cause.
		interval = time.Second
	}
	if barriers := r.term.Rounds.Calls(); barriers != r.barriers {
		r.barriers = barriers
	} else if r.rehearsedWithin(now, interval) {
		return nil
	}
	return r.rehearse(ctx, now)
}
