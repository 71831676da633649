package standing

import (
	"reflect"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// renamed is a move of fields that was done by generation 5.
var renamed = map[string][]plan.FieldMove{"accounts": {{From: "a", To: "b", Done: 5}}}

func closing(wave string, attempt uint64, shards ...int) Action {
	return Action{Act: Close, Wave: wave, Shards: shards, To: side.Fence{Attempt: attempt, Step: side.Standby}}
}

type story struct {
	name  string
	scene *scene
	want  string
	// has, if it has an Act, must be among the actions.
	has Action
}

func tell(t *testing.T, q Question, role side.Role, stories []story) {
	t.Helper()
	for _, c := range stories {
		v := c.scene.decide(t, q)
		if got := words(v, role); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
		if c.has.Act != "" && !slices.ContainsFunc(v.Actions, func(a Action) bool { return reflect.DeepEqual(a, c.has) }) {
			t.Errorf("%s: %+v lacks %+v", c.name, v.Actions, c.has)
		}
	}
}

func TestEveryDetectorInEveryCondition(t *testing.T) {
	for _, row := range []struct {
		probe Probe
		live  side.Role
		want  [len(conditions)]string
	}{
		{Probe{Detector: Marks, Role: side.Source}, side.Source, [...]string{"fault", "fault", "lost", "fault", "fault", "fault"}},
		{Probe{Detector: Marks, Role: side.Source}, side.Target, [...]string{"fault", "lost", "lost", "lost", "fault", "fault"}},
		{Probe{Detector: Marks, Role: side.Target}, side.Target, [...]string{"fault", "fault", "lost", "fault", "fault", "fault"}},
		{Probe{Detector: Marks, Role: side.Target}, side.Source, [...]string{"", "", "", "", "", ""}},
		{Probe{Detector: Bookmark, Role: side.Source}, side.Source, [...]string{"fault", "", "", "fault", "", ""}},
		{Probe{Detector: Bookmark, Role: side.Target}, side.Target, [...]string{"fault", "", "", "fault", "", ""}},
		{Probe{Detector: Bookmark, Role: side.Source}, side.Target, [...]string{"", "", "", "", "", ""}},
		{Probe{Detector: Bookmark, Role: side.Target}, side.Source, [...]string{"", "", "", "", "", ""}},
		{Probe{Detector: Roll, Role: side.Target}, side.Target, [...]string{"fault", "", "", "fault", "", ""}},
		{Probe{Detector: Roll, Role: side.Target}, side.Source, [...]string{"fault", "", "", "lost", "", ""}},
		{Probe{Detector: Checkpoints, Role: side.Source}, side.Source, [...]string{"fault", "fault", "fault", "fault", "fault", "fault"}},
		{Probe{Detector: SchemaMark, Role: side.Source}, side.Target, [...]string{"fault", "lost", "lost", "lost", "fault", "fault"}},
	} {
		for column, condition := range conditions {
			way := condition.ways[min(1, len(condition.ways)-1)]
			s := running(row.live)
			s.State.Jobs, s.State.Halt, s.State.Switch, s.State.SchemaMark = way.Jobs, way.Halt, way.Switch, 9
			// Evidence that counts, and cannot be had, never passes.
			unknown := map[bool]string{true: "unknown"}[row.want[column] != ""]
			for failure, want := range map[error]string{side.ErrLostData: row.want[column], errSilent: unknown, nil: ""} {
				v := s.showing(row.probe, Reading{Err: failure}).decide(t, Question{Also: []Probe{row.probe}})
				if got := words(v, row.probe.Role); got != want || (v.Doubt(row.probe.Role) == nil) != (want == "") {
					t.Errorf("%s, the %s live, %v gives %v: got %q, want %q", condition.name, row.live, row.probe, failure, got, want)
				}
			}
		}
	}
}

func TestAQuietRoundAsksLittleAndOnlyOfItsOwnSide(t *testing.T) {
	for _, liveSide := range roles {
		for _, role := range roles {
			s := running(liveSide).afterAWave()
			if s.decide(t, Question{Of: role, Past: true}); len(s.asked) > 0 {
				t.Errorf("the past of the %s needs %v", role, s.asked)
			}
			s.decide(t, Question{Of: role})
			for p := range s.asked {
				sighting := p == Probe{Detector: Tables, Role: role} && role != liveSide
				if p != (Probe{Detector: Fences, Role: role}) && !sighting && !slices.Contains(HistoryOf(role), p) {
					t.Errorf("the round of the %s needs %v", role, p)
				}
			}
		}
	}
}

func TestARecordThatIsBehind(t *testing.T) {
	sides := func(liveSide side.Role, source, target Shard) *scene {
		return running(liveSide).afterAWave().fenced(side.Source, "", source).fenced(side.Target, "", target)
	}
	in := func(id string, closed bool) Shard {
		return Shard{Standing: side.Standing{Occupant: &side.Occupant{Migration: id, Closed: closed}}}
	}
	afterFinish := in("next", true)
	afterFinish.Occupant.Earlier = []string{"now"}
	revised := func(s Shard) Shard { s.PlanRevision = 5; return s }
	ahead := func(e migration.FencesAhead) Action { return Action{Act: Note, Event: e} }
	tell(t, Question{Also: []Probe{{Detector: Fences, Role: side.Source}, {Detector: Fences, Role: side.Target}}}, side.Source, []story{
		{name: "it is not", scene: sides(side.Source, live, standby)},
		{name: "a side is behind it", scene: sides(side.Source, at(1, side.Live), absent)},
		{"a cutover", sides(side.Source, at(3, side.Closed), at(3, side.Live)), "ahead", ahead(migration.FencesAhead{Attempt: 3, Live: side.Target, Decided: true})},
		{"a cutover, by the source alone", sides(side.Source, at(3, side.Standby), silent), "ahead", ahead(migration.FencesAhead{Attempt: 3, Live: side.Target, Decided: true})},
		{"half an attempt", sides(side.Source, at(3, side.Frozen), standby), "ahead", ahead(migration.FencesAhead{Attempt: 3, Live: side.Source})},
		{"a seal", sides(side.Source, silent, at(3, side.Sealed)), "ahead", ahead(migration.FencesAhead{Attempt: 3, Live: side.Source})},
		{"a finish", sides(side.Target, at(2, side.Retired), absent), "ahead", ahead(migration.FencesAhead{Attempt: 2, Live: side.Target, Decided: true, Retired: true})},
		{"a later wave", sides(side.Source, in("next", true), in("next", false)), "ahead", ahead(migration.FencesAhead{Attempt: 2, Live: side.Target, Decided: true})},
		{"a finish and a later wave", sides(side.Target, afterFinish, in("next", false)), "ahead", ahead(migration.FencesAhead{Attempt: 2, Live: side.Target, Decided: true, Retired: true})},
		{name: "a later wave with the same side live", scene: sides(side.Source, in("next", false), in("next", false))},
		{name: "an earlier wave", scene: sides(side.Source, in("first", true), in("first", false))},
		{name: "a side that cannot tell its wave", scene: sides(side.Source, in("next", true), absent)},
		{name: "a source that cannot tell its tables", scene: sides(side.Target, Shard{Standing: side.Standing{Occupant: &side.Occupant{Migration: "next", Unsure: true}}}, in("next", false))},
		{name: "revisions", scene: sides(side.Source, live, revised(standby)), want: "revision-5"},
		{name: "revisions and a cutover", scene: sides(side.Source, at(3, side.Standby), revised(at(3, side.Live))), want: "ahead revision-5"},
		{name: "revisions that it knows of", scene: sides(side.Source, live, revised(standby)).halted(plan.RecordBehind).with(func(s *scene) { s.State.Halt.Revision = 5 })},
	})
}

func TestATargetThatHasGoneBack(t *testing.T) {
	aged := func(shard Shard, age Reading) *scene {
		return running(side.Target).halted(plan.LiveDataLost).fenced(side.Target, "", shard).showing(Probe{Detector: Age, Role: side.Target}, age).
			with(func(s *scene) { s.State.FieldMoves = renamed })
	}
	inFirst := func(generation uint64) *scene {
		return running(side.Target).afterAWave().fenced(side.Target, "", absent).fenced(side.Target, "first", at(1, side.Live)).
			showing(Probe{Age, side.Target, "first"}, Reading{Generation: generation}).with(func(s *scene) { s.Plan.Past[0].FieldMoves = renamed })
	}
	standingBy := func(shards ...Shard) *scene {
		return running(side.Source).halted(plan.TooMuchLog).fenced(side.Target, "", shards...)
	}
	tell(t, Question{Of: side.Target}, side.Target, []story{
		{"to before a rename", aged(at(1, side.Live), Reading{Generation: 4}), "fault note", Action{Act: Note, Event: migration.AttemptsSkipped{Attempt: 2}}},
		{"to an attempt that leaves room", aged(at(0, side.Live), Reading{Generation: 4}), "fault close", closing("", 1, 0)},
		{"and is half closed", aged(unfinished(at(1, side.Standby)), Reading{Generation: 4}), "fault close shut", closing("", 1, 0)},
		{name: "and is closed", scene: aged(at(1, side.Standby), Reading{Generation: 4}), want: "fault shut"},
		{name: "to after a rename", scene: aged(live, Reading{Generation: 5})},
		{name: "and does not say how far", scene: aged(live, Reading{Err: errSilent}), want: "unknown"},
		{name: "behind the gateways", scene: aged(builtIn(live), Reading{Generation: 4})},
		{"to before an earlier wave's rename", inFirst(4), "fault close keep-out", closing("first", 2, 0)},
		{name: "to after an earlier wave's rename", scene: inFirst(5), want: "fault"},
		{name: "and is taken as it is", scene: inFirst(4).with(func(s *scene) { s.State.Jobs = []plan.Job{{Kind: plan.Reset}} }), want: "lost"},
		{"from a dump of before an earlier wave's cutover", running(side.Target).afterAWave().fenced(side.Target, "", absent).fenced(side.Target, "first", at(0, side.Standby)),
			"fault keep-out", Action{Act: KeepOut, Wave: "first"}},
		{"on some shards", standingBy(standby, silent, at(1, side.Live), at(0, side.Standby)), "close lost", closing("", 2, 2, 3)},
		{name: "to before the start, behind the gateways", scene: standingBy(builtIn(absent)), want: "lost"},
		{name: "to before the start, with the source down", scene: standingBy(absent).fenced(side.Source, "", silent), want: "lost"},
	})
}

func TestASourceThatHasGoneBackIntoAnEndedMigration(t *testing.T) {
	tables := Probe{Detector: Tables, Role: side.Source}
	withoutTarget := func() *scene {
		return running(side.Target).halted(plan.SourceDataLost).fenced(side.Source, "", absent).fenced(side.Target, "", silent)
	}
	tell(t, Question{Of: side.Source}, side.Source, []story{
		{name: "while the live target is down", scene: withoutTarget().showing(tables, Reading{Undone: true}), want: "take-back close lost"},
		{name: "or was reopened by hand", scene: running(side.Target).halted(plan.SourceDataLost).fenced(side.Source, "", absent), want: "by-hand take-back close lost"},
		{name: "and was restored after that", scene: withoutTarget().showing(tables, Reading{Undone: true}).with(func(s *scene) { s.State.Halt.ByHand = true }), want: "restored take-back close lost"},
		{name: "or has left by an end that the record lacks", scene: withoutTarget(), want: "lost"},
		{name: "while live in the next", scene: running(side.Source).afterAWave().fenced(side.Source, "", absent), want: "fault close-moved"},
	})
	tell(t, Question{Of: side.Source, Past: true}, side.Source, []story{
		{name: "it has not", scene: ended(side.Target).fenced(side.Source, "now", at(1, side.Retired))},
		{name: "the latest", scene: ended(side.Target).fenced(side.Source, "now", at(0, side.Live)), want: "reclosing"},
		{name: "the middle of its end", scene: ended(side.Target).fenced(side.Source, "now", unfinished(at(1, side.Retired))), want: "reclosing"},
		{name: "an earlier one", scene: ended(side.Source).afterAWave().fenced(side.Source, "first", standby), want: "reclosing"},
		{name: "one that moved nothing", scene: ended(side.Source).fenced(side.Source, "now", standby)},
		{name: "before any", scene: ended(side.Target).showing(tables, Reading{Undone: true}), want: "reclosing"},
		{name: "its tables do not show", scene: ended(side.Target).showing(tables, Reading{Err: errSilent}), want: "unknown"},
		{name: "its fence does not show", scene: ended(side.Target).fenced(side.Source, "now", silent), want: "unknown"},
		{name: "it is on record", scene: running(side.Source).with(func(s *scene) { s.State.Reclosing = true }), want: "finish-reclosing"},
		{name: "it is on record, and left", scene: ended(side.Target).with(func(s *scene) { s.State.Reclosing, s.State.SourceLeft = true, true })},
	})
}

func TestATargetThatHasGoneBackIntoAnEndedMigration(t *testing.T) {
	aborted := func(s Shard) *scene { return ended(side.Source).fenced(side.Target, "now", s) }
	finished := func(generation uint64) *scene {
		return ended(side.Target).fenced(side.Target, "now", at(1, side.Live)).showing(Probe{Age, side.Target, "now"}, Reading{Generation: generation}).
			with(func(s *scene) { s.State.FieldMoves = renamed })
	}
	tell(t, Question{Of: side.Target, Past: true}, side.Target, []story{
		{name: "it has not", scene: aborted(at(2, side.Retired))},
		{"to when it was live", aborted(at(1, side.Live)), "close keep", closing("now", 2, 0)},
		{"and is half closed", aborted(unfinished(standby)), "close keep", closing("now", 2, 0)},
		{name: "and is closed", scene: aborted(standby), want: "keep"},
		{name: "behind the gateways", scene: aborted(builtIn(at(1, side.Live)))},
		{name: "it does not show", scene: aborted(silent), want: "unknown"},
		{"an earlier abort", ended(side.Target).fenced(side.Target, "first", at(5, side.Live)).
			with(func(s *scene) { s.Plan.Past = []plan.Past{{Migration: "first", Live: side.Source}} }), "close keep", closing("first", 6, 0)},
		{"to before a rename", finished(4), "close keep-out", closing("now", 2, 0)},
		{name: "to after a rename", scene: finished(5)},
		{name: "to before a rename, while it is being cleaned up", scene: finished(4).with(func(s *scene) { s.State.TargetLeft = true })},
		{"from a dump of before the cutover", ended(side.Target).fenced(side.Target, "now", at(0, side.Standby)), "keep-out", Action{Act: KeepOut, Wave: "now"}},
		{name: "from a dump of after the cutover", scene: ended(side.Target).fenced(side.Target, "now", at(1, side.Live))},
	})
}
