package mongo

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/guard"
	"github.com/tidemark/tidemark/internal/connector/mongo/session"
	"github.com/tidemark/tidemark/internal/core/side"
)

// barrier returns once no transaction that read the state or a gate before the
// call can commit any more.
func (d *database) barrier(ctx context.Context, patience time.Duration) error {
	return d.unblocked(ctx, patience, func() error { return d.guards.Barrier(ctx, d.atomically) })
}

func (d *database) atomically(ctx context.Context, work func(context.Context) error) error {
	_, err := d.sessions.Transact(ctx, forMigration, work)
	return err
}

// ticketed is a transaction that reads the state at home, and has no cursor for a guard.
type ticketed struct {
	purpose session.Purpose
	// shard, if set, is where it writes, and so takes its ticket. Its purpose must give it one snapshot of every shard.
	shard *int
	// scope is what admit needs.
	scope scope
	// admit refuses the transaction, or lets work run.
	admit func(*view) error
	work  func(context.Context) error
}

// withTicket runs the transaction, unless the plan has been revised.
func (s *Side) withTicket(ctx context.Context, t ticketed) (commit uint64, err error) {
	t.admit = s.admitPlanned(t.admit)
	err = s.underPlan(ctx, func() error {
		commit, err = s.runTicketed(ctx, t)
		return err
	})
	return commit, err
}

// runTicketed commits a refusal too, which proves that the refusal did not come from a deposed primary.
func (s *Side) runTicketed(ctx context.Context, t ticketed) (uint64, error) {
	var refusal error
	commit, err := s.transact(ctx, t.purpose, func(ctx context.Context, _ int) error {
		v, err := s.readScope(ctx, t.scope)
		if err != nil {
			return err
		}
		if refusal = t.admit(v); refusal != nil {
			return nil
		}
		if v.Revision > 0 {
			ticket := s.guards.HomeTicket(v.Migration)
			if t.shard != nil && v.Migration == s.config.Migration && v.Prepared {
				ticket = s.guards.Ticket(*t.shard)
			}
			held, err := ticket.Touch(ctx, guard.InSnapshot)
			if err != nil {
				return err
			}
			if !held && (t.purpose == forMigration || !v.Ended) {
				return side.ErrNotPrepared
			}
		}
		return t.work(ctx)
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

// guarded is a transaction of replay or of the copy, which may stay on one shard.
type guarded struct {
	// atHome says that a guard is at home, so that the view costs no further shard.
	atHome bool
	scope  scope
	admit  func(*view) error
	// work must write a guard, under the view's stamp, before anything else.
	work func(ctx context.Context, v *view) error
	// refused is the error if the guard refuses a view that is up to date.
	refused error
}

// run runs the transaction, unless the plan has been revised.
func (s *Side) run(ctx context.Context, t guarded) error {
	t.admit = s.admitPlanned(t.admit)
	return s.underPlan(ctx, func() error { return s.runGuarded(ctx, t) })
}

// runGuarded acts, away from home, on the latest view that the process has, and reads another only when that or the guard refuses.
func (s *Side) runGuarded(ctx context.Context, t guarded) error {
	v, fresh := s.known.Load(), false
	if t.atHome {
		v = nil
	}
	for {
		var err error
		if v != nil {
			err = t.admit(v)
		}
		if err != nil && fresh {
			return err
		}
		used := v
		if err == nil && (v != nil || t.atHome) {
			if used, err = s.runUnder(ctx, t, v); !errors.Is(err, errGuardRefuses) {
				return err
			}
		}
		latest, readErr := s.refresh(ctx)
		if readErr != nil {
			return readErr
		}
		if errors.Is(err, errGuardRefuses) && used != nil && latest.stamp == used.stamp && t.admit(latest) == nil {
			return t.refused
		}
		v, fresh = latest, true
	}
}

// runUnder returns the view that the transaction acted on, unless that view refused it.
func (s *Side) runUnder(ctx context.Context, t guarded, known *view) (v *view, err error) {
	_, err = s.transact(ctx, forMigration, func(ctx context.Context, _ int) (err error) {
		if v = known; t.atHome {
			if v, err = s.readScope(ctx, t.scope); err != nil {
				return err
			}
			if t.admit(v) != nil {
				v = nil
				return errGuardRefuses
			}
		}
		return t.work(v.bypassing(ctx), v)
	})
	return v, err
}

// refresh reads the present, with every table's gate, and keeps it for later transactions.
func (s *Side) refresh(ctx context.Context) (*view, error) {
	v, err := s.viewOf(ctx, scope{tables: s.config.Tables})
	if err == nil {
		s.known.Store(v)
	}
	return v, err
}

// held turns a guard's answer into an error.
func held(ok bool, err error) error {
	if err == nil && !ok {
		return errGuardRefuses
	}
	return err
}

// Cursors returns every stored cursor.
func (s *Side) Cursors(ctx context.Context, _ int) (cursors side.Cursors, err error) {
	var v *view
	_, err = s.transact(ctx, forMigration, func(ctx context.Context, _ int) error {
		if v, err = s.readScope(ctx, scope{}); err == nil {
			cursors, err = s.guards.Cursors(ctx)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return cursors, v.knows(s.config.Migration)
}

// SetCursors stores the cursors that start a lane or a later generation.
func (s *Side) SetCursors(ctx context.Context, _ int, cursors side.Cursors) error {
	var seen guard.Stamp
	_, err := s.withTicket(ctx, ticketed{
		admit: func(v *view) error {
			seen = v.stamp
			return v.in(s.config.Migration)
		},
		work: func(ctx context.Context) error { return s.guards.SetCursors(ctx, seen, cursors) },
	})
	return err
}
