package replay

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// tradingTime is how long after a duplicate a table's batches vacate at their first try.
const tradingTime = 3 * time.Second

// trading reports whether the table's rows have lately passed unique values to each other.
func trading(c *store.Collection) bool {
	last := c.LastDuplicate.Load()
	return last != nil && time.Since(*last) < tradingTime && !c.Table.EveryVersion
}

// vacate has rows give up their unique values before any takes a new one, in the
// tables that it is asked to. It returns the changes with one for each of their
// keys, or for each version where all are kept. Those that take a value come first, so that a collision ends the transaction early.
func (p *replayPlan) vacate(ctx context.Context, collections map[*record.Table]*store.Collection, changes []side.Change, asked func(*store.Collection) bool) ([]side.Change, error) {
	byTable := map[*record.Table][]side.Change{}
	for t, c := range collections {
		if t.HasUniqueIndex() && !p.gates[t.Name].Marking() && asked(c) {
			byTable[t] = nil
		}
	}
	if len(byTable) == 0 {
		return changes, nil
	}
	var takers, rest []side.Change
	for _, change := range changes {
		if own, vacated := byTable[change.Table]; vacated {
			byTable[change.Table] = append(own, change)
		} else {
			rest = append(rest, change)
		}
	}
	for t, changes := range byTable {
		taking, keeping, err := p.vacateTable(ctx, collections[t], changes)
		if err != nil {
			return nil, err
		}
		takers, rest = append(takers, taking...), append(rest, keeping...)
	}
	return append(takers, rest...), nil
}

// vacateTable tells the changes that take a unique value from the rest.
func (p *replayPlan) vacateTable(ctx context.Context, c *store.Collection, changes []side.Change) (takers, rest []side.Change, _ error) {
	slices.SortStableFunc(changes, func(a, b side.Change) int { return documents.CompareKeys(b.Key, a.Key) })
	keys := make([]record.Key, len(changes))
	for i, change := range changes {
		keys[i] = change.Key
	}
	stored, err := c.Entries(ctx, keys)
	if err != nil {
		return nil, nil, err
	}
	// A key's earlier versions come and go before any key takes its last, so that no two of them meet.
	var passing []side.Change
	for len(changes) > 0 {
		key, n := changes[0].Key, 1
		for n < len(changes) && bytes.Equal(changes[n].Key, key) {
			n++
		}
		old, own := stored[string(key)], changes[:n]
		changes = changes[n:]
		versions, row, keeps := make([]side.Change, n), old.Row, old.Row != nil
		for i, change := range own {
			row = record.Merge(row, change.Row)
			if versions[i] = (side.Change{Kind: side.Put, Table: c.Table, Key: key, Row: row}); row == nil {
				versions[i].Kind = side.Delete
			}
			keeps = keeps && row != nil && c.Table.SameUniqueValues(old.Row, row)
		}
		if keeps || old.Problem != "" && !slices.ContainsFunc(own, func(change side.Change) bool { return !isPartial(change) }) {
			rest = append(rest, own...)
			continue
		}
		if old.Exists() {
			p.writes.Vacate(c.Collection, key)
		}
		if n > 1 {
			passing = append(append(passing, versions[:n-1]...), side.Change{Kind: side.Delete, Table: c.Table, Key: key})
		}
		if row != nil {
			takers = append(takers, versions[n-1])
		}
	}
	return append(passing, takers...), rest, nil
}
