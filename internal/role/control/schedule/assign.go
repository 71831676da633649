package schedule

import (
	"cmp"
	"slices"
	"time"
)

// assignFeeds gives out the feeds that have no worker, and then moves as few as
// will even them out. Those that replay and those that watch are each spread
// on their own, since a watch mostly waits.
func (b *Board) assignFeeds() {
	able := slices.DeleteFunc(b.present(), func(w *worker) bool { return w.benched })
	if len(able) == 0 || time.Now().Before(b.adopting) {
		return
	}
	able = b.reserve(able)
	for _, f := range b.progress.Feeds {
		if f.owner == nil {
			f.giveTo(leastBusy(able, f.Feed.Watch))
		}
	}
	// A running feed is not stopped for a worker that could not yet go on with it.
	ready := slices.DeleteFunc(able, func(w *worker) bool { return !w.ready || w.unreached > 0 })
	if len(ready) == 0 || b.State.Switch != nil {
		return
	}
	for _, watch := range []bool{true, false} { // Where either would do, a watch moves. Replay would begin again at its slowest lane.
		least := leastBusy(ready, watch)
		for _, f := range b.progress.Feeds {
			gap := f.owner.feedsOf(watch) - least.feedsOf(watch)
			if f.Feed.Watch == watch && (gap > 1 || gap == 1 && len(f.owner.feeds)-len(least.feeds) > 1) {
				f.giveTo(least)
				least = leastBusy(ready, watch)
			}
		}
	}
}

func leastBusy(workers []*worker, watch bool) *worker {
	return slices.MinFunc(workers, func(v, w *worker) int {
		return cmp.Or(cmp.Compare(v.feedsOf(watch), w.feedsOf(watch)), cmp.Compare(len(v.feeds), len(w.feeds)))
	})
}

// feedsOf counts the worker's feeds that watch, or those that replay.
func (w *worker) feedsOf(watch bool) int {
	if watch {
		return w.watches
	}
	return len(w.feeds) - w.watches
}

func (f *feed) giveTo(w *worker) {
	watches := 0
	if f.Feed.Watch {
		watches = 1
	}
	if f.owner != nil {
		delete(f.owner.feeds, f.Feed)
		f.owner.watches -= watches
	}
	if f.owner = w; w != nil {
		w.feeds[f.Feed] = f
		w.watches += watches
	}
}
