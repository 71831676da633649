package sidetest

import (
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var replayPromises = []promise{
	{"LanesFollowTheLayout", lanesFollowLayout},
	{"ApplyCommitsRowsWithTheCursor", applyCommitsWithCursor},
	{"ApplyNeedsTheStoredCursor", applyNeedsStoredCursor},
	{"ApplyNeedsACursor", applyNeedsACursor},
	{"ApplyTakesOneOfRacingOwners", applyTakesOneOwner},
	{"ApplyTakesEveryVersionInOrder", applyEveryVersion},
	{"ApplyLetsUniqueValuesChangeHands", applyUniqueValues},
	{"ApplyLaysPartialRowsOverWhatIsStored", applyPartialRows},
	{"ApplyLetsPartialRowsSwapUniqueValues", applyPartialSwap},
	{"ForeignKeyWithNoEntryIsAbsent", foreignKeyIsAbsent},
	{"SetCursorsGoesByGeneration", setCursorsByGeneration},
}

// otherStream is the stream of the other side that the suite replays.
const otherStream = 1

var firstCursor = side.Cursor{Generation: 1, Position: side.EndOf(10)}

func advanced(c side.Cursor) side.Cursor {
	return side.Cursor{Generation: c.Generation, Position: side.EndOf(c.Position.Commit + 1), Batches: c.Batches + 1}
}

func (e *env) laneOf(t *record.Table, key record.Key) side.Lane {
	return side.Lane{Stream: otherStream, Index: e.side.LaneOf(t, key)}
}

func (e *env) startCursors() {
	e.Helper()
	for shard := range e.layout.Shards {
		cursors := side.Cursors{}
		for index := range e.layout.Lanes {
			if e.layout.ShardOf(index) == shard {
				cursors[side.Lane{Stream: otherStream, Index: index}] = firstCursor
			}
		}
		e.ok(e.side.SetCursors(e.ctx, shard, cursors))
	}
}

func (e *env) cursors(shard int) side.Cursors {
	e.Helper()
	cursors, err := e.side.Cursors(e.ctx, shard)
	e.ok(err)
	return cursors
}

func (e *env) cursor(lane side.Lane) side.Cursor {
	e.Helper()
	cursor := e.cursors(e.layout.ShardOf(lane.Index))[lane]
	ofPart, err := e.side.PartCursors(e.ctx, e.layout.PartOf(lane.Index))
	if e.ok(err); ofPart[lane].Behind(cursor) {
		e.Fatalf("the part of lane %v has it at %v, and its shard at %v", lane, ofPart[lane], cursor)
	}
	return cursor
}

func (e *env) wantCursor(lane side.Lane, want side.Cursor) {
	e.Helper()
	got := e.cursor(lane)
	e.require(got == want, "lane %v has cursor %+v, want %+v", lane, got, want)
}

// batch returns the next batch of the first change's lane.
func (e *env) batch(changes ...side.Change) side.Batch {
	e.Helper()
	lane := e.laneOf(changes[0].Table, changes[0].Key)
	from := e.cursor(lane)
	return side.Batch{Lane: lane, From: from, To: advanced(from), Changes: changes}
}

// apply replays changes, in one batch a lane.
func (e *env) apply(changes ...side.Change) {
	e.Helper()
	lanes := make([][]side.Change, e.layout.Lanes)
	for _, change := range changes {
		index := e.side.LaneOf(change.Table, change.Key)
		lanes[index] = append(lanes[index], change)
	}
	for _, changes := range lanes {
		if len(changes) > 0 {
			e.ok(e.side.Apply(e.ctx, e.batch(changes...)))
		}
	}
}

func (e *env) wantRejected(call string, err error, ids ...int64) {
	e.Helper()
	rejected, ok := errors.AsType[*side.RejectedError](err)
	e.require(ok && len(rejected.Rows) > 0, "%s: got error %v, want a RejectedError", call, err)
	for _, row := range rejected.Rows {
		named := slices.ContainsFunc(ids, func(id int64) bool { return slices.Equal(e.key(id), row.Key) })
		e.require(named && row.Table == e.table && row.Reason != "", "%s rejected key %q: %s", call, row.Key, row.Reason)
	}
}

func lanesFollowLayout(e *env) {
	e.prepared()
	l, other := e.layout, e.reopen()
	e.require(l.Shards > 0 && l.Lanes >= l.Shards && l.Lanes%l.Shards == 0, "impossible layout %+v", l)
	e.require(other.layout == l, "the layout changed from %+v to %+v", l, other.layout)
	for id := range int64(500) {
		key := e.key(id)
		lane := e.side.LaneOf(e.table, key)
		e.require(lane >= 0 && lane < l.Lanes && lane == other.side.LaneOf(e.table, key), "key %d has lane %d", id, lane)
		e.require(l.Shards == 1 || lane == record.PartOf(e.table.Slot(key), l.Lanes), "key %d is not in its slot's lane", id)
	}
}

func applyCommitsWithCursor(e *env) {
	e.standby()
	ids, other := e.laneIDs(3), e.reopen()
	e.apply(putChange(e.table, account(ids[0], 1, "a")), putChange(e.table, account(ids[1], 1, "b")))
	nulled := record.NewRow(record.IntValue(ids[0]), record.IntValue(2), record.Value{})
	batch := e.batch(putChange(e.table, nulled), e.deleteChange(ids[1]), e.deleteChange(ids[2]))
	batch.To.Position = side.Position{Commit: math.MaxUint64 - 1, Index: 7}
	e.ok(e.side.Apply(e.ctx, batch))
	other.wantCursor(batch.Lane, batch.To)
	other.wantRows(nulled)

	idle := side.Batch{Lane: batch.Lane, From: batch.To, To: batch.To}
	idle.To.Batches++
	e.ok(other.side.Apply(e.ctx, idle))
	e.wantCursor(idle.Lane, idle.To)
}

func noteOnly(e *env, id int64, note string) side.Change {
	return side.Change{Kind: side.Put, Table: e.table, Key: e.key(id), Row: record.NewRow(unchanged, unchanged, record.TextValue(note))}
}

func applyPartialRows(e *env) {
	e.standby()
	ids := e.laneIDs(4)
	e.apply(putChange(e.table, account(ids[0], 1, "a")), putChange(e.table, account(ids[1], 1, "b")), putChange(e.table, account(ids[2], 1, "c")))
	nulled := record.NewRow(record.IntValue(ids[2]), record.Value{}, unchanged)
	e.apply(putChange(e.table, balanceOnly(ids[0], 2)), noteOnly(e, ids[1], "new"), putChange(e.table, nulled), noteOnly(e, ids[3], "no row"))
	e.wantRows(account(ids[0], 2, "a"), account(ids[1], 1, "new"), record.Merge(account(ids[2], 1, "c"), nulled))
}

func applyPartialSwap(e *env) {
	e.standby(e.uniqueAccounts())
	if e.role == side.Target {
		e.moveGates(1, side.GateWiped, side.GateOpen, side.GateClosed, side.GateClean)
	}
	ids := e.laneIDs(2)
	e.apply(putChange(e.table, account(ids[0], 1, "a")), putChange(e.table, account(ids[1], 2, "b")))
	e.apply(noteOnly(e, ids[0], "b"), noteOnly(e, ids[1], "a"))
	e.wantRows(account(ids[0], 1, "b"), account(ids[1], 2, "a"))
	e.wantRejected("Apply", e.side.Apply(e.ctx, e.batch(noteOnly(e, ids[0], "a"))), ids[0])
}

func applyNeedsStoredCursor(e *env) {
	e.standby()
	first := e.batch(putChange(e.table, account(1, 1, "first")))
	e.ok(e.side.Apply(e.ctx, first))
	e.apply(putChange(e.table, account(1, 2, "second")))
	e.fails("a repeated batch", e.side.Apply(e.ctx, first), side.ErrCursorMoved)
	stored := e.cursor(first.Lane)
	for _, spoil := range []func(*side.Cursor){
		func(c *side.Cursor) { c.Generation++ }, func(c *side.Cursor) { c.Position.Commit++ },
		func(c *side.Cursor) { c.Position.Index-- }, func(c *side.Cursor) { c.Batches-- },
	} {
		batch := e.batch(e.deleteChange(1))
		spoil(&batch.From)
		e.fails("a batch from another cursor", e.side.Apply(e.ctx, batch), side.ErrCursorMoved)
	}
	e.wantCursor(first.Lane, stored)
	e.wantRows(account(1, 2, "second"))
}

func applyNeedsACursor(e *env) {
	e.standby()
	batch := e.batch(putChange(e.table, account(1, 1, "x")))
	batch.Lane.Stream++
	for _, batch.From = range []side.Cursor{firstCursor, {}} {
		e.fails("a batch of a lane with no cursor", e.side.Apply(e.ctx, batch), side.ErrCursorMoved)
	}
	e.wantRows()
}

func applyTakesOneOwner(e *env) {
	const owners = 4
	e.standby()
	ids, processes := e.laneIDs(owners), []*env{e, e.reopen()}
	want := content{}
	for round := range int64(5) {
		var batches []side.Batch
		for i, id := range ids {
			batch := e.batch(putChange(e.table, account(id, round, "x")))
			batch.To.Position.Index = uint32(i)
			batches = append(batches, batch)
		}
		errs := race(owners, func(i int) error { return processes[i%2].side.Apply(e.ctx, batches[i]) })
		winner := slices.Index(errs, nil)
		e.require(winner >= 0 && !slices.Contains(errs[winner+1:], nil), "want exactly one winner, got errors %v", errs)
		e.wantCursor(batches[winner].Lane, batches[winner].To)
		e.wantContent(e.table, want.replay(e.table, batches[winner].Changes))
	}
}

func applyEveryVersion(e *env) {
	shape := accounts("accounts")
	shape.EveryVersion = true
	e.standby(shape)
	ids := e.laneIDs(2)
	put := func(id, balance int64) side.Change { return putChange(e.table, account(id, balance, "x")) }
	e.apply(put(ids[0], 1), put(ids[1], 1), e.deleteChange(ids[0]), put(ids[0], 3), put(ids[1], 2), put(ids[0], 2), e.deleteChange(ids[1]))
	e.wantRows(account(ids[0], 2, "x"))
}

func applyUniqueValues(e *env) {
	e.standby(e.uniqueAccounts())
	if e.role == side.Target {
		e.moveGates(1, side.GateWiped, side.GateOpen, side.GateClosed, side.GateClean)
	}
	put := func(id int64, note string) side.Change { return putChange(e.table, account(id, 0, note)) }
	e.apply(put(1, "a"), put(2, "b"), put(3, "c"))
	swap := e.jointBatch(put(1, "b"), put(2, "a"), put(4, "c"), e.deleteChange(3))
	if n := len(swap.With); n > 0 {
		late := swap
		late.With = slices.Clone(swap.With)
		late.With[n-1].From.Batches++
		e.require(errors.Is(e.side.Apply(e.ctx, late), side.ErrCursorMoved), "a joint batch ignores a lane's cursor")
	}
	e.ok(e.side.Apply(e.ctx, swap))
	for _, move := range swap.Moves() {
		e.wantCursor(move.Lane, move.To)
	}
	collision := e.jointBatch(put(5, "e"), put(6, "a"))
	err := e.side.Apply(e.ctx, collision)
	e.wantRejected("Apply", err, 6)
	rejected, _ := errors.AsType[*side.RejectedError](err)
	e.require(rejected.Rows[0].Collides, "the rejection does not say that the row collides")
	for _, move := range collision.Moves() {
		e.wantCursor(move.Lane, move.From)
	}
	e.wantRows(account(1, 0, "b"), account(2, 0, "a"), account(4, 0, "c"))
}

// jointBatch is the next batch of all the changes' lanes.
func (e *env) jointBatch(changes ...side.Change) side.Batch {
	moves := map[int]side.Move{}
	for _, change := range changes {
		move := e.batch(change).Moves()[0]
		moves[move.Lane.Index] = move
	}
	all := slices.SortedFunc(maps.Values(moves), func(a, b side.Move) int { return a.Lane.Index - b.Lane.Index })
	return side.Batch{Lane: all[0].Lane, From: all[0].From, To: all[0].To, Changes: changes, With: all[1:]}
}

func foreignKeyIsAbsent(e *env) {
	e.standby()
	foreign := record.ForeignKey(`"no number"`)
	e.apply(putChange(e.table, account(1, 1, "x")), side.Change{Kind: side.Delete, Table: e.table, Key: foreign})
	entries := e.lookup(side.LookupRequest{Table: e.table, Keys: []record.Key{foreign, e.key(1)}})
	e.require(!entries[0].Exists(), "a foreign key exists")
	e.wantRow("beside a foreign key", entries[1].Row, account(1, 1, "x"))
}

func setCursorsByGeneration(e *env) {
	e.live()
	e.require(len(e.cursors(0)) == 0, "a new migration has cursors")
	a, b := side.Lane{Stream: 0}, side.Lane{Stream: 3}
	at := func(generation, commit uint64) side.Cursor {
		return side.Cursor{Generation: generation, Position: side.EndOf(commit)}
	}
	e.ok(e.side.SetCursors(e.ctx, 0, side.Cursors{a: at(2, 5)}))
	e.ok(e.side.SetCursors(e.ctx, 0, side.Cursors{a: at(2, 9), b: at(1, 9)}))
	e.ok(e.side.SetCursors(e.ctx, 0, side.Cursors{a: at(1, 9)}))
	e.wantCursor(a, at(2, 5))
	generation := uint64(2)
	e.throughSwitches(func(side.Fence) {
		generation++
		e.ok(e.side.SetCursors(e.ctx, 0, side.Cursors{a: at(generation, 1)}))
		e.wantCursor(a, at(generation, 1))
	})
	e.wantCursor(b, at(1, 9))
}
