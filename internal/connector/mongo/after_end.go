package mongo

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/core/side"
)

// This file completes what an abort began: this release's, or that of an earlier one, which left its copies in place behind the roles.

// keepAfterEnd looks after a database whose migration has ended. It lifts a block or a shutter that has come late,
// as one does that a frozen router has held.
func (f *fence) keepAfterEnd(ctx context.Context) error {
	v, err := f.readView(ctx)
	if err != nil || v.Revision > 0 && !v.Ended {
		return err
	}
	if v.Block.ours() {
		err = f.keepLifted(ctx, &v.state)
	}
	v.Ended = true // also where no state is left
	return errors.Join(err, f.fitShuttersTo(ctx, &v.state), f.completeAbort(ctx, &v.state))
}

// lingers reports whether users may still hold stand-ins for the sake of an aborted copy.
func (st *state) lingers() bool {
	return st.Ended && len(st.Users) > 0 && (st.Shelved || len(st.closed()) > 0)
}

// completeAbort shelves the copies that an ended migration has left, and then gives the users their own roles back.
func (f *fence) completeAbort(ctx context.Context, st *state) (err error) {
	if !st.Ended || len(st.unshelved()) == 0 && !st.lingers() {
		return nil
	}
	note := func(change func(*state)) (*state, error) {
		return f.changeState(ctx, func(now *state) error {
			if now.Migration != st.Migration {
				return errOtherMigration
			}
			change(now)
			return nil
		})
	}
	if err := f.shelve(ctx, st); err != nil {
		return err
	}
	if st, err = note(func(now *state) { now.Shelved, now.Left, now.Copies = true, nil, nil }); err != nil || f.config.GatewayFence {
		return err
	}
	if err := f.access(st).Release(ctx); err != nil {
		return err
	}
	_, err = note(func(now *state) { now.Users = nil })
	return err
}

// shelveLeft shelves the copies beside which an earlier release began this migration. It comes before
// any change of roles, since an opening reaches every collection.
func (f *fence) shelveLeft(ctx context.Context) error {
	v, err := f.readScope(ctx, scope{})
	if err != nil || len(v.Left) == 0 || v.in(f.config.Migration) != nil {
		return err
	}
	if err := f.shelve(ctx, &v.state); err != nil {
		return err
	}
	_, err = f.changeState(ctx, func(st *state) error {
		// A Reshape may have taken one for a table that has left, before it was found.
		shelved := func(name string) bool { return slices.Contains(v.Left, name) && slices.Contains(st.Left, name) }
		st.Collections, st.Departed = slices.DeleteFunc(st.Collections, shelved), slices.DeleteFunc(st.Departed, shelved)
		st.Left = slices.DeleteFunc(slices.Clone(st.Left), shelved)
		return st.in(f.config.Migration)
	})
	return err
}

// shelveRestored shelves the copies of an aborted migration that a restore has brought back.
// It leaves the fence, which shows the restore.
func (f *fence) shelveRestored(ctx context.Context, st *state) error {
	if !st.Shelving {
		catalog, err := f.catalog(ctx)
		if err != nil {
			return err
		}
		if _, err := f.changeState(ctx, func(now *state) error {
			f.noteCopies(now, catalog)
			return now.standingBy(f.config.Migration)
		}); err != nil {
			return err
		}
	}
	return f.shelve(ctx, st)
}

// lingeringProblem refuses to take over a fence through roles with one that could neither open nor lift it.
func (f *fence) lingeringProblem(st *state) []side.Problem {
	if !f.config.GatewayFence || !st.lingers() {
		return nil
	}
	return []side.Problem{{
		Text: "an earlier migration's fence still holds the users' roles, and with `fence: gateway` nothing would ever give them back",
		Fix:  "remove `fence: gateway`; or drop the collections that an abort left, and lift that fence by hand as docs/mongodb.md shows",
	}}
}
