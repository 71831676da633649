package worker

import (
	"context"
	"github.com/tidemark/tidemark/internal/base/knob"

	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spool"
)

// openSpooled opens the feed's log, through the source's spool if it replays a live target.
func (f *feed) openSpooled(ctx context.Context, from side.Side, request side.LogRequest) (side.Log, error) {
	defer knob.Span("worker/worker.openSpooled")()
	open := func(ctx context.Context, request side.LogRequest) (side.Log, error) {
		log, err := f.open(ctx, from, request)
		return lulled{log, &f.lull}, err
	}
	direction := f.scope.checker.Direction
	if f.id.Watch || !spool.Kept(direction, f.state.Live) {
		return open(ctx, request)
	}
	return spool.Spool{Source: direction.Standby, Tables: f.scope.sides.Tables, State: f.state}.Open(ctx, spool.Feed{
		Request: request, Open: open, Interval: replay.BatchInterval(direction), Passed: f.lanes.Passed, Waiting: func() { f.held.Store(true) }, Near: f.near.Reach,
	})
}
