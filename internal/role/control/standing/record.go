package standing

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// checkRecord halts the migration if the sides show what the record lacks, as after the control nodes' disks were put back.
// Every switch moves both sides' fences, so either side can tell.
func (d *decision) checkRecord() {
	if d.State.Switch != nil {
		return
	}
	for _, p := range d.seen.Also {
		if p.Detector == Fences {
			d.read(p)
		}
	}
	source, target := d.seen.Readings[Probe{Detector: Fences, Role: side.Source}].Shards, d.seen.Readings[Probe{Detector: Fences, Role: side.Target}].Shards
	if anyAhead(source, Recorded(d.State, side.Source)) || anyAhead(target, Recorded(d.State, side.Target)) {
		d.note(fencesAhead(source, target))
	} else if source != nil && target != nil && AllLeft(source) && AllLeft(target) {
		d.checkOccupants(source[0].Occupant, target[0].Occupant)
	}
	// A side hears only of revisions that have been stored. This comes last, since the plan is made again for the side that is really live.
	if revision := PlanRevision(target); revision > max(d.State.PlanRevision, d.State.MissedRevision()) && d.fences(side.Source, "") != nil {
		d.note(migration.PlanAhead{Revision: revision})
	}
}

// Beyond returns the switches that one side's fences show and a state lacks. It is empty if there are none.
func Beyond(state *plan.State, role side.Role, shards []Shard) (none migration.FencesAhead) {
	switch {
	case !anyAhead(shards, Recorded(state, role)):
		return none
	case role == side.Source:
		return fencesAhead(shards, nil)
	}
	return fencesAhead(nil, shards)
}

// fencesAhead goes by the latest fence, and within its attempt by the one that is surest of which side is live.
func fencesAhead(source, target []Shard) (ahead migration.FencesAhead) {
	surest := 0
	for i, s := range slices.Concat(source, target) {
		role := side.Source
		if i >= len(source) {
			role = side.Target
		}
		live, sureness := liveBy(s.Fence.Step, role)
		if s.Prepared() && cmp.Or(cmp.Compare(s.Fence.Attempt, ahead.Attempt), cmp.Compare(sureness, surest)) > 0 {
			surest, ahead.Attempt, ahead.Live, ahead.Decided = sureness, s.Fence.Attempt, live, s.Fence.Step >= side.Live
		}
		ahead.Retired = ahead.Retired || s.Fence.Step == side.Retired
	}
	return ahead
}

// liveBy returns the side that a step on one side has as live, and a rank that is higher the surer that is.
func liveBy(step side.FenceStep, role side.Role) (_ side.Role, sureness int) {
	switch step {
	case side.Live:
		return role, 3
	case side.Standby, side.Retired:
		return role.Other(), 2
	case side.Sealed:
		return role.Other(), 1
	default:
		return role, 1
	}
}

// checkOccupants halts the migration if both sides have gone on to a later one, after its finish or with the other side live for its tables.
// A side may be unable to tell, since its state may be another user's, and the way on from a loss must not depend on that.
func (d *decision) checkOccupants(source, target *side.Occupant) {
	if source == nil || source.Unsure || target == nil {
		return
	}
	later := func(o *side.Occupant) bool {
		return o.Migration != "" && !slices.ContainsFunc(d.Plan.PastAfter(d.State), func(past plan.Past) bool { return past.Migration == o.Migration })
	}
	live := side.Source
	if source.Closed {
		live = side.Target
	}
	finished := source.Closed && slices.Contains(source.Earlier, d.State.Migration)
	if finished || live != d.State.Live && (later(source) || later(target)) {
		d.note(migration.FencesAhead{Attempt: d.State.Attempt, Live: live, Decided: true, Retired: finished})
	}
}
