package duty

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
)

// outlastTime covers a restart or a failover.
const outlastTime = 15 * time.Second

// Outlast repeats a command's read that fails, for as long as a node takes to come back.
func Outlast(ctx context.Context, read func() error) error {
	giveUp := time.Now().Add(outlastTime)
	return retry.Until(ctx, func() (bool, error) {
		err := read()
		return err == nil || time.Now().After(giveUp), err
	})
}
