package standing

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// conditions are the columns of fenceTable. Each has all the ways in which a running migration's record can be in it.
var conditions = [...]struct {
	name string
	ways []plan.State
}{
	{"steady", []plan.State{{}, {Paused: true}, {Jobs: []plan.Job{{Kind: plan.Copy}}}, {Jobs: []plan.Job{{Kind: plan.Reset, Shards: []int{1}}}}}},
	{"resetting the shard", []plan.State{{Jobs: []plan.Job{{Kind: plan.Reset, Shards: []int{0}}}}}},
	{"starting over", []plan.State{{Jobs: []plan.Job{{Kind: plan.Reset}}}}},
	{"halted", haltedBy(plan.LiveDataLost, plan.LiveLogLost, plan.LogUnreadable, plan.SourceDataLost, plan.MovedDataLost,
		plan.TooMuchLog, plan.TooMuchDrift, plan.TooManySuspects, plan.Untyped)},
	{"behind the sides", haltedBy(plan.RecordBehind)},
	{"switching", []plan.State{{Switch: &plan.Switch{}}, {Switch: &plan.Switch{Decision: plan.Commit}}, {Switch: &plan.Switch{Decision: plan.Abort}}}},
}

func haltedBy(causes ...plan.HaltCause) (states []plan.State) {
	for _, cause := range causes {
		states = append(states, plan.State{Halt: &plan.Halt{Cause: cause}})
	}
	return states
}

func steps(attempt uint64, steps ...side.FenceStep) (shards []Shard) {
	for _, step := range steps {
		shards = append(shards, at(attempt, step), builtIn(at(attempt, step)), unfinished(at(attempt, step)))
	}
	return shards
}

var (
	// earlier has the closed fences from before the record's decision, and later all from after it.
	earlier = slices.Concat(steps(attempt-1, side.Frozen, side.Sealed, side.Closed, side.Standby), steps(attempt, side.Frozen, side.Sealed, side.Closed))
	later   = slices.Concat(steps(attempt-1, side.Retired), steps(attempt, side.Retired),
		steps(attempt+1, side.Frozen, side.Sealed, side.Closed, side.Live, side.Standby, side.Retired))
	live, standby = at(attempt, side.Live), at(attempt, side.Standby)
)

// fenceTable says what follows from each standing of a shard, for the live side and the standby, in each condition.
var fenceTable = []struct {
	live   bool
	shards []Shard
	want   [len(conditions)]string
}{
	{true, steps(attempt, side.Live), [...]string{"", "", "", "", "", ""}},
	{true, []Shard{silent}, [...]string{"unknown", "unknown", "unknown", "unknown", "unknown", ""}},
	{true, append(steps(attempt-1, side.Live), absent, builtIn(absent)), [...]string{"fault", "fault", "lost", "fault", "fault", ""}},
	{true, earlier, [...]string{"fault shut", "fault shut", "lost shut", "fault shut", "fault shut", ""}},
	{true, append(steps(attempt, side.Standby), later...), [...]string{"ahead", "ahead", "ahead", "ahead", "ahead", ""}},

	{false, []Shard{standby, builtIn(standby)}, [...]string{"", "", "", "", "", ""}},
	{false, []Shard{unfinished(standby)}, [...]string{"", "close", "close", "close", "", ""}},
	{false, []Shard{silent}, [...]string{"unknown", "unknown", "unknown", "unknown", "unknown", ""}},
	{false, []Shard{absent}, [...]string{"fault", "take-back close lost", "take-back close lost", "take-back close lost", "fault", ""}},
	{false, append(steps(attempt-1, side.Live), earlier...), [...]string{"fault", "close lost", "close lost", "close lost", "fault", ""}},
	{false, append(steps(attempt, side.Live), later...), [...]string{"ahead", "ahead", "ahead", "ahead", "ahead", ""}},
}

// eachCell visits every shard of every row of fenceTable, in each role and in every way of every condition.
func eachCell(visit func(name string, s *scene, role side.Role, shard Shard, want string)) {
	for _, row := range fenceTable {
		for column, condition := range conditions {
			for _, way := range condition.ways {
				for i := range 2 * len(row.shards) {
					role, shard := roles[i%2], row.shards[i/2]
					s := running(role).fenced(role, "", shard)
					if s.State.Jobs, s.State.Halt, s.State.Switch, s.State.Paused = way.Jobs, way.Halt, way.Switch, way.Paused; !row.live {
						s.State.Live = role.Other()
					}
					visit(fmt.Sprintf("%s, the %s live, the %s at %+v", condition.name, s.State.Live, role, shard), s, role, shard, row.want[column])
				}
			}
		}
	}
}

func TestEveryFenceInEveryCondition(t *testing.T) {
	cells := 0
	eachCell(func(name string, s *scene, role side.Role, _ Shard, want string) {
		if cells++; s.State.Halt.Is(plan.SourceDataLost) && role == side.Source && strings.HasPrefix(want, "take-back") {
			want = "by-hand " + want // since its tables show no restore
		}
		if got := words(s.decide(t, Question{Of: role}), role); got != want {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	})
	t.Logf("%d cases", cells)
}

func TestTheTableHasEveryFenceOnce(t *testing.T) {
	for _, isLive := range []bool{true, false} {
		rows := map[Shard]int{}
		for _, row := range fenceTable {
			for _, shard := range row.shards {
				if row.live == isLive {
					rows[shard]++
				}
			}
		}
		for step := side.Frozen; step <= side.Retired; step++ {
			for _, shard := range slices.Concat(steps(attempt-1, step), steps(attempt, step), steps(attempt+1, step)) {
				if rows[shard] != 1 {
					t.Errorf("%+v has %d rows for live = %t", shard, rows[shard], isLive)
				}
			}
		}
	}
}

// Whatever the other side shows, no verdict opens a side, moves a fence back, touches one during a
// switch or under a record that is behind, or prepares a standby unless the live side bears the record out.
func TestNoVerdictDoesHarm(t *testing.T) {
	eachCell(func(name string, s *scene, role side.Role, shard Shard, want string) {
		s.afterAWave().State.FieldMoves = renamed
		for _, other := range []Shard{live, standby, absent, silent, at(attempt-1, side.Live), at(attempt+1, side.Live), at(attempt, side.Retired)} {
			for _, a := range s.fenced(role.Other(), "", other).decide(t, Question{Of: role}).Actions {
				moves := a.Act == Close || a.Act == TakeBack
				if a.Act != Note && (s.State.Switch != nil || want == "ahead") || moves && s.State.Halt.Is(plan.RecordBehind) ||
					a.Act == Close && (a.To.Step != side.Standby || !shard.Fence.Admits(a.To)) ||
					a.Act == Close && role == s.State.Live && !a.To.Admits(live.Fence) ||
					a.Act == TakeBack && (role == s.State.Live || other != live) {
					t.Errorf("%s, the other side at %+v: %+v", name, other, a)
				}
			}
		}
	})
}
