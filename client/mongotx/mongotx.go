// Package mongotx runs MongoDB transactions that neither wait for a frozen server, nor leave
// their locks behind, nor read an old snapshot. None of it is particular to Tidemark.
//
// The driver's WithTransaction does all three: its commit and its abort ignore the caller's
// deadline, a transaction that loses a server keeps its other shards' locks for a minute,
// and a router's snapshot may lack what another router has acknowledged.
package mongotx

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"
)

const (
	// stepTime is how long each step in freeing a transaction's locks may take.
	stepTime = 500 * time.Millisecond
	// lockLife is how long MongoDB keeps a transaction that nobody ends.
	lockLife = time.Minute
)

// Settings has a client leave a frozen server after 3 s, where the driver would take over a minute.
// The URL should list every router.
func Settings(url string) *options.ClientOptions {
	return options.Client().SetHeartbeatInterval(time.Second).SetConnectTimeout(2 * time.Second).ApplyURI(url).
		SetWriteConcern(&writeconcern.WriteConcern{W: "majority", Journal: new(true)})
}

// Run makes one try at a transaction, and returns by the deadline of ctx.
// The collection everywhere must have documents on each shard that work uses.
func Run(ctx context.Context, everywhere *mongo.Collection, work func(context.Context) error, settings ...options.Lister[options.TransactionOptions]) error {
	return Try{Uses: []*mongo.Collection{everywhere}}.Run(ctx, work, settings...)
}

// Try is one at a transaction whose collections may be on different shards.
type Try struct {
	// Uses has at least one. If the settings ask for a snapshot, that holds all that has been acknowledged in them.
	Uses []*mongo.Collection
	// Locks has any others that the work writes to.
	Locks []*mongo.Collection
	// Limit, if set, is how long the steps before and after the work may each take.
	Limit time.Duration
}

func (t Try) step(ctx context.Context, step func(context.Context) error) error {
	if t.Limit == 0 {
		return step(ctx)
	}
	return within(ctx, t.Limit, step)
}

// Run returns by the deadline of ctx.
func (t Try) Run(ctx context.Context, work func(context.Context) error, settings ...options.Lister[options.TransactionOptions]) error {
	if wantsSnapshot(settings) {
		if err := t.step(ctx, func(ctx context.Context) error { return catchUp(ctx, t.Uses) }); err != nil {
			return err
		}
	}
	session, err := t.Uses[0].Database().Client().StartSession()
	if err != nil {
		return err
	}
	ctx = mongo.NewSessionContext(ctx, session)
	committed, commitSent := false, false
	defer func() { // The work may panic.
		if committed {
			session.EndSession(ctx)
		} else {
			go release(context.WithoutCancel(ctx), slices.Concat(t.Uses, t.Locks), commitSent, err)
		}
	}()
	if err = session.StartTransaction(settings...); err == nil {
		err = work(ctx)
	}
	if commitSent = err == nil; commitSent {
		err = t.step(ctx, session.CommitTransaction)
	}
	committed = err == nil
	return err
}

// release frees the locks of a transaction that failed, and ends its session.
func release(ctx context.Context, left []*mongo.Collection, commitSent bool, failure error) {
	session := mongo.SessionFromContext(ctx)
	defer session.EndSession(ctx)
	if commitSent {
		// An abort could now undo one shard's half of what another commits. Given no time, the driver sends none.
		_ = within(ctx, 0, session.AbortTransaction)
	} else if _ = within(ctx, stepTime, session.AbortTransaction); answered(failure) {
		return
	}
	// A shard drops a transaction that it has not prepared when it meets the session's next, through any router.
	for began := time.Now(); len(left) > 0 && time.Since(began) < lockLife && session.StartTransaction() == nil; left = left[1:] {
		err := within(ctx, stepTime, func(ctx context.Context) error { return visit(ctx, left[0]) })
		if _ = within(ctx, stepTime, session.AbortTransaction); err != nil {
			left = append(left, left[0])
			time.Sleep(stepTime / 5)
		}
	}
}

func within(ctx context.Context, limit time.Duration, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return step(ctx)
}

// answered reports whether the router refused a command, and so is there to take an abort.
func answered(err error) bool {
	_, refused := errors.AsType[mongo.ServerError](err)
	return refused && !mongo.IsNetworkError(err) && !mongo.IsTimeout(err)
}
