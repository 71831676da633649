package leader

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/control/records"
	"github.com/tidemark/tidemark/internal/control/schedule"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/side"
)

const (
	retentionInterval       = 2 * time.Second
	defaultMaxRetainedBytes = 64 << 30
)

func maxRetainedBytes(sides *plan.Sides) int64 {
	return cmp.Or(sides.File.MaxRetainedLogBytes, defaultMaxRetainedBytes)
}

// retention is how much log the migration keeps on each side.
type retention struct{ source, target atomic.Int64 }

func (r *retention) of(role side.Role) *atomic.Int64 {
	if role == side.Source {
		return &r.source
	}
	return &r.target
}

// inspectRetention lets go of a log that has passed the cap, before it fills
// its side's disk. Each side has its own duty, so that one which is down, the
// likeliest cause, does not delay the other.
func (l *Leader) inspectRetention(ctx context.Context, now schedule.Situation, role side.Role) error {
	s, limit := now.Sides.Side(role), maxRetainedBytes(now.Sides)
	bytes, err := s.RetainedBytes(ctx)
	if err != nil {
		return err
	}
	if l.retained.of(role).Store(bytes); bytes <= limit {
		return nil
	}
	err = l.change(ctx, now, func(e *records.Edit) error {
		if e.Halt != "" || e.Switch != nil || e.Generation != now.State.Generation {
			return records.ErrNoChange
		}
		halt(e, fmt.Sprintf("the migration held back %d bytes of the %s's log, over max_retained_log (%d), and has let go of it; remove the cause, then run `tidemark recopy`",
			bytes, role, limit))
		return nil
	})
	if err != nil || l.term.Latest().Halt == "" {
		return err
	}
	return side.EachShard(ctx, s, s.DropLog)
}
