package rowstore

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/layout"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// Settle only asks the primary for its position: every scan does the same, or
// goes on from one that did, and waits for its storage node to reach it.
func (s *Store) Settle(ctx context.Context) error {
	_, err := s.primary.Status(ctx)
	return err
}

// Scan reads one chunk, from one storage node. A range's bounds are keys.
func (s *Store) Scan(ctx context.Context, request side.ScanRequest) (side.Chunk, error) {
	t, err := s.stored(ctx, request.Table)
	if err != nil {
		return side.Chunk{}, err
	}
	view, err := s.scanView(ctx, request.AsOf)
	if err != nil {
		return side.Chunk{}, err
	}
	scan := wire.Scan
	if request.AsOf != nil {
		scan = s.scanner.Scan // A scan of the newest rows would need a checkpoint of its own.
	}
	segment, last := t.FirstSegment(request.Range.From, request.Range.To)
	reply, err := scan(ctx, s.storage[segment.Group], &rowpb.ScanRequest{
		View: view, Span: segment.Span(t), MaxBytes: uint64(max(request.MaxBytes, 0)), KeysOnly: request.KeysOnly, Abridge: request.Abridge, Sums: request.Sums,
		SkipDamaged: request.SkipDamaged,
	})
	if err != nil {
		return side.Chunk{}, err
	}
	next := reply.Next
	if next == nil && !last {
		// A table has many default ranges, and most are empty: skip them at once.
		if next = segment.To; reply.Count == 0 {
			if next, err = s.firstKey(ctx, view, t, segment.To, request.Range.To); err != nil {
				return side.Chunk{}, err
			}
		}
	}
	chunk := side.Chunk{High: side.Positions{0: side.EndOf(reply.Index)}, Last: next == nil, Omitted: int(reply.Omitted), Sums: reply.Sums}
	if !chunk.Last {
		chunk.Rest = side.Range{From: next, To: request.Range.To}
	}
	for _, key := range reply.Vanished {
		chunk.Vanished = append(chunk.Vanished, key)
	}
	chunk.Entries, err = entriesOf(t, reply, request.KeysOnly || reply.Sums)
	return chunk, err
}

// scanView spares a scan that names its point the primary's newest position,
// which a storage node among hundreds reaches only with its next slice of the log.
func (s *Store) scanView(ctx context.Context, asOf side.Positions) (*rowpb.View, error) {
	earlier, named := asOf[0]
	if !named || s.scanEpoch.Load() == 0 {
		view, err := s.view(ctx)
		if err != nil {
			return nil, err
		}
		if s.scanEpoch.Store(view.At.GetEpoch()); !named {
			return view, nil
		}
	}
	return &rowpb.View{At: &rowpb.Point{Index: earlier.Commit, Epoch: s.scanEpoch.Load()}}, nil
}

// firstKey returns a table's first key from one up to another, or nil.
func (s *Store) firstKey(ctx context.Context, view *rowpb.View, t *layout.Table, from, to []byte) (first []byte, err error) {
	holds := make([]bool, len(s.storage))
	for _, segment := range t.Segments(from, to) {
		holds[segment.Group] = true
	}
	var mu sync.Mutex
	err = s.eachGroup(ctx, func(ctx context.Context, group int) error {
		if !holds[group] {
			return nil
		}
		reply, err := wire.Scan(ctx, s.storage[group], &rowpb.ScanRequest{View: view, Span: &rowpb.Span{Table: t.ID, From: from, To: to}, KeysOnly: true})
		if err != nil || reply.Count == 0 {
			return err
		}
		key, _, err := record.Pack(reply.Entries).Next()
		mu.Lock()
		defer mu.Unlock()
		if first == nil || bytes.Compare(key, first) < 0 {
			first = key
		}
		return err
	})
	return first, err
}

func entriesOf(t *layout.Table, reply *rowpb.ScanReply, keysOnly bool) ([]side.Entry, error) {
	packed := record.Pack(reply.Entries)
	entries := make([]side.Entry, 0, min(int(reply.Count), len(packed)))
	for len(packed) > 0 {
		key, row, rest, err := packed.NextPair()
		if err != nil {
			return nil, err
		}
		entries, packed = append(entries, entryOf(t, key, row, keysOnly)), rest
	}
	return entries, nil
}

func entryOf(t *layout.Table, key record.Key, row record.Row, keysOnly bool) side.Entry {
	if string(row) == wire.Vanished {
		return side.Entry{Key: key, Vanished: true}
	}
	if !keysOnly && !row.Valid(len(t.Shape.Columns)) {
		return side.Entry{Key: key, Problem: "the stored bytes are not a row of the table"}
	}
	return side.Entry{Key: key, Row: row}
}

// Lookup is Gather for one table.
func (s *Store) Lookup(ctx context.Context, request side.LookupRequest) ([]side.Entry, side.Positions, error) {
	return s.Gather(ctx, []side.LookupRequest{request})
}

// Gather reads some keys, each group's in one call. A row that is as expected
// does not travel.
func (s *Store) Gather(ctx context.Context, requests []side.LookupRequest) (entries []side.Entry, _ side.Positions, err error) {
	var get wire.Get
	var tables []*layout.Table // one for each entry
	expecting := slices.ContainsFunc(requests, func(r side.LookupRequest) bool { return r.Expect != nil && !r.KeysOnly })
	for _, request := range requests {
		if request.Expect != nil && len(request.Expect) != len(request.Keys) {
			return nil, nil, fmt.Errorf("a lookup of %d keys expects %d rows", len(request.Keys), len(request.Expect))
		}
		t, err := s.stored(ctx, request.Table)
		if err != nil {
			return nil, nil, err
		}
		get.KeysOnly, get.Room = request.KeysOnly, request.Room
		for i, key := range request.Keys {
			entry := side.Entry{Key: key}
			if request.Expect != nil {
				entry.Row = request.Expect[i]
			}
			if entries, tables = append(entries, entry), append(tables, t); expecting {
				get.AddExpected(t, key, entry.Row)
			} else {
				get.Add(t, key)
			}
		}
	}
	if get.View, err = s.view(ctx); err != nil {
		return nil, nil, err
	}
	get.TellVanished = !get.KeysOnly
	got := get.Run(ctx, s.storage)
	if got.Err != nil {
		return nil, nil, got.Err
	}
	for i, row := range got.Rows {
		if asExpected := expecting && row != nil && len(row) == 0; !asExpected {
			entries[i] = entryOf(tables[i], entries[i].Key, row, get.KeysOnly)
		}
	}
	return entries, side.Positions{0: side.EndOf(max(got.High, get.View.At.GetIndex()))}, nil
}
