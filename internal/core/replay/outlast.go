package replay

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Outlaster makes a call for a lane, which must be safe to make again. If it is
// nil, a failure is the whole feed's, and the next feed begins at the slowest lane.
// Otherwise it is told of each failure that may pass, and only that lane waits.
type Outlaster func(failure error)

// Do makes the call.
func (failed Outlaster) Do(ctx context.Context, call func(context.Context) error) error {
	if failed == nil {
		return call(ctx)
	}
	return retry.Steady.Until(ctx, func() (bool, error) {
		// A deadline would have MongoDB time each command. A call's own limit comes first, and says more.
		try, cutOff := context.WithCancel(ctx)
		defer cutOff()
		defer time.AfterFunc(applyTimeout+10*time.Second, cutOff).Stop()
		err := call(try)
		if ctx.Err() != nil || !MayPass(err) || errors.Is(err, side.ErrBlocked) {
			return true, err
		}
		failed(err)
		return false, err
	})
}

// MayPass reports whether a call has failed, and the very same call may yet succeed.
func MayPass(err error) bool {
	return err != nil && side.Classify(err) == side.Passing && !errors.Is(err, side.ErrCursorMoved) && !tooLarge(err)
}

func tooLarge(err error) bool {
	return errors.Is(err, side.ErrTooLarge) || errors.Is(err, side.ErrNoRoom)
}
