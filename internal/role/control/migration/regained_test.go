package migration_test

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

type edition struct {
	plan  *plan.Plan
	state *plan.State
}

// editionAt has some revisions that the sides hear of, and then some quiet ones.
func editionAt(id string, heard, quiet uint64, stage plan.Stage, password string) edition {
	p := &plan.Plan{Migration: id, Revision: heard}
	p.File = spec.File{Source: spec.Endpoint{URL: "postgres://me:" + password + "@a/db"}, Target: spec.Endpoint{URL: "mongodb://me:" + password + "@b/db"}}
	for range quiet {
		p.KeepNextQuiet()
		p.Revision++
	}
	if id == "next" {
		p.Past = []plan.Past{{Migration: "first"}}
	}
	return edition{p, &plan.State{Migration: id, PlanRevision: p.Revision, Stage: stage, Live: side.Target, Attempt: 1}}
}

func regained(own, later edition) migration.Regained {
	d := plan.DepositOf(later.plan, later.state)
	return migration.Regained{Seen: plan.DepositOf(own.plan, own.state), Later: d, Plan: d.PlanAfter(own.plan), From: side.Target}
}

func TestRecordTakesALaterDeposit(t *testing.T) {
	own := func(quiet uint64, stage plan.Stage) edition { return editionAt("first", 1, quiet, stage, "own") }
	later := func(id string, heard, quiet uint64, stage plan.Stage) edition {
		return editionAt(id, heard, quiet, stage, "other")
	}
	for name, c := range map[string]struct {
		own, later edition
		// revision is 0 if nothing changes.
		revision, heard uint64
		stage           plan.Stage
	}{
		"lost revisions":                  {own(0, plan.Running), later("first", 3, 0, plan.Running), 3, 3, plan.Running},
		"only quiet ones":                 {own(0, plan.Running), later("first", 1, 2, plan.Running), 0, 0, ""},
		"after quiet ones of its own":     {own(4, plan.Running), later("first", 3, 0, plan.Running), 6, 3, plan.Running},
		"the end":                         {own(0, plan.Running), later("first", 1, 0, plan.Ending), 1, 1, plan.Running},
		"a quiet one after the end":       {own(0, plan.Ended), later("first", 1, 1, plan.Ended), 2, 1, plan.Ended},
		"a later migration that runs":     {own(2, plan.Ended), later("next", 1, 0, plan.Running), 1, 1, plan.Running},
		"a later migration that is ended": {own(0, plan.Ended), later("next", 2, 0, plan.Ending), 2, 2, plan.Ended},
	} {
		t.Run(name, func(t *testing.T) {
			change, err := migration.Apply(c.own.state, regained(c.own, c.later))
			if err != nil || (change == nil) != (c.revision == 0) {
				t.Fatalf("the change is %+v, and the error %v", change, err)
			} else if change == nil {
				return
			}
			p := c.own.plan
			if change.Plan != nil {
				p = change.Plan
			}
			config := p.Config(side.Target)
			if !p.Matches(change.State) || p.Migration != c.later.plan.Migration || p.Revision != c.revision || config.PlanRevision != c.heard || config.URL != c.own.plan.File.Target.URL {
				t.Errorf("the plan is %+v", p)
			}
			if change.Stage != c.stage || change.Halt.Is(plan.RecordBehind) != (c.stage == plan.Running) {
				t.Errorf("the state is %+v", change.State)
			}
		})
	}
}

func TestDepositFromBeforeASwitchIsTakenWithTheSideThatIsLive(t *testing.T) {
	own, later := editionAt("first", 1, 0, plan.Running, "own"), editionAt("next", 1, 0, plan.Running, "own")
	later.state.Live, later.state.Attempt = side.Source, 0
	event := regained(own, later)
	event.Fences = migration.FencesAhead{Attempt: 1, Live: side.Target, Decided: true}
	change, err := migration.Apply(own.state, event)
	if err != nil || change.Migration != "next" || change.Live != side.Target || change.Attempt != 1 || change.Halt.Side != side.Target {
		t.Errorf("the change is %+v, and the error %v", change, err)
	}
}

func TestDepositThatTheRecordHasMadeMeanwhileIsNotTakenForALostOne(t *testing.T) {
	seen := editionAt("first", 1, 0, plan.Running, "own")
	for _, since := range []edition{editionAt("first", 2, 0, plan.Running, "own"), editionAt("first", 1, 0, plan.Ending, "own"), editionAt("next", 1, 0, plan.Running, "own")} {
		if change, err := migration.Apply(since.state, regained(seen, since)); !errors.Is(err, migration.ErrOvertaken) {
			t.Errorf("the change is %+v, and the error %v", change, err)
		}
	}
}

func TestDepositHasNoPasswordAndNeedsEveryLogin(t *testing.T) {
	own, later := editionAt("first", 1, 0, plan.Ended, "own"), editionAt("next", 1, 0, plan.Running, "other")
	later.plan.File.Source.URL = "postgres://you:other@a/db"
	d := plan.DepositOf(later.plan, later.state)
	if d.Plan.File.Source.URL != "you@postgres://a/db" || d.PlanAfter(own.plan) != nil {
		t.Errorf("the deposit has the URL %q, and gives the plan %+v", d.Plan.File.Source.URL, d.PlanAfter(own.plan))
	}
}
