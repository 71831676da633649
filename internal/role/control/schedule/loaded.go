package schedule

import "github.com/tidemark/tidemark/internal/core/record"

// Tables leave a copy in batches, since each costs replay a new start: in at
// most about mostBatches, and of at least leastBatchBytes but for the last.
const (
	mostBatches     = 8
	leastBatchBytes = 256 << 20
)

// Loaded takes the next batch out of some tables of a copy: those that have no task left, if they are enough.
// It drops the tables that the job no longer has.
func (b *Board) Loaded(id uint64, tables []*record.Table) (batch, rest []*record.Table) {
	b.mu.Lock()
	defer b.mu.Unlock()
	job, wanted := b.State.Job(id)
	if !wanted || !b.progress.Planned[id] {
		return nil, tables
	}
	open := map[string]bool{}
	for _, t := range b.progress.Tasks {
		if t.Job == id {
			open[t.Table] = true
		}
	}
	var bytes int64
	for _, t := range tables {
		if !open[t.Name] {
			bytes += b.table(t.Name).Size.Bytes
		}
	}
	if len(open) > 0 && bytes < max(b.size.Bytes/mostBatches, leastBatchBytes) {
		return nil, tables
	}
	for _, t := range tables {
		if open[t.Name] {
			rest = append(rest, t)
		} else if b.State.Covers(job, t.Name) {
			batch = append(batch, t)
		}
	}
	return batch, rest
}
