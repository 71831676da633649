package verify

import (
	"bytes"
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// sparingLostRows leaves out a table's deletions while a live node that would hold those keys has lost rows of it.
// Such a node reads them as absent, and the standby may have their last copy. They stay as drift until the loss is accepted.
func (c Checker) sparingLostRows(ctx context.Context, repairs []side.Change) ([]side.Change, error) {
	live := c.Direction.Live.As
	if live.Scrubber == nil {
		return repairs, nil
	}
	deleted := map[*record.Table][]record.Key{}
	for _, repair := range repairs {
		if repair.Kind == side.Delete {
			deleted[repair.Table] = append(deleted[repair.Table], repair.Key)
		}
	}
	for t, keys := range deleted {
		slices.SortFunc(keys, func(a, b record.Key) int { return bytes.Compare(a, b) })
		nodes, err := live.Scrubber.KeyPasses(ctx, t, keys)
		if err != nil {
			return nil, err
		}
		for node := range nodes {
			lost, err := live.Scrubber.Lost(ctx, node)
			if err != nil {
				return nil, err
			}
			if slices.ContainsFunc(lost, func(part side.Damage) bool { return part.Table == t.Name }) {
				repairs = slices.DeleteFunc(repairs, func(repair side.Change) bool { return repair.Kind == side.Delete && repair.Table == t })
			}
		}
	}
	return repairs, nil
}
