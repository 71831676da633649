package switches

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	// stageTime bounds both the work that is staged for a pause and how long it is kept.
	stageTime = 5 * time.Minute
	// clearanceLife is how long a switch may take to begin without being cleared again.
	clearanceLife = 250 * time.Millisecond
)

// stage has the sides do what they can of the pause's work, and keep it until ctx ends.
// It refuses a cutover that could only be given up, and leaves a rollback to try.
func stage(ctx context.Context, now schedule.Situation, to side.Role) error {
	for step, s := range map[side.FenceStep]side.Side{side.Closed: now.Direction.Live, side.Live: now.Direction.Standby} {
		if s.As.Stager == nil {
			continue
		}
		left, err := s.As.Stager.Stage(ctx, step)
		if err != nil {
			return refusal(to, fmt.Sprintf("the fence cannot be moved: %v", err))
		}
		if left > fenceTime && to == side.Target {
			return refusal(to, fmt.Sprintf("checking the fence of so many tables and partitions takes %v, and a switch has %v; move them in waves",
				left.Round(100*time.Millisecond), fenceTime))
		}
	}
	return nil
}
