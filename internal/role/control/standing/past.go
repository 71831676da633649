package standing

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// A restore can put a store back in a migration that has ended, whether or not another is running.

// pastOfSource closes again a source that goes back to before a finish, since the target serves those tables.
// It also finishes a closing that is on record, whoever began it.
func (d *decision) pastOfSource() {
	state := d.State
	if state.Stage != plan.Ended || state.SourceLeft || state.Reclosing {
		if state.Reclosing && !state.SourceLeft {
			d.do(Action{Act: FinishReclosing})
		}
		return
	}
	if len(d.Plan.ClosedAfter(state.Live)) == 0 {
		return
	}
	// A backup from before a wave's start has no fence of it, so only the tables can tell.
	if undone, known := d.tablesUndone(); undone || known && d.sourceRelapsed() {
		d.note(migration.Reclosing{Migration: state.Migration})
	}
}

// sourceRelapsed reports whether the source is seen to be in an ended migration.
func (d *decision) sourceRelapsed() bool {
	for _, wave := range slices.Backward(d.Plan.PastAfter(d.State)) {
		if shards := d.fences(side.Source, wave.Migration); shards == nil || d.unknown(side.Source, Silence(shards)) {
			return false
		} else if Relapsed(shards) {
			return true
		}
	}
	return false
}

// pastOfTarget closes again an aborted migration's target that goes back to when it was live, since the source serves those tables.
// So it does one from before a finished migration's move of fields. It only moves the fence, so that check still names the restore.
// Of a finished migration's target it closes the tables that have left.
func (d *decision) pastOfTarget() {
	if d.State.Stage != plan.Ended {
		return
	}
	for _, wave := range slices.Backward(d.Plan.PastAfter(d.State)) {
		if wave.Live == side.Target && d.State.TargetLeft { // It would race with the cleaning up.
			continue
		}
		if !d.outOf(wave) { // the target is in one migration at a time
			return
		}
	}
}

// closeOlderWaves is pastOfTarget for the finished waves before a running migration, of which the target has no record.
func (d *decision) closeOlderWaves() {
	for _, wave := range d.Plan.Past {
		if wave.Live == side.Target && !d.outOf(wave) {
			return
		}
	}
}

// outOf reports whether the target is seen to need no closing for an ended migration's sake, and closes it if it is seen to.
func (d *decision) outOf(wave plan.Past) bool {
	shards := d.fences(side.Target, wave.Migration)
	switch {
	case shards == nil || d.unknown(side.Target, shards[0].Err) || !shards[0].Direct: // the gateways keep away from the last
		return false
	case shards[0].Absent():
		return true
	case wave.Live == side.Source:
		if d.closeIn(wave, shards[0]) {
			d.do(Action{Act: Keep, Wave: wave.Migration})
		}
		return false
	case !Relapsed(shards):
		return true
	}
	accepted := d.State.StartingOver() && d.State.Halt == nil // the operator's reset opens it
	older := !accepted && len(wave.FieldMoves) > 0 && d.missesMoves(wave.Migration, wave.FieldMoves)
	if older && d.closeIn(wave, shards[0]) || shards[0].Fence.Step != side.Live {
		d.do(Action{Act: KeepOut, Wave: wave.Migration})
	}
	if len(d.Plan.LeftBy(wave)) > 0 {
		d.do(Action{Act: Yield, Wave: wave.Migration})
	}
	return !older && d.Unknown[side.Target] == nil
}

// closeIn has the target stand by in an ended migration, whichever leader has seen it go back. It reports false if its fence is past that.
func (d *decision) closeIn(wave plan.Past, target Shard) bool {
	closed := side.Fence{Attempt: d.State.Attempt, Step: side.Standby}
	if wave.Migration != d.State.Migration || d.State.Live == side.Target { // The record has no attempt that closed it, so the nearest fence will do.
		if closed.Attempt = target.Fence.Attempt; target.Fence.Step == side.Live {
			closed.Attempt++
		}
	}
	if !target.Fence.Admits(closed) {
		return false
	}
	if target.behind(closed) || target.Unfinished {
		d.do(Action{Act: Close, Wave: wave.Migration, Shards: []int{0}, To: closed})
	}
	return true
}

// missesMoves reports whether the target is seen to be from before one of a migration's moves of fields.
func (d *decision) missesMoves(wave string, moves map[string][]plan.FieldMove) bool {
	age, ok := d.read(Probe{Age, side.Target, wave})
	return ok && !d.unknown(side.Target, age.Err) && Missed(moves, age.Generation) != nil
}

// Missed describes the moves of fields that were not done by a generation.
func Missed(moves map[string][]plan.FieldMove, generation uint64) (missed []string) {
	for _, table := range slices.Sorted(maps.Keys(moves)) {
		for _, move := range moves[table] {
			switch {
			case move.DoneBy(generation):
			case table == plan.AnyTable:
				missed = append(missed, move.String()+"; `tidemark history` has those")
			default:
				missed = append(missed, fmt.Sprintf("table %q: %s", table, move))
			}
		}
	}
	return missed
}
