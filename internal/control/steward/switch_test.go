package steward_test

import (
	"context"
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/control/kv/memkv"
	"github.com/tidemark/tidemark/internal/control/records"
	"github.com/tidemark/tidemark/internal/control/steward"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/side"
)

var (
	first      = steward.Attempt{Migration: "a", Number: 1}
	errTooSlow = errors.New("too slow")
)

// twoNodes returns two stewards that have both seen the first attempt undecided.
func twoNodes(t *testing.T, tables map[string]plan.TableState) (a, b *steward.Steward) {
	store := &memkv.Store{}
	a, b = steward.New(records.New(store, memkv.NoSeal{}), nil), steward.New(records.New(store, memkv.NoSeal{}), nil)
	edit(t, a, func(state *plan.State) {
		*state = plan.State{Migration: "a", Stage: plan.Running, Live: side.Source, Attempt: 1, Switch: &plan.Switch{}, Tables: tables}
	})
	edit(t, b, func(*plan.State) {})
	return a, b
}

func edit(t *testing.T, s *steward.Steward, edit func(*plan.State)) *plan.State {
	t.Helper()
	state, err := s.Records.Change(t.Context(), func(e *records.Edit) error { edit(e.State); return nil })
	if err != nil {
		t.Fatal(err)
	}
	return state.State
}

func wantOutcome(t *testing.T, s *steward.Steward, decision plan.Decision, live side.Role) {
	t.Helper()
	if state := edit(t, s, func(*plan.State) {}); state.Switch.Decision != decision || state.Live != live {
		t.Errorf("the decision is %q, and the %s is live", state.Switch.Decision, state.Live)
	}
}

func TestACommitStandsAgainstALateAbort(t *testing.T) {
	a, b := twoNodes(t, nil)
	if err := errors.Join(a.Commit(t.Context(), first, steward.Proposal{}), b.Abort(t.Context(), first, errTooSlow), b.Commit(t.Context(), first, steward.Proposal{})); err != nil {
		t.Error(err)
	}
	wantOutcome(t, a, plan.Commit, side.Target)
}

func TestAnAbortStandsAgainstALateCommit(t *testing.T) {
	a, b := twoNodes(t, nil)
	if a.Abort(t.Context(), first, errTooSlow) != nil || b.Commit(t.Context(), first, steward.Proposal{}) == nil {
		t.Error("the abort failed, or the commit did not")
	}
	wantOutcome(t, a, plan.Abort, side.Source)
}

func TestACommitIsRefusedOnceTheMigrationHasChanged(t *testing.T) {
	for name, change := range map[string]func(*plan.State){
		"another migration": func(s *plan.State) { s.Migration = "b" },
		"another attempt":   func(s *plan.State) { s.Attempt++ },
		"new orders":        func(s *plan.State) { s.Generation++ },
		"a job":             func(s *plan.State) { s.AddJobAsIs(plan.Job{Kind: plan.Sweep}) },
	} {
		t.Run(name, func(t *testing.T) {
			a, b := twoNodes(t, nil)
			if edit(t, a, change); b.Commit(t.Context(), first, steward.Proposal{}) == nil {
				t.Error("the commit succeeded")
			}
			wantOutcome(t, a, plan.Undecided, side.Source)
		})
	}
}

// The table was copied again when the target's log stood at 950. The shard then
// lost its disk, and its log has only come back to 20.
func TestTheWayBackSkipsNothingAfterTheSeal(t *testing.T) {
	a, _ := twoNodes(t, map[string]plan.TableState{"t": {Skip: map[side.Role]side.Positions{side.Target: {0: side.EndOf(950)}}}})
	if err := a.Commit(t.Context(), first, steward.Proposal{Noted: side.Positions{0: side.EndOf(20)}}); err != nil {
		t.Fatal(err)
	}
	if skip := a.Records.Latest().Tables["t"].Skip[side.Target][0]; skip != side.EndOf(20) {
		t.Errorf("replay skips the table up to %v", skip)
	}
}

func TestASituationHasItsStateEvenAfterAnError(t *testing.T) {
	a, _ := twoNodes(t, nil)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for range 100 {
		if now, err := a.Situation(ctx); err == nil || now.State == nil {
			t.Fatalf("the state is %v, with %v", now.State, err)
		}
	}
}
