package shape

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
)

// MongoDB deals a new collection's chunks to the shards in one order, but for the odd one that it makes while it is busy.
// Every batch that wrote to that one would commit across shards: see journal/a-collection-dealt-in-another-order.md.

// alignTries bounds the tries, since the order bears only on speed.
const alignTries = 4

// createAligned makes a table's staging collection, and makes it again while its chunks are not beside their lanes.
func (s *Shaper) createAligned(ctx context.Context, c *store.Collection, name string) error {
	for try := 1; ; try++ {
		if err := s.createCollection(ctx, name, shardKeyFor(c)); err != nil || !c.Place.Spread() || try == alignTries {
			return err
		}
		id, err := call.UUID(ctx, s.DB.Collection(name))
		if id == nil {
			return err
		}
		if misdealt, err := s.misdealt(ctx, c, name); err != nil || !misdealt {
			return err
		}
		if empty, err := s.IsEmpty(ctx, name); err != nil || !empty {
			return err
		}
		_, err = store.Durably(ctx, s.DB, store.Doc("drop", name, "collectionUUID", *id))
		if err := store.Ignoring(err, store.CodeOtherCollection); err != nil {
			return err
		}
	}
}

// misdealt reports whether a collection is on the lanes' shards in another order. One that is on other shards would be so again.
func (s *Shaper) misdealt(ctx context.Context, c *store.Collection, name string) (bool, error) {
	shards, hashed := s.Config.Placement.Shards, shardKeyFor(c)[0].Key
	lanes, chunks := make([]string, shards), make([]string, shards)
	err := fanout.Run(ctx, shards, fanout.NoLimit, func(ctx context.Context, shard int) (err error) {
		guards, filter := s.Guards.On(shard)
		if lanes[shard], err = ShardOf(ctx, guards, filter); err == nil {
			chunks[shard], err = ShardOf(ctx, s.DB.Collection(name), store.Doc(hashed, filter[0].Value))
		}
		return err
	})
	aligned := slices.Equal(lanes, chunks)
	slices.Sort(lanes)
	slices.Sort(chunks)
	return !aligned && slices.Equal(lanes, chunks), err
}
