package standing

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// HistoryOf lists the probes by which a side shows, apart from its fences, that it has lost nothing.
func HistoryOf(role side.Role) []Probe {
	return []Probe{{Detector: Marks, Role: role}, {Detector: Roll, Role: role}, {Detector: Bookmark, Role: role}}
}

// counts reports whether a probe's evidence says anything about a side's history under the record.
func (d *decision) counts(p Probe) bool {
	state := d.State
	// Until a switch or a reset has set them, the cursors may be of an earlier history.
	settled := state.Switch == nil && !state.Halt.Is(plan.LiveDataLost) && !state.Halt.Is(plan.RecordBehind) &&
		!slices.ContainsFunc(state.Jobs, func(j plan.Job) bool { return j.Kind == plan.Reset })
	switch p.Detector {
	case Marks: // The gateways also use a source for the tables outside the migration, and a target for those of earlier waves.
		return p.Role == state.Live || p.Role == side.Source || d.Plan.HasMoved()
	case Bookmark:
		return settled && p.Role == state.Live
	case Roll:
		return settled && p.Role == side.Target
	case SchemaMark:
		return state.SchemaMark != 0
	}
	return p.Detector == Checkpoints
}

// weigh judges those of some probes that count.
func (d *decision) weigh(probes ...Probe) {
	for i, p := range probes {
		if !d.counts(p) || slices.Contains(probes[:i], p) {
			continue
		}
		reading, _ := d.read(p)
		shard := 0
		if named, ok := errors.AsType[side.ShardError](reading.Err); ok {
			shard = named.OnShard()
		}
		d.judge(p.Detector, p.Role, shard, reading.Err)
		if reading.Unseen != nil {
			d.unknown(p.Role.Other(), fmt.Errorf("the closed side does not show what it holds: %s", reading.Unseen.Error()))
		}
	}
}

// judge is where any detector's failure becomes a loss, and goes on record. Whatever else fails leaves the side unknown.
func (d *decision) judge(detector Detector, role side.Role, shard int, failure error) {
	live, moved := role == d.State.Live, d.Plan.HasMoved()
	fault, lost := errors.AsType[*plan.Fault](plan.Blame(failure, live, shard))
	if !lost {
		d.unknown(role, failure)
		return
	}
	d.Lost[role] = cmp.Or[error](d.Lost[role], fault)
	// The operator's reset is how a side that lost data is taken back in. It has accepted nothing that the checkpoints still demand.
	accepted := d.State.StartingOver() && detector != Checkpoints
	if !accepted && (live || moved || !d.onRecord(shard)) {
		d.note(migration.ShardFaulted{Fault: *fault, Generation: d.State.Generation, Moved: moved})
	}
}
