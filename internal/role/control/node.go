// Package control is the control role. Control nodes are the only ones that
// talk to etcd, and no row passes through them. One of them leads (package
// leader), and all of them stand ready to finish a switch (package switches).
package control

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/kv"
	"github.com/tidemark/tidemark/internal/role/control/leader"
	"github.com/tidemark/tidemark/internal/role/control/records"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/status"
	"github.com/tidemark/tidemark/internal/role/control/switches"
)

const (
	// The leader beats, and the others look, every pulseInterval. They take over
	// after takeOverAfter without a beat, by their own clocks.
	pulseInterval = 150 * time.Millisecond
	takeOverAfter = 1200 * time.Millisecond
	// A leader that has not managed a beat for stepDownAfter stops.
	stepDownAfter = 2500 * time.Millisecond
)

var pulsePace = retry.Fixed(pulseInterval)

// Node is a control node, less its network and its store.
type Node struct {
	address string
	records *records.Records
	sides   *duty.Connections
	reach   duty.Reach

	leading atomic.Pointer[leading]
	// leaderAddress is a hint for callers.
	leaderAddress atomic.Pointer[string]
}

// leading is this node's leader, with a context that ends with its term.
type leading struct {
	*leader.Leader
	ctx context.Context
}

// NewNode returns a node that others reach at address.
func NewNode(address string, store kv.Store, sealer records.Sealer, open side.Opener) *Node {
	r := records.New(store, sealer)
	n := &Node{address: address, records: r, sides: duty.NewConnections(r, open)}
	n.leaderAddress.Store(new(""))
	return n
}

// Run runs the node until ctx ends.
func (n *Node) Run(ctx context.Context) {
	defer n.sides.Close()
	var duties sync.WaitGroup
	defer duties.Wait()
	duties.Go(func() { switches.Finisher{Connections: n.sides}.Oversee(ctx) })
	duties.Go(func() { n.sides.ConfirmSource(ctx) })
	duties.Go(func() { n.reach.Watch(ctx, n.sides) })
	// The election reports a store that cannot be read, and the status shows a node that does not attend as silent.
	for _, chore := range []duty.Chore{
		{What: "read the state", Needs: duty.NoSide, Every: pulseInterval, Do: func(ctx context.Context, _ schedule.Situation) error {
			_, _ = n.records.Refresh(ctx)
			return nil
		}},
		{What: "attend", Needs: duty.NoSide, Every: status.AttendanceInterval, Do: func(ctx context.Context, _ schedule.Situation) error {
			_ = n.records.Attend(ctx, n.address)
			return nil
		}},
	} {
		duties.Go(func() { n.sides.Loop(ctx, chore) })
	}
	_ = pulsePace.Until(ctx, func() (bool, error) {
		term, err := n.campaign(ctx)
		if err == nil {
			err = n.lead(ctx, term, &duties)
		}
		if ctx.Err() == nil {
			slog.Warn("not leading", "error", err)
		}
		return false, nil
	})
}

// campaign waits until the leader has gone quiet, or has lost a side that this node reaches, and then tries to take over.
func (n *Node) campaign(ctx context.Context) (*records.Term, error) {
	var pulse, last records.Pulse
	var since time.Time
	err := pulsePace.Until(ctx, func() (quiet bool, err error) {
		pulse, err = n.records.Pulse(ctx)
		n.reach.Wanted.Store(pulse.CutOff)
		switch {
		case err != nil:
			slog.Warn("cannot read the control state", "error", err)
		case pulse.Address == "" || pulse.Address == n.address || pulse == last && time.Since(since) > takeOverAfter,
			pulse.CutOff && n.reach.Sound.Load():
			return true, nil
		case pulse != last:
			last, since = pulse, time.Now()
			n.leaderAddress.Store(new(pulse.Address))
		}
		return false, nil
	})
	if err != nil {
		return nil, err
	}
	return n.records.TakeOver(ctx, pulse, n.address)
}

// lead leads until another node has taken over, or may have.
func (n *Node) lead(ctx context.Context, term *records.Term, duties *sync.WaitGroup) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	n.reach.Wanted.Store(true)
	duties.Go(func() { cancel(n.beat(ctx, term)) })
	l, err := leader.New(ctx, n.sides, term)
	if err != nil {
		return err
	}
	slog.Info("leading", "term", term.Number)
	n.leading.Store(&leading{Leader: l, ctx: ctx})
	defer n.leading.Store(nil)
	duties.Go(func() { l.Run(ctx) })
	<-ctx.Done()
	return context.Cause(ctx)
}

// beat says that this node leads, until it no longer can.
func (n *Node) beat(ctx context.Context, term *records.Term) error {
	beaten := time.Now()
	return pulsePace.Until(ctx, func() (bool, error) {
		err := term.Beat(ctx, n.reach.CutOff.Load())
		if errors.Is(err, kv.ErrConflict) {
			return true, errors.New("another control node took over")
		} else if err == nil {
			beaten = time.Now()
		}
		return err != nil && time.Since(beaten) > stepDownAfter, err
	})
}
