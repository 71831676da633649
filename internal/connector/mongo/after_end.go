package mongo

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/core/side"
)

// This file completes what an abort began: this release's, or that of an earlier one, which left its copies in place behind the roles.

// keepAfterEnd looks after a database whose migration has ended. It raises a shutter that has come down late,
// as one does that a frozen router has held.
func (s *Side) keepAfterEnd(ctx context.Context) error {
	v, err := s.readView(ctx)
	if err != nil || v.Revision > 0 && !v.Ended {
		return err
	}
	v.Ended = true // also where no state is left
	return errors.Join(s.fitShuttersTo(ctx, &v.state), s.completeAbort(ctx, &v.state))
}

// lingers reports whether users may still hold stand-ins for the sake of an aborted copy.
func (st *state) lingers() bool {
	return st.Ended && len(st.Users) > 0 && (st.Shelved || len(st.closed()) > 0)
}

// completeAbort shelves the copies that an ended migration has left, and then gives the users their own roles back.
func (s *Side) completeAbort(ctx context.Context, st *state) (err error) {
	if !st.Ended || len(st.unshelved()) == 0 && !st.lingers() {
		return nil
	}
	note := func(change func(*state)) (*state, error) {
		return s.changeState(ctx, func(now *state) error {
			if now.Migration != st.Migration {
				return errOtherMigration
			}
			change(now)
			return nil
		})
	}
	if err := s.shelve(ctx, st); err != nil {
		return err
	}
	if st, err = note(func(now *state) { now.Shelved, now.Left, now.Copies = true, nil, nil }); err != nil || s.config.GatewayFence {
		return err
	}
	if err := s.access(st).Release(ctx); err != nil {
		return err
	}
	_, err = note(func(now *state) { now.Users = nil })
	return err
}

// shelveLeft shelves the copies beside which an earlier release began this migration. It comes before
// any change of roles, since an opening reaches every collection.
func (s *Side) shelveLeft(ctx context.Context) error {
	v, err := s.readScope(ctx, scope{})
	if err != nil || len(v.Left) == 0 || v.in(s.config.Migration) != nil {
		return err
	}
	if err := s.shelve(ctx, &v.state); err != nil {
		return err
	}
	_, err = s.changeState(ctx, func(st *state) error {
		// A Reshape may have taken one for a table that has left, before it was found.
		shelved := func(name string) bool { return slices.Contains(v.Left, name) && slices.Contains(st.Left, name) }
		st.Collections, st.Departed = slices.DeleteFunc(st.Collections, shelved), slices.DeleteFunc(st.Departed, shelved)
		st.Left = slices.DeleteFunc(slices.Clone(st.Left), shelved)
		return st.in(s.config.Migration)
	})
	return err
}

// shelveRestored shelves the copies of an aborted migration that a restore has brought back.
// It leaves the fence, which shows the restore.
func (s *Side) shelveRestored(ctx context.Context, st *state) error {
	if !st.Shelving {
		catalog, err := s.catalog(ctx)
		if err != nil {
			return err
		}
		if _, err := s.changeState(ctx, func(now *state) error {
			s.noteCopies(now, catalog)
			return now.standingBy(s.config.Migration)
		}); err != nil {
			return err
		}
	}
	return s.shelve(ctx, st)
}

// lingeringProblem refuses to take over a fence through roles with one that could neither open nor lift it.
func (s *Side) lingeringProblem(st *state) []side.Problem {
	if !s.config.GatewayFence || !st.lingers() {
		return nil
	}
	return []side.Problem{{
		Text: "an earlier migration's fence still holds the users' roles, and with `fence: gateway` nothing would ever give them back",
		Fix:  "remove `fence: gateway`; or drop the collections that an abort left, and lift that fence by hand as docs/mongodb.md shows",
	}}
}
