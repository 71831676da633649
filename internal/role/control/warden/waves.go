package warden

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/core/numbers"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/standing"
)

const (
	// relapseTimeout is short, since the stores of an ended migration may be gone.
	relapseTimeout   = 5 * time.Second
	strandingTimeout = 15 * time.Second
)

// endAgain ends, as they ended before, those past migrations that one of a plan's sides has a fence of or has only half left.
// Unless it mayOpen the side, it passes over one that ended with the side live and that has it closed,
// or whose moves of fields it has missed: an ended fence could not be closed.
func (w *Warden) endAgain(ctx context.Context, p *plan.Plan, role side.Role, past []plan.Past, mayOpen bool) (ended bool, err error) {
	for _, wave := range slices.Backward(past) {
		live := role == wave.Live
		err := w.with(ctx, p.ConfigOf(wave, role), func(s side.Side) error {
			shards := Standings(ctx, s)
			found := slices.ContainsFunc(shards, func(s standing.Shard) bool { return s.Prepared() || s.Unfinished })
			if err := standing.Silence(shards); err != nil || !found || live && !mayOpen && standing.AnyClosed(shards) {
				return err
			}
			if role == side.Target && !mayOpen {
				if missed, err := missedMoves(ctx, s, shards, wave); err != nil || missed != nil {
					return err
				}
			}
			if err := yieldAgain(ctx, s, p, wave); err != nil {
				return err
			}
			ended = true
			return s.Retire(ctx, live)
		})
		if err != nil {
			return false, fmt.Errorf("end the earlier migration %s once more: %w", wave.Migration, err)
		}
	}
	return ended, nil
}

// yieldAgain has a target that is in a finished migration once more close the tables that left it.
func yieldAgain(ctx context.Context, s side.Side, p *plan.Plan, wave plan.Past) error {
	if left := p.LeftBy(wave); s.As.Yielder != nil && len(left) > 0 {
		return s.As.Yielder.YieldAgain(ctx, left)
	}
	return nil
}

// missedMoves describes the moves of a finished migration that a target which is in it once more may not have been through.
func missedMoves(ctx context.Context, target side.Side, shards []standing.Shard, wave plan.Past) ([]string, error) {
	if err := standing.Silence(shards); err != nil || len(wave.FieldMoves) == 0 || !shards[0].Direct || !standing.Relapsed(shards) {
		return nil, err
	}
	reached, err := oldestCursor(ctx, target)
	return standing.Missed(wave.FieldMoves, reached), err
}

