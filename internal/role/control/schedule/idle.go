package schedule

import (
	"time"

	"github.com/tidemark/tidemark/internal/base/knob"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
)

// activity is when the migration last did something, and how it stood then.
type activity struct {
	at       time.Time
	revision int64
	tasks    int
	// awaited is when a caller last waited for the feeds.
	awaited time.Time
	rate    changeRate
}

// heavyChanges a second give MongoDB better uses for the core or two that a constant watch on its log takes.
const heavyChanges = 2000

// changeRate counts what replay has applied since some time, and knows whether the second before was heavy.
type changeRate struct {
	since   time.Time
	changes int64
	heavy   bool
}

func (r *changeRate) add(changes int64) {
	if r.changes += changes; time.Since(r.since) >= time.Second {
		*r = changeRate{since: time.Now(), heavy: float64(r.changes) >= heavyChanges*time.Since(r.since).Seconds()}
	}
}

// Stir keeps the feeds out of a lull for a while, for a caller who is about to wait for them.
func (b *Board) Stir() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.active.at, b.active.awaited = time.Now(), time.Now()
}

// watchIdle tells whether the standby's log need only be read now and then, although there is work.
// Each request for the log takes some of the cores that loads or heavy replay need. No switch can follow a copy before its sweep.
func (b *Board) watchIdle() bool {
	heavy := !knob.On("nolull") && b.active.rate.heavy && b.State.Live == side.Source && b.Direction.Standby.Layout().Nodes == 0 && !b.pressing()
	return (b.State.Copying() || heavy) && time.Since(b.active.awaited) >= side.LullAfter
}

// idle takes a worker's report, and tells whether nothing has needed the feeds for a while.
// A task that the throttle holds does not.
func (b *Board) idle(w *worker, report api.Report) bool {
	b.active.rate.add(report.Replay.Changes)
	if report.Replay.Changes+report.PacedBytes > 0 || len(w.questions) > 0 || b.resting() ||
		b.active.revision != b.Revision || b.active.tasks != len(b.progress.Tasks) {
		b.active.at, b.active.revision, b.active.tasks = time.Now(), b.Revision, len(b.progress.Tasks)
	}
	return time.Since(b.active.at) >= side.LullAfter
}
