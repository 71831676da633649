package duty

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/records"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const openTimeout = 15 * time.Second

// Connections keeps both sides open on one control node, whether it leads or not.
type Connections struct {
	Records *records.Records
	Rounds  Rounds
	reigns  reigns

	plain side.Opener
	lock  chansync.Lock
	sides *plan.Sides
	// unopened says that the latest try to open the sides failed.
	unopened atomic.Bool
}

// NewConnections returns connections that must be closed.
func NewConnections(r *records.Records, open side.Opener) *Connections {
	return &Connections{Records: r, reigns: reigns{records: r}, lock: chansync.NewLock(), plain: open}
}

// Open is a side.Opener, whose sides can be prepared only while their migration is under way.
func (c *Connections) Open(ctx context.Context, config side.Config) (side.Side, error) {
	config.Confirm, config.Reigns = c.confirmation(config.Migration), &c.reigns
	config.StandsBy = func(ctx context.Context) (bool, error) {
		state, err := c.Records.Refresh(ctx)
		return err == nil && state.Migration == config.Migration && state.Live == side.Target, err
	}
	s, err := c.plain(ctx, config)
	if err == nil && config.Migration != "" {
		s.Store = successor{Store: s.Store, config: config, connections: c}
	}
	return s, err
}

func (c *Connections) confirmation(migration string) func(context.Context) error {
	return func(ctx context.Context) error {
		state, err := c.Records.Refresh(ctx)
		if err == nil && (state.Migration != migration || !underWay(state.State)) {
			err = errors.New("the migration has ended")
		}
		return err
	}
}

func underWay(state *plan.State) bool {
	return state.Stage == plan.Starting || state.Stage == plan.Running
}

// Situation returns the latest state that this node has seen, with the sides
// open if the migration is starting or running. An error comes with the state too.
func (c *Connections) Situation(ctx context.Context) (schedule.Situation, error) {
	if err := c.lock.Acquire(ctx); err != nil {
		state := c.Records.Latest()
		return schedule.Situation{State: state.State, Revision: state.Revision, Serial: state.Serial}, err
	}
	defer c.lock.Release()
	for {
		state := c.Records.Latest()
		now := schedule.Situation{State: state.State, Revision: state.Revision, Serial: state.Serial}
		active := underWay(state.State)
		if c.sides != nil && (!active || !c.sides.Matches(state.State)) {
			go c.sides.Close()
			c.sides = nil
		}
		if !active {
			return now, nil
		}
		if c.sides != nil {
			now.Sides, now.Direction = c.sides, c.sides.Direction(state.Live)
			return now, nil
		}
		if err := c.open(ctx); err != nil {
			return now, err
		}
	}
}

func (c *Connections) open(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	p, err := c.Records.Plan(ctx)
	if err != nil {
		return err
	}
	state, err := c.Records.Refresh(ctx)
	if err != nil {
		return err
	}
	if !p.Matches(state.State) {
		return errors.New("the plan changed while it was being read")
	}
	c.sides, err = p.Open(ctx, c.Open)
	c.unopened.Store(err != nil)
	return err
}

// Alone runs do on one side of a state's migration, which it opens by itself. It is for what cannot wait for the other side to be back.
func (c *Connections) Alone(ctx context.Context, state *plan.State, role side.Role, do func(context.Context, *plan.Plan, side.Side) error) error {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	p, err := c.Records.Plan(ctx)
	if err != nil || !p.Matches(state) {
		return err
	}
	s, err := c.Open(ctx, p.Config(role))
	if err != nil {
		return err
	}
	defer s.Close()
	return do(ctx, p, s)
}

// whileUnopened repeats a duty, until ctx ends, whenever the sides of a running migration do not both open.
// It keeps one side open by itself for that, and the situation lacks the other.
func (c *Connections) whileUnopened(ctx context.Context, role side.Role, interval time.Duration, duty func(context.Context, schedule.Situation)) {
	needed := func(state *plan.State) bool { return state.Stage == plan.Running && c.unopened.Load() }
	for retry.Sleep(ctx, max(interval, time.Second)) == nil {
		if state := c.Records.Latest().State; needed(state) {
			// Only the opening has Alone's deadline.
			_ = c.Alone(ctx, state, role, func(_ context.Context, p *plan.Plan, s side.Side) error {
				sides := &plan.Sides{Plan: p, Source: s}
				if role == side.Target {
					sides = &plan.Sides{Plan: p, Target: s}
				}
				for state := c.Records.Latest().State; needed(state) && p.Matches(state); state = c.Records.Latest().State {
					duty(ctx, schedule.Situation{State: state, Sides: sides, Direction: sides.Direction(state.Live)})
					if err := retry.Sleep(ctx, interval); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
}

// Close closes the sides.
func (c *Connections) Close() {
	_ = c.lock.Acquire(context.Background()) // That context never ends.
	defer c.lock.Release()
	if c.sides != nil {
		c.sides.Close()
		c.sides = nil
	}
}
