package mongo

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/mapping"
)

// Rows are copied in the order of their keys, but enter the shard key's hashed index at random. MongoDB needs that
// index only to move chunks. So a large table does without it until it is copied: see journal/the-shard-index-comes-last.md.

// shardIndexName is the name that MongoDB gives the index when it shards the collection.
func (c *collection) shardIndexName() string {
	var words []string
	for _, field := range c.shardKey() {
		words = append(words, field.Key, fmt.Sprint(field.Value))
	}
	return strings.Join(words, "_")
}

func (s *Side) indexedLate(c *collection) bool {
	return c.place.ShardKey != nil && slices.Contains(s.config.Placement.IndexedLate, c.Table.Name)
}

// dropShardIndex does no harm when it is late, since the index comes back under another name.
func (s *Side) dropShardIndex(ctx context.Context, c *collection) error {
	if !s.indexedLate(c) {
		return nil
	}
	return ignoring(s.alterIndexes(ctx, c.Name(), doc("dropIndexes", c.Name(), "index", c.shardIndexName())), codeIndexNotFound)
}

// lateShardIndex returns the index, if it is among those that a gate's step builds.
func (s *Side) lateShardIndex(c *collection, step gate) []mapping.Index {
	if !s.indexedLate(c) || !step.endsCopy() {
		return nil
	}
	return []mapping.Index{{Name: c.shardIndexName() + ".built", Options: doc("key", c.shardKey())}}
}
