package docstore

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
)

// Sizes adds up the counts that the shards keep.
func (s *Side) Sizes(ctx context.Context) ([]side.Size, error) {
	replies, err := s.statuses(ctx, &pb.StatusRequest{SizesOf: s.collections})
	if err != nil {
		return nil, err
	}
	sizes := make([]side.Size, len(s.collections))
	for _, reply := range replies {
		for i, size := range reply.Sizes {
			sizes[i].Rows += size.Documents
			sizes[i].Bytes += size.Bytes
		}
	}
	return sizes, nil
}

// Settle has nothing to wait for: a read sees all that its shard has logged.
func (s *Side) Settle(context.Context) error { return nil }

// Split cuts a range into about n.
func (s *Side) Split(ctx context.Context, t *record.Table, r side.Range, n int) ([]side.Range, error) {
	e, err := s.extentOf(r)
	if err != nil {
		return nil, err
	}
	cuts, err := s.cuts(ctx, collectionOf(t), e, n)
	if err != nil {
		return nil, err
	}
	var ranges []side.Range
	for _, cut := range cuts {
		ranges = append(ranges, side.Range{From: r.From, To: cut.encode()})
		r.From = cut.encode()
	}
	return append(ranges, r), nil
}

// Scan reads one chunk, which is a sorted run from each shard that it reaches.
func (s *Side) Scan(ctx context.Context, request side.ScanRequest) (side.Chunk, error) {
	e, err := s.extentOf(request.Range)
	if err != nil {
		return side.Chunk{}, err
	}
	t, chunk := s.table(request.Table), side.Chunk{High: side.Positions{}}
	rest, err := s.scan(ctx, t.collection, e, request.MaxBytes, request.KeysOnly, func(shard int, reply *pb.ScanReply) error {
		chunk.High[shard] = side.EndOf(reply.Index)
		for _, key := range reply.Vanished {
			if request.SkipDamaged {
				chunk.Vanished = append(chunk.Vanished, key)
			}
		}
		rows := new(rowReader)
		if !request.KeysOnly {
			rows = newRowReader(len(reply.Entries))
		}
		return eachPair(reply.Entries, func(key, document []byte) error {
			entry := side.Entry{Key: key, Row: record.Row{}}
			if !request.KeysOnly {
				entry = rows.entry(t, key, document)
			}
			chunk.Entries = append(chunk.Entries, entry)
			return nil
		})
	})
	if err != nil {
		return side.Chunk{}, err
	}
	if chunk.Last = rest.shards() == 0; !chunk.Last {
		chunk.Rest = side.Range{From: rest.from.encode(), To: request.Range.To}
	}
	return chunk, nil
}

func eachPair(pairs record.Pack, visit func(first, second []byte) error) (err error) {
	for len(pairs) > 0 && err == nil {
		var first, second []byte
		if first, second, pairs, err = pairs.NextPair(); err == nil {
			err = visit(first, second)
		}
	}
	return err
}

// scan reads about maxBytes from the start of an extent, and returns the rest.
// It asks one shard, and then as many at once as seem to fit: a small table
// takes two rounds however many shards there are.
func (s *Side) scan(ctx context.Context, collection string, e extent, maxBytes int, keysOnly bool,
	take func(shard int, reply *pb.ScanReply) error,
) (extent, error) {
	left, taken, shardsRead := max(maxBytes, 1), 0, 0
	for width := 1; left > 0 && e.shards() > 0; width = max(1, left/(taken/shardsRead+1)) {
		replies := make([]*pb.ScanReply, min(width, e.shards()))
		err := inParallel(len(replies), maxFanOut, func(i int) (err error) {
			shard := e.from.shard + i
			request := &pb.ScanRequest{Span: e.span(collection, shard), MaxBytes: int64(min(left, 2*left/len(replies))), KeysOnly: keysOnly}
			replies[i], err = ask(ctx, s, shard, pb.ShardClient.Scan, request)
			return err
		})
		if err != nil {
			return e, err
		}
		for _, reply := range replies {
			if err := take(e.from.shard, reply); err != nil {
				return e, err
			}
			if len(reply.Next) > 0 {
				return extent{bound{e.from.shard, reply.Next}, e.to}, nil
			}
			e.from = bound{shard: e.from.shard + 1}
			left, taken, shardsRead = left-len(reply.Entries), taken+len(reply.Entries), shardsRead+1
		}
	}
	return e, nil
}
