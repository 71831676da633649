package wal

import (
	"context"
	"errors"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A session that has triggers off can commit an embedded row with no parent, or delete a parent and leave its children. No
// document holds such a row, so nothing that compares documents would miss it. The reader asks about each change that could make one.

// ownChange returns a change as its own table had it.
func ownChange(c *side.Change) *side.Change {
	if c.Child != nil {
		return c.Child
	}
	return c
}

// doubtParents leaves out a new child whose parent the batch also writes. If that parent goes again, its deletion is doubted.
func (s Source) doubtParents(b *batch) map[place][]record.Key {
	written := map[side.RowID]bool{}
	for i := range b.Changes {
		if c := ownChange(&b.Changes[i]); c.Kind == side.Put && c.Table.Embeds() {
			written[side.IDOf(c.Table, c.Key)] = true
		}
	}
	doubted := map[place][]record.Key{}
	doubt := func(at place, key record.Key) { doubted[at] = append(doubted[at], key) }
	for i := range b.Changes {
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

// findOrphans fills in the batch's Parents. Those are only suspects, so it waits for no heir.
// Where a table is locked or has changed, it names every key in doubt, and the log goes on for the others.
func (s Source) findOrphans(ctx context.Context, b *batch) error {
	if len(s.lineage) == 0 {
		return nil
	}
	for at, keys := range s.doubtParents(b) {
		missing, err := s.MissingParents(ctx, at.parent, at.column, keys)
		if code := state.Code(err); code == state.LockNotAvailable || strings.HasPrefix(code, "42") || errors.Is(err, catalog.ErrChanged) {
			for _, key := range keys {
				b.Parents = append(b.Parents, side.Rejection{Table: at.parent, Key: key})
			}
		} else if err != nil {
			return err
		}
		b.Parents = append(b.Parents, missing...)
	}
	return nil
}
