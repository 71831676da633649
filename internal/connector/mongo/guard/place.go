package guard

import (
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/side"
)

// PlaceOf returns the value of the field "place" that lands a document on a lane's shard, in any collection that is hashed on it.
func (s *Set) PlaceOf(lane side.Lane) int64 {
	if shard := placement.ShardOfLane(s.placement, lane.Index); shard != placement.Home {
		return s.places[shard]
	}
	return 0
}
