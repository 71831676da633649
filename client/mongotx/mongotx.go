// Package mongotx runs MongoDB transactions that neither wait for a frozen server
// nor leave their locks behind. None of it is particular to Tidemark.
//
// The driver's WithTransaction does both: its commit and its abort ignore the caller's
// deadline, and a transaction that loses a server keeps its other shards' locks for a minute.
package mongotx

import (
	"context"
	"errors"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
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
// The collection everywhere must have documents on each shard that work writes to.
func Run(ctx context.Context, everywhere *mongo.Collection, work func(context.Context) error, settings ...options.Lister[options.TransactionOptions]) error {
	session, err := everywhere.Database().Client().StartSession()
	if err != nil {
		return err
	}
	ctx = mongo.NewSessionContext(ctx, session)
	if err = session.StartTransaction(settings...); err == nil {
		err = work(ctx)
	}
	commitSent := err == nil
	if commitSent {
		err = session.CommitTransaction(ctx)
	}
	if err == nil {
		session.EndSession(ctx)
	} else {
		go release(context.WithoutCancel(ctx), everywhere, commitSent, err)
	}
	return err
}

// release frees the locks of a transaction that failed, and ends its session.
func release(ctx context.Context, everywhere *mongo.Collection, commitSent bool, failure error) {
	session := mongo.SessionFromContext(ctx)
	defer session.EndSession(ctx)
	if commitSent {
		// An abort could now undo one shard's half of what another commits. Given no time, the driver sends none.
		_ = within(ctx, 0, session.AbortTransaction)
	} else if _ = within(ctx, stepTime, session.AbortTransaction); answered(failure) {
		return
	}
	// A shard drops a transaction that it has not prepared when it meets the session's next, through any router.
	for began := time.Now(); time.Since(began) < lockLife && session.StartTransaction() == nil; time.Sleep(stepTime / 5) {
		err := within(ctx, stepTime, func(ctx context.Context) error { return everywhere.FindOne(ctx, bson.M{}).Err() })
		if _ = within(ctx, stepTime, session.AbortTransaction); err == nil || errors.Is(err, mongo.ErrNoDocuments) {
			return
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
