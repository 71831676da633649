package fence

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file completes what an abort began: this release's, or that of an earlier one, which left its copies in place behind the roles.

// keepAfterEnd looks after a database whose migration has ended. It lifts a block that has come late,
// as one does that a frozen router has held.
func (s *Keeper) keepAfterEnd(ctx context.Context) error {
	v, err := s.ReadView(ctx)
	if err != nil || v.Revision > 0 && !v.Ended {
		return err
	}
	if v.Block.Ours() {
		err = s.keepLifted(ctx, &v.State)
	}
	return errors.Join(err, s.CompleteAbort(ctx, &v.State))
}

// Lingers reports whether users may still hold stand-ins for the sake of an aborted copy.
func Lingers(st *store.State) bool {
	return st.Ended && len(st.Users) > 0 && (st.Shelved || len(st.Closed()) > 0)
}

// CompleteAbort shelves the copies that an ended migration has left, and then gives the users their own roles back.
func (s *Keeper) CompleteAbort(ctx context.Context, st *store.State) (err error) {
	if !st.Ended || len(shape.Unshelved(st)) == 0 && !Lingers(st) {
		return nil
	}
	note := func(change func(*store.State)) (*store.State, error) {
		return s.ChangeState(ctx, func(now *store.State) error {
			if now.Migration != st.Migration {
				return store.ErrOtherMigration
			}
			change(now)
			return nil
		})
	}
	if err := s.shaper.Shelve(ctx, st); err != nil {
		return err
	}
	if st, err = note(func(now *store.State) { now.Shelved, now.Left = true, nil }); err != nil || s.Config.GatewayFence {
		return err
	}
	if err := s.Access(st).Release(ctx); err != nil {
		return err
	}
	_, err = note(func(now *store.State) { now.Users = nil })
	return err
}

// ShelveLeft shelves the copies beside which an earlier release began this migration. It comes before
// any change of roles, since an opening reaches every collection.
func (s *Keeper) ShelveLeft(ctx context.Context) error {
	v, err := s.ReadScope(ctx, store.Scope{})
	if err != nil || len(v.Left) == 0 || v.In(s.Config.Migration) != nil {
		return err
	}
	if err := s.shaper.Shelve(ctx, &v.State); err != nil {
		return err
	}
	_, err = s.ChangeState(ctx, func(st *store.State) error {
		// A Reshape may have taken one for a table that has left, before it was found.
		shelved := func(name string) bool { return slices.Contains(v.Left, name) && slices.Contains(st.Left, name) }
		st.Collections, st.Departed = slices.DeleteFunc(st.Collections, shelved), slices.DeleteFunc(st.Departed, shelved)
		st.Left = slices.DeleteFunc(slices.Clone(st.Left), shelved)
		return st.In(s.Config.Migration)
	})
	return err
}

// shelveRestored shelves the copies of an aborted migration that a restore has brought back.
// It leaves the fence, which shows the restore.
func (s *Keeper) shelveRestored(ctx context.Context, st *store.State) error {
	if !st.Shelving {
		catalog, err := s.shaper.Catalog(ctx)
		if err != nil {
			return err
		}
		if _, err := s.ChangeState(ctx, func(now *store.State) error {
			s.shaper.NoteCopies(now, catalog)
			return now.StandingBy(s.Config.Migration)
		}); err != nil {
			return err
		}
	}
	return s.shaper.Shelve(ctx, st)
}

// LingeringProblem refuses to take over a fence through roles with one that could neither open nor lift it.
func (s *Keeper) LingeringProblem(st *store.State) []side.Problem {
	if !s.Config.GatewayFence || !Lingers(st) {
		return nil
	}
	return []side.Problem{{
		Text: "an earlier migration's fence still holds the users' roles, and with `fence: gateway` nothing would ever give them back",
		Fix:  "remove `fence: gateway`; or drop the collections that an abort left, and lift that fence by hand as docs/mongodb.md shows",
	}}
}
