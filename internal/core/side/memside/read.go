package memside

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// visible returns what readers see under a key.
func visible(t *record.Table, key record.Key, c *cell, now time.Time) side.Entry {
	for c != nil && c.visibleAt.After(now) {
		c = c.previous
	}
	switch {
	case c == nil:
		return side.Entry{Key: key}
	case c.Row.Partial():
		return side.Entry{Key: key, Problem: "a stub that no load has completed"}
	}
	return side.Entry{Key: key, Row: fit(t, c.Row), Problem: c.problem}
}

// entries returns what is visible in a range, in key order. A Range holds the
// keys from From up to but not including To.
func (s *Store) entries(t *record.Table, r side.Range) []side.Entry {
	var entries []side.Entry
	now := time.Now()
	for _, sh := range s.shards {
		for at, c := range sh.cells {
			if at.table != t.Name || at.key < string(r.From) || len(r.To) > 0 && at.key >= string(r.To) {
				continue
			}
			if entry := visible(t, record.Key(at.key), c, now); entry.Exists() {
				entries = append(entries, entry)
			}
		}
	}
	slices.SortFunc(entries, func(a, b side.Entry) int { return bytes.Compare(a.Key, b.Key) })
	return entries
}

// chunk is entries as they are sent, with the high watermarks.
func (s *Store) chunk(entries []side.Entry, keysOnly bool) side.Chunk {
	for i := range entries {
		if keysOnly && entries[i].Row != nil {
			entries[i].Row = record.Row{}
		}
	}
	chunk := side.Chunk{Entries: entries, High: side.Positions{}}
	for stream, sh := range s.shards {
		chunk.High[stream] = sh.head()
	}
	return chunk
}

func (c *conn) Sizes(ctx context.Context) ([]side.Size, error) {
	return ask(ctx, c, Call{Method: "Sizes", Shard: AllShards}, func() ([]side.Size, error) {
		sizes := make([]side.Size, len(c.config.Tables))
		for i, t := range c.config.Tables {
			for _, entry := range c.store.entries(t, side.Range{}) {
				sizes[i].Rows++
				sizes[i].Bytes += int64(len(entry.Row))
			}
		}
		return sizes, nil
	})
}

func (c *conn) Split(ctx context.Context, t *record.Table, r side.Range, n int) ([]side.Range, error) {
	return ask(ctx, c, Call{Method: "Split", Shard: AllShards}, func() ([]side.Range, error) {
		entries, ranges := c.store.entries(t, r), []side.Range{r}
		parts := min(n, len(entries))
		for i := 1; i < parts; i++ {
			cut := entries[i*len(entries)/parts].Key
			ranges[i-1].To = cut
			ranges = append(ranges, side.Range{From: cut, To: r.To})
		}
		return ranges, nil
	})
}

func (c *conn) Settle(ctx context.Context) error {
	_, err := send(ctx, c, Call{Method: "Settle", Shard: AllShards}, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, c.store.settle(ctx)
	})
	return err
}

func (c *conn) Scan(ctx context.Context, request side.ScanRequest) (side.Chunk, error) {
	return ask(ctx, c, Call{Method: "Scan", Shard: AllShards, Request: request}, func() (side.Chunk, error) {
		entries, n := c.store.entries(request.Table, request.Range), 0
		most := min(len(entries), cmp.Or(c.store.options.ChunkRows, len(entries)))
		for size := 0; n < most && size < max(request.MaxBytes, 1); n++ {
			size += len(entries[n].Key) + len(entries[n].Row)
		}
		chunk := c.store.chunk(entries[:n], request.KeysOnly)
		if request.Writers && len(c.store.shards) == 1 && !request.Table.Embeds() {
			// The newest version stands in for one that is still visible, which is older.
			for _, entry := range chunk.Entries {
				chunk.Writers = append(chunk.Writers, c.store.cell(request.Table, entry.Key).commit)
			}
			chunk.Ended = chunk.High[0].Commit + 1
		}
		if chunk.Last = n == len(entries); !chunk.Last {
			chunk.Rest = side.Range{From: entries[n].Key, To: request.Range.To}
		}
		return chunk, nil
	})
}

func (c *conn) Lookup(ctx context.Context, request side.LookupRequest) ([]side.Entry, side.Positions, error) {
	request.Keys = slices.Clone(request.Keys)
	chunk, err := send(ctx, c, Call{Method: "Lookup", Shard: AllShards, Request: request}, func(ctx context.Context) (side.Chunk, error) {
		if err := c.store.settle(ctx); err != nil {
			return side.Chunk{}, err
		}
		return locked(c.store, func() (side.Chunk, error) {
			entries, now, size := make([]side.Entry, len(request.Keys)), time.Now(), 0
			for i, key := range request.Keys {
				entries[i] = visible(request.Table, key, c.store.cell(request.Table, key), now)
				if err := request.Room.Take(len(entries[i].Row)); err != nil {
					return side.Chunk{}, err
				}
				if size += len(entries[i].Row); request.MaxBytes > 0 && size > request.MaxBytes {
					return side.Chunk{}, side.ErrTooLarge
				}
			}
			return c.store.chunk(entries, request.KeysOnly), nil
		})
	})
	return chunk.Entries, chunk.High, err
}

// cell returns a key's newest cell, or nil.
func (s *Store) cell(t *record.Table, key record.Key) *cell {
	return s.shards[s.shardOf(t, key)].cells[address{t.Name, string(key)}]
}
