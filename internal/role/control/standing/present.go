package standing

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// present judges the sides of a running migration.
func (d *decision) present() {
	role := d.seen.Of
	if role == "" {
		d.checkRecord()
		d.weigh(d.seen.Also...)
		return
	}
	if d.State.Switch != nil { // it is moving the fences
		return
	} else if role == side.Target && d.State.Rescue.LeftTarget() { // its fence is rightly behind, and its losses go on the list of stranded writes
		return
	}
	shards, recorded := d.fences(role, ""), Recorded(d.State, role)
	if shards == nil {
		return
	}
	ahead := anyAhead(shards, recorded)
	if ahead || role == side.Target && shards[0].Absent() { // the second may have gone on to a later migration
		d.fences(role.Other(), "")
	}
	if d.checkRecord(); d.Needs != nil {
		return
	}
	aboutRecord := len(d.Actions)
	for i, s := range shards {
		if d.judge(Fences, role, i, s.failure(recorded, i)); d.Lost[role] != nil {
			break
		}
	}
	// A fence that shows a loss waits for no other side. The marks are still taken, since they keep the gateways from the shard.
	if d.Lost[role] == nil {
		d.weigh(slices.Concat(HistoryOf(role), d.seen.Also)...)
	} else {
		d.weigh(Probe{Detector: Marks, Role: role})
	}
	switch {
	case ahead: // nothing that rests on the record can be trusted
		d.Actions = d.Actions[:aboutRecord]
	case role == d.State.Live:
		d.keepLive(role, shards)
	default:
		d.keepStandby(role, shards)
	}
}

// failure fails unless a shard's fence has come as far as the record.
func (s Shard) failure(recorded side.Fence, shard int) error {
	switch {
	case s.Absent():
		return side.ErrNotPrepared
	case s.behind(recorded):
		return fmt.Errorf("%w: its fence went back to attempt %d, %s", side.ErrLostData, s.Fence.Attempt, s.Fence.Step)
	}
	return side.OnShard(shard, s.Err)
}

// keepLive closes what a live side that has gone back must not serve.
func (d *decision) keepLive(role side.Role, shards []Shard) {
	recorded := Recorded(d.State, role)
	if i := slices.IndexFunc(shards, func(s Shard) bool { return s.behind(recorded) && s.Fence.Step != side.Live }); i >= 0 {
		d.Shut = fmt.Sprintf("the %s is live, and refuses the application until `tidemark recopy`: the fence of shard %d went back to %s", role, i, shards[i].Fence.Step)
	}
	switch first := shards[0]; {
	case role == side.Target && first.Absent():
		d.closeOlderWaves()
	case role == side.Target:
		d.closeOverOlderFields(first)
	case first.Absent() && (d.Plan.HasMoved() || len(d.Plan.Closed()) > 0):
		// It may have gone back to before an earlier wave's cutover, and the target serves those tables.
		d.do(Action{Act: CloseMoved})
	}
}

// closeOverOlderFields closes a live target that has lost data and is back open from before a move of fields, since a plain driver
// would take its documents for other rows. The fence stays behind the record, so only a recopy opens it, and a late call is refused.
func (d *decision) closeOverOlderFields(target Shard) {
	if !target.Direct || !d.State.Halt.Is(plan.LiveDataLost) || len(d.State.FieldMoves) == 0 || !d.missesMoves("", d.State.FieldMoves) {
		return
	}
	switch closed := (side.Fence{Attempt: d.State.Attempt - 1, Step: side.Standby}); {
	case !target.Fence.Admits(closed): // the part with the fence has not gone back
		d.note(migration.AttemptsSkipped{Attempt: d.State.Attempt})
	case target.Fence.Step != side.Standby || target.Unfinished:
		d.do(Action{Act: Close, Shards: []int{0}, To: closed})
	}
}

// keepStandby closes a standby that has gone back to a time when it was open, or finishes a closing that was cut off.
// It does not wait for the reset, which needs the live side.
func (d *decision) keepStandby(role side.Role, shards []Shard) {
	if role == side.Target && shards[0].Absent() {
		d.closeOlderWaves()
	} else if role == side.Source && AllAt(shards, Recorded(d.State, role)) {
		d.tablesUndone() // The sighting that this stores will show a restore.
	}
	closing, takeBack := Action{Act: Close, To: Recorded(d.State, role)}, false
	for i, s := range shards {
		switch {
		case !d.onRecord(i):
		case s.Absent() && (role == side.Source || s.Direct) && d.stillRuns(role):
			closing.Shards, takeBack = append(closing.Shards, i), true
		case s.behind(closing.To), s.Prepared() && s.Unfinished:
			closing.Shards = append(closing.Shards, i)
		}
	}
	if takeBack {
		if role == side.Source && shards[0].Direct {
			undone, _ := d.tablesUndone()
			d.noteReopening(!undone)
		}
		d.do(Action{Act: TakeBack})
	} else if role == side.Source && shards[0].behind(closing.To) && shards[0].Fence.Attempt < d.State.Attempt {
		d.noteReopening(false)
	}
	if closing.Shards != nil {
		d.do(closing)
	}
}

func (d *decision) noteReopening(byHand bool) {
	if d.State.Halt.Is(plan.SourceDataLost) && d.State.Halt.ByHand != byHand {
		d.note(migration.SourceReopened{ByHand: byHand})
	}
}

// tablesUndone reports whether a restore is seen to have opened one of the source's closed tables, and whether that is known.
func (d *decision) tablesUndone() (undone, known bool) {
	tables, ok := d.read(Probe{Detector: Tables, Role: side.Source})
	known = ok && !d.unknown(side.Source, tables.Err)
	return known && tables.Undone, known
}

// stillRuns reports whether a standby that has no fence is known not to have left the migration at an end which the record lacks.
// Either it has gone back in time, which shows without the live side, or that side has the record's fence.
func (d *decision) stillRuns(standby side.Role) bool {
	if standby == side.Source {
		if undone, known := d.tablesUndone(); undone || !known {
			return undone
		}
	}
	live := d.fences(d.State.Live, "")
	return !d.unknown(d.State.Live, Silence(live)) && AllAt(live, Recorded(d.State, d.State.Live))
}

// onRecord reports whether a standby shard is sure to be copied again. Until then its fence is the evidence of its loss.
func (d *decision) onRecord(shard int) bool {
	return d.State.Halt != nil && !d.State.Halt.Is(plan.RecordBehind) ||
		slices.ContainsFunc(d.State.Jobs, func(j plan.Job) bool { return j.Kind == plan.Reset && j.HasShard(shard) })
}
