package schema

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

func numbersOf(request api.RecopyRequest) plan.Numbers {
	return plan.Numbers{Highest: request.Highest, Lost: slices.Contains(request.AcceptLoss, string(side.Target))}
}

// refuseOverNumbers asks at once for the numbers that the reset would stop for, if the log is known to be lost.
func refuseOverNumbers(ctx context.Context, now schedule.Situation, request api.RecopyRequest) error {
	noter, lost := now.Direction.Standby.As.Noter, now.State.Halt.Is(plan.LiveLogLost)
	if noter == nil || len(request.Tables) > 0 {
		if len(request.Highest) > 0 {
			return errors.New("--highest is for a recopy with no table, after a cutover from PostgreSQL")
		}
		return nil
	} else if !lost && len(request.Highest) == 0 {
		return nil
	}
	sequences, err := noter.Sequences(ctx)
	numbers := numbersOf(request)
	if err = cmp.Or(err, numbers.Check(sequences)); err != nil || !lost {
		return err
	}
	return numbers.Require(sequences)
}
