package fence

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file keeps an earlier wave quiet while the write block is set on shards. A shard's block waits for the open transactions,
// and the commit or abort of one that spans shards waits for the block. While new ones keep coming, that does not end.

// hush stops the gateways and the plain drivers, and ends their transactions. They go on at resume, or after store.HushTime.
func (s *Keeper) hush(ctx context.Context, seen *store.State) (resume func(), err error) {
	if !seen.Block.Beside {
		return func() {}, nil
	}
	until := time.Now().Add(store.HushTime)
	st, err := s.ChangeState(ctx, func(now *store.State) error {
		now.Block.HushedUntil = until.UnixMilli()
		return now.At(s.Config.Migration, seen.Fence())
	})
	if err != nil {
		return func() {}, err
	}
	end := sync.OnceFunc(func() {
		_ = call.Limited(context.WithoutCancel(ctx), func(ctx context.Context) error { return s.endHush(ctx, until.UnixMilli()) }) // The keeper tries again.
	})
	brief, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	if err = s.Access(st).Pause(brief); err == nil && s.Config.GatewayFence { // Tidemark may end none there.
		err = call.Await(brief, s.Admin, openFor(0))
	} else if err == nil {
		err = access.EndTransactions(brief, s.Admin)
	}
	if err != nil {
		err = fmt.Errorf("stop the transactions on the database's other collections: %w", err)
	}
	limit := time.AfterFunc(time.Until(until), end)
	return func() {
		limit.Stop()
		end()
	}, err
}

// endHush gives the users their rights back, under whichever fence now stands.
func (s *Keeper) endHush(ctx context.Context, until int64) error {
	if err := retry.Until(ctx, func() (bool, error) {
		v, err := s.ReadView(ctx)
		if err != nil || v.In(s.Config.Migration) != nil { // The end of a migration gives them their own roles.
			return err == nil, err
		}
		if v.Block.HushedUntil != until && v.Block.Hushed() { // A later one has taken over.
			return true, nil
		}
		if _, err = s.FenceUsers(ctx, &v.State); err == nil {
			s.Added.With(s.Routers).Reopen(ctx, access.Logins(v.Users)...)
		}
		_, moved := errors.AsType[*side.FencedError](err)
		return !moved, err
	}); err != nil {
		return err
	}
	_, err := s.ChangeState(ctx, func(now *store.State) error {
		if now.Block.HushedUntil == until {
			now.Block.HushedUntil = 0
		}
		return now.In(s.Config.Migration)
	})
	return err
}

// keepHush ends one whose process has died.
func (s *Keeper) keepHush(ctx context.Context, st *store.State) error {
	if st.Block.HushedUntil == 0 || st.Block.Hushed() {
		return nil
	}
	return s.endHush(ctx, st.Block.HushedUntil)
}
