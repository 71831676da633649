package schedule

import (
	"math"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
)

// waitHalfLife is how soon a report of a wait counts only half.
const waitHalfLife = 2 * time.Second

// waits counts what the copy's tasks were waiting for when they reported.
type waits struct {
	counts map[api.Wait]float64
	latest time.Time
}

func (w *waits) note(limit api.Wait) {
	if limit == "" {
		return
	} else if w.counts == nil {
		w.counts = map[api.Wait]float64{}
	}
	kept := math.Exp2(-time.Since(w.latest).Seconds() / waitHalfLife.Seconds())
	for other := range w.counts {
		w.counts[other] *= kept
	}
	w.counts[limit]++
	w.latest = time.Now()
}

func (w *waits) most() (most api.Wait) {
	for limit, count := range w.counts {
		if count > w.counts[most] || count == w.counts[most] && limit < most {
			most = limit
		}
	}
	return most
}

// copyLimit is empty until a copy has its tasks, and while it is paused.
func (b *Board) copyLimit() api.Wait {
	if b.State.Paused {
		return ""
	}
	for _, t := range b.progress.Tasks {
		if t.Kind == plan.CopyRows {
			return b.copyWaits.most()
		}
	}
	for _, w := range b.present() {
		if w.reread != "" {
			return w.reread
		}
	}
	for _, job := range b.State.Jobs {
		if job.Kind == plan.Copy && b.progress.Planned[job.ID] {
			return api.WaitForIndexes
		}
	}
	return ""
}
