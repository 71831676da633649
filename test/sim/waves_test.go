package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
)

// noticeTime is how long a restore may go unanswered.
const noticeTime = 6 * time.Second

var kinds = map[string]memside.Kind{"built-in": memside.BuiltIn, "direct": memside.Direct}

// histories each have two migrations.
var histories = map[string][]step{
	"two waves":       {nothingYet, starting(accounts), switching, ending, starting(entries), switching, ending},
	"a trial run":     {nothingYet, starting(accounts), switching, switching, ending, starting(accounts), switching},
	"a wave given up": {nothingYet, starting(accounts), switching, ending, starting(entries), switching, switching, ending},
}

// TestRestoresAcrossWaves puts each side, and the control nodes, back from every point of a history to every earlier one.
func TestRestoresAcrossWaves(t *testing.T) {
	for kindName, kind := range kinds {
		for name, steps := range histories {
			for _, victim := range []side.Role{side.Source, side.Target, controlNodes} {
				for now := range steps {
					for then := range now {
						if name == "a wave given up" && now < 6 || name == "a trial run" && now < 3 { // so far it is the first history
							continue
						}
						t.Run(fmt.Sprintf("%s/%s/%s/from %d to %d", kindName, name, victim, now, then), func(t *testing.T) {
							playWaves(t, kind, func(w *waves) {
								w.goBack(victim, steps[:then+1], steps[then+1:now+1])
								w.recoverFrom(victim)
							})
						})
					}
				}
			}
		}
	}
}

// goBack takes some steps, a backup and some more, and then restores that.
func (w *waves) goBack(victim side.Role, before, after []step) {
	for _, s := range before {
		w.take(s)
	}
	restore := w.backUp(victim)
	for _, s := range after {
		w.take(s)
	}
	restore()
}

func (w *waves) recoverFrom(victim side.Role) {
	w.sleep(noticeTime)
	switch state := w.oracle.state(); {
	case victim == controlNodes:
		w.recoverRecord(state)
	case state.Stage == plan.Running:
		w.requireClosed(victim)
		w.recoverInMigration(victim, state)
	default:
		w.requireClosed(victim)
		if _, err := command(w.operator, api.AcceptLoss, api.AcceptLossRequest{}); err != nil {
			w.require(strings.Contains(err.Error(), "no shard is known"), "accept-loss failed: %v", err)
		}
	}
	for _, table := range w.tables() {
		w.write(table)
	}
	w.sleep(noticeTime)
	w.requireClosed(side.Source)
	w.requireClosed(side.Target)
}

// requireClosed demands that a side serves no table that is live on the other. Only gateways reach a built-in one, and they keep away from it
// once it is known to have gone back.
func (w *waves) requireClosed(role side.Role) {
	for table, live := range w.live {
		if w.kind == memside.Direct && role != live {
			w.require(!w.serves(role, table), "both sides serve %s", table)
		}
	}
}

// recoverInMigration demands a halt unless only a copy was lost, that nothing overwrites the last copy unasked, and that the way on works.
func (w *waves) recoverInMigration(victim side.Role, state *plan.State) {
	var want plan.HaltCause
	switch {
	case victim == state.Live:
		want = plan.LiveDataLost
	case victim == side.Source:
		want = plan.SourceDataLost
	case w.table == entries:
		want = plan.MovedDataLost
	}
	w.require(state.Halt.Is(want) || want == "" && state.Halt == nil, "the halt is %q, want %q", state.Halt, want)
	request := api.RecopyRequest{}
	if victim == state.Live {
		refused(w, api.Switch, api.SwitchRequest{To: victim.Other()}, "has lost data")
		refused(w, api.Recopy, request, "has lost data")
		refused(w, api.Finish, api.FinishRequest{}, "")
		request.AcceptLoss = []string{string(victim)}
	} else if victim == side.Source && w.kind == memside.BuiltIn && w.table == accounts { // It has the only copy of the other table.
		refused(w, api.Recopy, request, "it alone serves the tables outside the migration")
		request.AcceptLoss = []string{string(victim)}
	}
	w.require(w.holdsLatest(victim.Other(), w.table), "the %s has lost the last copy of %s", victim.Other(), w.table)
	if want != "" {
		accepted(w, api.Recopy, request)
	}
	w.awaitReady()
	w.write(w.table)
	switching.do(w)
	w.requireServed(w.table)
	ending.do(w)
}

// recoverRecord demands that a record which has gone back moves no table, and that its migration can be ended.
func (w *waves) recoverRecord(state *plan.State) {
	w.requireServed(w.tables()...)
	w.require(state.Migration == w.migration || state.Stage == plan.None, "the record has migration %q, and the latest is %q", state.Migration, w.migration)
	if state.Stage == plan.Running {
		p, err := w.oracle.etcd.Plan(w.ctx)
		w.require(err == nil && state.Live == w.live[p.Tables[0].Name], "the record has the %s live (%v)", state.Live, err)
		w.require(w.endAlone(state.Live.Other(), false) != nil, "the migration ended on the side that is not live")
		w.endOn(state.Live)
	}
	w.requireServed(w.tables()...)
}

func TestARecordThatHasMissedALaterMigrationSaysSo(t *testing.T) {
	for name, kind := range kinds {
		t.Run(name, func(t *testing.T) {
			playWaves(t, kind, func(w *waves) {
				steps := histories["a trial run"]
				w.goBack(controlNodes, steps[:3], steps[3:])
				w.sleep(noticeTime)
				state := w.oracle.state()
				w.require(state.Halt.Is(plan.RecordBehind) && state.Migration == w.migration, "the record has migration %q, and the halt %q", state.Migration, state.Halt)
			})
		})
	}
}
