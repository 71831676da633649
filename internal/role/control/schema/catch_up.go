package schema

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
)

const (
	catchUpTries = 3
	catchUpTime  = 5 * time.Second
)

// CatchUp acts at once on a change made a moment ago, which no log shows.
func (f *Follower) CatchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTime)
	defer cancel()
	return f.inspectLatest(ctx)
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
