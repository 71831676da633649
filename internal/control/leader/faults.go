package leader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/control/records"
	"github.com/tidemark/tidemark/internal/control/schedule"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/side"
)

const fenceInterval = 2 * time.Second

func (l *Leader) handleFaults(ctx context.Context) {
	for {
		select {
		case fault := <-l.faults:
			faultCtx, cancel := context.WithTimeout(ctx, inspectionTimeout)
			l.note(ctx, "handle a fault", l.handle(faultCtx, fault))
			cancel()
		case <-ctx.Done():
			return
		}
	}
}

// handle decides what to do about a fault, unless the state has moved on since
// it was met. A fault that still stands is then reported again.
func (l *Leader) handle(ctx context.Context, fault schedule.Fault) error {
	now, err := l.situation(ctx)
	if err != nil || now.State.Stage != plan.Running || !current(now.State, fault.Generation) {
		return err
	}
	if fault.Table != "" {
		return l.handleTableFault(ctx, now, fault.Fault)
	}
	return l.change(ctx, now, func(e *records.Edit) error {
		if !current(e.State, fault.Generation) || !fault.Live && covered(e.State, fault) {
			return records.ErrNoChange
		}
		respond(e, fault.Fault)
		return nil
	})
}

func current(state *plan.State, generation uint64) bool {
	return state.Generation == generation && state.Switch == nil && state.Halt == ""
}

// covered reports whether a later job already deals with a standby shard.
func covered(state *plan.State, fault schedule.Fault) bool {
	return state.Resetting(fault.Shard) || fault.Job != 0 && slices.ContainsFunc(state.Jobs, func(j plan.Job) bool {
		return j.ID > fault.Job && j.Kind == plan.Copy && j.Tables == nil && j.HasShard(fault.Shard)
	})
}

// respond mends a standby that can be rebuilt without loss, and halts otherwise.
func respond(e *records.Edit, fault plan.Fault) {
	live, standby := e.Live, e.Live.Other()
	switch {
	case fault.Live && fault.Kind == plan.LostHistory:
		halt(e, fmt.Sprintf("the %s's log has lost changes that were yet to be replayed (stream %d: %s); run `tidemark recopy` to bring the %s up to date from what the %s now holds",
			live, fault.Shard, fault.Detail, standby, live))
	case fault.Live:
		halt(e, fmt.Sprintf("the %s, which is live, has lost data (shard %d: %s), and the %s may hold the only copy; save what you need from the %s, then run `tidemark recopy` to make it equal to the %s as it now is",
			live, fault.Shard, fault.Detail, standby, standby, live))
		e.LiveLoss = true
	case fault.Kind == plan.LostHistory:
		e.AddJob(plan.Job{Kind: plan.Rewatch, Shards: []int{fault.Shard}})
		e.Event.Text = fmt.Sprintf("the log of shard %d of the %s was lost before it was checked; sweeping again", fault.Shard, standby)
	case standby == side.Target:
		e.AddJob(plan.Job{Kind: plan.Reset, Shards: []int{fault.Shard}})
		e.Event.Text = fmt.Sprintf("shard %d of the target lost data (%s); copying it again", fault.Shard, fault.Detail)
	default:
		halt(e, fmt.Sprintf("the source has lost data (%s); run `tidemark recopy` to mend it from the target", fault.Detail))
	}
}

func halt(e *records.Edit, why string) {
	e.Generation++
	e.Halt, e.Event.Text = why, "halted: "+why
}

// inspectFences finds shards whose fence has gone back, as after a lost disk.
func (l *Leader) inspectFences(ctx context.Context, now schedule.Situation) error {
	if !current(now.State, now.State.Generation) {
		return nil
	}
	err := errors.Join(l.inspectLive(ctx, now), inspectSide(ctx, now.Direction.Standby, now.State, side.Standby))
	// The operator's reset is how a live side that lost data is taken back in.
	if fault, ok := errors.AsType[*plan.Fault](err); ok && !now.State.StartingOver() {
		return l.handle(ctx, schedule.Fault{Fault: *fault, Generation: now.State.Generation})
	}
	return err
}

// inspectLive fails if a live shard has gone back in time.
func (l *Leader) inspectLive(ctx context.Context, now schedule.Situation) error {
	return errors.Join(inspectSide(ctx, now.Direction.Live, now.State, side.Live), l.witnessLive(ctx, now))
}

// inspectSide fails unless every shard's fence has come as far as this step of the last attempt.
func inspectSide(ctx context.Context, s side.Side, state *plan.State, step side.FenceStep) error {
	want := side.Fence{Attempt: state.Attempt, Step: step}
	return side.EachShard(ctx, s, func(ctx context.Context, shard int) error {
		fence, err := s.Fence(ctx, shard)
		if err == nil && fence != want && fence.Admits(want) {
			err = fmt.Errorf("%w: its fence went back to attempt %d, %s", side.ErrLostData, fence.Attempt, fence.Step)
		}
		return plan.Blame(err, step == side.Live, shard)
	})
}
