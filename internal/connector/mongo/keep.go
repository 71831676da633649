package mongo

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/core/side"
)

var (
	_ side.Keeper  = (*Side)(nil)
	_ side.Readier = (*Side)(nil)
	_ side.Evicter = (*Side)(nil)
)

// access returns the users' side of a state's fence.
func (s *Side) access(st *state) access.Users {
	return s.accessBy(st, func(ctx context.Context) (*view, error) { return s.view(ctx) })
}

// accessBy is access with the read that confirms the fence.
func (s *Side) accessBy(st *state, look func(context.Context) (*view, error)) access.Users {
	if s.config.GatewayFence {
		return access.GatewayOnly{}
	}
	opened := st.Step == side.Live && st.Granted
	return access.Fence{
		DB: s.db, Routers: s.routers, Added: s.added, Config: s.config, Attempt: uint64(st.Attempt), Opened: opened, Lending: opened && !s.readied(st),
		Collections: slices.AppendSeq(slices.Clone(st.Collections), maps.Keys(s.tables)), Stale: access.Openings{Last: st.lastClosed(), Beyond: st.Access},
		Recorded: st.Users, Doubt: access.Doubt, OwnSessions: s.sessions.IDs(),
		Record: func(ctx context.Context, users []access.User) error {
			_, err := s.changeState(ctx, func(now *state) error {
				now.Users = users
				return now.in(s.config.Migration)
			})
			return err
		},
		Lent: st.Lent,
		ConfirmLoan: func(ctx context.Context) error {
			_, err := s.changeState(ctx, func(now *state) error {
				now.Lent = true
				return now.at(s.config.Migration, st.fence())
			})
			return err
		},
		Confirm: func(ctx context.Context) error {
			v, err := look(ctx)
			if err == nil {
				err = v.in(s.config.Migration)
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

// KeepFence brings under the fence the users and roles that are new, and mends the write block and the shutters.
func (s *Side) KeepFence(ctx context.Context) error {
	if s.config.Migration == "" {
		return errors.Join(s.keepLiftedAfterEnd(ctx), s.keepAfterEnd(ctx))
	}
	if s.config.Aborted {
		return s.keeping(ctx, s.shelveRestored, s.keepBlock)
	}
	if s.config.Finished { // A block or a shutter could refuse a restore that is still under way.
		return s.keeping(ctx, s.keepUsers)
	}
	return s.keeping(ctx, s.keepUsers, s.keepRouters, s.keepBlock, s.keepShutters)
}

// keeping does some duties while the migration is under way.
func (s *Side) keeping(ctx context.Context, duties ...func(context.Context, *state) error) error {
	v, err := s.readView(ctx)
	if err == nil && len(v.Left) > 0 {
		if err = s.shelveLeft(ctx); err == nil {
			v, err = s.readView(ctx)
		}
	}
	if err != nil || !v.Prepared || v.in(s.config.Migration) != nil {
		return err
	}
	for _, duty := range duties {
		err = errors.Join(err, duty(ctx, &v.state))
	}
	return err
}

func (s *Side) keepUsers(ctx context.Context, st *state) error {
	changed, err := s.fenceUsers(ctx, st)
	if changed {
		s.added.With(s.routers).Reopen(ctx)
		if st.Access < access.Write {
			err = errors.Join(err, s.access(st).Expel(ctx))
		}
	}
	if _, moved := errors.AsType[*side.FencedError](err); moved {
		return nil // the next call sees the new fence
	}
	return err
}

// keepRouters tells those that missed the opening, since the process that made it may be gone.
func (s *Side) keepRouters(ctx context.Context, st *state) error {
	if st.Step != side.Live || !st.Granted {
		return nil
	}
	if s.toldAdded.Swap(st.Attempt) != st.Attempt { // That process may not have known of them.
		go s.added.Reopen(ctx, s.routers, access.Logins(st.Users)...)
	}
	if len(st.Untold) == 0 {
		return nil
	}
	untold := s.added.With(s.routers).Tell(ctx, st.Untold, access.Logins(st.Users)...)
	if len(untold) == len(st.Untold) {
		return nil
	}
	_, err := s.changeState(ctx, func(now *state) error {
		now.Untold = untold
		return now.at(s.config.Migration, st.fence())
	})
	return err
}

func (s *Side) fenceUsers(ctx context.Context, st *state) (changed bool, err error) {
	changed, err = s.access(st).Keep(ctx)
	if fenced, ok := errors.AsType[*side.FencedError](err); !changed && !errors.Is(err, side.ErrNotPrepared) && (!ok || fenced.Fence.Step != side.Retired) {
		return false, err
	}
	// A call that was overtaken by Retire has just made roles, or locked users out.
	v, failure := s.view(ctx)
	if failure == nil && (v.Revision == 0 || v.Ended && len(v.unshelved()) == 0) {
		return changed, errors.Join(side.ErrNotPrepared, s.access(st).Release(ctx))
	}
	return changed, errors.Join(err, failure)
}

// EndAbandoned ends the transactions of Tidemark's processes that have died or paused.
func (s *Side) EndAbandoned(ctx context.Context) error { return s.sessions.Evict(ctx, abandonedAfter) }
