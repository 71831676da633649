package placement

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// ShardKey is the columns that a collection is sharded on. The first is hashed.
type ShardKey []int

// WholeID stands, as a ShardKey's only column, for all of _id.
const WholeID = mapping.WholeID

// Paths returns the fields of the shard key.
func (k ShardKey) Paths(codec *mapping.Codec) []string {
	paths := make([]string, len(k))
	for i, column := range k {
		if paths[i] = "_id"; column != WholeID {
			paths[i] = codec.Path(column)
		}
	}
	return paths
}

// PinOf returns what keeps a table in its lanes, and on its shards, when its
// indexes change and it is not copied again.
func PinOf(t *record.Table, p side.Placement) *record.Pin {
	pin := record.Pin{Collides: t.Collided(), Whole: true}
	if t.Pin != nil {
		pin.ShardKey, pin.Unique = t.Pin.ShardKey, t.Pin.Unique
	} else {
		pin.ShardKey, pin.Unique = shardKeyOf(t, p), t.HasUniqueIndex()
	}
	return &pin
}

// shardKeyOf returns the mapping's shard key. By default it is one under which
// MongoDB can keep every uniqueness rule, or nil if there is none.
func shardKeyOf(t *record.Table, p side.Placement) ShardKey {
	unique := t.HasUniqueIndex()
	switch {
	case unique && !p.ByKey:
		return nil
	case !unique && (len(t.ShardKey) == 0 || len(t.ShardKey) == len(t.Key) && t.KeyHolds(t.ShardKey) && (len(t.Key) == 1 || !p.AsNamed)):
		return ShardKey{WholeID}
	case len(t.ShardKey) > 0:
		return t.ShardKey
	}
	switch key := mapping.CommonKey(t); {
	case t.HasClaims() || t.Claimed && len(key) == 0:
		return ShardKey{WholeID}
	case len(key) == 0:
		return nil
	default:
		return key
	}
}

// isLoose reports whether the key has a column that _id lacks.
func (k ShardKey) isLoose(t *record.Table) bool {
	return !slices.Contains(k, WholeID) && !t.KeyHolds(k)
}

// LostRules returns the uniqueness rules that MongoDB cannot keep under a shard key.
func LostRules(t *record.Table, key ShardKey) []record.Rule {
	var lost record.Table
	if key.isLoose(t) {
		lost.Lose(record.Rule{Name: t.NameOfKey(), Reason: "the shard key lies outside the primary key, and an _id is unique only within a shard"})
	}
	reason := "rows that break it could be on different shards under this shard key"
	if t.Pin != nil && len(t.ShardKey) == 0 && !t.Claimed {
		reason += fmt.Sprintf(" (while the source is live, `%s` keeps it, with the whole table on one shard)", human.Command("recopy --unshard", t.Name))
	}
	for _, index := range t.Indexes {
		if index.Unique && !index.HoldsUnder(key) && index.Collation != nil && t.Claimed {
			lost.Lose(record.Rule{Name: index.Name, Reason: "claims compare values as they are written, and it has a collation; without claims the table would stay whole and keep it"})
		} else if index.Unique && !index.HoldsUnder(key) {
			lost.Lose(record.Rule{Name: index.Name, Reason: reason})
		}
	}
	return lost.OtherRules
}
