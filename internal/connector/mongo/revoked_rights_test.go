package mongo

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/serve"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestGatewayThatCannotReadRightsHonoursNoRevokedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callTime = 4500 * time.Millisecond
		type rightsReader = func(context.Context) (access.Rights, error)
		ofUsers := func(count int, takes time.Duration) rightsReader {
			return func(context.Context) (access.Rights, error) {
				time.Sleep(takes)
				return make(access.Rights, count), nil
			}
		}
		hang := func(ctx context.Context) (access.Rights, error) { <-ctx.Done(); return nil, ctx.Err() }
		fail := func(context.Context) (access.Rights, error) { return nil, side.ErrUnavailable }
		var readings atomic.Int64
		failOver := func(ctx context.Context) (access.Rights, error) {
			if readings.Add(1) <= 2 {
				return hang(ctx)
			}
			return make(access.Rights, 3), nil
		}
		const patience = serve.ReadingOverdue / 2
		var known serve.SharedReading[access.Rights]
		for i, step := range []struct {
			after, waits time.Duration
			read         rightsReader
			users        int
		}{
			{0, 0, ofUsers(1, 0), 1},
			{6 * time.Second, 0, ofUsers(2, 0), 2},
			{4 * time.Second, patience, hang, 2},
			{0, 0, hang, 2},
			{2 * time.Second, callTime, hang, 0},
			{6 * time.Second, 0, fail, 0},
			{6 * time.Second, 2 * serve.ReadingOverdue, failOver, 3},
			{6 * time.Second, callTime, ofUsers(4, 5700*time.Millisecond), 0},
			{0, 3 * serve.ReadingOverdue / 2, ofUsers(4, 5700*time.Millisecond), 4}, // slow readings serve the calls that have waited for them
		} {
			time.Sleep(step.after)
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), callTime)
			rights, err := known.Since(ctx, known.Arrive(), patience, step.read)
			if cancel(); len(rights) != step.users || (err != nil) != (step.users == 0) || time.Since(began) != step.waits {
				t.Errorf("step %d gave the rights of %d users after %v (%v)", i, len(rights), time.Since(began), err)
			}
		}
		time.Sleep(serve.ReadingTimeout)
		for i, read := range []rightsReader{ofUsers(5, 0), fail, hang} { // as on a replica set
			ctx, cancel := context.WithTimeout(t.Context(), callTime)
			rights, err := known.Since(ctx, known.Arrive(), 0, read)
			if cancel(); (err == nil) != (i == 0) {
				t.Errorf("without patience, step %d gave the rights of %d users (%v)", i, len(rights), err)
			}
		}
		time.Sleep(serve.ReadingTimeout) // for the last readings to end
	})
}

func TestGatewayGivesOnlyRetryableRefusalsWhileTheConfigServersFailOver(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, ConfigMembers: 3, CacheGiB: 0.25})
	f := newFixture(t, c).live()
	f.pay()
	primary, err := c.Config.Primary(f.ctx)
	f.ok(err)
	f.ok(primary.Pause())
	time.Sleep(serve.ReadingStale) // What was read before is now of no use.
	for {
		err := f.execute(f.op(record.Get, 1, nil)).Err
		if err == nil {
			return
		}
		f.require(errors.Is(err, side.ErrUnavailable) && f.ctx.Err() == nil, "a read gave %v", err)
	}
}
