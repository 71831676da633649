package wal

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A session that has triggers off can commit an embedded row with no parent, or delete a parent and leave its children. No
// document holds such a row, so nothing that compares documents would miss it. The reader asks about each change that could make one.

// doubtedParents are the keys in one link that some changes may have left without a parent.
type doubtedParents struct {
	keys    []record.Key
	changes []*side.Change
}

// ownChange returns a change as its own table had it.
func ownChange(c *side.Change) *side.Change {
	if c.Child != nil {
		return c.Child
	}
	return c
}

// doubtParents leaves out a new child whose parent the batch also writes. If that parent goes again, its deletion is doubted.
func (s Source) doubtParents(b *batch) map[place]doubtedParents {
	written := map[side.RowID]bool{}
	for i := range b.Changes {
		if c := ownChange(&b.Changes[i]); c.Kind == side.Put && c.Table.Embeds() {
			written[side.IDOf(c.Table, c.Key)] = true
		}
	}
	doubted := map[place]doubtedParents{}
	for i := range b.Changes {
		doubt := func(at place, key record.Key) {
			doubted[at] = doubtedParents{append(doubted[at].keys, key), append(doubted[at].changes, &b.Changes[i])}
		}
		switch c := ownChange(&b.Changes[i]); {
		case c.Kind == side.Delete:
			for column := c.Table.Own(); column < len(c.Table.Columns); column++ {
				doubt(place{c.Table, column}, c.Key)
			}
		case c.Kind == side.Put && !c.Existed && s.lineage[c.Table].parent != nil:
			if at := s.lineage[c.Table]; !written[side.IDOf(at.parent, at.parentOf(c.Row))] {
				doubt(at, at.parentOf(c.Row))
			}
		}
	}
	return doubted
}

// findOrphans turns all the changes that a link was asked about into faults, if it has a row with no parent.
// Only a find waits for the heirs. A lane's read of the family comes later and waits for them, and a second wait would add to the lag.
func (s Source) findOrphans(ctx context.Context, b *batch) error {
	if len(s.lineage) == 0 {
		return nil
	}
	for at, doubted := range s.doubtParents(b) {
		problem, err := s.Orphans(ctx, at.parent, at.column, doubted.keys)
		changed := errors.Is(err, catalog.ErrChanged)
		if changed {
			problem = err.Error()
		} else if err != nil {
			return err
		}
		if problem == "" {
			continue
		}
		// A closed side's changes are foreign writes, and go on record as they are.
		if fence, err := s.State.Fence(ctx); err != nil || fence.Step == side.Sealed || fence.Step == side.Standby {
			return err
		}
		b.ahead = true
		for _, c := range doubted.changes {
			c.Kind, c.Problem, c.Orphaned = side.Reshape, problem, !changed
		}
	}
	return nil
}
