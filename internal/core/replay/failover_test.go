package replay_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
)

func TestLosingABatchThatNoCheckpointHasIsNoLossOfData(t *testing.T) {
	story(t, memside.Options{}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		checkpoint, disk := p.FeedConfig(), p.Target.Snapshot(0)
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- p.Replay(ctx) }()
		p.Put(1, 1)
		time.Sleep(aWhile)
		stop()
		<-ended

		wake := p.Stall(p.Target, "Apply")
		go func() { ended <- p.Run(t.Context(), replay.NewFeed(checkpoint)) }()
		time.Sleep(aWhile)
		p.Target.Restore(0, disk)
		wake()
		if err := <-ended; !errors.Is(err, replay.ErrContested) {
			t.Errorf("the feed ended with %v, and does not begin again", err)
		}
	})
}
