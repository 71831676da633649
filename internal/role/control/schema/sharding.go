package schema

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// needsNewPlaces reports whether a standby's documents must be copied again for a table's new rules, with nobody asking.
func needsNewPlaces(now schedule.Situation, old, t *record.Table) bool {
	return !fits(now, old, t) && !wouldBeUnsharded(now, t, old.Pin)
}

// keptSharded returns the definition under which a table is copied again. If a new unique index would have that
// put all of a sharded table on one shard, it keeps its shard key, and the rule is lost until the operator chooses.
func keptSharded(now schedule.Situation, old, t *record.Table) *record.Table {
	key := placement.PinOf(old, now.Sides.Placement).ShardKey
	if !slices.Contains(key, placement.WholeID) {
		key = slices.Clone(key)
		for i, column := range key {
			key[i] = t.ColumnIndex(old.Columns[column].Name)
		}
		if len(key) > 0 && !t.KeyHolds(key) {
			key = []int{placement.WholeID}
		}
	}
	pinned := *t
	pinned.Pin = &record.Pin{ShardKey: key, Unique: t.HasUniqueIndex(), Collides: t.MayCollide(), Whole: true}
	if !wouldBeUnsharded(now, &pinned, pinned.Pin) {
		return t
	}
	return &pinned
}

// wouldBeUnsharded reports whether a table that a pin has on many shards would be on one without it.
func wouldBeUnsharded(now schedule.Situation, t *record.Table, pin *record.Pin) bool {
	arranger, pinned, unpinned := now.Sides.Target.As.Arranger, *t, *t
	pinned.Pin, unpinned.Pin = pin, nil
	return arranger != nil && len(placement.PinOf(&unpinned, now.Sides.Placement).ShardKey) == 0 && len(arranger.LostRules(&pinned)) > 0
}
