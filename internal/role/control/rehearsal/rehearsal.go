// Package rehearsal tries on both sides, ahead of time, what a switch and the way back will need.
package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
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
	r.term.Every(ctx, duty.Tick, "try the way back", r.keepRehearsing)
}

// Latest reports whether a migration's way back has been tried, and how that failed.
func (r *Rehearser) Latest(migration string) (tried bool, failure error) {
	if last := r.rehearsed.Load(); last != nil && last.migration == migration {
		return true, last.err
	}
	return false, nil
}

// outcome is that of one rehearsal.
type outcome struct {
	migration string
	at        time.Time
	err       error
	risks     []side.Problem
}

// rehearse tries on both sides what a switch and the way back will need.
func (r *Rehearser) rehearse(ctx context.Context, now schedule.Situation) error {
	// A rehearsal may set things up that would slow the copy down.
	if now.State.Switch != nil || now.State.Copying() {
		return nil
	}
	err := duty.OnBothSides(func(role side.Role) error { return now.Sides.Side(role).Rehearse(ctx) })
	var risks []side.Problem
	if err == nil {
		risks, err = findRisks(ctx, now)
	}
	if !errors.Is(ctx.Err(), context.Canceled) {
		r.rehearsed.Store(&outcome{migration: now.State.Migration, at: time.Now(), err: err, risks: risks})
	}
	return err
}

// rehearsedWithin reports whether the latest rehearsal succeeded, and is this recent.
func (r *Rehearser) rehearsedWithin(now schedule.Situation, age time.Duration) bool {
	last := r.rehearsed.Load()
	return last != nil && last.migration == now.State.Migration && last.err == nil && time.Since(last.at) < age
}

// BeforeSwitch is the last rehearsal before a switch. It leaves out a live
// side of many nodes that passed a moment ago: the switch does not wait for
// most of them, and one is always slow.
func (r *Rehearser) BeforeSwitch(ctx context.Context, now schedule.Situation) error {
	if now.Direction.Live.Layout().Nodes == 0 || !r.rehearsedWithin(now, rehearsalTrust) {
		// A failure at once may be no more than a pooled connection that a restart has broken.
		began := time.Now()
		return retry.Until(ctx, func() (bool, error) {
			err := r.rehearse(ctx, now)
			return err == nil || time.Since(began) > retryTime, err
		})
	}
	if err := now.Direction.Standby.Rehearse(ctx); err != nil {
		return fmt.Errorf("the %s: %w", now.State.Live.Other(), err)
	}
	return nil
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
	err := r.rehearse(ctx, now)
	if err != nil {
		_ = retry.Sleep(ctx, time.Second)
	}
	return err
}
