package mongo

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// The seal takes about 30 round trips, one after another. A busy machine can only add to their time.
func TestFarClusterIsSealedWithinThePause(t *testing.T) {
	t.Parallel()
	const roundTrip, pause = 150 * time.Millisecond, 2500 * time.Millisecond
	f := soleFixture(t, mongotest.Options{Shards: 1})
	var links []*link
	for _, router := range f.cluster.Routers {
		links = append(links, f.linkTo(router))
	}
	f.side = f.open()
	f.copying().copied()
	f.ok(f.side.ReadyToSeal(f.ctx))
	for _, link := range links {
		link.delay.Store(int64(roundTrip))
	}
	ctx, cancel := context.WithTimeout(f.ctx, pause)
	defer cancel()
	_, err := f.side.MoveFence(ctx, 0, side.Fence{Attempt: f.attempt + 1, Step: side.Sealed})
	if err != nil && ctx.Err() != nil {
		err = ctx.Err()
	}
	knownbug.Expect(t, "the seal of a far cluster outlasts the pause", "deadline exceeded", err)
}
