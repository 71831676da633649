package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/witness"
)

// These are the restores whose way on differs from that of TestRestoresAcrossWaves.

func TestALiveTargetFromBeforeARenameIsClosedUntilItIsMended(t *testing.T) {
	playWaves(t, memside.Direct, func(w *waves) {
		w.goBack(side.Target, []step{numbering, starting(accounts), switching}, []step{switching, renaming, switching})
		w.sleep(noticeTime)
		w.require(!w.serves(side.Target, accounts), "the target serves documents with the old field")
		w.recoverFrom(side.Target)
	})
}

func TestATargetFromBeforeAFinishedWavesRenameIsClosedUntilItIsTakenAsStored(t *testing.T) {
	const older = "to before these changes of a finished migration"
	for name, next := range map[string]step{"between waves": nothingYet, "in the next wave": starting(entries)} {
		t.Run(name, func(t *testing.T) {
			playWaves(t, memside.Direct, func(w *waves) {
				w.goBack(side.Target, []step{numbering, starting(accounts), switching}, []step{switching, renaming, switching, ending, next})
				w.sleep(noticeTime)
				w.require(!w.serves(side.Target, accounts), "the target serves documents with the old field")
				if w.table == entries {
					refused(w, api.Abort, api.AbortRequest{}, "nothing could open it")
					refused(w, api.Recopy, api.RecopyRequest{}, older)
					accepted(w, api.Recopy, api.RecopyRequest{AsStored: true})
				} else {
					refused(w, api.AcceptLoss, api.AcceptLossRequest{}, older)
					accepted(w, api.AcceptLoss, api.AcceptLossRequest{AsStored: true})
				}
				w.sleep(noticeTime)
				w.take(nothingYet)
			})
		})
	}
}

func TestARecordFromBeforeARenameGetsItsPlanAgain(t *testing.T) {
	for name, after := range map[string][]step{"with the source live": {renaming}, "after the finish": {renaming, switching, ending}} {
		t.Run(name, func(t *testing.T) {
			playWaves(t, memside.Direct, func(w *waves) {
				w.goBack(controlNodes, []step{numbering, starting(accounts)}, after)
				w.sleep(noticeTime)
				w.require(w.oracle.state().Halt.Is(plan.RecordBehind), "the migration goes on under an old plan")
				w.recoverFrom(controlNodes)
				p, err := w.oracle.etcd.Plan(w.ctx)
				w.require(err == nil && p.Tables[0].Columns[secondColumn].Name == "renamed", "the plan lacks the rename (%v)", err)
			})
		})
	}
}

func TestARecordFromBeforeAWavesCutoverLearnsOfItFromTheNextWave(t *testing.T) {
	playWaves(t, memside.Direct, func(w *waves) {
		w.goBack(controlNodes, []step{starting(accounts)}, []step{switching, ending, starting(entries)})
		w.sleep(noticeTime)
		state := w.oracle.state()
		w.require(state.Halt.Is(plan.RecordBehind) && state.Migration == w.migration && state.Live == side.Source, "the %s is live, and the halt is %q", state.Live, state.Halt)
		p, err := w.oracle.etcd.Plan(w.ctx)
		w.require(err == nil && slices.Equal(p.MovedNames(), []string{accounts}), "the record has %q as moved (%v)", p.MovedNames(), err)
	})
}

// Each command runs the warden's round itself, so it needs no loop to have come first.
func TestACommandRightAfterARestoreNoticesIt(t *testing.T) {
	pausing := step{"a pause", func(w *waves) { accepted(w, api.Adjust, api.Adjustment{Paused: new(true)}) }}
	for name, try := range map[string]func(*waves){
		"repair": func(w *waves) { refused(w, api.Repair, api.RepairRequest{}, "lost data") },
		"recopy": func(w *waves) { refused(w, api.Recopy, api.RecopyRequest{}, "lost data") },
		"finish": func(w *waves) { refused(w, api.Finish, api.FinishRequest{AcceptUnchecked: true}, "lost data") },
	} {
		for kindName, kind := range kinds {
			t.Run(kindName+"/"+name, func(t *testing.T) {
				playWaves(t, kind, func(w *waves) {
					w.goBack(side.Target, []step{starting(accounts), switching}, []step{nothingYet, pausing})
					try(w)
					w.require(w.oracle.state().Halt.Is(plan.LiveDataLost), "the loss is not on record")
				})
			})
		}
	}
}

func TestASideThatIsRestoredWhileNoLeaderLooksIsClosedAgain(t *testing.T) {
	for name, c := range map[string]struct {
		victim        side.Role
		before, after []step
	}{
		"a source, to before the cutover":        {side.Source, []step{starting(accounts)}, []step{switching, ending}},
		"a source, to before the start":          {side.Source, []step{nothingYet}, []step{starting(accounts), switching, ending}},
		"an aborted target, to when it was live": {side.Target, []step{starting(accounts), switching}, []step{switching, ending}},
	} {
		t.Run(name, func(t *testing.T) {
			playWaves(t, memside.Direct, func(w *waves) {
				for _, s := range c.before {
					w.take(s)
				}
				restore := w.backUp(c.victim)
				for _, s := range c.after {
					w.take(s)
				}
				w.whileDown(restore)
				w.sleep(noticeTime)
				w.requireServed(accounts)
			})
		})
	}
}

func TestAStandbyIsClosedAgainWhileTheLiveSideHangs(t *testing.T) {
	playWaves(t, memside.Direct, func(w *waves) {
		w.goBack(side.Source, []step{starting(accounts)}, []step{switching})
		w.refuse.Store(new(func(ctx context.Context, m message) error {
			if m.to == string(side.Target) {
				<-ctx.Done()
			}
			return ctx.Err()
		}))
		w.sleep(noticeTime)
		w.requireClosed(side.Source)
	})
}

func TestAnotherStoreInTheTargetsPlaceIsNamedUntilItIsAccepted(t *testing.T) {
	playWaves(t, memside.BuiltIn, func(w *waves) {
		for _, s := range []step{starting(accounts), switching, ending} {
			w.take(s)
		}
		lost := func() []string { // as a gateway reports it
			place := plan.Place(w.oracle.state().Migration, side.Target)
			accepted(w, api.TradeMarks, witness.Knowledge{place: {Stranger: witness.Sighting{Store: "memside-target 2", URL: "target"}}})
			status, _ := w.status()
			return status.Lost
		}
		w.require(strings.Contains(fmt.Sprint(lost()), "it is another store"), "the status does not name the stranger")
		accepted(w, api.AcceptLoss, api.AcceptLossRequest{})
		w.require(len(lost()) == 0, "the store is still refused")
	})
}
