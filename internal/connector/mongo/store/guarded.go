package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/guard"
	"github.com/tidemark/tidemark/internal/connector/mongo/session"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Barrier returns once no transaction that read the state or a gate before the
// call can commit any more.
func (s *Store) Barrier(ctx context.Context, patience time.Duration) error {
	return s.Unblocked(ctx, patience, func() error { return s.Guards.Barrier(ctx, s.atomically) })
}

func (s *Store) atomically(ctx context.Context, work func(context.Context) error) error {
	_, err := s.Sessions.Transact(ctx, ForMigration, work)
	return err
}

// Ticketed is a transaction that reads the state at home, and has no cursor for a guard.
type Ticketed struct {
	Purpose session.Purpose
	// Shard, if set, is where it writes, and so takes its ticket. Its purpose must give it one snapshot of every shard.
	Shard *int
	// Scope is what admit needs.
	Scope Scope
	// Admit refuses the transaction, or lets work run.
	Admit func(*View) error
	Work  func(context.Context) error
}

// WithTicket runs the transaction, unless the plan has been revised.
func (s *Store) WithTicket(ctx context.Context, t Ticketed) (commit uint64, err error) {
	t.Admit = s.AdmitPlanned(t.Admit)
	err = s.UnderPlan(ctx, func() error {
		commit, err = s.runTicketed(ctx, t)
		return err
	})
	return commit, err
}

// runTicketed commits a refusal too, which proves that the refusal did not come from a deposed primary.
func (s *Store) runTicketed(ctx context.Context, t Ticketed) (uint64, error) {
	var refusal error
	commit, err := s.Transact(ctx, t.Purpose, func(ctx context.Context, _ int) error {
		v, err := s.ReadScope(ctx, t.Scope)
		if err != nil {
			return err
		}
		if refusal = t.Admit(v); refusal != nil {
			return nil
		}
		if v.Revision > 0 {
			ticket := s.Guards.HomeTicket(v.Migration)
			if t.Shard != nil && v.Migration == s.Config.Migration && v.Prepared {
				ticket = s.Guards.Ticket(*t.Shard)
			}
			held, err := ticket.Touch(ctx, guard.InSnapshot)
			if err != nil {
				return err
			}
			if !held && (t.Purpose == ForMigration || !v.Ended) {
				return side.ErrNotPrepared
			}
		}
		return t.Work(ctx)
	})
	if refusal != nil && err != nil {
		return 0, fmt.Errorf("confirm a refusal: %s", err.Error())
	} else if refusal != nil {
		return 0, refusal
	}
	return commit, err
}

// errGuardRefuses says that a guard is missing, has moved, or has seen a later barrier than the view.
var errGuardRefuses = errors.New("a guard refuses the transaction")

// Guarded is a transaction of replay or of the copy, which may stay on one shard.
type Guarded struct {
	// AtHome says that a guard is at home, so that the view costs no further shard.
	AtHome bool
	Scope  Scope
	Admit  func(*View) error
	// Work must write a guard, under the view's stamp, before anything else.
	Work func(ctx context.Context, v *View) error
	// Refused is the error if the guard refuses a view that is up to date.
	Refused error
}

// Run runs the transaction, unless the plan has been revised.
func (s *Store) Run(ctx context.Context, t Guarded) error {
	t.Admit = s.AdmitPlanned(t.Admit)
	return s.UnderPlan(ctx, func() error { return s.runGuarded(ctx, t) })
}

// runGuarded acts, away from home, on the latest view that the process has, and reads another only when that or the guard refuses.
func (s *Store) runGuarded(ctx context.Context, t Guarded) error {
	v, fresh := s.known.Load(), false
	if t.AtHome {
		v = nil
	}
	for {
		var err error
		if v != nil {
			err = t.Admit(v)
		}
		if err != nil && fresh {
			return err
		}
		used := v
		if err == nil && (v != nil || t.AtHome) {
			if used, err = s.runUnder(ctx, t, v); !errors.Is(err, errGuardRefuses) {
				return err
			}
		}
		latest, readErr := s.refresh(ctx)
		if readErr != nil {
			return readErr
		}
		if errors.Is(err, errGuardRefuses) && used != nil && latest.Stamp == used.Stamp && t.Admit(latest) == nil {
			return t.Refused
		}
		v, fresh = latest, true
	}
}

// runUnder returns the view that the transaction acted on, unless that view refused it.
func (s *Store) runUnder(ctx context.Context, t Guarded, known *View) (v *View, err error) {
	_, err = s.Transact(ctx, ForMigration, func(ctx context.Context, _ int) (err error) {
		if v = known; t.AtHome {
			if v, err = s.ReadScope(ctx, t.Scope); err != nil {
				return err
			}
			if t.Admit(v) != nil {
				v = nil
				return errGuardRefuses
			}
		}
		return t.Work(v.Bypassing(ctx), v)
	})
	return v, err
}

// refresh reads the present, with every table's gate, and keeps it for later transactions.
func (s *Store) refresh(ctx context.Context) (*View, error) {
	v, err := s.ViewOf(ctx, Scope{Tables: s.Config.Tables})
	if err == nil {
		s.known.Store(v)
	}
	return v, err
}

// Held turns a guard's answer into an error.
func Held(ok bool, err error) error {
	if err == nil && !ok {
		return errGuardRefuses
	}
	return err
}

// Cursors returns every stored cursor.
func (s *Store) Cursors(ctx context.Context, _ int) (cursors side.Cursors, err error) {
	var v *View
	_, err = s.Transact(ctx, ForMigration, func(ctx context.Context, _ int) error {
		if v, err = s.ReadScope(ctx, Scope{}); err == nil {
			cursors, err = s.Guards.Cursors(ctx)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return cursors, v.Knows(s.Config.Migration)
}

// SetCursors stores the cursors that start a lane or a later generation.
func (s *Store) SetCursors(ctx context.Context, _ int, cursors side.Cursors) error {
	var seen guard.Stamp
	_, err := s.WithTicket(ctx, Ticketed{
		Admit: func(v *View) error {
			seen = v.Stamp
			return v.In(s.Config.Migration)
		},
		Work: func(ctx context.Context) error { return s.Guards.SetCursors(ctx, seen, cursors) },
	})
	return err
}
