package migration_test

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

func TestATableMadeDuringTheFirstCopyHasAJobOfItsOwn(t *testing.T) {
	s := copying(t)
	s.then(s.recopy("new"))
	s.want(s.jobs("old", "new"), "2 copy old, 3 copy new")
	s.then(migration.JobDone{ID: 3})
	s.want(s.jobs("old", "new"), "2 copy old, 4 sweep new")
	s.then(migration.JobDone{ID: 2})
	s.want(s.jobs("old", "new"), "4 sweep new, 5 sweep old new")
}

func TestATableThatHasDroppedOutOfAJobNeverComesBackToIt(t *testing.T) {
	s := copying(t)
	s.then(s.haltTable("b"))
	s.want(s.jobs("a", "b"), "2 copy a")
	s.then(s.recopy("b"))
	s.want(s.jobs("a", "b"), "2 copy a, 3 copy b")
}

func TestAJobThatEndsTwiceIsFollowedOnce(t *testing.T) {
	s := copying(t)
	s.then(migration.JobDone{ID: 2})
	s.ignores(migration.JobDone{ID: 2})
	s.want(s.jobs(), "3 sweep")
}

func TestAJobThatEndsAfterARecopyIsNotFollowed(t *testing.T) {
	s := copying(t)
	s.then(s.recopy())
	s.ignores(migration.JobDone{ID: 2})
	s.want(s.jobs(), "3 reset")
}

func TestALossThatIsAcceptedDuringAResetIsNotSparedAfterIt(t *testing.T) {
	s := ready(t)
	all := s.recopy()
	all.Asked, all.Spare = true, map[string]plan.Scrutiny{"a": plan.RowScrutiny, "b": plan.RowScrutiny, "c": plan.RowScrutiny, "d": plan.RowScrutiny}
	s.then(all)
	named := s.recopy("a", "b")
	named.Asked, named.Spare = true, map[string]plan.Scrutiny{"b": plan.KeyScrutiny}
	s.then(named)
	s.then(s.recopy("c")) // follows a change of schema, and accepts nothing
	s.then(migration.JobDone{ID: 4})
	s.want(s.jobs(), "5 copy, 6 copy, 7 copy")
	s.want(s.Jobs[2].Spare, map[string]plan.Scrutiny{"b": plan.KeyScrutiny, "c": plan.RowScrutiny, "d": plan.RowScrutiny})
}

func TestAJobOfAnEarlierMigrationEndsNoneOfTheNext(t *testing.T) {
	s := copying(t)
	s.then(migration.Aborted{}, migration.Retired{Migration: "a"}, migration.Started{Plan: &plan.Plan{Migration: "b"}, After: "a"})
	s.ignores(migration.Prepared{Migration: "a", Failure: errors.New("late")})
	s.then(migration.Prepared{Migration: "b"})
	s.refuses(migration.During{Migration: "a", Event: migration.JobDone{ID: 1}}, "no migration is running")
}

func TestRepeatedFullVerifyKeepsOneSweep(t *testing.T) {
	s := ready(t)
	s.then(migration.SweepAsked{Request: "x"})
	s.ignores(migration.SweepAsked{Request: "x"})
	s.then(s.recopy("a"))
	s.then(migration.SweepAsked{Request: "y"})
	s.want(s.jobs(), "5 copy, 6 sweep")
}

func TestAShardThatTwoWorkersFindEmptyIsCopiedAgainOnce(t *testing.T) {
	s := ready(t)
	lost := migration.ShardFaulted{Fault: plan.Fault{Kind: plan.LostData, Shard: 1}, Generation: s.Generation}
	s.then(lost)
	s.ignores(lost)
	lost.Generation = s.Generation
	s.ignores(lost)
	s.then(migration.JobDone{ID: 4})
	// A task of the first copy meets the emptied shard only now.
	lost.Generation, lost.Job = s.Generation, 2
	s.ignores(lost)
	s.want(s.jobs(), "5 copy")
	s.want(s.Jobs[0].Shards, []int{1})
}

