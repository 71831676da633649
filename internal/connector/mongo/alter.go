package mongo

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// A probe holds up a collection that is in use for probeTime, once in each probePause.
	probeTime  = 100 * time.Millisecond
	probePause = 2 * time.Second
)

// alter runs commands that need some collections to themselves. MongoDB has such a command wait for every
// open transaction there, and every later call wait behind it. So on a live side this first sits out the
// application's transactions.
func (s *Side) alter(ctx context.Context, collections []string, commands func() error) error {
	v, err := s.viewOf(ctx, scope{})
	if err == nil && v.Step == side.Live {
		err = s.awaitQuiet(ctx, collections)
	}
	if err != nil {
		return err
	}
	return s.unblocked(ctx, abandonedAfter, commands)
}

// modify is alter for a collMod of each collection, which MongoDB does not run during an index build.
func (s *Side) modify(ctx context.Context, collections []string, collMod func(ctx context.Context, collection string) error) error {
	if len(collections) == 0 {
		return nil
	}
	if err := inParallel(ctx, collections, s.refuseOthersBuild); err != nil {
		return err
	}
	return s.alter(ctx, collections, func() error {
		if err := s.callOffBuilds(ctx, collections...); err != nil {
			return err
		}
		return inParallel(ctx, collections, collMod)
	})
}

// awaitQuiet returns once the others' open transactions have ended, or a probe has shown that none of them is on these collections.
func (s *Side) awaitQuiet(ctx context.Context, collections []string) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	quiet := make(chan error, 2)
	go func() {
		began := time.Now()
		err := s.awaitOthersTransactions(ctx)
		if err == nil && time.Since(began) > abandonedAfter { // another long one may have begun meanwhile
			err = s.awaitOthersTransactions(ctx)
		}
		quiet <- err
	}()
	go func() {
		for retry.Sleep(ctx, probePause) == nil {
			if call.Probe(ctx, s.db, collections, probeTime) == nil {
				quiet <- nil
				return
			}
		}
	}()
	return <-quiet
}

// awaitOthersTransactions waits for those of every database, since MongoDB does not list what one has locked.
func (s *Side) awaitOthersTransactions(ctx context.Context) error {
	return call.Await(ctx, s.admin, doc("transaction", doc("$exists", true), "$nor", []any{s.sessions.Open()}))
}
