package docstore

import (
	"context"
	"time"

	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
)

// tickInterval is about how long an idle shard holds the others' changes back. It bounds the ticks a second of a large store.
func tickInterval(shards int) time.Duration {
	return min(max(200*time.Millisecond, 2*time.Millisecond*time.Duration(shards)), 500*time.Millisecond)
}

// keepTicking logs commands that do nothing but raise the shard's horizon. After a
// fence record they come faster, since the switch waits for the shards that froze later.
func (l *changeLog) keepTicking(ctx context.Context) {
	for fenced := (time.Time{}); ctx.Err() == nil; {
		tick := &pb.Command{Kind: &pb.Command_Settle{Settle: new(pb.Settle)}}
		if highest := l.request.Stamps.Highest; highest != nil {
			tick.Clock = uint64(highest())
		}
		_ = l.side.settle(ctx, l.request.Stream, tick) // the log's own reads report an outage
		select {
		case <-time.After(min(time.Since(fenced)/2+2*time.Millisecond, tickInterval(len(l.side.groups)))):
		case <-l.fenced:
			fenced = time.Now()
		case <-ctx.Done():
		}
	}
}
