package store

import (
	"context"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// ProbeTime is how long a probe holds up a collection that is in use.
	ProbeTime = 100 * time.Millisecond
	// ProbePause is the time between two probes.
	ProbePause = 2 * time.Second
	// lockPatience is how long a change may hold one up. An abandoned transaction of Tidemark's own is ended sooner.
	lockPatience = 2 * time.Second

	codeInterrupted = 11601
)

// Alter runs commands that need some collections to themselves. MongoDB has such a command wait for every
// open transaction there, and every later call wait behind it. So on a live side this first sits out the
// application's transactions, and gives way to one that begins just afterwards.
func (s *Store) Alter(ctx context.Context, collections []string, commands func() error) error {
	v, err := s.ViewOf(ctx, Scope{})
	if err != nil {
		return err
	} else if v.Step != side.Live {
		return s.Unblocked(ctx, AbandonedAfter, commands)
	}
	var gaveWay atomic.Bool
	defer Meanwhile(ctx, lockPatience/4, func(ctx context.Context) {
		if queued := s.queuedChanges(ctx, collections); len(queued) > 0 {
			gaveWay.Store(true)
			_ = call.KillOperations(ctx, s.Admin, queued) // A sharded cluster sends them again by itself.
		}
	})()
	for {
		if err := s.awaitQuiet(ctx, collections); err != nil {
			return err
		}
		if err := s.Unblocked(ctx, AbandonedAfter, commands); !gaveWay.Swap(false) || !HasCode(err, codeInterrupted) {
			return err
		}
	}
}

// queuedChanges lists those of Tidemark's own that have waited too long for one of some collections.
func (s *Store) queuedChanges(ctx context.Context, collections []string) []call.Operation {
	login, err := access.ReadLogin(ctx, s.Admin)
	if err != nil {
		return nil
	}
	var changes bson.A
	for _, command := range []string{"collMod", "_shardsvrCollModParticipant", "dropIndexes"} {
		changes = append(changes, Doc("command."+command, Doc("$in", collections)))
	}
	queued, _ := call.Commands(ctx, s.Admin, false, Doc("waitingForLock", true, "ns", s.Namespaces(), "$or", changes,
		"effectiveUsers", Doc("$in", login.Users), "microsecs_running", Doc("$gte", lockPatience.Microseconds())))
	return queued
}

// Modify is alter for a collMod of each collection, which MongoDB does not run during an index build.
func (s *Store) Modify(ctx context.Context, collections []string, collMod func(ctx context.Context, collection string) error) error {
	if len(collections) == 0 {
		return nil
	}
	if err := InParallel(ctx, collections, s.refuseOthersBuild); err != nil {
		return err
	}
	return s.Alter(ctx, collections, func() error {
		if err := s.CallOffBuilds(ctx, collections...); err != nil {
			return err
		}
		return InParallel(ctx, collections, collMod)
	})
}

// awaitQuiet returns once the others' open transactions have ended, or a probe has shown that none of them is on these collections.
func (s *Store) awaitQuiet(ctx context.Context, collections []string) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	quiet := make(chan error, 2)
	go func() {
		began := time.Now()
		err := s.AwaitOthersTransactions(ctx)
		if err == nil && time.Since(began) > AbandonedAfter { // another long one may have begun meanwhile
			err = s.AwaitOthersTransactions(ctx)
		}
		quiet <- err
	}()
	go func() {
		for retry.Sleep(ctx, ProbePause) == nil {
			if call.Probe(ctx, s.DB, collections, ProbeTime) == nil {
				quiet <- nil
				return
			}
		}
	}()
	return <-quiet
}

// AwaitOthersTransactions waits for those of every database, since MongoDB does not list what one has locked.
func (s *Store) AwaitOthersTransactions(ctx context.Context) error {
	return call.Await(ctx, s.Admin, Doc("transaction", Doc("$exists", true), "$nor", []any{s.Sessions.Open()}))
}
