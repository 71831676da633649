package leader

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/control/duty"
)

// barrierTime allows for a round that is under way, and for the next.
const barrierTime = 2*duty.LookTimeout + 5*time.Second

// Barrier implements api.Barrier.
func (l *Leader) Barrier(ctx context.Context, _ api.Nothing) (none api.Nothing, err error) {
	ctx, cancel := context.WithTimeout(ctx, barrierTime)
	defer cancel()
	select {
	case <-l.started:
	case <-ctx.Done():
	}
	if _, err := l.term.Refresh(ctx); err != nil {
		return none, err
	}
	l.term.Board.Stir()
	if err := l.term.Rounds.Await(ctx); err != nil {
		return none, err
	}
	now, err := l.term.Situation(ctx)
	if err != nil {
		return none, err
	}
	var late []string
	if retry.Until(ctx, func() (bool, error) { late = l.term.Board.Behind(now.Serial); return len(late) == 0, nil }) != nil {
		return none, fmt.Errorf("these workers have not taken up the leader's state: %q", late)
	}
	return none, nil
}
