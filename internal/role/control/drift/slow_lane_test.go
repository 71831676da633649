package drift

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/verify"
	"github.com/tidemark/tidemark/internal/role/control/duty"
)

func (d *rig) answerSlowly(ctx context.Context, waiting <-chan api.Question, trial time.Duration) {
	for {
		select {
		case question := <-waiting:
			time.Sleep(trial)
			answer := api.Answer{ID: question.ID}
			for _, suspect := range question.Suspects {
				answer.Verdicts = append(answer.Verdicts, plan.Verdict{Suspect: suspect, Kind: plan.Missing})
			}
			d.Hear([]api.Answer{answer})
		case <-ctx.Done():
			return
		}
	}
}

func TestDriftIsReportedHoweverLongALaneTakesOverItsRows(t *testing.T) {
	for _, trial := range []time.Duration{5 * time.Second, 45 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			d := newRig(t)
			ctx, stop := context.WithCancel(t.Context())
			var lane sync.WaitGroup
			defer func() { stop(); lane.Wait(); d.term.Wait() }()
			waiting := make(chan api.Question, 1)
			lane.Go(func() { d.answerSlowly(ctx, waiting, trial) })
			d.admits(d.Table.Name, verify.MaxSuspects, false)
			d.Keeper.Start(ctx)
			for deadline := time.Now().Add(10 * time.Minute); d.Count() < verify.MaxSuspects; time.Sleep(duty.Tick) {
				if time.Now().After(deadline) {
					t.Fatalf("with trials of %v, %d keys are reported", trial, d.Count())
				}
				d.term.Board.Tick()
				orders, _ := d.term.Board.Heartbeat(api.Report{Worker: "slow", Slots: 1, Migration: "story"})
				for _, question := range orders.Questions {
					select {
					case <-waiting: // a lane drops a question that is asked again
					default:
					}
					waiting <- question
				}
			}
		})
	}
}
