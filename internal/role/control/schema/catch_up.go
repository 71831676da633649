package schema

import (
	"context"
	"fmt"
	"github.com/tidemark/tidemark/internal/base/knob"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	catchUpTries = 3
	catchUpTime  = 5 * time.Second
)

// CatchUp acts at once on a change made a moment ago, which no log shows. A look that revises the plan may leave other changes to the next.
func (f *Follower) CatchUp(ctx context.Context) error {
	defer knob.Span("control/schema.CatchUp")()
	for range catchUpTries {
		before := f.term.Latest().PlanRevision
		limited, cancel := context.WithTimeout(ctx, catchUpTime)
		err := f.inspectLatest(limited)
		if cancel(); err != nil || f.term.Latest().PlanRevision == before {
			return err
		}
	}
	return nil
}

// RequireCopyHolds fails if one of a job's tables has changed so that the next look will copy it again.
func RequireCopyHolds(ctx context.Context, now schedule.Situation, job plan.Job) error {
	s, err := readCatalog(ctx, now)
	if err != nil {
		return err
	}
	for _, name := range s.diff(now).Recopy {
		if now.State.Covers(job, name) {
			return fmt.Errorf("table %q has changed during its copy, which will start again", name)
		}
	}
	return nil
}

// inspectLatest tries again if another revision comes first.
func (f *Follower) inspectLatest(ctx context.Context) error {
	return retry.Quick.Times(ctx, catchUpTries, func() error {
		now, err := f.term.Running(ctx)
		if err == nil {
			err = f.Inspect(ctx, now)
		}
		return err
	})
}
