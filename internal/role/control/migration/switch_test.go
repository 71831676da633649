package migration_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

var (
	first      = migration.Attempt{Migration: "a", Number: 1}
	second     = migration.Attempt{Migration: "a", Number: 2}
	errTooSlow = errors.New("too slow")
)

func TestACommitStandsAgainstALateAbort(t *testing.T) {
	s := ready(t)
	s.then(s.begin(""), migration.SwitchFenced{Attempt: first})
	s.ignores(migration.SwitchGivenUp{Attempt: first, Why: errTooSlow})
	s.ignores(migration.SwitchFenced{Attempt: first})
	s.want(s.Live, side.Target)
}

func TestAnAbortStandsAgainstALateCommit(t *testing.T) {
	s := ready(t)
	s.then(s.begin(""), migration.SwitchGivenUp{Attempt: first, Why: errTooSlow})
	s.refuses(migration.SwitchFenced{Attempt: first}, "gave the attempt up")
	s.want(s.Live, side.Source)
}

func TestANodeThatWakesInTheNextAttemptDecidesNothing(t *testing.T) {
	s := ready(t)
	begun := s.begin("")
	s.then(begun, migration.SwitchGivenUp{Attempt: first, Why: errTooSlow}, migration.SwitchCarriedOut{Attempt: first})
	s.refuses(begun, "changed meanwhile")
	s.then(s.begin(""))
	s.refuses(migration.SwitchFenced{Attempt: first}, "gave the attempt up")
	s.refuses(migration.SwitchFenced{Attempt: migration.Attempt{Migration: "b", Number: 2}}, "gave the attempt up")
	s.ignores(migration.SwitchGivenUp{Attempt: first, Why: errTooSlow})
	s.ignores(migration.SwitchCarriedOut{Attempt: first})
	s.ignores(migration.SwitchCarriedOut{Attempt: second})
}

func TestNoAttemptBeginsOnceTheMigrationHasChanged(t *testing.T) {
	for _, change := range []migration.Event{
		ready(t).recopy("a"), migration.SweepAsked{Request: "x"}, migration.Adjusted{Adjustment: api.Adjustment{Paused: new(true)}}, migration.Aborted{}, ready(t).begin("another"),
	} {
		s := ready(t)
		begun := s.begin("")
		s.then(change)
		s.refuses(begun, "changed meanwhile")
	}
}

func TestDamageFoundInThePauseStopsTheCommit(t *testing.T) {
	s := ready(t)
	s.then(s.begin(""), migration.DamageFound{Findings: []plan.Finding{{Table: "a"}}})
	s.refuses(migration.SwitchFenced{Attempt: first}, "changed during the attempt")
}

// No event is meant to do these during a switch. The commit does not rest on that.
func TestACommitIsRefusedUnderNewOrdersOrAHalt(t *testing.T) {
	for _, change := range []func(*plan.State){
		func(s *plan.State) { s.Generation++ },
		func(s *plan.State) { s.Halt = &plan.Halt{} },
	} {
		s := ready(t)
		s.then(s.begin(""))
		change(s.State)
		s.refuses(migration.SwitchFenced{Attempt: first}, "changed during the attempt")
	}
}

func TestNothingElseIsDecidedDuringASwitch(t *testing.T) {
	s := ready(t)
	s.then(s.begin(""))
	s.refuses(migration.Aborted{}, "a switch is under way")
	s.refuses(s.recopy("a"), "changed meanwhile")
	s.ignores(migration.ShardFaulted{Fault: plan.Fault{Kind: plan.LostData}, Generation: s.Generation})
	s.then(migration.SwitchFenced{Attempt: first})
	s.refuses(migration.Finished{}, "a switch is under way")
	s.then(migration.SwitchCarriedOut{Attempt: first})
	s.refuses(migration.Aborted{}, "the target is live")
}

// The table was copied again when the target's log stood at 950. The shard then
// lost its disk, and its log has only come back to 20.
func TestTheWayBackSkipsNothingAfterTheSeal(t *testing.T) {
	s := ready(t)
	recopy := s.recopy("t")
	recopy.Heads = map[side.Role]side.Positions{side.Target: {0: side.EndOf(950)}}
	s.then(recopy, migration.JobDone{ID: 4}, migration.JobDone{ID: 5})
	s.then(s.begin(""), migration.SwitchFenced{Attempt: first, Noted: side.Positions{0: side.EndOf(20)}})
	s.want(s.Tables["t"].Skip[side.Target][0], side.EndOf(20))
}

func TestARequestsPauseHasAllItsAttemptsAndNoOthers(t *testing.T) {
	s := ready(t)
	attempt := func(request string, length time.Duration) time.Duration {
		begun := s.begin(request)
		begun.At = time.Unix(int64(begun.Number)*60, 0)
		s.then(begun)
		s.then(migration.SwitchGivenUp{Attempt: migration.AttemptOf(s.State), Why: errTooSlow})
		s.then(migration.SwitchCarriedOut{Attempt: migration.AttemptOf(s.State), Opened: begun.At.Add(length)})
		return s.Pause.Length
	}
	s.want(attempt("x", 1400*time.Millisecond), "1.4s")
	s.want(attempt("x", 40*time.Millisecond), "1.44s")
	s.want(attempt("y", 50*time.Millisecond), "50ms")
}
