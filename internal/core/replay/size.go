package replay

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

// This file decides how much of its queue a lane commits at once. See journal/the-size-of-a-batch.md.

const (
	// A batch that has had to shrink grows back while it takes less than strainedTime.
	strainedTime = applyTimeout / 4
	// For waryTime after that it grows by an eighth, and otherwise it doubles.
	waryTime = time.Minute
	// A batch of up to leastBytes is not why a server takes too long.
	leastBytes = 16 << 10
)

// BatchBytes is the usual size of a full batch, in a feed of so many lanes. A lane and
// its follower hold about six batches between them, so this bounds the whole feed's memory.
func BatchBytes(lanes int) int {
	const perLane, perFeed, fewLanes = 4 << 20, 8 << 20, 16
	if lanes > fewLanes { // they serve many shards, each of which needs batches worth a transaction
		return 4 * perFeed / lanes
	}
	return min(perLane, perFeed/lanes)
}

// batchSize is the limit on one lane's batches. Only limit is for other goroutines.
type batchSize struct {
	usual  int
	bytes  atomic.Int64
	shrunk time.Time
}

// Sizes has the lanes' sizes, for feeds of the same lanes that run one after another. One that fails leaves the next its smaller batches.
type Sizes struct{ lanes []*batchSize }

// of must be asked for the lanes in order.
func (all *Sizes) of(number, lanes int) *batchSize {
	if number == len(all.lanes) {
		s := &batchSize{usual: BatchBytes(lanes)}
		s.bytes.Store(int64(s.usual))
		all.lanes = append(all.lanes, s)
	}
	return all.lanes[number]
}

func (s *batchSize) limit() int { return int(s.bytes.Load()) }

// committed takes in a batch. Slowness alone leaves the usual size, since it may be the link's or a secondary's, which smaller batches would pay more often.
func (s *batchSize) committed(bytes int, took time.Duration) {
	limit := s.limit()
	grown := 2 * limit
	if time.Since(s.shrunk) < waryTime {
		grown = limit + limit/8 + 1
	}
	if 2*bytes > limit && took < strainedTime { // A small one shows nothing of larger ones.
		s.bytes.Store(int64(min(grown, s.usual)))
	}
}

// shrink follows a batch that was too much for the standby. Only a limit below the usual size cuts what has queued.
func (s *batchSize) shrink(to int) {
	s.shrunk = time.Now()
	s.bytes.Store(int64(max(min(to, s.usual-1), 1)))
}

// errWithdrawn says that a batch has not committed in time, and now never will.
var errWithdrawn = errors.New("the batch was withdrawn")

// withdraw follows a batch that has failed for all of its time, and whose last try may yet commit. It moves the cursor
// in place, which that try cannot follow, and which waits out a shard that is down. It returns nil if the try came first.
func (l *lane) withdraw(ctx context.Context, moves []side.Move, failure error) error {
	if l.queue.size.shrink(max(weightOf(l.passing)/4, leastBytes/2)); l.feed.Outlast == nil {
		return failure
	}
	l.feed.Outlast(failure)
	l.passing = nil
	err := l.alone().commit(ctx, nil, l.cursor.Position)
	if errors.Is(err, ErrContested) {
		return landed(ctx, []*lane{l}, moves, true)
	}
	return cmp.Or(err, errWithdrawn)
}
