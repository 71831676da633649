package schedule

import "github.com/tidemark/tidemark/internal/core/plan"

// trailingShare of the slots goes to the sweeps that trail a copy. The copy's tasks mostly wait for the target, and need no more than the rest.
const trailingShare = 3.0 / 8

// Trails reports whether a job is a copy whose tables are swept as they end: see journal/the-sweep-trails-the-copy.md.
func (s Situation) Trails(job plan.Job) bool {
	return job.Kind == plan.Copy && job.Tables == nil && job.Shards == nil && len(job.Spare) == 0 && len(job.LateEdits) == 0 && s.Sides.Target.Layout().Nodes == 0
}

// trailsTooFew reports whether those sweeps have less than their share.
func (b *Board) trailsTooFew() bool {
	slots, taken := 0, 0
	for _, w := range b.workers {
		slots += w.slots
		for _, t := range w.tasks {
			if t.Trails {
				taken += t.weight()
			}
		}
	}
	return float64(taken) < trailingShare*float64(slots*tinyPerSlot)
}

// Loaded returns the estimated bytes of each table of a copy that has no task left.
func (b *Board) Loaded(job uint64) map[string]int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	loaded := map[string]int64{}
	if !b.progress.Planned[job] || b.State.Stage != plan.Running {
		return loaded
	}
	for name, t := range b.progress.Tables {
		if t.Copy.Job == job {
			loaded[name] = t.Size.Bytes
		}
	}
	for _, t := range b.progress.Tasks {
		if t.Job == job {
			delete(loaded, t.Table)
		}
	}
	return loaded
}
