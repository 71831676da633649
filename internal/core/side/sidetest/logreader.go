package sidetest

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// maxBatchBytes is the most that "a few megabytes" can mean.
const maxBatchBytes = 10 << 20

// checkedLog is a log whose every batch is checked against the contract.
type checkedLog struct {
	side.Log
	e       *env
	request side.LogRequest
	through side.Position
	floor   side.Position // every later change must follow it
	horizon side.Stamp

	changes []side.Change
	urgent  bool
}

func (e *env) openLog(request side.LogRequest) *checkedLog {
	e.Helper()
	log, err := e.side.OpenLog(e.ctx, request)
	e.ok(err)
	return &checkedLog{Log: log, e: e, request: request, floor: request.After}
}

func (l *checkedLog) next() []side.Change {
	e := l.e
	e.Helper()
	batch, err := l.Next(e.ctx)
	e.require(err == nil, "Next, with the log through %v: %v", l.through, err)
	size := 0
	for _, change := range batch.Changes {
		e.require(l.floor.Before(change.Position), "a change at %v came after %v", change.Position, l.floor)
		e.require(slices.Contains(e.tables, change.Table), "a change's table is not one of Config.Tables")
		e.require(l.request.Stamps == nil || change.Order > l.horizon, "a change stamped %d came after the horizon %d", change.Order, l.horizon)
		if change.Key != nil {
			e.require(l.request.Slice.Has(change.Table.Slot(change.Key)), "a change is outside its slice")
			e.require(e.shardOf(change.Table, change.Key) == l.request.Stream, "a change is in another shard's stream")
		}
		l.floor, size = change.Position, size+len(change.Row)
	}
	e.require(size <= maxBatchBytes, "a batch has %d bytes of rows", size)
	e.require(!batch.Through.Before(l.through), "Through fell from %v to %v", l.through, batch.Through)
	if l.through = batch.Through; l.floor.Before(l.through) {
		l.floor = l.through
	}
	l.horizon = max(l.horizon, batch.Horizon)
	l.changes, l.urgent = append(l.changes, batch.Changes...), l.urgent || batch.Urgent
	return batch.Changes
}

func (l *checkedLog) reach(p side.Position) {
	l.e.Helper()
	for l.request.After.Before(p) && l.through.Before(p) {
		l.next()
	}
}

func (e *env) head(stream int) side.Position {
	e.Helper()
	head, err := e.side.Head(e.ctx, stream)
	e.ok(err)
	return head
}

func (e *env) heads() side.Positions {
	e.Helper()
	heads := side.Positions{}
	for stream := range e.layout.Shards {
		heads[stream] = e.head(stream)
	}
	return heads
}

// readLog reads a stream to its head, and closes it.
func (e *env) readLog(request side.LogRequest) *checkedLog {
	e.Helper()
	log := e.openLog(request)
	defer log.Close()
	log.reach(e.head(request.Stream))
	return log
}

// changesSince reads every stream to its head.
func (e *env) changesSince(start side.Positions) []side.Change {
	e.Helper()
	var changes []side.Change
	for stream := range e.layout.Shards {
		changes = append(changes, e.readLog(side.LogRequest{Stream: stream, After: start[stream]}).changes...)
	}
	return changes
}

// logError returns the error that ends a log, or its first batch of changes.
func (e *env) logError(request side.LogRequest) ([]side.Change, error) {
	log, err := e.side.OpenLog(e.ctx, request)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	for {
		if batch, err := log.Next(e.ctx); err != nil || len(batch.Changes) > 0 {
			return batch.Changes, err
		}
	}
}

// wantChanges compares changes, and their positions where want has them.
func (e *env) wantChanges(got []side.Change, want ...side.Change) {
	e.Helper()
	e.require(len(got) == len(want), "got %d changes, want %d", len(got), len(want))
	for i, w := range want {
		g := got[i]
		e.require(g.Kind == w.Kind && g.Table.Name == w.Table.Name && slices.Equal(g.Key, w.Key) && record.Matches(g.Row, w.Row),
			"change %d is kind %d, key %q, row %.80q; want kind %d, key %q, row %.80q", i, g.Kind, g.Key, g.Row, w.Kind, w.Key, w.Row)
		e.require(w.Position == side.Position{} || g.Position == w.Position, "change %d is at %v, and was at %v", i, g.Position, w.Position)
	}
}
