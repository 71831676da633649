package changelog

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// describe gives a partial row to each update that needs no document.
func (l *Log) describe(events []changestream.Event) {
	// A row can be far larger than its description. The events past this bound get theirs from the document, a batch at a time.
	const mostBytes = 64 << 20
	for i, size := 0, 0; i < len(events) && size < mostBytes; i++ {
		if row, ok := partialRow(l.db.Tables[events[i].Collection], l.scratch[:0], &events[i]); ok {
			l.scratch, events[i].Row, size = row, l.rows.Keep(row), size+len(row)
		}
	}
}

// partialRow appends the columns that an event updated, if its description gives them all. The collection may be nil.
func partialRow(c *documents.Collection, dst record.Row, e *changestream.Event) (record.Row, bool) {
	if c == nil || e.Description == nil {
		return nil, false
	}
	return c.Codec.AppendUpdate(dst, e.Description)
}

func (l *Log) add(ctx context.Context, batch *side.LogBatch, e changestream.Event) error {
	d := l.db
	if e.Collection == d.Control {
		l.heed(batch, e)
		return nil
	}
	if l.stamper != nil {
		l.stamper.avoid(gap{e.Stamp, e.Until})
	}
	for _, c := range d.emptiedBy(&e) {
		if position, wanted := l.advance(e.Commit); wanted {
			batch.Changes = append(batch.Changes, side.Change{Kind: side.Truncate, Table: c.Table, Position: position, Order: side.Stamp(e.Commit)})
		}
	}
	if !e.ChangesRow() {
		return nil
	}
	position, wanted := l.advance(e.Commit)
	c := d.Tables[e.Collection]
	if l.stamper != nil && e.Loose {
		var space [64]byte
		l.stamper.follow(keyHash(c, c.Codec.AppendKey(space[:0], e.ID)), &e)
	}
	if e.Overtaken && e.Operation == "insert" {
		l.rowless.add(side.IDOf(c.Table, c.Codec.AppendKey(nil, e.ID)))
	}
	if !wanted || e.Overtaken {
		return nil
	}
	change, err := l.rowChange(ctx, c, e)
	if err != nil {
		return err
	}
	if change.Position = position; l.stamper != nil {
		change.Order, change.Txn = side.Stamp(e.Stamp), e.Txn
	} else if l.request.Stamps != nil {
		change.Order, change.Txn = side.Stamp(e.Commit), e.Commit
	}
	l.rowless.follow(&e, &change)
	batch.Changes = append(batch.Changes, change)
	return nil
}

// heed takes in an event of the control collection.
func (l *Log) heed(batch *side.LogBatch, e changestream.Event) {
	id, _ := e.ID.StringValueOK()
	settled := settlement{ended: e.Commit - 1}
	if began, notes := strings.CutPrefix(id, l.db.SettledID); notes {
		settled.began, _ = strconv.ParseUint(began, 10, 64) // 0 settles nothing
	} else if id == l.db.FenceID && e.Operation == "update" {
		batch.Urgent, settled.began = true, settled.ended // a freeze has waited for every transaction
	}
	if l.stamper != nil {
		l.stamper.settle(settled)
	}
}

// advance numbers the next change, and says whether it is after the request's position.
func (l *Log) advance(commit uint64) (side.Position, bool) {
	l.last = following(l.last, commit)
	return l.last, l.request.After.Before(l.last)
}

// following returns the position of a commit's change that comes next after the last.
func following(last side.Position, commit uint64) side.Position {
	if last.Commit != commit {
		last = side.Position{Commit: commit}
	}
	last.Index++
	return last
}

// emptiedBy lists the tables' collections that a drop or a rename left without their documents.
func (d *Database) emptiedBy(e *changestream.Event) (emptied []*documents.Collection) {
	for _, name := range e.Emptied(d.DB.Name()) {
		if c := d.Tables[name]; c != nil && e.Collection != d.Control {
			emptied = append(emptied, c)
		}
	}
	return emptied
}

func (l *Log) rowChange(ctx context.Context, c *documents.Collection, e changestream.Event) (side.Change, error) {
	var space [64]byte
	change := side.Change{Kind: side.Put, Table: c.Table, Key: l.rows.Keep(c.Codec.AppendKey(space[:0], e.ID)), Inserted: e.Operation == "insert"}
	change.Existed = !change.Inserted
	switch {
	case e.Twin:
		change.Problem = documents.TwinProblem
	case e.Row != nil:
		change.Row = e.Row
	case e.Document != nil:
		entry := l.decode(c, e)
		change.Row, change.Problem = entry.Row, entry.Problem
	case e.Operation != "delete" && l.imager == nil:
		entry, err := l.db.withoutImage(ctx, c, change.Key, e.Commit)
		if err != nil {
			return change, err
		}
		change.Row, change.Problem = entry.Row, entry.Problem
	}
	if change.Problem != "" {
		change.Kind, change.Stored = side.Unfit, mapping.DocumentJSON(e.Document)
	} else if change.Row == nil {
		change.Kind = side.Delete
	}
	return change, nil
}

// withoutImage stands in for an update's missing post-image. Before the seal the
// update is a foreign write, which is checked and never replayed, so what the
// key holds now will do.
func (d *Database) withoutImage(ctx context.Context, c *documents.Collection, key record.Key, commit uint64) (side.Entry, error) {
	if err := d.Excuse(ctx, commit, fmt.Sprintf("an update in collection %q has no post-image", c.Name())); err != nil {
		return side.Entry{}, err
	}
	entries, _, err := d.Lookup(ctx, side.LookupRequest{Table: c.Table, Keys: []record.Key{key}})
	if err != nil {
		return side.Entry{}, err
	}
	return entries[0], nil
}
