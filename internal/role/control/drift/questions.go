package drift

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/verify"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

type suspectID struct{ table, key string }

func idOf(s plan.Suspect) suspectID { return suspectID{s.Table, string(s.Key)} }

// gather asks the lanes about suspects, and returns the verdicts that come in time.
func (k *Keeper) gather(ctx context.Context, now schedule.Situation, suspects []plan.Suspect) map[suspectID]plan.Verdict {
	merged := map[suspectID]plan.Suspect{}
	for _, s := range suspects {
		merged[idOf(s)] = s.With(merged[idOf(s)])
	}
	verdicts, byLane := map[suspectID]plan.Verdict{}, map[side.Lane][]plan.Suspect{}
	unsettled := now.State.Unsettled()
	for id, s := range merged {
		if t := now.Sides.Table(s.Table); t == nil {
			verdicts[id] = plan.Verdict{Suspect: s, Kind: plan.Equal}
		} else if !unsettled(s.Table) {
			lane := now.Direction.LaneOf(t, s.Key)
			byLane[lane] = append(byLane[lane], s)
		}
	}
	open, asked := k.ask(byLane), time.Now()
	changes := time.NewTicker(duty.Tick) //nolint:forbidigo // it ends with the round
	defer changes.Stop()
	for timeout := time.After(roundTimeout + suspectTimeout*time.Duration(len(merged))); len(open) > 0; {
		select {
		case answer := <-k.answers:
			if open[answer.ID] {
				delete(open, answer.ID)
				for _, verdict := range answer.Verdicts {
					verdicts[idOf(verdict.Suspect)] = verdict
				}
			}
		case <-timeout:
			if len(k.answers) == 0 && !k.pace.slow(open) || time.Since(asked) > longestRound {
				return verdicts
			}
			timeout = time.After(duty.Tick)
		case <-ctx.Done():
			return nil
		case <-changes.C:
			if k.term.Latest().Generation != now.State.Generation {
				return verdicts
			}
		}
	}
	return verdicts
}

func (k *Keeper) ask(byLane map[side.Lane][]plan.Suspect) (open map[uint64]bool) {
	open = map[uint64]bool{}
	k.pace.forgetOld()
	for lane, suspects := range byLane {
		for some := range slices.Chunk(suspects, verify.MaxSuspects) {
			k.lastQuestion++
			if k.term.Board.Ask(api.Question{ID: k.lastQuestion, Lane: lane, Suspects: some}) {
				open[k.lastQuestion] = true
				k.pace.ask(k.lastQuestion, lane)
			}
		}
	}
	return open
}
