package duty

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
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
	// sides changes only under the lock.
	sides atomic.Pointer[plan.Sides]
	// unopened says that the latest try to open the sides failed.
	unopened atomic.Bool
	failed   atomic.Pointer[failedOpen]
}

// failedOpen is a try to open the sides that has had all its time, under a revision of the state.
type failedOpen struct {
	revision int64
	err      error
}

// NewConnections returns connections that must be closed.
func NewConnections(r *records.Records, open side.Opener) *Connections {
	return &Connections{Records: r, reigns: reigns{records: r}, lock: chansync.NewLock(), plain: open}
}

// Open is a side.Opener. Unless the config says otherwise, its side can be prepared only while its migration is under way.
func (c *Connections) Open(ctx context.Context, config side.Config) (side.Side, error) {
	if config.Confirm == nil {
		config.Confirm = c.confirmation(config.Migration)
	}
	if config.Reigns == nil {
		config.Reigns = &c.reigns
	}
	config.StandsBy = func(ctx context.Context) (bool, error) {
		state, err := c.Records.Refresh(ctx)
		return err == nil && state.Migration == config.Migration && state.Live == side.Target, err
	}
	return c.plain(ctx, config)
}

// Confirmation returns the side.Config.Confirm of a migration.
func (t *Term) Confirmation(migration string) func(context.Context) error {
	return t.connections.confirmation(migration)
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
// A caller that has waited for another's try shares its failure, since a dozen tries in turn would take minutes.
func (c *Connections) Situation(ctx context.Context) (schedule.Situation, error) {
	earlier := c.failed.Load()
	if err := c.lock.Acquire(ctx); err != nil {
		return c.latest(), err
	}
	if failed, now := c.failed.Load(), c.latest(); failed != earlier && failed.revision == now.Revision && c.sides.Load() == nil {
		c.lock.Release()
		return now, failed.err
	}
	return c.situationAndRelease(ctx)
}

// latest returns the situation without the sides.
func (c *Connections) latest() schedule.Situation {
	state := c.Records.Latest()
	return schedule.Situation{State: state.State, Revision: state.Revision, Serial: state.Serial}
}

var errUnopened = errors.New("the sides do not both open")

// situationIfOpen is Situation, but fails as soon as any try to open the sides has. To wait in line for its own would take as long as every try ahead.
func (c *Connections) situationIfOpen(ctx context.Context) (schedule.Situation, error) {
	for ctx.Err() == nil && !c.unopened.Load() {
		wait, cancel := context.WithTimeout(ctx, Tick)
		err := c.lock.Acquire(wait)
		if cancel(); err == nil && !c.unopened.Load() {
			return c.situationAndRelease(ctx)
		} else if err == nil {
			c.lock.Release()
		}
	}
	return c.latest(), errUnopened
}

func (c *Connections) situationAndRelease(ctx context.Context) (schedule.Situation, error) {
	defer c.lock.Release()
	for {
		now := c.latest()
		active := underWay(now.State)
		if sides := c.sides.Load(); sides != nil && (!active || !sides.Matches(now.State)) {
			go sides.Close()
			c.sides.Store(nil)
		}
		if !active {
			return now, nil
		}
		if both, open := c.withOpenSides(now); open {
			return both, nil
		}
		if err := c.open(ctx); err != nil {
			return now, err
		}
	}
}

// withOpenSides gives a situation the sides, if they are open for its state. It waits for nothing.
func (c *Connections) withOpenSides(now schedule.Situation) (_ schedule.Situation, open bool) {
	sides := c.sides.Load()
	if open = sides != nil && sides.Matches(now.State); open {
		now.Sides, now.Direction = sides, sides.Direction(now.State.Live)
	}
	return now, open
}

func (c *Connections) open(caller context.Context) error {
	ctx, cancel := context.WithTimeout(caller, openTimeout)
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
	sides, err := p.Open(ctx, c.Open)
	c.sides.Store(sides)
	if c.unopened.Store(err != nil); err != nil && caller.Err() == nil {
		c.failed.Store(&failedOpen{state.Revision, err})
	}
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

// TargetUnopened reports whether it is the target that keeps the sides from opening.
func (t *Term) TargetUnopened() bool {
	failed := t.connections.failed.Load()
	return t.connections.unopened.Load() && failed != nil && errors.Is(failed.err, plan.ErrOpenTarget)
}

// WithSource runs do on a state's sides if they are open, and otherwise on its source alone. It never waits for the target.
func (t *Term) WithSource(ctx context.Context, state *plan.State, do func(*plan.Sides) error) error {
	if sides := t.Board.OpenSides(); sides != nil && sides.Matches(state) {
		return do(sides)
	}
	opening, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	p, err := t.Plan(opening)
	if err != nil {
		return err
	} else if !p.Matches(state) {
		return migration.ErrOvertaken
	}
	source, err := t.Open(opening, p.Config(side.Source))
	if err != nil {
		return fmt.Errorf("open the source: %w", err)
	}
	defer source.Close()
	return do(p.With(source, side.Side{}))
}

// Close closes the sides.
func (c *Connections) Close() {
	_ = c.lock.Acquire(context.Background()) // That context never ends.
	defer c.lock.Release()
	if sides := c.sides.Swap(nil); sides != nil {
		sides.Close()
	}
}
