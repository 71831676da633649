package shape

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
)

// Rows are copied in the order of their keys, but enter the shard key's hashed index at random. MongoDB needs that
// index only to move chunks. So a large table does without it until it is copied: see journal/the-shard-index-comes-last.md.

// shardIndexName is the name that MongoDB gives the index when it shards the collection.
func shardIndexName(c *store.Collection) string {
	var words []string
	for _, field := range shardKeyFor(c) {
		words = append(words, field.Key, fmt.Sprint(field.Value))
	}
	return strings.Join(words, "_")
}

func (s *Shaper) indexedLate(c *store.Collection) bool {
	return c.Place.ShardKey != nil && slices.Contains(s.Config.Placement.IndexedLate, c.Table.Name)
}

// DropShardIndex does no harm when it is late, since the index comes back under another name.
func (s *Shaper) DropShardIndex(ctx context.Context, c *store.Collection) error {
	return s.dropShardIndexOf(ctx, c, c.Name())
}

func (s *Shaper) dropShardIndexOf(ctx context.Context, c *store.Collection, name string) error {
	if !s.indexedLate(c) {
		return nil
	}
	return store.Ignoring(s.alterIndexes(ctx, name, store.Doc("dropIndexes", name, "index", shardIndexName(c))), store.CodeIndexNotFound)
}

// lateShardIndex returns the index, if it is among those that a gate's step builds.
func (s *Shaper) lateShardIndex(c *store.Collection, step store.Gate) []mapping.Index {
	if !s.indexedLate(c) || !endsCopy(step) {
		return nil
	}
	return []mapping.Index{{Name: shardIndexName(c) + ".built", Options: store.Doc("key", shardKeyFor(c))}}
}
