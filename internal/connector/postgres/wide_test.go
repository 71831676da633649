package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
)

func TestCursorListsItsWidenedTablesUntilItIsSetAnew(t *testing.T) {
	f := parallel(t, acct)
	f.cutOver()
	cursor := func() side.Cursor {
		cursors, err := f.side.Cursors(f.ctx, 0)
		f.ok(err)
		return cursors[side.Lane{}]
	}
	for _, table := range []string{"acct", "other"} {
		batch := side.Batch{From: cursor(), To: cursor()}
		batch.To.Wide = batch.From.Wide.With(table)
		f.ok(f.side.Apply(f.ctx, batch))
		f.require(cursor() == batch.To && cursor().Wide.Has("acct"), "the cursor is %+v, not %+v", cursor(), batch.To)
		f.fails(f.side.Apply(f.ctx, batch), side.ErrCursorMoved)
	}
	anew := side.Cursor{Generation: cursor().Generation + 1}
	f.ok(f.side.SetCursors(f.ctx, 0, side.Cursors{{}: anew}))
	f.require(cursor() == anew, "the new cursor is %+v", cursor())
}
