package integrity

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// FieldsDate returns a generation whose moves of fields every document of a live target has been through.
// Nothing moves the cursors of a live side, so they date its backup, and the oldest dates a shard that went back alone.
func FieldsDate(ctx context.Context, now schedule.Situation) (uint64, error) {
	if len(now.State.FieldMoves) == 0 {
		return math.MaxUint64, nil
	}
	return duty.OldestCursor(ctx, now.Sides.Target)
}

// closeOverOlderFields closes a live target that has lost data and is back open from before a move of fields, since a plain driver
// would take its documents for other rows. The fence stays behind the record, so only a recopy opens it, and a late call is refused.
func (g *Guard) closeOverOlderFields(ctx context.Context, now schedule.Situation, f storedFence) error {
	if f.err != nil || f.role != side.Target || now.Sides.Target.As.Editor == nil || !now.State.Halt.Is(plan.LiveDataLost) {
		return nil
	}
	reached, err := FieldsDate(ctx, now)
	older := false
	for _, moves := range now.State.FieldMoves {
		older = older || slices.ContainsFunc(moves, func(m plan.FieldMove) bool { return !m.DoneBy(reached) })
	}
	if err != nil || !older {
		return err
	}
	closed := side.Fence{Attempt: now.State.Attempt - 1, Step: side.Standby}
	if !f.Admits(closed) { // the shard with the fence has not gone back
		return g.term.Decide(ctx, now, migration.AttemptsSkipped{Attempt: now.State.Attempt})
	}
	if unfinished, err := now.Sides.Target.Unfinished(ctx); err != nil || f.Step == side.Standby && !unfinished {
		return err
	}
	_, err = now.Sides.Target.MoveFence(ctx, f.shard, closed)
	return err
}

// RefuseOlderWaves fails if a plan's target has gone back into a finished migration, to before a move of that one's fields.
// No job edits a finished migration's tables, so every such move is the operator's to make.
func (g *Guard) RefuseOlderWaves(ctx context.Context, p *plan.Plan, past []plan.Past) error {
	for _, wave := range past {
		missed, err := duty.MissedMoves(ctx, g.term.Open, p, wave)
		if err != nil {
			return fmt.Errorf("see whether the target has gone back into the earlier migration %s: %w", wave.Migration, err)
		} else if missed != nil {
			return fmt.Errorf("the target may have gone back to before these changes of a finished migration:\n%s\n"+
				"put its latest disks back; or, if the documents are that old, change them likewise as the target's administrator, "+
				"with bypassDocumentValidation, clearing each field before another takes its name, and then add --as-stored", strings.Join(missed, "\n"))
		}
	}
	return nil
}

// LetOpen keeps closeOlderWave away from a target that the operator is taking as it is stored, until done is called.
func (g *Guard) LetOpen() (done func()) {
	g.opening.RLock()
	return g.opening.RUnlock
}

// closeOlderWave closes a target that is back open in a finished migration, from before a move of that one's fields.
func (g *Guard) closeOlderWave(ctx context.Context, p *plan.Plan, wave plan.Past) (found bool, err error) {
	if len(wave.FieldMoves) == 0 || !g.opening.TryLock() {
		return false, nil
	}
	defer g.opening.Unlock()
	state := g.term.Latest()
	if state.StartingOver() && state.Halt == nil { // the operator's reset opens it
		return false, nil
	}
	if missed, err := duty.MissedMoves(ctx, g.term.Open, p, wave); err != nil || missed == nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	return true, g.closeIn(ctx, p.ConfigOf(wave, side.Target), state.State)
}
