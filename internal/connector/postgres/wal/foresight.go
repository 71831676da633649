package wal

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A doubted row that is gone was either truncated or deleted later, which only the rest of the log can tell.
// So the reader runs on to the log's end, and then starts again from where it was.

const (
	// foreseenRows bounds the memory of one look ahead. The rows after those take another.
	foreseenRows = 500_000
	// fetchedRows bounds one lookup of them.
	fetchedRows = 4096
)

// foresight is what became of the doubted rows of the tables with every version, up to a position.
type foresight struct {
	through side.Position
	rows    map[side.RowID]*fate
}

// fate is what follows a row's doubted Puts.
type fate struct {
	table *record.Table
	key   record.Key
	// changes has each doubted Put, and the change after it. open says that the last has had none yet.
	changes []foreseen
	open    bool
	// present says that the row was there when it was looked up.
	present bool
}

type foreseen struct {
	at    side.Position
	finds bool
}

// findsRow reports whether the log shows that a change's key held a row.
func findsRow(c side.Change) bool { return c.Existed || c.Kind == side.Delete && !c.Reread }

// finds reports whether a row outlasted its last Put up to a position.
func (f *foresight) finds(row side.RowID, past side.Position) bool {
	known := f.rows[row]
	if known == nil {
		return false
	} else if i := slices.IndexFunc(known.changes, func(c foreseen) bool { return past.Before(c.at) }); i >= 0 {
		return known.changes[i].finds
	}
	return known.present
}

// note takes a batch's changes. If it takes up the doubted ones, through rises to the batch's end.
func (f *foresight) note(b *batch, takesUp bool) {
	doubted := b.doubted
	for _, c := range b.Changes {
		doubts := len(doubted) > 0 && doubted[0] == c.Position
		if doubts {
			doubted = doubted[1:]
		}
		if c.Kind > side.Delete || c.Table == nil || !c.Table.EveryVersion {
			continue
		}
		known := f.rows[side.IDOf(c.Table, c.Key)]
		if doubts = doubts && takesUp; doubts && known == nil {
			known = &fate{table: c.Table, key: slices.Clone(c.Key)}
			f.rows[side.IDOf(c.Table, known.key)] = known
		}
		if doubts || known != nil && known.open {
			known.changes, known.open = append(known.changes, foreseen{c.Position, findsRow(c)}), doubts
		}
	}
	if takesUp {
		f.through = b.Through
	}
}

// lookUp notes which of the rows are there that no change has followed. Whatever has removed one of the others is in the log by then.
func (f *foresight) lookUp(ctx context.Context, s Source, b *batch) error {
	open := map[*record.Table][]record.Key{}
	for _, known := range f.rows {
		if known.open {
			open[known.table] = append(open[known.table], known.key)
		}
	}
	for t, all := range open {
		for keys := range slices.Chunk(all, fetchedRows) {
			entries, err := s.lookUp(ctx, side.LookupRequest{Table: t, Keys: keys, KeysOnly: true}, b)
			if errors.Is(err, catalog.ErrChanged) { // its batch will say so
				break
			} else if err != nil {
				return err
			}
			for i, key := range keys {
				f.rows[side.IDOf(t, key)].present = entries[i].Row != nil
			}
		}
	}
	return nil
}

// foresee reads on from a batch that the log has just given, which is of no further use afterwards.
func (l *Log) foresee(ctx context.Context, first *batch) (foresight, error) {
	f := foresight{rows: map[side.RowID]*fate{}}
	f.note(first, true)
	born, through := births{loads: slices.Clone(l.births.loads)}, first.Through
	readOn := func(takesUp bool) error {
		head, err := Head(ctx, l.source.Slot.Pool)
		for err == nil && through.Before(head) {
			var b *batch
			if b, err = l.take(ctx); err != nil {
				break
			}
			if takesUp = takesUp && len(f.rows) < foreseenRows; takesUp {
				if err = l.source.awaitVisible(ctx, b.transactions, &l.snapshot); err == nil {
					err = born.doubt(ctx, l.source, b)
				}
			}
			f.note(b, takesUp)
			through = b.Through
		}
		return err
	}
	if err := readOn(true); err != nil {
		return f, err
	} else if err := f.lookUp(ctx, l.source, first); err != nil {
		return f, err
	}
	return f, readOn(false)
}
