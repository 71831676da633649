package docstore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

// Cursors returns every cursor that a shard stores.
func (s *Side) Cursors(ctx context.Context, shard int) (side.Cursors, error) {
	reply, err := s.status(ctx, shard, true)
	if err != nil {
		return nil, err
	}
	cursors := side.Cursors{}
	for _, message := range reply.Cursors {
		lane, cursor := wire.Cursor(message)
		cursors[lane] = cursor
	}
	return cursors, nil
}

// SetCursors stores each cursor that is of a later generation than its lane's.
func (s *Side) SetCursors(ctx context.Context, shard int, cursors side.Cursors) error {
	list := new(pb.Cursors)
	for lane, cursor := range cursors {
		list.Cursors = append(list.Cursors, wire.CursorMessage(lane, cursor))
	}
	return s.settle(ctx, shard, &pb.Command{Kind: &pb.Command_SetCursors{SetCursors: list}})
}

// Apply commits a batch and its cursor as one command.
func (s *Side) Apply(ctx context.Context, batch side.Batch) error {
	size := 0
	for i := range batch.Changes {
		size += batch.Changes[i].Bytes()
	}
	items := make(wire.Items, 0, size+size/4)
	var rejected []side.Rejection
	var body []byte
	for _, next := range s.inStoredOrder(batch.Changes) {
		change, t := &batch.Changes[next.place], next.table
		item := wire.Item{Kind: wire.Delete, Collection: t.nameBytes, Key: change.Key}
		var err error
		switch {
		case change.Kind == side.Delete:
		case change.Kind != side.Put:
			return fmt.Errorf("%w: a batch holds only puts and deletes", side.ErrInvalid)
		case change.Row.Partial():
			body, err = t.codec.AppendPatch(body[:0], change.Row)
			item.Kind, item.Body = wire.Set, body
		default:
			body, err = t.appendDocument(body[:0], change.Row)
			item.Kind, item.Body = wire.Put, body
		}
		if err != nil {
			rejected = append(rejected, side.Rejection{Table: change.Table, Key: change.Key, Reason: err.Error()})
		}
		if items = items.Append(item); len(items) > wire.MaxItemsBytes {
			return errTxnSize
		}
	}
	if rejected != nil {
		return &side.RejectedError{Rows: rejected}
	}
	apply := &pb.Apply{From: wire.CursorMessage(batch.Lane, batch.From), To: wire.CursorMessage(batch.Lane, batch.To), Items: items}
	_, err := s.write(ctx, s.Layout().ShardOf(batch.Lane.Index), raftlog.Once, &pb.Command{Kind: &pb.Command_Apply{Apply: apply}})
	return err
}

// placed is a change by its place in a batch.
type placed struct {
	table *table
	key   record.Key
	place int
}

// inStoredOrder spares a shard's one applying goroutine the sorting. A key's changes keep their order.
func (s *Side) inStoredOrder(changes []side.Change) []placed {
	order := make([]placed, len(changes))
	for i := range changes {
		order[i] = placed{s.table(changes[i].Table), changes[i].Key, i}
	}
	slices.SortFunc(order, func(a, b placed) int {
		if a.table != b.table && a.table.collection != b.table.collection {
			return cmp.Compare(a.table.collection, b.table.collection)
		}
		return cmp.Or(bytes.Compare(a.key, b.key), a.place-b.place)
	})
	return order
}
