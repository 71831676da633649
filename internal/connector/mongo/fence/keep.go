package fence

import (
	"context"
	"errors"
	"github.com/tidemark/tidemark/internal/base/knob"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Access returns the users' side of a state's fence.
func (s *Keeper) Access(st *store.State) access.Users {
	return s.accessBy(st, func(ctx context.Context) (*store.View, error) { return s.View(ctx) })
}

// accessBy is access with the read that confirms the fence.
func (s *Keeper) accessBy(st *store.State, look func(context.Context) (*store.View, error)) access.Users {
	if s.Config.GatewayFence {
		return access.GatewayOnly{}
	}
	opened := st.Step == side.Live && st.Granted
	return access.Fence{
		DB: s.DB, Routers: s.Routers, Added: s.Added, Aliases: st.Routers, Config: s.Config, Attempt: uint64(st.Attempt), Opened: opened, Lending: opened && !s.readied(st),
		Collections: slices.AppendSeq(slices.Concat(st.Collections, s.Config.Declared, shape.ClaimsOf(s.shaper.Claimed()...)), maps.Keys(s.Tables)), Stale: access.Openings{Last: lastClosed(st), Beyond: st.Access},
		Recorded: st.Users, Doubt: access.Doubt, OwnSessions: s.Sessions.IDs(),
		Record: func(ctx context.Context, users []access.User) error {
			_, err := s.ChangeState(ctx, func(now *store.State) error {
				now.Users = users
				return now.In(s.Config.Migration)
			})
			return err
		},
		Lent: st.Lent, Opening: st.Step == side.Live && !opened,
		ConfirmLoan: func(ctx context.Context) error {
			_, err := s.ChangeState(ctx, func(now *store.State) error {
				now.Lent = true
				return now.At(s.Config.Migration, st.Fence())
			})
			return err
		},
		Confirm: func(ctx context.Context) error {
			v, err := look(ctx)
			if err == nil {
				err = v.In(s.Config.Migration)
			}
			switch {
			case err != nil:
				return err
			case v.Fence() != st.Fence():
				return &side.FencedError{Fence: v.Fence()}
			case !slices.Equal(v.Collections, st.Collections):
				return errors.New("a table has just joined or left the migration")
			}
			return nil
		},
	}
}

// keep brings under the fence the users and roles that are new, and mends the write block.
func (s *Keeper) keep(ctx context.Context) error {
	if s.Config.Migration == "" {
		return s.keepAfterEnd(ctx)
	}
	if s.Config.Aborted {
		return s.Keeping(ctx, s.shelveRestored, s.KeepBlock)
	}
	if s.Config.Finished { // A block could refuse a restore that is still under way.
		return s.Keeping(ctx, s.KeepUsers)
	}
	return s.Keeping(call.SharingListing(ctx), s.keepHush, s.KeepUsers, s.keepRouters, s.KeepBlock, s.keepBypass)
}

// Keeping does some duties while the migration is under way.
func (s *Keeper) Keeping(ctx context.Context, duties ...func(context.Context, *store.State) error) error {
	defer knob.Span("mongo/fence.Keeping")()
	v, err := s.ReadView(ctx)
	if err == nil && len(v.Left) > 0 {
		if err = s.ShelveLeft(ctx); err == nil {
			v, err = s.ReadView(ctx)
		}
	}
	if err != nil || !v.Prepared || v.In(s.Config.Migration) != nil {
		return err
	}
	if s.Sharded() && v.Block.Sent > v.Block.Answered { // Its sender may be gone, and the duties' own writes would wait behind it.
		defer store.Meanwhile(ctx, lockTime, s.clearWay)()
	}
	for _, duty := range duties {
		err = errors.Join(err, duty(ctx, &v.State))
	}
	return err
}

// KeepUsers is FenceUsers, and then makes the routers and open sessions feel any change.
func (s *Keeper) KeepUsers(ctx context.Context, st *store.State) error {
	defer knob.Span("mongo/fence.KeepUsers")()
	if st.Block.Hushed() { // It would give back the rights that have just been taken.
		return nil
	}
	changed, err := s.FenceUsers(ctx, st)
	if changed {
		s.Added.With(s.Routers).Reopen(ctx)
		if st.Access < access.Write {
			err = errors.Join(err, s.Access(st).Expel(ctx))
		}
	}
	if _, moved := errors.AsType[*side.FencedError](err); moved {
		return nil // the next call sees the new fence
	}
	return err
}

// keepRouters tells those that missed the opening, since the process that made it may be gone.
func (s *Keeper) keepRouters(ctx context.Context, st *store.State) error {
	if st.Step != side.Live || !st.Granted {
		return nil
	}
	if s.toldAdded.Swap(st.Attempt) != st.Attempt { // That process may not have known of them.
		go s.Added.Reopen(ctx, s.Routers, access.Logins(st.Users)...)
	}
	if len(st.Untold) == 0 {
		return nil
	}
	untold := s.Added.With(s.Routers).Tell(ctx, st.Untold, access.Logins(st.Users)...)
	if len(untold) == len(st.Untold) {
		return nil
	}
	_, err := s.ChangeState(ctx, func(now *store.State) error {
		now.Untold = untold
		return now.At(s.Config.Migration, st.Fence())
	})
	return err
}

// FenceUsers gives the users the roles that the state allows them.
func (s *Keeper) FenceUsers(ctx context.Context, st *store.State) (changed bool, err error) {
	changed, err = s.Access(st).Keep(ctx)
	if fenced, ok := errors.AsType[*side.FencedError](err); !changed && !errors.Is(err, side.ErrNotPrepared) && (!ok || fenced.Fence.Step != side.Retired) {
		return false, err
	}
	// A call that was overtaken by Retire has just made roles, or locked users out.
	v, failure := s.View(ctx)
	if failure == nil && (v.Revision == 0 || v.Ended && len(shape.Unshelved(&v.State)) == 0) {
		return changed, errors.Join(side.ErrNotPrepared, s.Access(st).Release(ctx))
	}
	return changed, errors.Join(err, failure)
}

// EndAbandoned ends the transactions of Tidemark's processes that have died or paused.
func (s *Keeper) EndAbandoned(ctx context.Context) error {
	return s.Sessions.Evict(ctx, store.AbandonedAfter)
}
