package replay

import (
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/knob"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A database pays for each table of a batch as much as for several rows. So a lane that writes to
// many tables lets its batches grow. The gaps double, so that all lanes' ticks fall together.
const (
	// manyTables earn the shortestGap, and twice as many earn twice that.
	manyTables  = 6
	shortestGap = hollowInterval
	// A gap delays only batches that take less than it does, so the two add at most twice longestGap to the lag.
	longestGap = 4 * shortestGap
	// On the way back a change has already waited for the other streams.
	longestGapBack = 2 * shortestGap
	// Changes come in bursts, so a lane's count of tables falls by half at most, and only once in tablesMemory.
	tablesMemory = time.Second
	// awaitedTime is how long a lane keeps to the shortestGap for one re-read.
	awaitedTime = time.Second
)

// spacing decides the gap between one lane's batches.
type spacing struct {
	longest time.Duration
	// tables is the most that a recent batch has had, and counted is when.
	tables  int
	counted time.Time
	seen    map[*record.Table]struct{}

	haste atomic.Int32
	asked atomic.Pointer[time.Time]
}

func newSpacing(config Config) *spacing {
	s := &spacing{longest: longestGap, seen: map[*record.Table]struct{}{}}
	if config.Direction.Standby.Layout().Nodes > 0 { // a built-in store pays by the row
		s.longest = 0
	} else if config.State.Live == side.Target {
		s.longest = longestGapBack
	}
	return s
}

// note takes in a batch that has been committed.
func (s *spacing) note(writes []side.Change) {
	defer clear(s.seen)
	for i := 0; i < len(writes) && s.longest > 0; i++ {
		s.seen[writes[i].Table] = struct{}{}
	}
	if len(s.seen) >= s.tables || time.Since(s.counted) > tablesMemory {
		s.tables, s.counted = max(len(s.seen), s.tables/2), time.Now()
	}
}

// gap is 0 where batches are not to be spaced.
func (s *spacing) gap() time.Duration {
	haste, asked := plan.Haste(s.haste.Load()), s.asked.Load()
	switch {
	case knob.On("nospace") || s.tables < manyTables || haste == plan.SwitchWaits:
		return 0
	case knob.On("gap100") || haste == plan.TaskWaits || asked != nil && time.Since(*asked) < awaitedTime:
		return shortestGap
	}
	gap := shortestGap
	for tables := 2 * manyTables; tables <= s.tables && gap < s.longest; tables *= 2 {
		gap *= 2
	}
	return gap
}

// Hasten tells the lanes who waits for them, until it is called again.
func (f *Feed) Hasten(haste plan.Haste) {
	for _, l := range f.lanes {
		if l.spacing.haste.Swap(int32(haste)) != int32(haste) {
			l.queue.pushed.Raise()
		}
	}
}

// Asked says that a re-read is about to wait for one of the feed's lanes.
func (f *Feed) Asked(lane int) {
	f.lanes[lane].spacing.asked.Store(new(time.Now()))
	f.lanes[lane].queue.pushed.Raise()
}
