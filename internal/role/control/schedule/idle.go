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
}

// Stir keeps the feeds out of a lull for a while, for a caller who is about to wait for them.
func (b *Board) Stir() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.active.at, b.active.awaited = time.Now(), time.Now()
}

// watchIdle tells whether the standby's log need only be read now and then, although there is work. No switch
// can follow a copy before its sweep, and each request for the log takes some of the cores that the loads need.
func (b *Board) watchIdle() bool {
	return (b.State.Copying() || knob.On("lull") && !b.pressing()) && time.Since(b.active.awaited) >= side.LullAfter
}

// idle takes a worker's report, and tells whether nothing has needed the feeds for a while.
// A task that the throttle holds does not.
func (b *Board) idle(w *worker, report api.Report) bool {
	if report.Replay.Changes+report.PacedBytes > 0 || len(w.questions) > 0 || b.resting() ||
		b.active.revision != b.Revision || b.active.tasks != len(b.progress.Tasks) {
		b.active = activity{time.Now(), b.Revision, len(b.progress.Tasks), b.active.awaited}
	}
	return time.Since(b.active.at) >= side.LullAfter
}
