// Package steward is what every control node does, whether it leads or not: it
// keeps both sides open, and sees each switch through to its end.
package steward

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/chansync"
	"github.com/tidemark/tidemark/internal/control/records"
	"github.com/tidemark/tidemark/internal/control/schedule"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/side"
)

const openTimeout = 15 * time.Second

// Steward holds one control node's connections to the sides.
type Steward struct {
	Records *records.Records
	Open    side.Opener

	lock  chansync.Lock
	sides *plan.Sides
}

// New returns a steward, which must be closed.
func New(r *records.Records, open side.Opener) *Steward {
	return &Steward{Records: r, lock: chansync.NewLock(), Open: func(ctx context.Context, config side.Config) (side.Side, error) {
		config.Confirm = func(ctx context.Context) error {
			state, err := r.Refresh(ctx)
			if err == nil && (state.Migration != config.Migration || !underWay(state.State)) {
				err = errors.New("the migration has ended")
			}
			return err
		}
		return open(ctx, config)
	}}
}

func underWay(state *plan.State) bool {
	return state.Stage == plan.Starting || state.Stage == plan.Running
}

// Situation returns the latest state that this node has seen, with the sides
// open if the migration is starting or running. An error comes with the state too.
func (s *Steward) Situation(ctx context.Context) (schedule.Situation, error) {
	if err := s.lock.Acquire(ctx); err != nil {
		state := s.Records.Latest()
		return schedule.Situation{State: state.State, Revision: state.Revision}, err
	}
	defer s.lock.Release()
	for {
		state := s.Records.Latest()
		now := schedule.Situation{State: state.State, Revision: state.Revision}
		active := underWay(state.State)
		if s.sides != nil && (!active || !s.sides.Matches(state.State)) {
			go s.sides.Close()
			s.sides = nil
		}
		if !active {
			return now, nil
		}
		if s.sides != nil {
			now.Sides, now.Direction = s.sides, s.sides.Direction(state.Live)
			return now, nil
		}
		if err := s.open(ctx); err != nil {
			return now, err
		}
	}
}

func (s *Steward) open(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	p, err := s.Records.Plan(ctx)
	if err != nil {
		return err
	}
	state, err := s.Records.Refresh(ctx)
	if err != nil {
		return err
	}
	if !p.Matches(state.State) {
		return errors.New("the plan changed while it was being read")
	}
	s.sides, err = p.Open(ctx, s.Open)
	return err
}

// Close closes the sides.
func (s *Steward) Close() {
	_ = s.lock.Acquire(context.Background()) // That context never ends.
	defer s.lock.Release()
	if s.sides != nil {
		s.sides.Close()
		s.sides = nil
	}
}
