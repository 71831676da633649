package call

import (
	"context"
	"errors"
	"time"
)

// Limit is how long any call may take that does not work through a whole collection.
// A mongos waits without end for a shard's primary that has frozen.
const Limit = 30 * time.Second

var errLimit = errors.New("MongoDB did not answer within 30 s")

// Limited runs a call, and cuts it off after Limit. It sets no deadline, for
// which the driver would have the server time every command.
func Limited(ctx context.Context, do func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(Limit, func() { cancel(errLimit) }).Stop()
	err := do(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errLimit) {
		return errors.Join(errLimit, err)
	}
	return err
}

// hedgeInterval is far more than a healthy cluster needs to open its fence.
const hedgeInterval = time.Second

type hedgeKey struct{}

// Advanced puts off the next try of the hedged call that ctx is of. On a server that is only slow, further tries would make it slower.
func Advanced(ctx context.Context) {
	if next, ok := ctx.Value(hedgeKey{}).(*time.Ticker); ok {
		next.Reset(hedgeInterval)
	}
}

// Hedged runs a call that is safe to repeat, again every second while none has
// returned or advanced, and gives the first outcome. A mongos goes on waiting for a frozen
// primary, although it sends new calls to the next one at once.
func Hedged[T any](ctx context.Context, do func(context.Context) (T, error)) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := make(chan outcome, 1)
	next := time.NewTicker(hedgeInterval)
	defer next.Stop()
	ctx = context.WithValue(ctx, hedgeKey{}, next)
	for {
		go func() {
			value, err := do(ctx)
			select {
			case first <- outcome{value, err}:
			default:
			}
		}()
		select {
		case o := <-first:
			return o.value, o.err
		case <-next.C:
		}
	}
}
