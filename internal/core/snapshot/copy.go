package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/private"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const loadPatience = 3 * time.Second

// Holder waits until replay has applied everything up to high on a part of the target, under
// at least this generation.
type Holder interface {
	AwaitPart(ctx context.Context, part int, generation uint64, high side.Positions) error
}

// Copier loads chunks of one table into the target.
type Copier struct {
	Target side.Side
	Job    plan.Job
	Table  *record.Table
	// Parts is that of the plan.Task.
	Parts  []int
	Window *Window
	Hold   Holder
	Accuse plan.Accuser
	// Moved is that of each side.Load.
	Moved func()

	round uint64
}

// Divide is a Divider. It holds each shard's part of the chunk until replay has
// reached the high watermark there. From then on a row is either current or has
// been written by replay, and the shard discards the second kind.
func (c Copier) Divide(ctx context.Context, chunk side.Chunk) ([]Share, error) {
	if err := c.accuseVanished(ctx, chunk.Vanished); err != nil || len(chunk.Entries) == 0 {
		return nil, err
	}
	if i := slices.IndexFunc(chunk.Entries, func(e side.Entry) bool { return e.Row == nil }); i >= 0 {
		key := private.Data(c.Table.AppendKeyJSON(nil, chunk.Entries[i].Key))
		return nil, private.Errorf("key %s of table %q cannot be read: %s", key, c.Table.Name, chunk.Entries[i].Problem)
	}
	high := chunk.High
	c.round = chunk.Round
	old, earlier, fresh := c.Window.horizons.byAge(chunk, high, c.Job.Generation)
	return append(c.shares(ctx, old, earlier, len(chunk.Entries), c.Window.turn), c.shares(ctx, fresh, high, len(chunk.Entries), c.Window.laterTurn)...), nil
}

// shares returns a share for each part's rows, out of a chunk of so many.
func (c Copier) shares(ctx context.Context, rows []side.Entry, high side.Positions, of int, turn func(ctx context.Context, part int, hold, load func() error) error) (shares []Share) {
	if len(rows) == 0 {
		return nil
	}
	layout := c.Target.Layout()
	parts := c.scatter(layout, rows)
	// If all began at part 0, the workers would load the same few shards at a time.
	first := c.partOf(layout, rows[0])
	for i := range parts {
		part := (first + i) % len(parts)
		entries := parts[part]
		if len(entries) == 0 {
			continue
		}
		shard := layout.ShardOf(c.Target.LaneOf(c.Table, entries[0].Key))
		if !c.Job.HasShard(shard) || !c.loads(part) {
			continue
		}
		if len(entries) < of {
			detach(entries)
		}
		do := func(ctx context.Context) (tally plan.Tally, err error) {
			hold := func() error { return plan.Blame(c.Hold.AwaitPart(ctx, part, c.Job.Generation, high), false, shard) }
			err = turn(ctx, part, hold, func() error {
				n, err := c.load(ctx, side.Load{Shard: shard, Generation: c.Job.ID, Round: c.round, Table: c.Table, Entries: entries, Moved: c.Moved})
				tally.Discarded = int64(n)
				return plan.Blame(err, false, shard)
			})
			return tally, err
		}
		shares = append(shares, Share{Bytes: bytesOf(entries), Do: func() (plan.Tally, error) { return c.unlessSilent(ctx, part, high, do) }})
	}
	return shares
}

// detach moves some of a chunk's rows to memory of their own, so that a shard which is behind keeps no other's.
func detach(entries []side.Entry) {
	size := 0
	for i := range entries {
		size += len(entries[i].Key) + len(entries[i].Row)
	}
	own := make([]byte, 0, size)
	keep := func(data []byte) []byte {
		own = append(own, data...)
		return slices.Clip(own[len(own)-len(data):])
	}
	for i := range entries {
		entries[i].Key, entries[i].Row = keep(entries[i].Key), keep(entries[i].Row)
	}
}

// accuseVanished has keys judged that no sweep would meet, since neither side has their rows.
func (c Copier) accuseVanished(ctx context.Context, keys []record.Key) error {
	if len(keys) == 0 {
		return nil
	}
	suspects := make([]plan.Suspect, len(keys))
	for i, key := range keys {
		suspects[i] = plan.Suspect{Table: c.Table.Name, Key: key}
	}
	return c.Accuse(ctx, suspects)
}

func (c Copier) partOf(layout side.Layout, entry side.Entry) int {
	return layout.PartOf(c.Target.LaneOf(c.Table, entry.Key))
}

func (c Copier) scatter(layout side.Layout, entries []side.Entry) [][]side.Entry {
	parts := make([][]side.Entry, layout.AllParts())
	if len(parts) == 1 {
		return [][]side.Entry{entries}
	}
	share := len(entries) / max(layout.Shards, layout.Parts)
	for _, entry := range entries {
		part := c.partOf(layout, entry)
		if parts[part] == nil {
			parts[part] = make([]side.Entry, 0, share+share/4+1)
		}
		parts[part] = append(parts[part], entry)
	}
	return parts
}

func (c Copier) load(ctx context.Context, load side.Load) (int, error) {
	loader := c.Target.As.Loader
	if loader == nil {
		return 0, errors.New("the target takes no copy")
	}
	for len(load.Entries) > 0 {
		discarded, err := persist(ctx, loader, load)
		if errors.Is(err, side.ErrGateClosed) {
			// Either this copy has ended, or a later one has the table on this shard.
			break
		}
		rejected, ok := errors.AsType[*side.RejectedError](err)
		if !ok {
			return discarded, err
		}
		if err := c.Accuse.Rejections(ctx, rejected.Rows); err != nil {
			return 0, err
		}
		named := rejected.Names()
		rest := slices.DeleteFunc(slices.Clone(load.Entries), func(e side.Entry) bool { return named(c.Table, e.Key) })
		if len(rest) == len(load.Entries) {
			return 0, fmt.Errorf("the rejection names no row of the load: %w", err)
		}
		load.Entries = rest
	}
	return 0, nil
}

// persist sends a load again while its shard gives no answer, as in a failover.
// Giving up has the chunk read again, and loaded again on every other shard.
func persist(ctx context.Context, loader side.Loader, load side.Load) (discarded int, err error) {
	giveUp := time.Now().Add(loadPatience)
	err = retry.Until(ctx, func() (bool, error) {
		discarded, err = loader.Load(ctx, load)
		return err == nil || side.Classify(err) != side.Passing || errors.Is(err, side.ErrGateClosed) || errors.Is(err, side.ErrStaleLoad) || time.Now().After(giveUp), err
	})
	return discarded, err
}
