package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file reads the embedded rows that a batch has marked: see record.Embedding. A lane does that between its
// last commit and its next, so what it writes may be ahead of its cursor, but is never older than what it wrote before.

const (
	// A batch should read about familyBatches times its own size, and gives up at mostFamilyBytes.
	familyBatches   = 4
	mostFamilyBytes = 32 << 20
	// A lane's first batch marks at most firstRoots.
	firstRoots = 256
	// unreadReason is for the families of a meeting, whose batches cannot be cut. A repair brings them.
	unreadReason = "too many embedded rows changed at once"
)

// withinRoots cuts a batch after so many marked roots as should make its reads the right size.
func (l *lane) withinRoots(batch segment) segment {
	if len(batch.changes) <= l.mostRoots {
		return batch
	}
	defer clear(l.seen)
	var marks []byte
	for i := range batch.changes {
		c := &batch.changes[i]
		if marks = c.Table.AppendMarks(marks[:0], c.Row); len(marks) == 0 {
			continue
		}
		if l.seen[side.IDOf(c.Table, c.Key)] = i; len(l.seen) > l.mostRoots {
			head, tail := batch.cut(batch.changes[i-1].Position)
			l.queue.putBack(tail)
			return head
		}
	}
	return batch
}

// readMarks fills in the writes' marks, and reports whether there were any. A write that cannot be filled in becomes Unfit.
// If the batch can be cut, it may fail with side.ErrTooLarge.
func (l *lane) readMarks(ctx context.Context, writes []side.Change, through side.Position, cuttable bool) (bool, error) {
	requests, marked := requestsFor(writes)
	if len(marked) == 0 {
		return false, nil
	}
	entries, seen, err := l.feed.readAhead(ctx, requests, l.bookmarked(through))
	if l.ahead = max(l.ahead, seen); errors.Is(err, side.ErrTooLarge) {
		if l.mostRoots = len(marked) / 2; cuttable {
			return true, err
		}
		entries = slices.Repeat([]side.Entry{{Problem: unreadReason}}, len(marked))
	} else if err != nil { // it is not the standby's, and must not be blamed on it
		return true, fmt.Errorf("read the rows that are embedded in table %q: %s", marked[0].Table.Name, err.Error())
	}
	bytes := 0
	for i, write := range marked {
		fill(write, entries[i])
		bytes += write.Bytes()
	}
	if err == nil {
		l.mostRoots = (l.mostRoots + 1 + familyBatches*l.queue.batchBytes*len(marked)/bytes) / 2
	}
	return true, nil
}

// requestsFor also returns the writes that have marks, in the order of the requests' keys.
func requestsFor(writes []side.Change) (requests []side.LookupRequest, marked []*side.Change) {
	var groups [][]*side.Change
	var marks []byte
	for i := range writes {
		w := &writes[i]
		if marks = w.Table.AppendMarks(marks[:0], w.Row); len(marks) == 0 {
			continue
		}
		at := slices.IndexFunc(requests, func(r side.LookupRequest) bool { return r.Table == w.Table && slices.Equal(r.Columns, marks) })
		if at < 0 {
			at, requests, groups = len(requests), append(requests, side.LookupRequest{Table: w.Table, Columns: slices.Clone(marks)}), append(groups, nil)
		}
		requests[at].Keys, groups[at] = append(requests[at].Keys, w.Key), append(groups[at], w)
	}
	marked = slices.Concat(groups...)
	for i := 0; i < len(requests) && len(marked) > 1; i++ {
		requests[i].MaxBytes = mostFamilyBytes
	}
	return requests, marked
}

// bookmarked returns a commit that the live side's bookmark is known to have reached, if the lane has been given the log up to a position.
func (l *lane) bookmarked(through side.Position) uint64 {
	return max(through.Commit, l.cursor.Seen, l.ahead)
}

// readAhead has the live side's bookmark pass what it has read, and returns that commit. A lane that uses the rows must note it as ahead.
func (f *Feed) readAhead(ctx context.Context, requests []side.LookupRequest, bookmarked uint64) ([]side.Entry, uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	entries, high, err := side.LookupAll(ctx, f.Direction.Live, requests)
	seen := high[f.Feed.Stream].Commit
	if err == nil && f.Direction.Live.As.Bookmarker != nil {
		err = f.mover.Move(ctx, bookmarked, seen)
	}
	if err != nil {
		return nil, 0, err
	}
	return entries, seen, nil
}

// fill takes a root that is gone for one with no children. Its deletion follows in the log, unless its children came without it.
func fill(write *side.Change, read side.Entry) {
	t := write.Table
	if write.Child = nil; read.Problem != "" {
		write.Kind, write.Row, write.Problem = side.Unfit, nil, read.Problem
		return
	}
	if read.Row == nil && t.Own() == len(t.Key) && !write.Row.Partial() { // Marks alone are a whole row of such a table, and would make one.
		write.Kind, write.Row, write.Anew = side.Delete, nil, false
		return
	}
	values, found := write.Row.Values(nil, len(t.Columns)), read.Row.Values(nil, len(t.Columns))
	for i := t.Own(); i < len(values); i++ {
		if values[i].State == record.Null {
			values[i] = record.ValueOf(found[i].Bytes)
		}
	}
	write.Row = record.NewRow(values...)
}

// withFamilies returns a batch's changes with one for each family, which is its write.
func withFamilies(changes, writes []side.Change) []side.Change {
	plain := slices.DeleteFunc(slices.Clone(changes), func(c side.Change) bool { return c.Table.Embeds() && c.Kind != side.Unfit })
	for _, w := range writes {
		if w.Table.Embeds() {
			plain = append(plain, w)
		}
	}
	return plain
}
