package leader

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	saveInterval = 500 * time.Millisecond
	// doubtInterval is the pause between tries at the sides while a worker cannot reach them.
	doubtInterval = 500 * time.Millisecond
	// A tick that is heldUpAfter late shows that the leader's own process stalled.
	heldUpAfter = 700 * time.Millisecond
	// waitingFaults bounds the faults that await handling. Workers report them again.
	waitingFaults = 64
)

// Heartbeat implements api.Heartbeat.
func (l *Leader) Heartbeat(ctx context.Context, report api.Report) (api.Orders, error) {
	if err := l.term.Outnumber(ctx, report.StateRevision, report.Migration); err != nil {
		return api.Orders{}, err
	}
	orders, faults := l.term.Board.Heartbeat(report)
	for _, fault := range faults {
		select {
		case l.faults <- fault:
		default:
		}
	}
	l.Reporter.HearProgress(report, orders)
	l.Drift.Hear(report.Answers)
	if report.Error != "" && l.term.Latest().Stage == plan.Running {
		l.term.Notices.Fail(report.Worker, report.Error)
	}
	l.term.Reigns().Hear(report.Reigns)
	orders.Rate, orders.Reigns = l.governor.Hear(report), l.term.Reigns().Reigns()
	return orders, nil
}

func (l *Leader) handOut(context.Context, schedule.Situation) error {
	if time.Since(l.handedOut) > heldUpAfter {
		l.term.Board.Excuse()
	}
	l.handedOut = time.Now()
	l.term.Board.Tick()
	return nil
}

// settleDoubts tells the board whether a worker that cannot reach the sides is alone in that.
func (l *Leader) settleDoubts(ctx context.Context, now schedule.Situation) error {
	if !l.term.Board.Doubted() {
		return nil
	}
	began := time.Now()
	silent, err := now.Sides.Reach(ctx)
	l.term.Board.Reached(began, silent)
	return err
}

func (l *Leader) handleFaults(ctx context.Context) {
	for {
		select {
		case fault := <-l.faults:
			l.term.Note(ctx, "handle a fault", l.handle(ctx, fault))
		case <-ctx.Done():
			return
		}
	}
}

// handle passes over a fault if the state has moved on since it was met. One
// that still stands is then reported again.
func (l *Leader) handle(ctx context.Context, fault schedule.Fault) error {
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	now, err := l.term.Situation(ctx)
	if err != nil || now.State.Stage != plan.Running || !now.State.Steady(fault.Generation) {
		return err
	}
	if fault.Table != "" {
		return l.Schema.HandleFault(ctx, now, fault.Fault)
	}
	return l.term.Blame(ctx, now, fault)
}
