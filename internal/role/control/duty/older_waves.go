package duty

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// OldestCursor returns the lowest generation among a target's cursors.
func OldestCursor(ctx context.Context, target side.Side) (uint64, error) {
	reached := uint64(math.MaxUint64)
	cursors, err := target.Cursors(ctx, 0)
	if errors.Is(err, side.ErrNotPrepared) { // it is from before the copy
		return reached, nil
	}
	for _, cursor := range cursors {
		reached = min(reached, cursor.Generation)
	}
	return reached, err
}

// MissedMoves describes the moves of a finished migration that a target which is in it once more may not have been through.
func MissedMoves(ctx context.Context, open side.Opener, p *plan.Plan, wave plan.Past) (missed []string, err error) {
	if len(wave.FieldMoves) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, LookTimeout)
	defer cancel()
	target, err := open(ctx, p.ConfigOf(wave, side.Target))
	if err != nil {
		return nil, err
	}
	defer target.Close()
	if target.As.Editor == nil {
		return nil, nil
	}
	if found, err := Relapse(ctx, open, p, side.Target, []plan.Past{wave}); found == nil {
		return nil, err
	}
	reached, err := OldestCursor(ctx, target)
	for _, table := range slices.Sorted(maps.Keys(wave.FieldMoves)) {
		for _, move := range wave.FieldMoves[table] {
			switch {
			case move.DoneBy(reached):
			case table == plan.AnyTable:
				missed = append(missed, move.String()+"; `tidemark history` has those")
			default:
				missed = append(missed, fmt.Sprintf("table %q: %s", table, move))
			}
		}
	}
	return missed, err
}
