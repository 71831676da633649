package wal

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

// A doubted row that is gone was either truncated or deleted later, which only the rest of the log can tell.
// Past these bounds, or with no slot to spare, it counts as truncated, and may show as deleted twice.
const (
	foresightTime    = 20 * time.Second
	foresightChanges = 500_000
)

// foresight is what a copy of the slot has read of the tables with every version, ahead of the reader.
type foresight struct {
	through side.Position
	changes map[side.RowID][]foreseen
	count   int
	spent   time.Duration
}

type foreseen struct {
	at    side.Position
	finds bool
}

// findsRow reports whether the log shows that a change's key held a row.
func findsRow(c side.Change) bool { return c.Existed || c.Kind == side.Delete && !c.Reread }

// finds reports whether the first change of a row past a position finds it.
func (f *foresight) finds(row side.RowID, past side.Position) bool {
	i := slices.IndexFunc(f.changes[row], func(c foreseen) bool { return past.Before(c.at) })
	return i >= 0 && f.changes[row][i].finds
}

// extend reads from a position to the log's end.
func (f *foresight) extend(ctx context.Context, s Source, from side.Position) {
	if f.spent >= foresightTime || f.count >= foresightChanges {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, foresightTime-f.spent)
	defer cancel()
	if f.through = side.Later(f.through, from); f.changes == nil {
		f.changes = map[side.RowID][]foreseen{}
	}
	began := time.Now()
	if err := f.read(ctx, s); err != nil {
		slog.InfoContext(ctx, "cannot tell whether the rows of a new partition were truncated or deleted", "why", err)
	}
	f.spent += time.Since(began)
}

func (f *foresight) read(ctx context.Context, s Source) error {
	end, copies, err := s.Slot.horizon(ctx)
	if err != nil || copies < 1 || end <= resumeAt(f.through) {
		return err
	}
	h, err := s.Slot.newHelper(ctx)
	if err != nil {
		return err
	}
	defer h.close(ctx)
	d := newDecoder(s, side.LogRequest{After: f.through})
	for d.received < end {
		err := h.ask(ctx, d.received, min(end, d.received+denseWindowBytes)).read(d, func() error { return f.note(d.takeBatch()) })
		if err != nil && !errors.Is(err, errLargeTransactions) {
			return err
		}
	}
	return nil
}

func (f *foresight) note(b *batch) error {
	if b == nil {
		return nil
	}
	for _, c := range b.Changes {
		if c.Kind <= side.Delete && c.Table != nil && c.Table.EveryVersion {
			id := side.IDOf(c.Table, slices.Clone(c.Key))
			f.changes[id], f.count = append(f.changes[id], foreseen{c.Position, findsRow(c)}), f.count+1
		}
	}
	if f.through = b.Through; f.count >= foresightChanges {
		return errors.New("too many changes follow")
	}
	return nil
}
