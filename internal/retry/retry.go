// Package retry waits and tries again, within a context.
package retry

import (
	"context"
	"fmt"
	"time"
)

const (
	firstPause = time.Millisecond
	maxPause   = 50 * time.Millisecond
)

// Sleep waits for d, and returns the context's error if that ends first.
func Sleep(ctx context.Context, d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Until calls try, with growing pauses, until it is done or ctx ends. It
// returns the error of the last call, along with the context's if that ended it.
func Until(ctx context.Context, try func() (done bool, err error)) error {
	for pause := firstPause; ; pause = min(pause+pause/4, maxPause) {
		done, err := try()
		if done {
			return err
		}
		if ended := Sleep(ctx, pause); ended != nil {
			if err == nil {
				return ended
			}
			return fmt.Errorf("%w (%w)", err, ended)
		}
	}
}
