package migration_test

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

func TestAStartWhoseCheckMissedAWholeMigrationIsRefused(t *testing.T) {
	s := copying(t)
	s.then(migration.Aborted{}, migration.Retired{Migration: "a"})
	slow := migration.Started{Plan: &plan.Plan{Migration: "c", Revision: 1}, After: "a"}
	s.then(migration.Started{Plan: &plan.Plan{Migration: "b", Revision: 1}, After: "a"}, migration.Aborted{}, migration.Retired{Migration: "b"})
	s.refuses(slow, "changed meanwhile")
	slow.After = "b"
	s.then(slow)
}

func TestNewPasswordsAndNewDefinitionsDoNotUndoEachOther(t *testing.T) {
	second := &plan.Plan{Migration: "a", Revision: 2}
	s := ready(t)
	s.then(migration.Revised{Revision: migration.NewRevision(), Generation: s.Generation, Plan: second})
	s.refuses(migration.PasswordsChanged{Plan: second}, "changed meanwhile")

	s = ready(t)
	revised := migration.Revised{Revision: migration.NewRevision(), Generation: s.Generation, Plan: second}
	s.then(migration.PasswordsChanged{Plan: second})
	s.refuses(revised, "changed meanwhile")
}

func TestNewPasswordsWaitOnlyUntilASwitchIsDecided(t *testing.T) {
	s := ready(t)
	s.then(migration.SwitchBegun{Number: 1, Generation: s.Generation})
	passwords := migration.PasswordsChanged{Plan: &plan.Plan{Migration: "a", Revision: 2}}
	s.refuses(passwords, "a switch is under way")
	s.then(migration.SwitchFenced{Attempt: migration.AttemptOf(s.State)})
	s.then(passwords)
}

func TestAbortThatWaitsForTheTargetCanBeToldToLeaveIt(t *testing.T) {
	s := ready(t)
	s.then(migration.Aborted{}, migration.Aborted{LeaveTarget: true})
	s.ignores(migration.Aborted{})
	s.want(s.TargetLeft, true)
	s.then(migration.Retired{Migration: "a", StandbyFailure: errors.New("gone")})
	s.want([]any{s.Stage, s.SourceLeft, s.TargetLeft}, []any{plan.Ended, false, true})
	s.then(migration.Retired{Migration: "a"})
	s.ignores(migration.Aborted{LeaveTarget: true})
	s.want(s.TargetLeft, false)
}