func TestAShardThatLosesItsDataAgainStartsItsCopyOver(t *testing.T) {
	s := ready(t)
	for _, shard := range []int{0, 1, 0} {
		s.then(migration.ShardFaulted{Fault: plan.Fault{Kind: plan.LostData, Shard: shard}, Generation: s.Generation})
		s.then(migration.JobDone{ID: s.LastJob})
	}
	s.want(s.jobs(), "7 copy, 9 copy")
}

func TestTheSourceIsNeverWiped(t *testing.T) {
	s := ready(t)
	s.cutOver()
	s.then(migration.ShardFaulted{Fault: plan.Fault{Kind: plan.LostData}, Generation: s.Generation})
	s.want(s.Halt.Cause, plan.SourceDataLost)
	s.then(s.recopy())
	s.then(migration.JobDone{ID: 4})
	s.want(s.jobs(), "5 sweep")
	s.want(s.Jobs[0].Repair, true)
}

func TestFinishKeepsASourceThatMayHoldTheOnlyCopy(t *testing.T) {
	s := ready(t)
	s.cutOver()
	s.then(migration.ShardFaulted{Fault: plan.Fault{Kind: plan.LostData, Live: true}, Generation: s.Generation})
	// A second cause must not hide the first.
	s.ignores(migration.Halted{Halt: plan.Halt{Cause: plan.TooMuchLog, Side: side.Target}, Generation: s.Generation})
	s.refuses(migration.Finished{}, "may have lost data")
	s.then(s.recopy(), migration.Finished{})
}

func TestARevisionThatWasDecidedUnderOlderOrdersIsRefused(t *testing.T) {
	s := ready(t)
	late := s.recopy("a")
	s.then(s.haltTable("a"))
	s.refuses(late, "changed meanwhile")
}

func TestACopyThatIsGivenEditsDoesNotEndWithoutThem(t *testing.T) {
	s := copying(t)
	for _, field := range []string{"x", "y"} {
		stale := migration.JobDone{ID: 2, Generation: s.Jobs[0].Generation}
		s.then(migration.Revised{Generation: s.Generation, Revision: migration.Revision{Edits: map[string][]side.Edit{"a": {{From: field}}}}})
		s.ignores(stale)
	}
	s.want(s.jobs(), "2 copy")
	s.want(s.Jobs[0].LateEdits["a"], []side.Edit{{From: "x"}, {From: "y"}})
	s.then(migration.JobDone{ID: 2, Generation: s.Jobs[0].Generation})
	s.want(s.jobs("a", "b"), "3 sweep a b, 4 sweep a")
	s.want(s.Jobs[1].Repair, true)
}

func TestTablesThatAreCopiedAheadAreSweptOnceAndSettled(t *testing.T) {
	s := copying(t)
	s.then(migration.Revised{Generation: s.Generation, Revision: migration.Revision{Edits: map[string][]side.Edit{"edited": {{From: "x"}}}}})
	generation := s.Generation
	s.then(migration.TablesCopied{ID: 2, Tables: []string{"c", "edited"}}, migration.TablesCopied{ID: 2, Tables: []string{"c", "a"}})
	s.ignores(migration.TablesCopied{ID: 2, Tables: []string{"a", "edited"}})
	s.ignores(migration.TablesCopied{ID: 3, Tables: []string{"c"}})
	s.want(s.jobs("a", "b", "c", "edited"), "2 copy b edited, 3 sweep c, 4 sweep a")
	s.want(s.Jobs[1].Generation, generation+1) // under which the lanes read it back
	after := func(generation uint64) bool {
		return s.OnlySettles(&plan.State{Migration: s.Migration, Generation: generation})
	}
	s.want([]bool{after(generation), after(generation + 1)}, []bool{false, true}) // A worker that has missed one cannot tell what that was.
	unsettled := s.Unsettled()
	s.want([]bool{unsettled("a"), unsettled("b"), unsettled("c"), unsettled("edited")}, []bool{false, true, false, true})

	s.then(migration.SweepAsked{Request: "r"}) // The copy's own sweep no longer has every table.
	s.then(migration.JobDone{ID: 5}, migration.JobDone{ID: 2, Generation: s.Jobs[0].Generation})
	s.want(s.jobs("a", "b", "c", "edited"), "3 sweep c, 4 sweep a, 6 sweep b edited, 7 sweep edited")
	s.want(after(s.Generation-2), false)
}
