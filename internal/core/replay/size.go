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
	// No batch has more than laneBytes. Those of one of MongoDB's shards share shardBytes, and those of all its shards clusterBytes.
	laneBytes, shardBytes, clusterBytes = 4 << 20, 16 << 20, 256 << 20
	// A batch is larger than usual only while it takes less than batchTime.
	batchTime = 2 * time.Second
	// One that has had to shrink grows back while it takes less than strainedTime.
	strainedTime = applyTimeout / 4
	// For waryTime after that it grows by an eighth, and otherwise it doubles.
	waryTime = time.Minute
	// A batch of up to leastBytes is not what strains a server.
	leastBytes = 16 << 10
)

// BatchBytes is the usual size of a full batch, in a feed of so many lanes.
func BatchBytes(lanes int) int {
	const perFeed, fewLanes = 8 << 20, 16
	if lanes > fewLanes { // they serve many shards, each of which needs batches worth a transaction
		return 4 * perFeed / lanes
	}
	return min(laneBytes, perFeed/lanes)
}

// mostBytes is the size to which a lane's batches may grow. A lane and its follower hold about eight batches between them.
func mostBytes(standby side.Layout, lane, lanes int) int {
	if standby.PartLanes == 0 {
		return BatchBytes(lanes)
	}
	sharing := standby.PartLanes
	if standby.PartOf(lane) == standby.Parts {
		sharing = standby.Lanes - standby.Parts*standby.PartLanes
	}
	return max(BatchBytes(lanes), min(laneBytes, shardBytes/sharing, clusterBytes/lanes))
}

// batchSize is the limit on one lane's batches. Only limit is for other goroutines.
type batchSize struct {
	usual, most int
	bytes       atomic.Int64
	shrunk      time.Time
}

func newBatchSize(usual, most int) *batchSize {
	s := &batchSize{usual: usual, most: most}
	s.bytes.Store(int64(usual))
	return s
}

func (s *batchSize) limit() int { return int(s.bytes.Load()) }

// committed takes in a batch. Slowness alone leaves the usual size, since it may be the link's or a secondary's, which smaller batches would pay more often.
func (s *batchSize) committed(bytes int, took time.Duration) {
	limit := s.limit()
	grown := 2 * limit
	if time.Since(s.shrunk) < waryTime {
		grown = limit + limit/8 + 1
	}
	timely := int(float64(bytes) * float64(batchTime) / float64(max(took, time.Millisecond)))
	switch {
	case limit >= s.usual && took > batchTime:
		limit = max(s.usual, min(limit, timely))
	case 2*bytes <= limit: // it shows nothing of larger ones
	case limit >= s.usual:
		limit = max(limit, min(grown, timely, s.most))
	case took < strainedTime:
		limit = min(grown, s.usual)
	}
	s.bytes.Store(int64(limit))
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
	if l.feed.Outlast == nil {
		return failure
	}
	l.feed.Outlast(failure)
	l.passing = nil
	err := l.alone().commit(ctx, nil, l.cursor.Position)
	if errors.Is(err, ErrContested) {
		return l.alone().landed(ctx, moves, true)
	}
	return cmp.Or(err, errWithdrawn)
}
