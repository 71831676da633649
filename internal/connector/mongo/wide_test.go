package mongo

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// quietAndStaged returns a fixture whose table has one lane on each shard, and is being loaded under another name.
func quietAndStaged(t *testing.T, c *mongotest.Cluster) *fixture {
	f := newFixture(t, c)
	p, _, err := f.side.Arrange(f.ctx, make([]side.Size, 1))
	f.ok(err)
	p.Quiet, p.Staged = map[string]int{f.table.Name: 1}, map[string]int64{f.table.Name: 1000}
	f.config.Placement = p
	f.side = f.open()
	return f.copying()
}

// together is a batch of all the lanes in the part of a key.
func (f *fixture) together(key record.Key, changes ...side.Change) side.Batch {
	first, count := f.side.Layout().LanesBeside(f.side.LaneOf(f.table, key))
	batch := f.batch(first, changes...)
	for lane := first + 1; lane < first+count; lane++ {
		batch.With = append(batch.With, f.batch(lane).Moves()...)
	}
	return batch
}

func (f *fixture) widen(key record.Key) error {
	batch := f.together(key)
	batch.To.Wide = batch.From.Wide.With(f.table.Name)
	for i := range batch.With {
		batch.With[i].To.Wide = batch.To.Wide
	}
	return f.side.Apply(f.ctx, batch)
}

func tableIsWidenedOnlyWithoutNotes(t *testing.T, c *mongotest.Cluster) {
	f, key := quietAndStaged(t, c), accounts().AppendKey(nil, record.IntValue(1))
	f.replay(f.put(account(1, 1, "")))
	f.require(errors.Is(f.widen(key), side.ErrBlocked), "a table was widened while it had notes")
	f.ok(f.side.Land(f.ctx, f.config.Tables))
	f.require(errors.Is(f.widen(key), side.ErrBlocked), "a table was widened while its notes were due")
	f.reread([]record.Row{account(1, 1, "")}, 0)
	late := f.batch(f.side.LaneOf(f.table, key), f.put(account(1, 0, "")))
	f.ok(f.widen(key))
	f.require(f.together(key).From.Wide.Has(f.table.Name), "the cursor does not list the table")
	f.require(errors.Is(f.side.Apply(f.ctx, late), side.ErrCursorMoved), "the key's old lane wrote it")
	f.wantRows(account(1, 1, ""))
}

func widenedTableKeepsNotesInItsNewLanes(t *testing.T, c *mongotest.Cluster) {
	f, wide, id := quietAndStaged(t, c), side.Wide("").With(accounts().Name), int64(0)
	lanes := func() (placed, now int) {
		placed = f.side.LaneOf(f.table, f.key(id))
		return placed, wide.Lane(f.side.Layout(), placed, f.table, f.key(id))
	}
	for placed, now := lanes(); placed == now; placed, now = lanes() {
		id++
	}
	_, lane := lanes()
	f.okay(f.side.Load(f.ctx, f.loadOf(account(id, 0, "loaded"))))
	f.ok(f.widen(f.key(id)))
	f.ok(f.side.Apply(f.ctx, f.together(f.key(id), f.delete(f.key(id)))))
	f.ok(f.side.Apply(f.ctx, f.batch(lane, f.put(account(id, 1, "noted")))))
	f.ok(f.side.Land(f.ctx, f.config.Tables))
	f.ok(f.side.Apply(f.ctx, f.batch(lane, f.put(balanceOnly(id, 2)))))
	f.wantRows(account(id, 0, "loaded")) // and no row that the source never had

	notes, err := f.side.Notes(f.ctx, side.Lane{Index: lane}, f.table, "", 10)
	f.require(err == nil && len(notes.Pages) == 2 && slices.Equal(notes.Keys[0], f.key(id)), "the key's lane has the notes %+v: %v", notes, err)
	absent := f.batch(lane, f.delete(f.key(id)))
	absent.Notes = []side.Notes{{Table: f.table, Pages: notes.Pages}}
	f.ok(f.side.Apply(f.ctx, absent))
	f.wantRows(account(id, 0, "loaded")) // the log's deletion had been revoked
}

func TestNotesStayWithTheLaneOfTheirKey(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 2})
	t.Run("ATableIsWidenedOnlyWithoutNotes", func(t *testing.T) { tableIsWidenedOnlyWithoutNotes(t, c) })
	t.Run("AWidenedTableHasNotesInItsNewLanes", func(t *testing.T) { widenedTableKeepsNotesInItsNewLanes(t, c) })
}
