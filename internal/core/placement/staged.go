package placement

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// A table is staged from stagedRows or stagedBytes on. Below both, the collection and the rename cost more than plain inserts save.
	stagedRows, stagedBytes = 2500, 1 << 30
	// Only the mostStaged largest are, since each has an entry that every batch of replay may read.
	mostStaged = 64
	// A table may have notesPerRow notes for each of its rows, and at least leastNotes.
	notesPerRow, leastNotes = 2, 1 << 16
)

// Stage lists the tables that are worth loading under a name of their own: see side.Stager.
func Stage(p *side.Placement, tables []*record.Table, sizes []side.Size) {
	var large []int
	for i, t := range tables {
		_, moved := p.Moved[t.Name]
		_, small := p.Small[t.Name]
		if (sizes[i].Rows >= stagedRows || sizes[i].Bytes >= stagedBytes) && !moved && !small && MayStage(t) {
			large = append(large, i)
		}
	}
	slices.SortStableFunc(large, func(i, j int) int { return cmp.Compare(sizes[j].Bytes, sizes[i].Bytes) })
	for _, i := range large[:min(len(large), mostStaged)] {
		if p.Staged == nil {
			p.Staged = map[string]int64{}
		}
		p.Staged[tables[i].Name] = max(notesPerRow*sizes[i].Rows, leastNotes)
	}
}

// MayStage reports whether a fresh read of a row, written by its key alone, stands in for all the changes that it has had.
func MayStage(t *record.Table) bool {
	return !t.EveryVersion && !t.Embeds() && !t.Claimed
}
