package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/private"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const loadPatience = 3 * time.Second

// Holder waits until replay has applied everything up to high on a shard, under
// at least this generation.
type Holder func(ctx context.Context, shard int, generation uint64, high side.Positions) error

// Copier loads chunks of one table into the target.
type Copier struct {
	Target side.Side
	Job    plan.Job
	Table  *record.Table
	Window *Window
	Hold   Holder
	Accuse plan.Accuser
}

// Load is a Handler. It holds each shard's part of the chunk until replay has
// reached the high watermark there. From then on a row is either current or has
// been written by replay, and the shard discards the second kind.
func (c Copier) Load(ctx context.Context, chunk side.Chunk) (plan.Tally, error) {
	if err := c.accuseVanished(ctx, chunk.Vanished); err != nil || len(chunk.Entries) == 0 {
		return plan.Tally{}, err
	}
	if i := slices.IndexFunc(chunk.Entries, func(e side.Entry) bool { return e.Row == nil }); i >= 0 {
		key := private.Data(c.Table.AppendKeyJSON(nil, chunk.Entries[i].Key))
		return plan.Tally{}, private.Errorf("key %s of table %q cannot be read: %s", key, c.Table.Name, chunk.Entries[i].Problem)
	}
	var discarded atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	parts, high := c.scatter(chunk.Entries), chunk.High
	// If all began at shard 0, the workers would load the same few shards at a time.
	first := c.shardOf(c.Target.Layout(), chunk.Entries[0])
	for i := range parts {
		shard := (first + i) % len(parts)
		entries := parts[shard]
		if len(entries) == 0 || !c.Job.HasShard(shard) {
			continue
		}
		group.Go(func() error {
			if err := c.Hold(ctx, shard, c.Job.Generation, high); err != nil {
				return plan.Blame(err, false, shard)
			}
			return c.Window.turn(ctx, shard, func() error {
				n, err := c.load(ctx, side.Load{Shard: shard, Generation: c.Job.ID, Table: c.Table, Entries: entries})
				discarded.Add(int64(n))
				return plan.Blame(err, false, shard)
			})
		})
	}
	err := group.Wait()
	return plan.Tally{Discarded: discarded.Load()}, err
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

func (c Copier) shardOf(layout side.Layout, entry side.Entry) int {
	return layout.ShardOf(c.Target.LaneOf(c.Table, entry.Key))
}

func (c Copier) scatter(entries []side.Entry) [][]side.Entry {
	layout := c.Target.Layout()
	if layout.Shards == 1 {
		return [][]side.Entry{entries}
	}
	parts := make([][]side.Entry, layout.Shards)
	share := len(entries) / layout.Shards
	for _, entry := range entries {
		shard := c.shardOf(layout, entry)
		if parts[shard] == nil {
			parts[shard] = make([]side.Entry, 0, share+share/4+1)
		}
		parts[shard] = append(parts[shard], entry)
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
		return err == nil || side.Classify(err) != side.Passing || errors.Is(err, side.ErrGateClosed) || time.Now().After(giveUp), err
	})
	return discarded, err
}
