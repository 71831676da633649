package standing

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Shard is one shard's standing, or why it could not be read.
type Shard struct {
	side.Standing
	// Direct is that of its side's layout, if it has answered.
	Direct bool
	Err    error
}

// Absent reports whether the shard says that it has no record of the migration.
func (s Shard) Absent() bool { return s.Err == nil && !s.Prepared() }

// Silence returns why the first shard that did not answer did not, or nil.
func Silence(shards []Shard) error {
	for i, s := range shards {
		if s.Err != nil {
			return side.OnShard(i, s.Err)
		}
	}
	return nil
}

// Recorded returns the fence that the record gives a side's shards, between switches.
func Recorded(state *plan.State, role side.Role) side.Fence {
	if role == state.Live {
		return side.Fence{Attempt: state.Attempt, Step: side.Live}
	}
	return side.Fence{Attempt: state.Attempt, Step: side.Standby}
}

func (s Shard) behind(recorded side.Fence) bool {
	return s.Prepared() && s.Fence != recorded && s.Fence.Admits(recorded)
}

// anyAhead reports whether a fence shows a decision that a record with no switch lacks.
func anyAhead(shards []Shard, recorded side.Fence) bool {
	return slices.ContainsFunc(shards, func(s Shard) bool { return s.Prepared() && !s.Fence.Admits(recorded) })
}

// AllAt reports whether every shard is seen to have a fence.
func AllAt(shards []Shard, fence side.Fence) bool {
	return !slices.ContainsFunc(shards, func(s Shard) bool { return s.Fence != fence })
}

// AllLeft reports whether every shard says that it has no record of the migration, or has retired from it.
func AllLeft(shards []Shard) bool {
	return !slices.ContainsFunc(shards, func(s Shard) bool { return !s.Absent() && s.Fence.Step != side.Retired })
}

// AnyClosed reports whether a shard has a fence of the migration that is not open.
func AnyClosed(shards []Shard) bool {
	return slices.ContainsFunc(shards, func(s Shard) bool { return s.Prepared() && s.Fence.Step != side.Live })
}

// Relapsed reports whether a side is in an ended migration once more, or has only half left it.
func Relapsed(shards []Shard) bool {
	return slices.ContainsFunc(shards, func(s Shard) bool { return s.Prepared() && s.Fence.Step != side.Retired || s.Unfinished })
}

// PlanRevision returns the latest revision of the plan that any shard has had.
func PlanRevision(shards []Shard) (latest uint64) {
	for _, s := range shards {
		latest = max(latest, s.PlanRevision)
	}
	return latest
}
