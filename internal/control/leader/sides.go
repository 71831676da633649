package leader

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/side"
)

// bothHeads reads the heads of both sides.
func bothHeads(ctx context.Context, sides *plan.Sides) (map[side.Role]side.Positions, error) {
	source, err := side.Heads(ctx, sides.Source)
	if err != nil {
		return nil, fmt.Errorf("read the source's position: %w", err)
	}
	target, err := side.Heads(ctx, sides.Target)
	if err != nil {
		return nil, fmt.Errorf("read the target's position: %w", err)
	}
	return map[side.Role]side.Positions{side.Source: source, side.Target: target}, nil
}

// onBothSides runs do for each side at once, and lets neither's failure stop the other.
func onBothSides(do func(side.Role) error) error {
	var errs [2]error
	var both sync.WaitGroup
	for i, role := range []side.Role{side.Source, side.Target} {
		both.Go(func() {
			if err := do(role); err != nil {
				errs[i] = fmt.Errorf("the %s: %w", role, err)
			}
		})
	}
	both.Wait()
	return errors.Join(errs[:]...)
}
