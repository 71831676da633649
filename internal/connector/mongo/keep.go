package mongo

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/side"
)

var (
	_ side.Keeper  = (*Side)(nil)
	_ side.Readier = (*Side)(nil)
)

// access returns the users' side of a state's fence.
func (f *fence) access(st *state) access.Users {
	return f.accessBy(st, func(ctx context.Context) (*view, error) { return f.view(ctx) })
}

// accessBy is access with the read that confirms the fence.
func (f *fence) accessBy(st *state, look func(context.Context) (*view, error)) access.Users {
	if f.config.GatewayFence {
		return access.GatewayOnly{}
	}
	opened := st.Step == side.Live && st.Granted
	return access.Fence{
		DB: f.db, Routers: f.routers, Added: f.added, Aliases: st.Routers, Config: f.config, Attempt: uint64(st.Attempt), Opened: opened, Lending: opened && !f.readied(st),
		Collections: slices.AppendSeq(slices.Concat(st.Collections, claimsOf(f.claimed()...)), maps.Keys(f.tables)), Stale: access.Openings{Last: st.lastClosed(), Beyond: st.Access},
		Recorded: st.Users, Doubt: access.Doubt, OwnSessions: f.sessions.IDs(),
		Record: func(ctx context.Context, users []access.User) error {
			_, err := f.changeState(ctx, func(now *state) error {
				now.Users = users
				return now.in(f.config.Migration)
			})
			return err
		},
		Lent: st.Lent,
		ConfirmLoan: func(ctx context.Context) error {
			_, err := f.changeState(ctx, func(now *state) error {
				now.Lent = true
				return now.at(f.config.Migration, st.fence())
			})
			return err
		},
		Confirm: func(ctx context.Context) error {
			v, err := look(ctx)
			if err == nil {
				err = v.in(f.config.Migration)
			}
			switch {
			case err != nil:
				return err
			case v.fence() != st.fence():
				return &side.FencedError{Fence: v.fence()}
			case !slices.Equal(v.Collections, st.Collections):
				return errors.New("a table has just joined or left the migration")
			}
			return nil
		},
	}
}

// keep brings under the fence the users and roles that are new, and mends the write block and the shutters.
func (f *fence) keep(ctx context.Context) error {
	if f.config.Migration == "" {
		return f.keepAfterEnd(ctx)
	}
	if f.config.Aborted {
		return f.keeping(ctx, f.shelveRestored, f.keepBlock)
	}
	if f.config.Finished { // A block or a shutter could refuse a restore that is still under way.
		return f.keeping(ctx, f.keepUsers)
	}
	return f.keeping(call.SharingListing(ctx), f.keepUsers, f.keepRouters, f.keepBlock, f.keepShutters)
}

// keeping does some duties while the migration is under way.
func (f *fence) keeping(ctx context.Context, duties ...func(context.Context, *state) error) error {
	v, err := f.readView(ctx)
	if err == nil && len(v.Left) > 0 {
		if err = f.shelveLeft(ctx); err == nil {
			v, err = f.readView(ctx)
		}
	}
	if err != nil || !v.Prepared || v.in(f.config.Migration) != nil {
		return err
	}
	for _, duty := range duties {
		err = errors.Join(err, duty(ctx, &v.state))
	}
	return err
}

func (f *fence) keepUsers(ctx context.Context, st *state) error {
	changed, err := f.fenceUsers(ctx, st)
	if changed {
		f.added.With(f.routers).Reopen(ctx)
		if st.Access < access.Write {
			err = errors.Join(err, f.access(st).Expel(ctx))
		}
	}
	if _, moved := errors.AsType[*side.FencedError](err); moved {
		return nil // the next call sees the new fence
	}
	return err
}

// keepRouters tells those that missed the opening, since the process that made it may be gone.
func (f *fence) keepRouters(ctx context.Context, st *state) error {
	if st.Step != side.Live || !st.Granted {
		return nil
	}
	if f.toldAdded.Swap(st.Attempt) != st.Attempt { // That process may not have known of them.
		go f.added.Reopen(ctx, f.routers, access.Logins(st.Users)...)
	}
	if len(st.Untold) == 0 {
		return nil
	}
	untold := f.added.With(f.routers).Tell(ctx, st.Untold, access.Logins(st.Users)...)
	if len(untold) == len(st.Untold) {
		return nil
	}
	_, err := f.changeState(ctx, func(now *state) error {
		now.Untold = untold
		return now.at(f.config.Migration, st.fence())
	})
	return err
}

func (f *fence) fenceUsers(ctx context.Context, st *state) (changed bool, err error) {
	changed, err = f.access(st).Keep(ctx)
	if fenced, ok := errors.AsType[*side.FencedError](err); !changed && !errors.Is(err, side.ErrNotPrepared) && (!ok || fenced.Fence.Step != side.Retired) {
		return false, err
	}
	// A call that was overtaken by Retire has just made roles, or locked users out.
	v, failure := f.view(ctx)
	if failure == nil && (v.Revision == 0 || v.Ended && len(v.unshelved()) == 0) {
		return changed, errors.Join(side.ErrNotPrepared, f.access(st).Release(ctx))
	}
	return changed, errors.Join(err, failure)
}

// EndAbandoned ends the transactions of Tidemark's processes that have died or paused.
func (s *Side) EndAbandoned(ctx context.Context) error { return s.sessions.Evict(ctx, abandonedAfter) }
