package migration_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

func (s *story) beginRescue() migration.SwitchBegun {
	begun := s.begin("")
	begun.WithoutTarget = true
	return begun
}

// rescued has rolled back from a target that had lost data, and has since closed it.
func rescued(t *testing.T) (*story, migration.Attempt) {
	s := ready(t)
	s.cutOver()
	s.then(migration.Halted{Halt: plan.Halt{Cause: plan.LiveDataLost}, Generation: s.Generation})
	s.then(s.beginRescue())
	attempt := migration.AttemptOf(s.State)
	s.then(migration.SwitchFenced{Attempt: attempt, Rescue: &plan.Rescue{}}, migration.SwitchCarriedOut{Attempt: attempt}, migration.TargetClosed{Attempt: attempt})
	return s, attempt
}

func TestNoRescueOpensASourceThatIsNotWhole(t *testing.T) {
	for _, harm := range []func(*story) migration.Event{
		func(s *story) migration.Event { return s.haltTable("a") },
		func(s *story) migration.Event { return s.recopy("a") },
		func(s *story) migration.Event { return s.begin("") },
		func(s *story) migration.Event {
			return migration.Halted{Halt: plan.Halt{Cause: plan.SourceDataLost}, Generation: s.Generation}
		},
	} {
		s := ready(t)
		s.cutOver()
		s.then(harm(s))
		s.refuses(s.beginRescue(), "changed meanwhile")
	}
}

func TestTargetRejoinsOnlyAfterTheLastList(t *testing.T) {
	s, attempt := rescued(t)
	first := migration.StrandedListed{Attempt: attempt, List: plan.StrandedList{Name: "first", Transactions: 1, Through: 9}}
	s.ignores(migration.TargetRejoined{Attempt: attempt})
	s.then(first)
	s.want(s.Rescue.Rejoining(), false)
	s.ignores(migration.TargetRejoined{Attempt: attempt})
	s.then(migration.StrandedDismissed{List: "first"})
	s.ignores(first)
	s.refuses(s.recopy(), "stranded")
	s.then(migration.StrandedListed{Attempt: attempt, Passed: 9, List: plan.StrandedList{Name: "last", Transactions: 1}})
	s.ignores(migration.StrandedDismissed{List: "first"})
	s.want(s.Rescue.Rejoining(), true)
	s.then(migration.TargetRejoined{Attempt: attempt})
	s.want(s.Working(), true)
	s.want(s.Rescue.Rejoining(), false)
	s.refuses(migration.Aborted{LeaveTarget: true}, "stranded")
	s.then(migration.StrandedDismissed{List: "last"}, migration.Aborted{})
}

func TestLossOnTheSourceOutlastsARescue(t *testing.T) {
	s, attempt := rescued(t)
	s.then(migration.ShardFaulted{Fault: plan.Fault{Kind: plan.LostData, Live: true}, Generation: s.Generation})
	s.then(migration.StrandedListed{Attempt: attempt}, migration.TargetRejoined{Attempt: attempt})
	s.want(s.Halt.Is(plan.LiveDataLost) && s.Rescue == nil, true)
}

func TestARescueThatIsGivenUpStillYieldsWhatALeaveHasGivenBack(t *testing.T) {
	for _, commits := range []bool{false, true} {
		s := ready(t)
		s.cutOver()
		s.then(s.begin(""))
		s.Switch.Decision, s.Switch.Yielded = plan.Abort, []string{"b"}
		s.then(s.beginRescue())
		if attempt := migration.AttemptOf(s.State); commits {
			s.then(migration.SwitchFenced{Attempt: attempt, Rescue: &plan.Rescue{}})
		} else {
			s.then(migration.SwitchGivenUp{Attempt: attempt})
		}
		s.want(len(s.Switch.Yielded) == 1, !commits)
	}
}
