package wal

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// maxIncomplete and completeBytes bound what one batch reads back, which may be far more than was logged.
	maxIncomplete, completeBytes = 256, 32 << 20
	visibilityPollGap            = 20 * time.Millisecond
	// snapshotLife is far less than it takes for transaction ids to wrap around.
	snapshotLife = time.Minute
)

// batch is a side.LogBatch as decoded, with what is left to do before it is returned.
type batch struct {
	side.LogBatch
	// sizeBytes is about the size of the changes.
	sizeBytes int
	// transactions are the ids of those that have changes here.
	transactions []uint32
	// incomplete indexes the Puts whose Unchanged values must be read from the table.
	incomplete []int
	// doubted has the positions of those among them that a truncation may have undone.
	doubted []side.Position
	// partitions were written to for the first time that this reader knows of.
	partitions []partition
	// ahead says that the changes rest on the tables as they were later.
	ahead bool
	// room is for the rows that are read for incomplete.
	room *side.Room
}

type partition struct {
	table, oid uint32
	// writer is the id of the transaction that wrote to it, and first its rows.
	writer uint32
	first  load
}

// finish returns, as complete does, which Puts have no row now.
func (s Source) finish(ctx context.Context, b *batch, last *snapshot, born *births) (map[side.Position]bool, error) {
	for _, p := range b.partitions {
		if err := s.State.NotePartition(ctx, p.table, p.oid, p.first.commit); err != nil {
			return nil, err
		}
	}
	if err := s.awaitVisible(ctx, b.transactions, last); err != nil {
		return nil, err
	}
	if err := s.findRoots(ctx, b); err != nil {
		return nil, err
	}
	if err := born.doubt(ctx, s, b); err != nil {
		return nil, err
	}
	byTable := map[*record.Table][]*side.Change{}
	for _, i := range b.incomplete {
		change := &b.Changes[i]
		byTable[change.Table] = append(byTable[change.Table], change)
	}
	gone := map[side.Position]bool{}
	for t, changes := range byTable {
		if err := s.complete(ctx, b, t, changes, gone); err != nil {
			return nil, err
		}
	}
	return gone, s.findOrphans(ctx, b)
}

// lookUp reads rows for a batch. It takes no watermark, since the Reader takes one for several batches.
func (s Source) lookUp(ctx context.Context, request side.LookupRequest, b *batch) ([]side.Entry, error) {
	request.Glance, b.ahead = true, true
	entries, _, err := s.Lookup(ctx, request)
	for _, entry := range entries {
		b.sizeBytes += len(entry.Row)
	}
	return entries, err
}

// snapshot is the transactions that had ended at some time: those before next that were not running.
type snapshot struct {
	next    int64
	running []int64
	taken   time.Time
}

func (s *snapshot) sees(id uint32) bool {
	// The log gives 32 bits of an id. Ids at or past xmax are running but not listed.
	age := int64(int32(uint32(s.next) - id))
	_, isRunning := slices.BinarySearch(s.running, s.next-age)
	return age > 0 && !isRunning
}

// awaitVisible waits until a new snapshot sees these transactions. A commit is
// in the log first, and stays invisible until synchronous standbys have it.
// In a backlog the last snapshot sees them all, which saves a round trip.
func (s Source) awaitVisible(ctx context.Context, transactions []uint32, last *snapshot) error {
	if time.Since(last.taken) < snapshotLife {
		transactions = slices.DeleteFunc(transactions, last.sees)
	}
	if len(transactions) == 0 {
		return nil
	}
	return state.Poll(ctx, visibilityPollGap, func() (bool, error) {
		now := snapshot{taken: time.Now()}
		err := s.Slot.Pool.QueryRow(ctx, `
			SELECT pg_snapshot_xmax(s)::text::int8, ARRAY(SELECT pg_snapshot_xip(s)::text::int8) FROM pg_current_snapshot() AS s`,
		).Scan(&now.next, &now.running)
		if err == nil {
			*last, transactions = now, slices.DeleteFunc(transactions, now.sees)
		}
		return len(transactions) == 0, err
	})
}

// complete fills in rows from the table as it is now. That may be later than
// the change, but whatever made it differ follows in the log and is whole in
// what it changed, so the key still ends right. A table with every version takes
// no more from there than it must, and the Puts that it keeps of keys with no row are noted in gone.
func (s Source) complete(ctx context.Context, b *batch, t *record.Table, changes []*side.Change, gone map[side.Position]bool) error {
	keys := make([]record.Key, len(changes))
	for i, change := range changes {
		keys[i] = change.Key
	}
	own := append(slices.Repeat([]byte{1}, t.Own()), make([]byte, len(t.Columns)-t.Own())...) // Only a lane may read embedded rows, so these become marks.
	entries, err := s.lookUp(ctx, side.LookupRequest{Table: t, Keys: keys, Columns: own, Room: b.room}, b)
	if err != nil && !errors.Is(err, catalog.ErrChanged) {
		return err
	}
	var kept []*side.Change
	var logged, present []record.Row
	for i, change := range changes {
		switch change.Reread = true; {
		case err != nil:
			stored := `{"new":` + string(t.AppendRowJSON(nil, change.Row)) + "}"
			*change = side.Change{Kind: side.Reshape, Table: t, Position: change.Position, Problem: err.Error(), Stored: stored}
		case t.EveryVersion && (change.Existed || !lacksWritten(t, change.Row)):
			kept, logged, present = append(kept, change), append(logged, change.Row), append(present, entries[i].Row)
			gone[change.Position] = entries[i].Row == nil
		case entries[i].Row == nil:
			change.Kind, change.Row = side.Delete, nil
		default:
			change.Row = record.Merge(entries[i].Row, change.Row)
		}
	}
	if len(kept) == 0 {
		return nil
	}
	whole, err := s.Generate(ctx, t, logged, present)
	for i := 0; i < len(kept) && err == nil; i++ {
		kept[i].Row = whole[i]
	}
	return err
}

// lacksWritten reports whether a row leaves out a value that is not generated.
func lacksWritten(t *record.Table, row record.Row) bool {
	for i, v := range row.Values(nil, len(t.Columns)) {
		if v.State == record.Unchanged && !t.Columns[i].Generated {
			return true
		}
	}
	return false
}
