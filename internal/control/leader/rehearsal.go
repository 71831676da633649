package leader

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/control/schedule"
	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/side"
)

const (
	rehearsalInterval = 5 * time.Second
	// rehearsalTrust is how long a rehearsal of many nodes stands in for a new one.
	rehearsalTrust = 15 * time.Second
)

// rehearsal is the outcome of trying the way back.
type rehearsal struct {
	migration string
	at        time.Time
	err       error
}

// rehearse tries on both sides what a switch and the way back will need.
func (l *Leader) rehearse(ctx context.Context, now schedule.Situation) error {
	// A rehearsal may set things up that would slow the copy down.
	if now.State.Switch != nil || now.State.Copying() {
		return nil
	}
	err := onBothSides(func(role side.Role) error { return now.Sides.Side(role).Rehearse(ctx) })
	if !errors.Is(ctx.Err(), context.Canceled) {
		l.rehearsed.Store(&rehearsal{migration: now.State.Migration, at: time.Now(), err: err})
	}
	return err
}

// rehearsedWithin reports whether the latest rehearsal succeeded, and is this recent.
func (l *Leader) rehearsedWithin(now schedule.Situation, age time.Duration) bool {
	last := l.rehearsed.Load()
	return last != nil && last.migration == now.State.Migration && last.err == nil && time.Since(last.at) < age
}

// rehearseForSwitch is the last rehearsal before a switch. It leaves out a live
// side of many nodes that passed a moment ago: the switch does not wait for
// most of them, and one is always slow.
func (l *Leader) rehearseForSwitch(ctx context.Context, now schedule.Situation) error {
	if _, many := now.Direction.Live.(side.Pinger); !many || !l.rehearsedWithin(now, rehearsalTrust) {
		return l.rehearse(ctx, now)
	}
	if err := now.Direction.Standby.Rehearse(ctx); err != nil {
		return fmt.Errorf("the %s: %w", now.State.Live.Other(), err)
	}
	return nil
}

// keepRehearsing rehearses as soon as it can, and then now and then.
func (l *Leader) keepRehearsing(ctx context.Context, now schedule.Situation) error {
	if l.rehearsedWithin(now, rehearsalInterval) {
		return nil
	}
	err := l.rehearse(ctx, now)
	if err != nil {
		_ = retry.Sleep(ctx, time.Second)
	}
	return err
}