// RefuseOlderWaves fails if a plan's target has gone back into a finished migration, to before a move of that one's fields.
// No job edits a finished migration's tables, so every such move is the operator's to make.
func (w *Warden) RefuseOlderWaves(ctx context.Context, p *plan.Plan, past []plan.Past) error {
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	for _, wave := range past {
		if len(wave.FieldMoves) == 0 {
			continue
		}
		var missed []string
		err := w.with(ctx, p.ConfigOf(wave, side.Target), func(target side.Side) (err error) {
			missed, err = missedMoves(ctx, target, Standings(ctx, target), wave)
			return err
		})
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

// relapse returns a past migration that one of a plan's sides is in once more or has only half left, or nil.
func (w *Warden) relapse(ctx context.Context, p *plan.Plan, role side.Role, past []plan.Past) (*plan.Past, error) {
	ctx, cancel := context.WithTimeout(ctx, relapseTimeout)
	defer cancel()
	for _, wave := range slices.Backward(past) {
		shards := w.standingsOf(ctx, p.ConfigOf(wave, role))
		if err := standing.Silence(shards); err != nil {
			return nil, err
		} else if standing.Relapsed(shards) {
			return &wave, nil
		}
	}
	return nil, nil
}

// Relapses says which sides are seen to be in a migration that has ended. One that does not answer may be gone for good.
func (w *Warden) Relapses(ctx context.Context) map[side.Role]string {
	state, texts := w.term.Latest(), map[side.Role]string{}
	if state.Stage != plan.Ended {
		return nil
	}
	p, err := w.term.Plan(ctx)
	if err != nil {
		return nil
	}
	for _, role := range []side.Role{side.Source, side.Target} {
		if past, _ := w.relapse(ctx, p, role, p.PastAfter(state.State)); past != nil {
			texts[role] = fmt.Sprintf("the %s has gone back to before the end of migration %s, as after a restore", role, past.Migration)
		}
	}
	return texts
}

// RefuseStranding fails if the target is seen to have gone back to a time when an earlier wave had it closed.
// An abort would leave it so, and only a running migration can take it as it is.
func (w *Warden) RefuseStranding(ctx context.Context) error {
	if w.term.Latest().Stage != plan.Running {
		return nil
	}
	p, err := w.term.Plan(ctx)
	if err != nil || !p.HasMoved() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, strandingTimeout) // an abort goes ahead while the target is down
	defer cancel()
	for _, wave := range p.Past {
		if wave.Live == side.Target && standing.AnyClosed(w.standingsOf(ctx, p.ConfigOf(wave, side.Target))) {
			return fmt.Errorf("the target has gone back to a time when it was closed for an earlier wave's tables %q, and after an abort nothing could open it; "+
				"put its latest disks back, or run `tidemark recopy` to take them as it now has them, and abort once that has begun its copy", wave.Moved)
		}
	}
	return nil
}

// closeMoved closes the tables that earlier waves had closed at a running migration's start, whether the backup
// is from within those or from before them. What it cannot close yet is put on record, and holds up nothing else.
func (w *Warden) closeMoved(ctx context.Context, sides *plan.Sides) error {
	if !sides.KnowsPast() && sides.HasMoved() && sides.Source.As.TableFencer != nil { // Preparing the source now would hide that it has gone back.
		return errors.New("the earlier migrations are yet to be read from the databases")
	}
	err := w.reclose(ctx, sides.Plan, sides.Past, sides.Closed(), w.term.Confirmation(sides.Migration))
	if errors.Is(err, side.ErrLeftOpen) {
		_, err = w.term.Apply(ctx, migration.Reclosing{Migration: sides.Migration})
	}
	return err
}

// endedBy returns the migrations that have ended by a state, and the tables that they have closed on the source.
func endedBy(p *plan.Plan, state *plan.State) (past []plan.Past, closed []string) {
	if state.Stage == plan.Ended {
		return p.PastAfter(state), p.ClosedAfter(state.Live)
	}
	return p.Past, p.Closed()
}

// recloseEnded is reclose for those.
func (w *Warden) recloseEnded(ctx context.Context, p *plan.Plan, state *plan.State) error {
	past, closed := endedBy(p, state)
	return w.reclose(ctx, p, past, closed, func(context.Context) error {
		if w.term.Latest().Migration != state.Migration {
			return migration.ErrOvertaken
		}
		return nil
	})
}

func (w *Warden) finishReclosing(ctx context.Context, p *plan.Plan, state *plan.State) error {
	if err := w.recloseEnded(ctx, p, state); err != nil {
		return err
	}
	past, _ := endedBy(p, state)
	if found, err := w.relapse(ctx, p, side.Source, past); found != nil || err != nil {
		return err // an aborted migration has it closed, which only the operator ends
	}
	_, err := w.term.Apply(ctx, migration.Reclosing{Migration: state.Migration, Done: true})
	return err
}

// reclose ends some past migrations once more on a plan's source, and closes for good those of the named tables that are still open.
func (w *Warden) reclose(ctx context.Context, p *plan.Plan, past []plan.Past, names []string, confirm func(context.Context) error) error {
	if _, err := w.endAgain(ctx, p, side.Source, past, false); err != nil || len(names) == 0 {
		return err
	}
	finished := slices.DeleteFunc(slices.Clone(past), func(past plan.Past) bool { return past.Live != side.Target })
	if len(finished) == 0 {
		return nil
	}
	// They are closed in the last wave's name, so that the next try finishes what this one leaves.
	config := p.ConfigOf(finished[len(finished)-1], side.Source)
	config.Confirm = confirm
	err := w.with(ctx, config, func(source side.Side) error {
		if source.As.TableFencer == nil {
			return nil
		}
		return source.As.TableFencer.CloseForGood(ctx, names)
	})
	for _, wave := range finished {
		// The sequences of a wave whose tables were reopened on purpose are in use.
		if err == nil && !slices.ContainsFunc(wave.Moved, func(name string) bool { return !slices.Contains(names, name) }) {
			err = w.closeSequences(ctx, p, wave)
		}
	}
	return err
}

// closeSequences closes once more those that a finished migration has handed over.
func (w *Warden) closeSequences(ctx context.Context, p *plan.Plan, wave plan.Past) error {
	return w.with(ctx, p.ConfigOf(wave, side.Source), func(source side.Side) error {
		if source.As.Noter == nil {
			return nil
		}
		if err := (numbers.Keeper{Migration: wave.Migration, Source: source.As.Noter, Witness: w.term.NoteNumbers}).CloseAgain(ctx); err != nil {
			return fmt.Errorf("%w: %w", side.ErrLeftOpen, err)
		}
		return nil
	})
}
