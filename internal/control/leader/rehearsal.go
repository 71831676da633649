package leader

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/control/schedule"
	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/side"
)

const rehearsalInterval = 5 * time.Second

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

// keepRehearsing rehearses as soon as it can, and then now and then.
func (l *Leader) keepRehearsing(ctx context.Context, now schedule.Situation) error {
	if last := l.rehearsed.Load(); last != nil && last.migration == now.State.Migration && last.err == nil && time.Since(last.at) < rehearsalInterval {
		return nil
	}
	err := l.rehearse(ctx, now)
	if err != nil {
		_ = retry.Sleep(ctx, time.Second)
	}
	return err
}
