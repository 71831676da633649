package side

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
)

// completeKeys bounds one lookup of Complete.
const completeKeys = 1024

// Room bounds the stored rows that a side reads in order to apply the batch. It is nil if the caller cannot send less.
func (b Batch) Room() *Room {
	if !b.Divisible {
		return nil
	}
	return NewRoom(MaxTxnBytes)
}

// Complete returns a batch's changes with each partial row laid over
// what the side stores, and without those whose key holds no row. A Receiver may call it
// ahead of its transaction: if the lane moves meanwhile, that fails on the cursor.
func Complete(ctx context.Context, store Gatherer, changes []Change, room *Room) ([]Change, error) {
	keys, held := map[*record.Table][]record.Key{}, map[RowID]record.Row{}
	for i := range changes {
		if c := &changes[i]; c.Row.Partial() {
			if _, asked := held[IDOf(c.Table, c.Key)]; !asked {
				held[IDOf(c.Table, c.Key)], keys[c.Table] = nil, append(keys[c.Table], c.Key)
			}
		}
	}
	if len(held) == 0 {
		return changes, nil
	}
	var requests []LookupRequest
	for t, all := range keys {
		for some := range slices.Chunk(all, completeKeys) {
			requests = append(requests, LookupRequest{Table: t, Keys: some, Room: room})
		}
	}
	entries, _, err := store.Gather(ctx, requests)
	if err != nil {
		return nil, err
	}
	for _, request := range requests {
		for _, key := range request.Keys {
			held[IDOf(request.Table, key)], entries = entries[0].Row, entries[1:]
		}
	}
	whole := make([]Change, 0, len(changes))
	for _, c := range changes {
		if base, asked := held[IDOf(c.Table, c.Key)]; asked {
			c.Row = record.Merge(base, c.Row)
			if held[IDOf(c.Table, c.Key)] = c.Row; c.Kind == Put && c.Row == nil {
				continue
			}
		}
		whole = append(whole, c)
	}
	return whole, nil
}
