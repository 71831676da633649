package mongo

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
	// A probe holds up a collection that is in use for probeTime, once in each probePause.
	probeTime  = 100 * time.Millisecond
	probePause = 2 * time.Second
	// lockPatience is how long a change may hold one up. An abandoned transaction of Tidemark's own is ended sooner.
	lockPatience = 2 * time.Second

	codeInterrupted = 11601
)

// alter runs commands that need some collections to themselves. MongoDB has such a command wait for every
// open transaction there, and every later call wait behind it. So on a live side this first sits out the
// application's transactions, and gives way to one that begins just afterwards.
func (d *database) alter(ctx context.Context, collections []string, commands func() error) error {
	v, err := d.viewOf(ctx, scope{})
	if err != nil {
		return err
	} else if v.Step != side.Live {
		return d.unblocked(ctx, abandonedAfter, commands)
	}
	var gaveWay atomic.Bool
	defer meanwhile(ctx, lockPatience/4, func(ctx context.Context) {
		if queued := d.queuedChanges(ctx, collections); len(queued) > 0 {
			gaveWay.Store(true)
			_ = call.KillOperations(ctx, d.admin, queued) // A sharded cluster sends them again by itself.
		}
	})()
	for {
		if err := d.awaitQuiet(ctx, collections); err != nil {
			return err
		}
		if err := d.unblocked(ctx, abandonedAfter, commands); !gaveWay.Swap(false) || !hasCode(err, codeInterrupted) {
			return err
		}
	}
}

// queuedChanges lists those of Tidemark's own that have waited too long for one of some collections.
func (d *database) queuedChanges(ctx context.Context, collections []string) []call.Operation {
	login, err := access.ReadLogin(ctx, d.admin)
	if err != nil {
		return nil
	}
	var changes bson.A
	for _, command := range []string{"collMod", "_shardsvrCollModParticipant", "dropIndexes"} {
		changes = append(changes, doc("command."+command, doc("$in", collections)))
	}
	queued, _ := call.Commands(ctx, d.admin, false, doc("waitingForLock", true, "ns", d.namespaces(), "$or", changes,
		"effectiveUsers", doc("$in", login.Users), "microsecs_running", doc("$gte", lockPatience.Microseconds())))
	return queued
}

// modify is alter for a collMod of each collection, which MongoDB does not run during an index build.
func (d *database) modify(ctx context.Context, collections []string, collMod func(ctx context.Context, collection string) error) error {
	if len(collections) == 0 {
		return nil
	}
	if err := inParallel(ctx, collections, d.refuseOthersBuild); err != nil {
		return err
	}
	return d.alter(ctx, collections, func() error {
		if err := d.callOffBuilds(ctx, collections...); err != nil {
			return err
		}
		return inParallel(ctx, collections, collMod)
	})
}

// awaitQuiet returns once the others' open transactions have ended, or a probe has shown that none of them is on these collections.
func (d *database) awaitQuiet(ctx context.Context, collections []string) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	quiet := make(chan error, 2)
	go func() {
		began := time.Now()
		err := d.awaitOthersTransactions(ctx)
		if err == nil && time.Since(began) > abandonedAfter { // another long one may have begun meanwhile
			err = d.awaitOthersTransactions(ctx)
		}
		quiet <- err
	}()
	go func() {
		for retry.Sleep(ctx, probePause) == nil {
			if call.Probe(ctx, d.db, collections, probeTime) == nil {
				quiet <- nil
				return
			}
		}
	}()
	return <-quiet
}

// awaitOthersTransactions waits for those of every database, since MongoDB does not list what one has locked.
func (d *database) awaitOthersTransactions(ctx context.Context) error {
	return call.Await(ctx, d.admin, doc("transaction", doc("$exists", true), "$nor", []any{d.sessions.Open()}))
}
