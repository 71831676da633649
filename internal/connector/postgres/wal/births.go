package wal

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A partition is made by the transaction that is given, or by a later one such as its subtransaction. No ALTER touches a system column's row.
const madeSinceQuery = `
	SELECT EXISTS (SELECT FROM pg_catalog.pg_attribute WHERE (attrelid, attnum) = ($1, -1) AND pg_catalog.age(xmin) <= pg_catalog.age($2::int8::text::xid))`

// load is what one transaction wrote to one table.
type load struct {
	table  *record.Table
	commit uint64
}

// births has the loads of transactions that made a partition of their table and wrote to it. Such a transaction
// truncates the partition in place, which neither the log nor the catalog shows. So its rows are looked up.
type births struct {
	loads []load
}

// doubt adds the Puts of such loads to those of the batch that are read from the table.
func (all *births) doubt(ctx context.Context, s Source, b *batch) error {
	for _, p := range b.partitions {
		var made bool
		if err := s.Slot.Pool.QueryRow(ctx, madeSinceQuery, p.oid, int64(p.writer)).Scan(&made); err != nil {
			return state.Translate(err)
		}
		if made {
			all.loads = append(all.loads, p.first)
		}
	}
	if len(all.loads) == 0 {
		return nil
	}
	for i, change := range b.Changes {
		if change.Kind == side.Put && slices.Contains(all.loads, load{change.Table, change.Position.Commit}) {
			b.incomplete, b.doubted = append(b.incomplete, i), append(b.doubted, change.Position)
		}
	}
	slices.Sort(b.incomplete)
	b.incomplete = slices.Compact(b.incomplete)
	all.loads = slices.DeleteFunc(all.loads, func(l load) bool { return l.commit < b.Through.Commit })
	return nil
}

// acquit takes out of gone the doubted Puts whose row the batch's next change finds, which shows that no truncation took it.
// It returns those that the batch has no later change for.
func (b *batch) acquit(gone map[side.Position]bool) (open map[side.Position]side.RowID) {
	if len(b.doubted) == 0 {
		return nil
	}
	open = map[side.Position]side.RowID{}
	found, doubted := map[side.RowID]bool{}, b.doubted
	for _, change := range slices.Backward(b.Changes) {
		id := side.IDOf(change.Table, change.Key)
		if last := len(doubted) - 1; last >= 0 && doubted[last] == change.Position {
			finds, follows := found[id]
			if doubted = doubted[:last]; finds {
				delete(gone, change.Position)
			} else if !follows && gone[change.Position] {
				open[change.Position] = id
			}
		}
		found[id] = findsRow(change)
	}
	return open
}

// undo has a Delete follow each doubted Put whose row is gone. The Put moves to the position before its
// own, and is left out if the log was opened after that, or the deletion of the row's old key has it.
func (b *batch) undo(gone map[side.Position]bool, after side.Position) {
	if len(b.doubted) == 0 {
		return
	}
	changes := make([]side.Change, 0, len(b.Changes))
	for _, change := range b.Changes {
		if len(b.doubted) > 0 && b.doubted[0] == change.Position {
			if b.doubted = b.doubted[1:]; gone[change.Position] {
				put := change
				if put.Position.Index--; after.Before(put.Position) {
					changes = append(changes, put)
				}
				change.Kind, change.Row = side.Delete, nil
			}
		}
		changes, after = append(changes, change), change.Position
	}
	b.Changes = changes
}
