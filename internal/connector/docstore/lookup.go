package docstore

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

const (
	lookupRequestBytes = 4 << 20
	// lookupKeys end a call, so that both ends hash a large lookup on several cores.
	lookupKeys = 2048
)

// Lookup is Gather for one table.
func (s *Side) Lookup(ctx context.Context, request side.LookupRequest) ([]side.Entry, side.Positions, error) {
	return s.Gather(ctx, []side.LookupRequest{request})
}

// Gather asks the keys' shards at once. Where a row is expected, the shard is
// sent the digest of its document, and returns only documents that differ.
func (s *Side) Gather(ctx context.Context, requests []side.LookupRequest) ([]side.Entry, side.Positions, error) {
	var parts []*lookup
	var entries []side.Entry
	byShard := map[int]*lookup{}
	for _, request := range requests {
		t := s.table(request.Table)
		for i, key := range request.Keys {
			shard := s.shardOf(request.Table, key)
			if byShard[shard] == nil || len(byShard[shard].pending) == lookupKeys {
				byShard[shard] = &lookup{shard: shard, keysOnly: request.KeysOnly}
				parts = append(parts, byShard[shard])
			}
			// The entry is as it will be if the shard holds what is expected.
			entry := side.Entry{Key: key}
			if request.KeysOnly {
				entry.Row = record.Row{}
			} else if request.Expect != nil {
				entry.Row = request.Expect[i]
			}
			byShard[shard].pending, entries = append(byShard[shard].pending, question{t, len(entries), request.Room}), append(entries, entry)
		}
	}
	err := inParallel(len(parts), maxFanOut, func(i int) (err error) {
		for err == nil && len(parts[i].pending) > 0 {
			err = parts[i].step(ctx, s, entries)
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	high := side.Positions{}
	for _, part := range parts {
		high[part.shard] = side.Later(high[part.shard], part.high)
	}
	return entries, high, nil
}

// question is an entry that has yet to be looked up.
type question struct {
	table *table
	entry int
	room  *side.Room
}

// lookup is a part of a Gather, all on one shard.
type lookup struct {
	shard    int
	keysOnly bool
	pending  []question
	high     side.Position
}

func (l *lookup) step(ctx context.Context, s *Side, entries []side.Entry) error {
	reply, err := ask(ctx, s, l.shard, pb.ShardClient.Lookup, &pb.LookupRequest{Items: l.questions(entries), KeysOnly: l.keysOnly})
	if err != nil {
		return err
	}
	if len(reply.Documents) == 0 {
		return errors.New("a shard answered a lookup with nothing")
	}
	l.high = side.EndOf(reply.Index)
	rows, asked := newRowReader(len(reply.Documents)), l.pending
	for rest := record.Pack(reply.Documents); len(rest) > 0 && len(l.pending) > 0; l.pending = l.pending[1:] {
		var document []byte
		if document, rest, err = rest.Next(); err != nil {
			return err
		}
		if q := l.pending[0]; document == nil || len(document) > 0 {
			entries[q.entry] = rows.entry(q.table, entries[q.entry].Key, document)
			if err := q.room.Take(len(entries[q.entry].Row)); err != nil {
				return err
			}
		}
	}
	for _, place := range reply.Vanished {
		if int(place) < len(asked) && !l.keysOnly {
			entries[asked[place].entry].Vanished = true
		}
	}
	return nil
}

// questions returns one request's worth of the pending keys.
func (l *lookup) questions(entries []side.Entry) (items wire.Items) {
	var p prover
	for _, q := range l.pending {
		item := wire.Item{Kind: wire.Get, Collection: q.table.nameBytes, Key: entries[q.entry].Key}
		if p.table = q.table; !l.keysOnly {
			item.Body = p.digest(entries[q.entry].Row)
		}
		if items = items.Append(item); len(items) >= lookupRequestBytes {
			break
		}
	}
	return items
}
