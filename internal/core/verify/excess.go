package verify

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/core/side"
)

// readBytes bounds the rows of one read, beyond twice the size of those that it expects.
const readBytes = 16 << 20

// inParts calls do for the places from one up to another, and for parts of them where their rows prove too large.
func inParts(from, to int, do func(from, to int) error) error {
	if err := do(from, to); !errors.Is(err, side.ErrNoRoom) || to-from < 2 {
		return err
	}
	for step := partOf(to - from); from < to; from += step {
		if err := inParts(from, min(from+step, to), do); err != nil {
			return err
		}
	}
	return nil
}

// partOf is how many keys to try once the rows of so many have not fitted. Each try that fails may have moved them all.
func partOf(keys int) int { return (keys + 7) / 8 }

// readEach is read for a caller that need not keep the rows.
func (c Checker) readEach(ctx context.Context, s side.Side, beliefs []belief, limit int, visit func(i int, stored side.Entry)) error {
	return inParts(0, len(beliefs), func(from, to int) error {
		stored, _, err := c.read(ctx, s, beliefs[from:to], limit)
		for i := 0; i < len(stored) && err == nil; i++ {
			visit(from+i, stored[i])
		}
		return err
	})
}
